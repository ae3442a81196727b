package io.probekv.backup;

import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits how many pages a server reads and compresses at once, so that a backup takes more than one
 * CPU only while the server has spare ones. Thread-safe. See journal/decisions/backup-speed.md.
 */
final class PageLimiter {
  static final long ADJUSTMENT_INTERVAL_MS = 100;

  private final int maxLimit;
  private final BooleanSupplier isServerBusy;
  private final LongSupplier getMonotonicMs;
  private int limit = 1;
  private int activeCount;
  private long adjustedMs;

  /** {@code isServerBusy} is called at most once in each interval, and not concurrently. */
  PageLimiter(int maxLimit, BooleanSupplier isServerBusy, LongSupplier getMonotonicMs) {
    this.maxLimit = maxLimit;
    this.isServerBusy = isServerBusy;
    this.getMonotonicMs = getMonotonicMs;
    adjustedMs = getMonotonicMs.getAsLong();
  }

  synchronized void acquirePermit() throws InterruptedIOException {
    try {
      while (activeCount >= limit) {
        wait();
      }
      activeCount++;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to read a page");
    }
  }

  synchronized void releasePermit() {
    activeCount--;
    long nowMs = getMonotonicMs.getAsLong();
    if (nowMs - adjustedMs >= ADJUSTMENT_INTERVAL_MS) {
      adjustedMs = nowMs;
      limit = isServerBusy.getAsBoolean() ? Math.max(1, limit / 2) : Math.min(maxLimit, limit + 1);
    }
    notifyAll();
  }

  synchronized int getLimit() {
    return limit;
  }
}
