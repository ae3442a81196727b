package io.probekv.bench.generator;

import io.probekv.bench.measure.RunRecorder;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Starts the work of each arrival of an {@link OpenLoopGenerator}. */
public interface ArrivalHandler {
  /**
   * Starts one transaction without blocking. The future completes when it has ended and is
   * recorded.
   *
   * @param random valid only during this call
   * @param arrivalNanos the scheduled {@link System#nanoTime()}, from which latency is measured
   */
  CompletableFuture<?> handleArrival(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder);
}
