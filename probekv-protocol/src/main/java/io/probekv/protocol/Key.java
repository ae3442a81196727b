package io.probekv.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An immutable key with its slot. Keys sort by slot and then by unsigned bytes, as on disk. */
public final class Key implements Comparable<Key> {
  public static final int SLOT_COUNT = 1 << 16;

  private final byte[] bytes;

  // Both are computed on first use; 0 means not computed. A race only repeats the computation.
  private int hash;
  private int slotPlusOne;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns a key backed by {@code bytes}, which the caller must not modify afterwards. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  public static Key of(String text) {
    return new Key(Utf8.encodeText(text));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the slot of the hash tag, or of the whole key if it has no hash tag. */
  public int getSlot() {
    if (slotPlusOne == 0) {
      int tagEnd = findTagEnd();
      int start = tagEnd < 0 ? 0 : findByte('{', 0) + 1;
      slotPlusOne = (hashRange(start, tagEnd < 0 ? bytes.length : tagEnd) >>> 16) + 1;
    }
    return slotPlusOne - 1;
  }

  /**
   * Returns whether at least one byte lies between the first opening brace and the next closing
   * one.
   */
  public boolean hasHashTag() {
    return findTagEnd() >= 0;
  }

  public boolean startsWith(Key prefix) {
    int length = prefix.bytes.length;
    return bytes.length >= length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
  }

  private int findTagEnd() {
    int open = findByte('{', 0);
    int close = open < 0 ? -1 : findByte('}', open + 1);
    return close > open + 1 ? close : -1;
  }

  private int findByte(char target, int fromIndex) {
    for (int i = fromIndex; i < bytes.length; i++) {
      if (bytes[i] == target) {
        return i;
      }
    }
    return -1;
  }

  private int hashRange(int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    // A CRC is linear; the multiplication spreads keys that differ in a few digits.
    return (int) ((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32);
  }

  @Override
  public int compareTo(Key other) {
    int bySlot = Integer.compare(getSlot(), other.getSlot());
    return bySlot != 0 ? bySlot : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = hashRange(0, bytes.length);
    }
    return hash;
  }

  /** Returns the key as text that is safe for logs, error replies and terminals. */
  @Override
  public String toString() {
    return Printable.escapeText(new String(bytes, StandardCharsets.UTF_8));
  }
}
