package io.probekv.sim.batch;

import java.util.Map;
import java.util.TreeMap;

/**
 * Counts what a batch of seeds exercised, so that a path that no seed reaches is visible.
 * Thread-safe.
 */
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  public synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  public void printCounts() {
    getCounts().forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
  }
}
