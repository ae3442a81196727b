package io.probekv.server.storage;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RateLimiter;

/**
 * Spreads flushes and compactions over time, so that they take a steady part of one CPU and of the
 * disk instead of bursts. The limit follows the incoming writes and the backlog of sorted runs.
 * Thread-safe. See journal/measurements/throughput.md.
 */
final class BackgroundWriteLimiter {
  private static final long MIN_BYTES_PER_SECOND = 48 << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 36;
  private static final long REFILL_PERIOD_MICROS = 2000;

  /** An incoming byte is rewritten two or three times. */
  private static final int INPUT_FACTOR = 3;

  /** The limit is this many times higher at an urgency of 1. */
  private static final int URGENT_FACTOR = 8;

  private static final double AVERAGING_SECONDS = 3;
  private static final long MAX_QUIET_BYTES_PER_SECOND = 4 << 20;
  private static final Duration MIN_QUIET_DURATION = Duration.ofMinutes(5);

  private final RateLimiter limiter;
  private final LongAdder inputBytes = new LongAdder();
  private long updatedAtNanos = System.nanoTime();
  private long busyAtNanos = updatedAtNanos;
  private double inputBytesPerSecond;
  private long bytesPerSecond = MIN_BYTES_PER_SECOND;
  private int suspensionCount;

  BackgroundWriteLimiter(RateLimiter limiter) {
    this.limiter = limiter;
  }

  static RateLimiter createRateLimiter() {
    return new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  }

  void recordWrite(long byteCount) {
    inputBytes.add(byteCount);
  }

  /** {@code urgency} is 0 while compaction keeps up, and 1 or more once it is far behind. */
  synchronized void updateLimit(double urgency) {
    long nowNanos = System.nanoTime();
    double decay = Math.exp((updatedAtNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
    updatedAtNanos = nowNanos;
    inputBytesPerSecond =
        decay * inputBytesPerSecond + inputBytes.sumThenReset() / AVERAGING_SECONDS;
    if (inputBytesPerSecond > MAX_QUIET_BYTES_PER_SECOND) {
      busyAtNanos = nowNanos;
    }
    bytesPerSecond =
        (long)
            (Math.max(MIN_BYTES_PER_SECOND, INPUT_FACTOR * inputBytesPerSecond)
                * (1 + urgency * (URGENT_FACTOR - 1)));
    applyLimit();
  }

  /** Returns whether the store has had few writes for minutes. */
  synchronized boolean isQuiet() {
    return updatedAtNanos - busyAtNanos > MIN_QUIET_DURATION.toNanos();
  }

  /** Lifts the limit while a caller waits for a flush. */
  synchronized void setSuspended(boolean isSuspended) {
    suspensionCount += isSuspended ? 1 : -1;
    applyLimit();
  }

  private void applyLimit() {
    limiter.setBytesPerSecond(suspensionCount > 0 ? UNLIMITED_BYTES_PER_SECOND : bytesPerSecond);
  }
}
