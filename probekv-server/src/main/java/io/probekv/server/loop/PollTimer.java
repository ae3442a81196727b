package io.probekv.server.loop;

/**
 * Decides when a turn is interrupted to poll the sockets for urgent input. A loop that has had no
 * urgent work recently never polls. See journal/decisions/urgent-work.md.
 */
final class PollTimer {
  /**
   * A poll also reads every other socket, whose packets would otherwise share one read. At 0.1 ms
   * that cost a tenth of a saturated server's throughput.
   */
  static final long INTERVAL_NANOS = 1_000_000;

  static final long ACTIVE_NANOS = 20_000_000;

  private long activeUntilNanos;
  private long dueNanos;
  private boolean isActive;

  /** Follows the poll with which every turn starts. */
  void beginTurn(long nowNanos) {
    isActive &= nowNanos - activeUntilNanos < 0;
    dueNanos = nowNanos + INTERVAL_NANOS;
  }

  boolean isActive() {
    return isActive;
  }

  boolean isDue(long nowNanos) {
    return isActive && nowNanos - dueNanos >= 0;
  }

  /** A poll decodes messages and runs RESP commands. The turn's work gets at least as much time. */
  void recordPoll(long startNanos, long endNanos) {
    dueNanos = endNanos + Math.max(INTERVAL_NANOS, endNanos - startNanos);
  }

  /** Other work gets as much time before the next poll, so that urgent work cannot starve it. */
  void recordUrgentWork(long startNanos, long endNanos) {
    isActive = true;
    activeUntilNanos = endNanos + ACTIVE_NANOS;
    dueNanos = endNanos + Math.max(dueNanos - startNanos, endNanos - startNanos);
  }
}
