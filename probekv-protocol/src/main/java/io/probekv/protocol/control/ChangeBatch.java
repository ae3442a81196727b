package io.probekv.protocol.control;

import io.probekv.protocol.Limits;
import io.probekv.protocol.WriteList;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive writes of one partition of the primary's feed.
 *
 * @param positions one for each write, in ascending order; see {@link #toPosition}. No batch ends
 *     between equal ones, so a shard can tell which it has, however a puller divides them.
 */
public record ChangeBatch(int partitionIndex, long[] positions, WriteList writes) {
  private static final int ORDINAL_BITS = 4;

  /** Returns the position of the partition's commit number {@code ordinal} at {@code timestamp}. */
  public static long toPosition(long timestamp, int ordinal) {
    return timestamp << ORDINAL_BITS | Math.min(ordinal, (1 << ORDINAL_BITS) - 1);
  }

  /** Returns the position of the last possible commit at {@code timestamp}. */
  public static long toLastPosition(long timestamp) {
    return toPosition(timestamp, Integer.MAX_VALUE);
  }

  public long getLastPosition() {
    return positions[positions.length - 1];
  }

  @Nullable String findProblem() {
    return Limits.findFirstProblem(
        Limits.checkRange("partitionIndex", partitionIndex, 0, StandbyControl.MAX_PULLER_COUNT - 1),
        Limits.checkRange(
            "position count", positions.length, Math.max(1, writes.size()), writes.size()),
        Limits.checkEachWrite(writes));
  }
}
