package io.probekv.sim.fault;

import java.util.Map;
import java.util.TreeMap;

/**
 * Counts what a batch of seeds exercised, so that a path that no seed reaches is visible.
 * Thread-safe.
 */
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }
}
