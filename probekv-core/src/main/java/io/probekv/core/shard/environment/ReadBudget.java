package io.probekv.core.shard.environment;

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

  /** Reads of old snapshots visit every later version of their keys, at about 10 ns each. */
  private static final long VERSIONS_PER_TICK = 1_000_000;

  private long remainingBytes = BYTES_PER_TICK;
  private long remainingVersionCount = VERSIONS_PER_TICK;

  public void refill() {
    remainingBytes = BYTES_PER_TICK;
    remainingVersionCount = Math.min(0, remainingVersionCount) + VERSIONS_PER_TICK;
  }

  public boolean canVisitVersions() {
    return remainingVersionCount > 0;
  }

  /** Charges {@code versionCount} visited versions. Later ticks pay for any excess. */
  public void chargeVersions(long versionCount) {
    remainingVersionCount -= versionCount;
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
