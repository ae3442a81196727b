package io.probekv.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.feed.IdlePeriod;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@link IdlePeriod}s of one slot, up to a restore's timestamp. */
final class IdleTime {
  /** A period that ends at {@code endTimestamp}, and the length of all later ones. */
  private record Interval(long endTimestamp, long laterIdleMicros) {}

  private final TreeMap<Long, Interval> intervalsByStart = new TreeMap<>();
  private final long restoreTimestamp;
  private final int endSlot;

  IdleTime(List<IdlePeriod> periods, int slot, long restoreTimestamp) {
    this.restoreTimestamp = restoreTimestamp;
    TreeMap<Long, Long> endsByStart = new TreeMap<>();
    int nextBoundary = Key.SLOT_COUNT;
    for (IdlePeriod period : periods) {
      if (slot < period.firstSlot()) {
        nextBoundary = Math.min(nextBoundary, period.firstSlot());
      } else if (slot < period.endSlot()) {
        nextBoundary = Math.min(nextBoundary, period.endSlot());
        endsByStart.merge(period.startTimestamp(), period.endTimestamp(), Math::max);
      }
    }
    endSlot = nextBoundary;
    long idleMicros = 0;
    for (Map.Entry<Long, Long> period : endsByStart.descendingMap().entrySet()) {
      long endTimestamp = Math.min(period.getValue(), restoreTimestamp);
      intervalsByStart.put(period.getKey(), new Interval(endTimestamp, idleMicros));
      idleMicros += endTimestamp - period.getKey();
    }
    intervalsByStart.put(Long.MIN_VALUE, new Interval(0, idleMicros));
  }

  /** Returns the first later slot that has other periods. */
  int getEndSlot() {
    return endSlot;
  }

  /** Returns how long the shard ran between {@code timestamp} and the restore's timestamp. */
  long computeRunningMicros(long timestamp) {
    Interval interval = intervalsByStart.floorEntry(timestamp).getValue();
    return restoreTimestamp
        - Math.max(timestamp, interval.endTimestamp())
        - interval.laterIdleMicros();
  }
}
