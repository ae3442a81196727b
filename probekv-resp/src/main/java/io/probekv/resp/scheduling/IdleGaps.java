package io.probekv.resp.scheduling;

import io.probekv.protocol.retry.RecordDeadline;

/**
 * Finds the commands of one connection that the network may have delayed beyond their record's
 * window or TTL. If their client has given up, the end of the connection follows them closely. See
 * journal/decisions/record-deadline.md.
 */
final class IdleGaps {
  static final long NO_DELAY = Long.MIN_VALUE / 2;

  /** Covers the round trip after which TCP retransmits the segment that closes the connection. */
  private static final long CLOSE_WAIT_MS = 250;

  private long lastCommandMs;
  private long gapMs;
  private long gapEndMs = NO_DELAY;

  IdleGaps(long connectedMs) {
    lastCommandMs = connectedMs;
  }

  void recordCommand(long nowMs) {
    if (nowMs - lastCommandMs >= CLOSE_WAIT_MS) {
      gapMs = nowMs - lastCommandMs;
      gapEndMs = nowMs;
    }
    lastCommandMs = nowMs;
  }

  /** Returns when the last command may start, if its record has {@code recordTtlMs}. */
  long getEarliestStartMs(long recordTtlMs) {
    long minGapMs = Math.min(recordTtlMs, RecordDeadline.computeWindowMs(recordTtlMs, 0));
    return recordTtlMs > 0 && gapMs >= minGapMs ? gapEndMs + CLOSE_WAIT_MS : NO_DELAY;
  }
}
