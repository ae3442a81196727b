package io.probekv.sim.fleet;

import java.util.ArrayList;
import java.util.List;

/**
 * The writes to one counter that committed or may have. They determine its final value exactly,
 * except for those with unknown outcomes and those concurrent with the last blind put.
 */
final class CounterHistory {
  /** The end of a write whose outcome is unknown. */
  static final long UNKNOWN_END = Long.MAX_VALUE;

  private record Change(long amount, long startMicros, long endMicros) {}

  private final List<Change> adds = new ArrayList<>();
  private final List<Change> puts = new ArrayList<>();

  CounterHistory(long initialValue) {
    recordPut(initialValue, -1, -1);
  }

  void recordAdd(long delta, long startMicros, long endMicros) {
    adds.add(new Change(delta, startMicros, endMicros));
  }

  void recordPut(long value, long startMicros, long endMicros) {
    puts.add(new Change(value, startMicros, endMicros));
  }

  boolean allowsFinalValue(long value) {
    long lastStartMicros =
        puts.stream()
            .filter(put -> put.endMicros() != UNKNOWN_END)
            .mapToLong(Change::startMicros)
            .max()
            .orElseThrow();
    return puts.stream()
        .anyMatch(put -> put.endMicros() >= lastStartMicros && allowsValueAfter(put, value));
  }

  private boolean allowsValueAfter(Change put, long value) {
    long min = put.amount();
    long max = put.amount();
    for (Change add : adds) {
      if (add.endMicros() >= put.startMicros()) {
        boolean isCertain = add.startMicros() > put.endMicros() && add.endMicros() != UNKNOWN_END;
        min += isCertain ? add.amount() : Math.min(0, add.amount());
        max += isCertain ? add.amount() : Math.max(0, add.amount());
      }
    }
    return value >= min && value <= max;
  }
}
