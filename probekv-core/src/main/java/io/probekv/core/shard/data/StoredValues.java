package io.probekv.core.shard.data;

import io.probekv.protocol.Decimals;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a value: a flag byte, the expiry time if the flag is 1, then the user's bytes.
 */
public final class StoredValues {
  /** The expiry time of a value that never expires. */
  public static final long NO_EXPIRY = 0;

  private StoredValues() {}

  public static byte[] encodeValue(byte[] value, long expiresAtMicros) {
    int headerBytes = expiresAtMicros == NO_EXPIRY ? 1 : 1 + Long.BYTES;
    byte[] stored = new byte[headerBytes + value.length];
    if (expiresAtMicros != NO_EXPIRY) {
      ByteBuffer.wrap(stored).put((byte) 1).putLong(expiresAtMicros);
    }
    System.arraycopy(value, 0, stored, headerBytes, value.length);
    return stored;
  }

  public static long getExpiry(byte @Nullable [] stored) {
    return stored == null || stored[0] == 0 ? NO_EXPIRY : ByteBuffer.wrap(stored).getLong(1);
  }

  /**
   * Returns the user's bytes, or null if the value is missing or has expired by {@code timestamp}.
   */
  public static byte @Nullable [] decodeValue(byte @Nullable [] stored, long timestamp) {
    if (stored == null) {
      return null;
    }
    long expiry = getExpiry(stored);
    if (expiry == NO_EXPIRY) {
      return Arrays.copyOfRange(stored, 1, stored.length);
    }
    return expiry <= timestamp ? null : Arrays.copyOfRange(stored, 1 + Long.BYTES, stored.length);
  }

  /**
   * Applies a logged add. A leader logs one for a value with an expiry time only after that time,
   * so such a value counts as 0 whether or not this replica has deleted it yet.
   */
  static byte[] addDelta(byte @Nullable [] stored, long delta) {
    long counter = Decimals.parseLong(decodeValue(stored, Long.MAX_VALUE)).orElseThrow();
    return encodeValue(Decimals.formatLong(counter + delta), NO_EXPIRY);
  }
}
