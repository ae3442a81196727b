package io.probekv.core.shard.leader;

import io.probekv.protocol.Limits;

/**
 * Bounds the bytes of values that one loop copies into responses per tick. Many small requests for
 * large values can complete together, before back pressure from any connection applies.
 */
public final class ReadBudget {
  static final String EXHAUSTED = "is reading too many large values at once";

  private static final long BYTES_PER_TICK = 2L * Limits.MAX_REPLY_BYTES;

  /** A response up to this size is free, so readers of large values cannot harm other clients. */
  private static final long FREE_RESPONSE_BYTES = 4 << 10;

  private long remainingBytes = BYTES_PER_TICK;

  public void refill() {
    remainingBytes = BYTES_PER_TICK;
  }

  /**
   * Returns whether {@code addedBytes} may go into a response, which then has {@code
   * responseBytes}.
   */
  public boolean trySpend(long addedBytes, long responseBytes) {
    if (responseBytes <= FREE_RESPONSE_BYTES) {
      return true;
    }
    remainingBytes -= addedBytes;
    return remainingBytes >= 0;
  }
}
