package io.probekv.server.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.rocksdb.RateLimiter;

/**
 * Spreads flushes and compactions over time, so that they take a steady part of one CPU instead of
 * whole CPUs in bursts. The limit follows the incoming writes and the compaction debt. Thread-safe.
 * See journal/measurements/throughput.md.
 */
final class BackgroundWriteLimiter {
  private static final long MIN_BYTES_PER_SECOND = 48 << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 36;
  private static final long REFILL_PERIOD_MICROS = 2000;

  /** Leaves a flush time to end well before the next memtable is full. */
  private static final int INPUT_FACTOR = 2;

  private static final int DEBT_REPAYMENT_SECONDS = 20;

  private final RateLimiter limiter;
  private long windowStartNanos = System.nanoTime();
  private long windowBytes;
  private long bytesPerSecond = MIN_BYTES_PER_SECOND;
  private boolean isSuspended;

  BackgroundWriteLimiter(RateLimiter limiter) {
    this.limiter = limiter;
  }

  static RateLimiter createRateLimiter() {
    return new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  }

  synchronized void recordWrite(long byteCount, LongSupplier pendingCompactionBytes) {
    windowBytes += byteCount;
    long nowNanos = System.nanoTime();
    long windowMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - windowStartNanos);
    if (windowMs >= 1000 || windowBytes >= bytesPerSecond) {
      bytesPerSecond =
          Math.max(
              MIN_BYTES_PER_SECOND,
              INPUT_FACTOR * windowBytes * 1000 / Math.max(1, windowMs)
                  + pendingCompactionBytes.getAsLong() / DEBT_REPAYMENT_SECONDS);
      windowStartNanos = nowNanos;
      windowBytes = 0;
      applyLimit();
    }
  }

  /** Lifts the limit while a caller waits for a flush. */
  synchronized void setSuspended(boolean suspended) {
    isSuspended = suspended;
    applyLimit();
  }

  private void applyLimit() {
    limiter.setBytesPerSecond(isSuspended ? UNLIMITED_BYTES_PER_SECOND : bytesPerSecond);
  }
}
