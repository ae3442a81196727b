package io.probekv.resp.scheduling;

import io.probekv.resp.codec.RespValue;

/**
 * Bounds the sum of the lock waits that keep a connection's input unread. Each wait is short, but
 * the input can cause any number of them, and the commit that would end them all may follow it.
 *
 * <p>Once the budget is spent, commands that take locks are refused as fast as they are parsed. It
 * is renewed if most commands between two waits succeed, so a bulk load survives a few locked keys.
 * See journal/decisions/resp-stalls.md.
 */
final class StallBudget {
  private static final long MAX_STALLED_MS = 600;

  /** The budget is also renewed after this long without a stall or refusal. */
  private static final long RENEWAL_MS = 1_000;

  /** A refusal continues while the backlog does: while this much arrives in each period. */
  private static final long BACKLOG_BYTES = 1 << 20;

  private static final long BACKLOG_PERIOD_MS = 100;

  /** After this long, a command is tried again although the backlog continues. */
  private static final long MAX_REFUSAL_MS = 1_000;

  private long stalledMs;
  private long lastStallAtMs;

  /** The start of the first of consecutive stalls, whatever succeeded between them. */
  private long firstStallAtMs;

  private long refusalEndMs = Long.MIN_VALUE;
  private long arrivedBytes;

  /** The successful replies minus the errors since the last stall. */
  private long netSuccessCount;

  /**
   * Records that the first command has waited {@code waitMs} for a lock, with unread input behind
   * it. Returns whether the budget is spent, which starts a refusal.
   */
  boolean chargeStall(long waitMs, long nowMs) {
    if (nowMs - lastStallAtMs > RENEWAL_MS) {
      firstStallAtMs = nowMs;
    }
    if (netSuccessCount > 0 || nowMs - Math.max(lastStallAtMs, refusalEndMs) > RENEWAL_MS) {
      stalledMs = 0;
    }
    netSuccessCount = 0;
    // The first check extends the queue, which may then take all the input. Its waitMs can be long
    // only because this server was paused.
    boolean isFirstCheck = stalledMs == 0;
    stalledMs += Math.min(waitMs, nowMs - lastStallAtMs);
    lastStallAtMs = nowMs;
    if (isFirstCheck || stalledMs < MAX_STALLED_MS) {
      return false;
    }
    arrivedBytes = 0;
    refusalEndMs = nowMs + BACKLOG_PERIOD_MS;
    return true;
  }

  /** Returns whether stalls have kept input unread for longer than the budget, up to the latest. */
  boolean isBacklogOverdue() {
    return lastStallAtMs - firstStallAtMs >= MAX_STALLED_MS;
  }

  void recordReply(RespValue reply) {
    netSuccessCount += reply instanceof RespValue.SimpleError ? -1 : 1;
  }

  /** Records a parsed command, and returns whether it arrived during a refusal. */
  boolean recordArrival(long sizeBytes, long nowMs) {
    if (nowMs >= refusalEndMs) {
      return false;
    }
    arrivedBytes += sizeBytes;
    if (arrivedBytes >= BACKLOG_BYTES) {
      arrivedBytes = 0;
      refusalEndMs = Math.min(nowMs + BACKLOG_PERIOD_MS, lastStallAtMs + MAX_REFUSAL_MS);
    }
    return true;
  }
}
