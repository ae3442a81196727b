package io.probekv.core.shard.data;

import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ValueKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value inside an {@link TableEntry} or an undo record. Its first byte gives its form: missing, a
 * counter followed by a {@code long}, or a length followed by the {@link StoredValues} form.
 */
final class ValueFields {
  static final int MISSING_BYTES = 1;
  static final int COUNTER_BYTES = 1 + Long.BYTES;
  static final int STORED_HEADER_BYTES = 1 + Integer.BYTES;

  private static final byte MISSING = 0;
  private static final byte COUNTER = 1;
  private static final byte STORED = 2;

  private ValueFields() {}

  static boolean isMissing(byte[] bytes, int field) {
    return bytes[field] == MISSING;
  }

  /** Returns whether the value is a plain decimal without an expiry time. */
  static boolean isCounter(byte[] bytes, int field) {
    return bytes[field] == COUNTER;
  }

  static long getCounter(byte[] bytes, int field) {
    return Bytes.getLong(bytes, field + 1);
  }

  /** Valid unless the value is missing or a counter. */
  static int getStoredLength(byte[] bytes, int field) {
    return Bytes.getInt(bytes, field + 1);
  }

  static int getSizeBytes(byte[] bytes, int field) {
    return switch (bytes[field]) {
      case MISSING -> MISSING_BYTES;
      case COUNTER -> COUNTER_BYTES;
      default -> STORED_HEADER_BYTES + getStoredLength(bytes, field);
    };
  }

  static void setMissing(byte[] bytes, int field) {
    bytes[field] = MISSING;
  }

  static void setCounter(byte[] bytes, int field, long counter) {
    bytes[field] = COUNTER;
    Bytes.setLong(bytes, field + 1, counter);
  }

  /** Starts a stored value, and returns the offset at which the caller must write it. */
  static int startStored(byte[] bytes, int field, int storedLength) {
    bytes[field] = STORED;
    Bytes.setInt(bytes, field + 1, storedLength);
    return field + STORED_HEADER_BYTES;
  }

  /** Returns whether {@link #addDelta} applies, and a negated delta would undo it. */
  static boolean canAddInPlace(byte[] bytes, int field) {
    return bytes[field] == COUNTER
        || (bytes[field] == STORED
            && StoredCounters.canAddInPlace(bytes, field + STORED_HEADER_BYTES));
  }

  static void addDelta(byte[] bytes, int field, long delta) {
    if (isCounter(bytes, field)) {
      Bytes.setLong(bytes, field + 1, getCounter(bytes, field) + delta);
    } else {
      StoredCounters.addInPlace(bytes, field + STORED_HEADER_BYTES, delta);
    }
  }

  static long getExpiry(byte[] bytes, int field) {
    return bytes[field] == STORED
        ? StoredValues.getExpiry(bytes, field + STORED_HEADER_BYTES)
        : StoredValues.NO_EXPIRY;
  }

  /**
   * Returns the stored form, or null if the value is missing. It may omit the user's bytes after
   * {@code prefixBytes}.
   */
  static byte @Nullable [] copyStored(byte[] bytes, int field, int prefixBytes) {
    if (isMissing(bytes, field)) {
      return null;
    }
    if (isCounter(bytes, field)) {
      long counter = getCounter(bytes, field);
      byte[] stored = new byte[1 + Decimals.countBytes(counter)];
      formatCounter(counter, stored);
      return stored;
    }
    int offset = field + STORED_HEADER_BYTES;
    long limit =
        prefixBytes == Integer.MAX_VALUE
            ? prefixBytes
            : StoredValues.computeReadLimit(bytes, offset, prefixBytes);
    int length =
        (int) Math.min(getStoredLength(bytes, field), StoredValues.MAX_HEADER_BYTES + limit);
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  /** Writes the stored form of {@code counter} to the start of {@code output}; returns its size. */
  static int formatCounter(long counter, byte[] output) {
    int offset = StoredValues.writeHeader(output, 0, StoredValues.NO_EXPIRY, ValueKind.PLAIN);
    return Decimals.writeLong(counter, output, offset);
  }
}
