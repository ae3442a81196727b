package io.probekv.sim.fault;

import io.probekv.sim.cluster.SimServer;

/** One kind of fault or administrative operation. */
record Fault(String name, Injector injector) {
  static final Runnable NO_UNDO = () -> {};

  /** Starts a fault at or around {@code target}, and returns the task that ends it. */
  @FunctionalInterface
  interface Injector {
    Runnable injectFault(SimServer target);
  }
}
