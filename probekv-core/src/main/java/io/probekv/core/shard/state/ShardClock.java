package io.probekv.core.shard.state;

import java.util.function.LongSupplier;

/**
 * A replica's reading of the shard time, in which expiry times are measured. Its unit is a
 * microsecond, and it never advances faster than the servers' monotonic clocks.
 *
 * <p>The leader logs its reading with each write that has a TTL. A follower sets its clock back to
 * every logged reading as of its arrival, so it is never ahead of the clock of a write that it has
 * applied. The time for which no replica runs is therefore not counted.
 */
final class ShardClock {
  /** The time of a new shard. It is positive, so that 0 can mean no reading. */
  static final long INITIAL_TIME = 1;

  private final LongSupplier readMonotonicMicros;
  private long offsetMicros;

  ShardClock(LongSupplier readMonotonicMicros, long time) {
    this.readMonotonicMicros = readMonotonicMicros;
    this.offsetMicros = time - readMonotonicMicros.getAsLong();
  }

  long readTime() {
    return readMonotonicMicros.getAsLong() + offsetMicros;
  }

  /** Makes {@code time} the reading at {@code monotonicMicros}, which is in the past. */
  void setTime(long time, long monotonicMicros) {
    offsetMicros = time - monotonicMicros;
  }
}
