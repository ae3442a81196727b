package io.probekv.core.shard.data;

import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ValueKind;
import org.jspecify.annotations.Nullable;

/** A reusable reference to a value that is about to be copied into an {@link TableEntry}. */
final class NewValue {
  private byte @Nullable [] buffer;
  private int offset;
  private int length;
  private long expiry;
  private ValueKind kind = ValueKind.PLAIN;
  private long counter;

  /** Refers to the user's bytes in a range of {@code newBuffer}. */
  NewValue set(byte[] newBuffer, int newOffset, int newLength, long newExpiry, ValueKind newKind) {
    buffer = newBuffer;
    offset = newOffset;
    length = newLength;
    expiry = newExpiry;
    kind = newKind;
    counter =
        newKind == ValueKind.PLAIN && newExpiry == StoredValues.NO_EXPIRY
            ? Decimals.tryParseLong(newBuffer, newOffset, newLength)
            : Decimals.NOT_PARSED;
    return this;
  }

  /** Refers to a value in {@link StoredValues} form, or to a missing one. */
  NewValue setStored(byte @Nullable [] stored) {
    if (stored == null) {
      buffer = null;
      return this;
    }
    int valueLength = StoredValues.getValueLength(stored);
    return set(
        stored,
        stored.length - valueLength,
        valueLength,
        StoredValues.getExpiry(stored),
        StoredValues.getExactKind(stored, 0));
  }

  boolean isMissing() {
    return buffer == null;
  }

  int getFieldBytes() {
    if (buffer == null) {
      return ValueFields.MISSING_BYTES;
    }
    return counter != Decimals.NOT_PARSED
        ? ValueFields.COUNTER_BYTES
        : ValueFields.STORED_HEADER_BYTES + StoredValues.getHeaderBytes(expiry) + length;
  }

  /** Copies the value into {@code entry}, and drops the reference. */
  void moveTo(TableEntry entry) {
    byte[] bytes = entry.getBytes();
    int field = entry.getValueField();
    if (buffer == null) {
      ValueFields.setMissing(bytes, field);
    } else if (counter != Decimals.NOT_PARSED) {
      ValueFields.setCounter(bytes, field, counter);
    } else {
      int start =
          ValueFields.startStored(bytes, field, StoredValues.getHeaderBytes(expiry) + length);
      System.arraycopy(
          buffer, offset, bytes, StoredValues.writeHeader(bytes, start, expiry, kind), length);
    }
    buffer = null;
  }
}
