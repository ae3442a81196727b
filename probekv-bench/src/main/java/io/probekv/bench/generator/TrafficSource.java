package io.probekv.bench.generator;

/** A running source of transactions. It stops by itself when its run's schedule ends. */
public interface TrafficSource {
  long DRAIN_TIMEOUT_SECONDS = 180;

  /** Starts no further transaction. */
  void stopArrivals();

  /** Waits until arrivals have ended and every started transaction has completed. */
  void awaitCompletion() throws InterruptedException;
}
