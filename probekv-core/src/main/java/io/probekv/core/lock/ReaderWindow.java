package io.probekv.core.lock;

/**
 * Divides a contended counter's time between its readers and its adds. A <em>window</em> lasts from
 * when a reader blocks the adds until they continue. The adds then pass all readers for three times
 * as long, so a backlog of readers delays each add by one window. See
 * journal/decisions/commit-attempts.md.
 */
final class ReaderWindow {
  private static final int OPEN_FACTOR = 3;
  private static final long MAX_OPEN_MS = 3000;

  /** A window serves one more reader for this many that wait, so that they cannot starve. */
  private static final int WAITERS_PER_READER = 32;

  /**
   * Readers that have waited this long share a window, so that their backlog ends with its cause.
   */
  private static final long BACKLOG_WAIT_MS = 2000;

  /** Bounds a window and the open time after it. It is below a plain command's lock timeout. */
  private static final long MAX_BACKLOG_WINDOW_MS = 1000;

  /** The readers that the current window has served, or 0 outside a window. */
  private int readerCount;

  private long startMs;
  private boolean hasBacklog;
  private long openUntilMs = Long.MIN_VALUE;

  boolean isStarted() {
    return readerCount > 0;
  }

  /**
   * Returns whether the started window serves another reader, which was queued at {@code
   * queuedAtMs}.
   */
  boolean admitsReader(int waitingReaderCount, long queuedAtMs, long nowMs) {
    hasBacklog = nowMs - queuedAtMs >= BACKLOG_WAIT_MS;
    long elapsedMs = nowMs - startMs;
    long meanHoldMs = elapsedMs / readerCount;
    return readerCount <= waitingReaderCount / WAITERS_PER_READER
        || (hasBacklog && elapsedMs + meanHoldMs < MAX_BACKLOG_WINDOW_MS);
  }

  /** Records the grant to a reader that has blocked the adds since {@code blockingSinceMs}. */
  void recordReader(long blockingSinceMs, long nowMs) {
    if (readerCount++ == 0) {
      startMs = Math.min(nowMs, Math.max(openUntilMs, blockingSinceMs));
    }
  }

  /** Starts a window with the reader that gets the lock now, because no add waits. */
  void restart(long nowMs) {
    readerCount = 1;
    startMs = nowMs;
  }

  void end(long nowMs) {
    if (isStarted()) {
      long maxOpenMs = hasBacklog ? MAX_BACKLOG_WINDOW_MS : MAX_OPEN_MS;
      openUntilMs = nowMs + Math.min(maxOpenMs, OPEN_FACTOR * (nowMs - startMs));
      hasBacklog = false;
      readerCount = 0;
    }
  }

  boolean isOpen(long nowMs) {
    return nowMs < openUntilMs;
  }
}
