package io.probekv.server.loop;

/** Measures how long a turn has worked on the messages of other servers and loops. */
final class WorkTimer {
  /** One pause of the process, or one large message, is no overload. */
  static final long MAX_STEP_NANOS = 50_000_000;

  private boolean isRunning;
  private long previousNanos;
  private long workNanos;

  void startTimer(long nowNanos) {
    isRunning = true;
    previousNanos = nowNanos;
    workNanos = 0;
  }

  void stopTimer() {
    isRunning = false;
  }

  /** Returns the work until now, or 0 while it is stopped. Call it after every few messages. */
  long measureWorkMs() {
    if (!isRunning) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    workNanos += Math.min(MAX_STEP_NANOS, nowNanos - previousNanos);
    previousNanos = nowNanos;
    return workNanos / 1_000_000;
  }
}
