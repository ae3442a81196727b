package io.probekv.core.storage;

import io.probekv.protocol.Limits;
import io.probekv.protocol.ValueKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a value: a flag byte, an expiry time in shard time if the flag's lowest bit is
 * set, then the user's bytes. The next six bits are the code of the value's kind.
 *
 * <p>In the store, the highest bit says that a <em>stamp</em> follows: the timestamp of a snapshot
 * that precedes the value's write. Readers remove it before they decode the value.
 */
public final class StoredValues {
  /** The expiry time of a value that never expires. */
  public static final long NO_EXPIRY = 0;

  public static final int MAX_HEADER_BYTES = 1 + Long.BYTES;

  public static final long NO_STAMP = 0;
  public static final int STAMP_BYTES = Long.BYTES;

  private static final int EXPIRY_FLAG = 1;
  private static final int STAMP_FLAG = 0x80;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Indexed by the stored code, so a new kind goes last. Format 1 always wrote code 0. */
  private static final ValueKind[] KINDS = {
    ValueKind.UNTYPED,
    ValueKind.PLAIN,
    ValueKind.RECORD,
    ValueKind.STRIPED,
    ValueKind.STRIPED_WITH_MOVES,
    ValueKind.STRIPED_WITH_EPOCHS
  };

  private StoredValues() {}

  public static byte[] encodeValue(byte[] value, long expiry, ValueKind kind) {
    byte[] stored = new byte[getHeaderBytes(expiry) + value.length];
    System.arraycopy(value, 0, stored, writeHeader(stored, 0, expiry, kind), value.length);
    return stored;
  }

  public static int getHeaderBytes(long expiry) {
    return expiry == NO_EXPIRY ? 1 : MAX_HEADER_BYTES;
  }

  /** Starts a stored value at {@code offset}, and returns the offset of the user's bytes. */
  public static int writeHeader(byte[] output, int offset, long expiry, ValueKind kind) {
    output[offset] = (byte) (getKindCode(kind) << 1);
    if (expiry != NO_EXPIRY) {
      output[offset] |= EXPIRY_FLAG;
      LONG.set(output, offset + 1, expiry);
    }
    return offset + getHeaderBytes(expiry);
  }

  /** Returns the kind that the stored value at {@code offset} was written with. */
  public static ValueKind getExactKind(byte[] bytes, int offset) {
    return KINDS[(bytes[offset] & STAMP_FLAG - 1) >> 1];
  }

  /** Returns the kind of {@code stored}, which is {@code PLAIN} for a missing value. */
  public static ValueKind getKind(byte @Nullable [] stored) {
    return stored == null ? ValueKind.PLAIN : getKind(stored, 0);
  }

  /** Returns the kind of the stored value that starts at {@code offset}. */
  public static ValueKind getKind(byte[] bytes, int offset) {
    ValueKind kind = getExactKind(bytes, offset);
    return kind.isStriped() ? ValueKind.STRIPED : kind;
  }

  /**
   * Returns how many of the user's bytes a read of {@code prefixBytes} needs from the stored value
   * that starts at {@code offset}. A striped value has no meaning unless it is whole.
   */
  public static int computeReadLimit(byte[] bytes, int offset, int prefixBytes) {
    return getExactKind(bytes, offset).isStriped() ? Integer.MAX_VALUE : prefixBytes;
  }

  public static long getExpiry(byte @Nullable [] stored) {
    return stored == null ? NO_EXPIRY : getExpiry(stored, 0);
  }

  /** Returns the expiry time of the stored value that starts at {@code offset}. */
  public static long getExpiry(byte[] bytes, int offset) {
    return (bytes[offset] & EXPIRY_FLAG) == 0 ? NO_EXPIRY : (long) LONG.get(bytes, offset + 1);
  }

  /** Returns the user's bytes, or null for a missing value. */
  public static byte @Nullable [] decodeValue(byte @Nullable [] stored) {
    return stored == null
        ? null
        : Arrays.copyOfRange(stored, stored.length - getValueLength(stored), stored.length);
  }

  /** Returns the number of the user's bytes. */
  public static int getValueLength(byte @Nullable [] stored) {
    return stored == null
        ? 0
        : stored.length - ((stored[0] & EXPIRY_FLAG) == 0 ? 1 : MAX_HEADER_BYTES);
  }

  /** Returns the lifetime that an unexpired value has at {@code shardTime}, or 0 for no limit. */
  public static long computeTtlMs(byte @Nullable [] stored, long shardTime) {
    return computeTtlMs(getExpiry(stored), shardTime);
  }

  public static long computeTtlMs(long expiry, long shardTime) {
    return expiry == NO_EXPIRY
        ? 0
        : Math.max(1, Math.min(Limits.MAX_TTL_MS, (expiry - shardTime + 999) / 1000));
  }

  public static long getStamp(byte @Nullable [] stored) {
    return stored == null ? NO_STAMP : getStamp(stored, 0, stored.length);
  }

  public static long getStamp(byte[] bytes, int offset, int length) {
    return (bytes[offset] & STAMP_FLAG) == 0
        ? NO_STAMP
        : (long) LONG.get(bytes, offset + length - STAMP_BYTES);
  }

  /** Returns {@code stored} itself if it has no stamp, and otherwise a copy. */
  public static byte @Nullable [] removeStamp(byte @Nullable [] stored) {
    return stored == null || (stored[0] & STAMP_FLAG) == 0 ? stored : setStamp(stored, NO_STAMP);
  }

  /** Returns a copy of {@code stored} with {@code stamp} instead of its own. */
  public static byte[] setStamp(byte[] stored, long stamp) {
    int length = stored.length - ((stored[0] & STAMP_FLAG) == 0 ? 0 : STAMP_BYTES);
    byte[] copy = Arrays.copyOf(stored, length + (stamp == NO_STAMP ? 0 : STAMP_BYTES));
    copy[0] &= STAMP_FLAG - 1;
    if (stamp != NO_STAMP) {
      appendStamp(copy, length, stamp);
    }
    return copy;
  }

  /** Stamps the stored value in the first {@code length} bytes of {@code buffer}. */
  public static void appendStamp(byte[] buffer, int length, long stamp) {
    buffer[0] |= (byte) STAMP_FLAG;
    LONG.set(buffer, length, stamp);
  }

  private static int getKindCode(ValueKind kind) {
    for (int code = 0; code < KINDS.length; code++) {
      if (KINDS[code] == kind) {
        return code;
      }
    }
    throw new IllegalArgumentException("value kind " + kind + " has no stored code");
  }
}
