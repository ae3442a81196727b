package io.probekv.core.shard;

import io.probekv.core.runtime.TickSchedule;

/**
 * Keeps one shard active in its loop's {@link TickSchedule} while it has work. An idle shard's
 * timers are late, so they may only clean up.
 */
final class ShardActivity {
  /** Above the time that a shard holds a request without a transaction, such as a blocked read. */
  private static final long REQUEST_TIMEOUT_MS = 10_000;

  private final int shardId;
  private final TickSchedule schedule;
  private long lastTickMs;
  private long activeForMs;
  private boolean isIdle;

  ShardActivity(int shardId, TickSchedule schedule, long tickTimeMs) {
    this.shardId = shardId;
    this.schedule = schedule;
    lastTickMs = tickTimeMs;
  }

  void recordRequest() {
    stayActiveFor(REQUEST_TIMEOUT_MS);
  }

  /** Asks for the next tick, which looks for work that an entry or a new role has left. */
  void recordChange() {
    stayActiveFor(1);
  }

  private void stayActiveFor(long durationMs) {
    if (isIdle) {
      isIdle = false;
      schedule.activateGroup(shardId);
    }
    activeForMs = Math.max(activeForMs, durationMs);
  }

  /** Returns the time since the previous tick. */
  long recordTick(long tickTimeMs) {
    if (activeForMs > 0) {
      activeForMs -= ShardHost.TICK_MS;
    } else if (!isIdle) {
      isIdle = true;
      schedule.deactivateGroup(shardId);
    }
    long periodMs = tickTimeMs - lastTickMs;
    lastTickMs = tickTimeMs;
    return periodMs;
  }
}
