package io.probekv.core.feed;

/**
 * The time by which one replica ages feed entries and leases. It advances with the monotonic clock,
 * and only while a consumer could read.
 */
final class RetentionClock {
  /** A longer interval between two ticks is a pause of the process. */
  private static final long MAX_TICK_MS = 250;

  /** Exceeds the interval of a consumer's requests, and a failover. */
  private static final long SUSPENSION_MS = 3000;

  /** Bounds the time that a restart of an idle replica loses. */
  private static final long MAX_UNSTORED_MS = 60_000;

  private long timeMs;
  private long storedTimeMs;
  private long lastTickMs = Long.MAX_VALUE;
  private long remainingSuspensionMs;

  RetentionClock(long timeMs) {
    this.timeMs = timeMs;
    storedTimeMs = timeMs;
  }

  long getTimeMs() {
    return timeMs;
  }

  void advanceTime(long monotonicMs, boolean hasLeader) {
    long elapsedMs = hasLeader ? Math.max(0, Math.min(MAX_TICK_MS, monotonicMs - lastTickMs)) : 0;
    lastTickMs = monotonicMs;
    if (remainingSuspensionMs > 0) {
      remainingSuspensionMs -= elapsedMs;
    } else {
      timeMs += elapsedMs;
    }
  }

  void suspendTime() {
    remainingSuspensionMs = SUSPENSION_MS;
  }

  boolean needsCheckpoint() {
    return timeMs - storedTimeMs > MAX_UNSTORED_MS;
  }

  void onCheckpointTaken() {
    storedTimeMs = timeMs;
  }
}
