package io.probekv.server.storage;

import io.probekv.core.storage.StoreKeys;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of puts and deletions outside the heap. One thread appends. Any thread may read an
 * entry that was safely published, until the appender overwrites it.
 *
 * <p>An entry is a key length, a value length, the key and the value. It is named by a
 * <i>reference</i>: the key's first three bytes above the entry's offset, so that most comparisons
 * read no entry.
 */
final class EntryRing {
  /** The value length of a deletion. */
  static final int DELETION = -1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int CACHE_LINE_BYTES = 64;

  private final ByteBuffer bytes;
  private final int capacityBytes;

  /** Counts all bytes that were appended or skipped. */
  private long endPosition;

  private int endOffset;

  EntryRing(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    // Keys are compared in words, which may extend beyond the last entry.
    bytes = ByteBuffer.allocateDirect(capacityBytes + Long.BYTES).order(ByteOrder.BIG_ENDIAN);
  }

  int getCapacityBytes() {
    return capacityBytes;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns whether an entry would leave the bytes from {@code firstUsedPosition} on intact. */
  boolean hasSpace(int keyLength, int valueLength, long firstUsedPosition) {
    int sizeBytes = computeSize(keyLength, valueLength);
    return endPosition + computePadding(sizeBytes) + sizeBytes - firstUsedPosition <= capacityBytes;
  }

  /** Appends an entry for which {@link #hasSpace} holds, and returns its reference. */
  long appendEntry(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    int sizeBytes = computeSize(keyLength, valueLength);
    if (sizeBytes > capacityBytes - endOffset) {
      endPosition += computePadding(sizeBytes);
      endOffset = 0;
    }
    int offset = endOffset;
    bytes.putInt(offset, keyLength).putInt(offset + Integer.BYTES, valueLength);
    bytes.put(offset + HEADER_BYTES, key, keyOffset, keyLength);
    if (valueLength > 0) {
      bytes.put(offset + HEADER_BYTES + keyLength, value, valueOffset, valueLength);
    }
    endOffset += sizeBytes;
    endPosition += sizeBytes;
    return (long) encodePrefix(key, keyOffset, keyLength) << Integer.SIZE | offset;
  }

  /** Discards the entries from {@code position} on, which must not be published. */
  void truncate(long position) {
    endPosition = position;
    endOffset = (int) (position % capacityBytes);
  }

  /** Returns the first three bytes of a key, padded with zeros. */
  static int encodePrefix(byte[] key, int offset, int length) {
    int prefix = 0;
    for (int i = 0; i < StoreKeys.DATA_HEADER_BYTES; i++) {
      prefix = prefix << Byte.SIZE | (i < length ? key[offset + i] & 0xFF : 0);
    }
    return prefix;
  }

  static int getPrefix(long reference) {
    return (int) (reference >>> Integer.SIZE);
  }

  static boolean isMetadata(long reference) {
    return getPrefix(reference) >>> Short.SIZE == StoreKeys.METADATA_PREFIX;
  }

  int getKeyLength(long reference) {
    return bytes.getInt((int) reference);
  }

  int getValueLength(long reference) {
    return bytes.getInt((int) reference + Integer.BYTES);
  }

  int getSizeBytes(long reference) {
    return computeSize(getKeyLength(reference), getValueLength(reference));
  }

  boolean isDeletion(long reference) {
    return getValueLength(reference) == DELETION;
  }

  byte[] copyKey(long reference) {
    byte[] key = new byte[getKeyLength(reference)];
    bytes.get((int) reference + HEADER_BYTES, key);
    return key;
  }

  /** Returns null for a deletion. */
  byte @Nullable [] copyValue(long reference) {
    if (isDeletion(reference)) {
      return null;
    }
    byte[] value = new byte[getValueLength(reference)];
    bytes.get((int) reference + HEADER_BYTES + getKeyLength(reference), value);
    return value;
  }

  /** Returns a buffer for {@link #selectKey} and {@link #selectValue}, which copy nothing. */
  ByteBuffer createWindow() {
    return bytes.duplicate();
  }

  ByteBuffer selectKey(long reference, ByteBuffer window) {
    int start = (int) reference + HEADER_BYTES;
    return window.limit(start + getKeyLength(reference)).position(start);
  }

  ByteBuffer selectValue(long reference, ByteBuffer window) {
    int start = (int) reference + HEADER_BYTES + getKeyLength(reference);
    return window.limit(start + getValueLength(reference)).position(start);
  }

  /** Loads the start of an entry into the CPU's cache. The caller must use the result. */
  int touchEntry(long reference) {
    int offset = (int) reference;
    return bytes.get(offset) + bytes.get(Math.min(offset + CACHE_LINE_BYTES, capacityBytes));
  }

  /** Compares two entries' keys as unsigned bytes. */
  int compareKeys(long left, long right) {
    if (getPrefix(left) != getPrefix(right)) {
      return getPrefix(left) - getPrefix(right);
    }
    int leftLength = getKeyLength(left);
    int rightLength = getKeyLength(right);
    int commonLength = Math.min(leftLength, rightLength);
    for (int i = 0; i < commonLength; i += Long.BYTES) {
      long leftWord = bytes.getLong((int) left + HEADER_BYTES + i);
      long rightWord = bytes.getLong((int) right + HEADER_BYTES + i);
      if (leftWord != rightWord) {
        int mismatch = i + Long.numberOfLeadingZeros(leftWord ^ rightWord) / Byte.SIZE;
        return mismatch < commonLength
            ? Long.compareUnsigned(leftWord, rightWord)
            : leftLength - rightLength;
      }
    }
    return leftLength - rightLength;
  }

  /** Compares an entry's key with {@code key} as unsigned bytes. */
  int compareKey(long reference, byte[] key) {
    int difference = getPrefix(reference) - encodePrefix(key, 0, key.length);
    if (difference != 0) {
      return difference;
    }
    int length = getKeyLength(reference);
    for (int i = 0; i < Math.min(length, key.length); i++) {
      difference = Byte.compareUnsigned(bytes.get((int) reference + HEADER_BYTES + i), key[i]);
      if (difference != 0) {
        return difference;
      }
    }
    return length - key.length;
  }

  private static int computeSize(int keyLength, int valueLength) {
    return HEADER_BYTES + keyLength + Math.max(0, valueLength);
  }

  /** An entry is contiguous, so it may have to skip the end of the ring. */
  private int computePadding(int sizeBytes) {
    return sizeBytes > capacityBytes - endOffset ? capacityBytes - endOffset : 0;
  }
}
