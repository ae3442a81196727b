package io.probekv.core.shard.state;

import java.util.function.LongSupplier;

/**
 * A replica's reading of the shard time, in which expiry times are measured. Its unit is a
 * microsecond, and it never advances faster than the servers' monotonic clocks.
 *
 * <p>The leader logs its reading with each write that has a TTL. A follower then sets its clock
 * back to a lower bound on that leader's, so it is never ahead of the clock of a write that it has
 * applied. The time for which no replica runs is therefore not counted.
 */
public final class ShardClock {
  /** The time of a new shard. It is positive, so that 0 can mean no reading. */
  public static final long INITIAL_TIME = 1;

  /** The rates of two servers' monotonic clocks differ by at most one part in this many. */
  private static final long DRIFT_DIVISOR = 1000;

  private final LongSupplier readMonotonicMicros;
  private long offsetMicros;

  // A lower bound on the offset of the leader of one term, as of a monotonic time.
  private long leaderTerm = -1;
  private long leaderOffsetMicros;
  private long leaderReadingMicros;

  ShardClock(LongSupplier readMonotonicMicros, long time) {
    this.readMonotonicMicros = readMonotonicMicros;
    this.offsetMicros = time - readMonotonicMicros.getAsLong();
  }

  long readTime() {
    return readMonotonicMicros.getAsLong() + offsetMicros;
  }

  /**
   * Records that the leader of {@code term} had reached {@code time} by {@code monotonicMicros}.
   * Its earlier readings still hold, so one that arrives late sets nothing back.
   */
  void recordLeaderTime(long term, long time, long monotonicMicros) {
    long earlierOffsetMicros =
        term == leaderTerm
            ? leaderOffsetMicros
                + Math.floorDiv(leaderReadingMicros - monotonicMicros, DRIFT_DIVISOR)
            : Long.MIN_VALUE;
    leaderTerm = term;
    leaderOffsetMicros = Math.max(earlierOffsetMicros, time - monotonicMicros);
    leaderReadingMicros = monotonicMicros;
    offsetMicros = Math.max(offsetMicros, leaderOffsetMicros);
  }

  /** Sets the clock back to that of the leader whose time was recorded last. */
  void resetToLeaderTime() {
    offsetMicros = leaderOffsetMicros;
  }
}
