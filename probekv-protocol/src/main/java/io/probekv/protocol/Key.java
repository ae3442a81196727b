package io.probekv.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable key with its slot. Keys sort by slot and then by unsigned bytes, as on disk.
 *
 * <p>A stripe of a counter has the bytes of its base key in another slot, so it collides with no
 * client's key. Stripe {@code i} is offset by the 16 bits of {@code i} in reverse order, so the
 * first {@code n} stripes are evenly spread for every {@code n}.
 */
public final class Key implements Comparable<Key> {
  public static final int SLOT_COUNT = 1 << 16;
  public static final int MAX_STRIPE_COUNT = (1 << 12) - 1;

  private static final int SLOT_BITS = 16;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;

  /** 0 for a base key. */
  private final char stripeIndex;

  // Both are computed on first use; 0 means not computed. A race only repeats the computation.
  private int hash;
  private char slot;

  private Key(byte[] bytes) {
    this(bytes, 0);
  }

  private Key(byte[] bytes, int stripeIndex) {
    this.bytes = bytes;
    this.stripeIndex = (char) stripeIndex;
  }

  /** Returns the key that is stored with {@code bytes} in {@code slot}, which may be a stripe. */
  public static Key wrapInSlot(byte[] bytes, int slot) {
    Key base = wrap(bytes);
    return base.getStripe(reverseSlotBits(slot - base.getSlot()));
  }

  /** Returns stripe {@code index} of this base key. Index 0 is the base key itself. */
  public Key getStripe(int index) {
    if (index == 0) {
      return this;
    }
    Key stripe = new Key(bytes, index);
    stripe.slot = (char) (getSlot() + reverseSlotBits(index));
    stripe.hash = mixStripeIndex(hashCode(), index);
    return stripe;
  }

  public boolean isStripe() {
    return stripeIndex != 0;
  }

  public int getStripeIndex() {
    return stripeIndex;
  }

  public Key getBaseKey() {
    return isStripe() ? wrap(bytes) : this;
  }

  /**
   * Returns the lowest index of a stripe of this base key from {@code firstSlot} up to {@code
   * endSlot}.
   */
  public int findLowestStripeIndex(int firstSlot, int endSlot) {
    if (firstSlot <= getSlot() && getSlot() < endSlot) {
      return 0;
    }
    // The lowest index belongs to the offset with the most trailing zeros.
    int beforeFirstOffset = (firstSlot - getSlot() - 1) & (SLOT_COUNT - 1);
    int lastOffset = beforeFirstOffset + endSlot - firstSlot;
    return reverseSlotBits(lastOffset & -Integer.highestOneBit(beforeFirstOffset ^ lastOffset));
  }

  private static int reverseSlotBits(int value) {
    return Integer.reverse(value) >>> SLOT_BITS;
  }

  /** The factor is odd, so keys with equal bytes and equal hashes are equal. */
  private static int mixStripeIndex(int baseHash, int index) {
    return baseHash + index * 0x9E3779B9;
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
    if (slot == 0) {
      int tagEnd = findTagEnd();
      int start = tagEnd < 0 ? 0 : findByte('{', 0) + 1;
      int baseSlot = hashRange(start, tagEnd < 0 ? bytes.length : tagEnd) >>> SLOT_BITS;
      slot = (char) (baseSlot + reverseSlotBits(stripeIndex));
    }
    return slot;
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
    int i = fromIndex;
    // Skips the words that have no such byte: the expression is nonzero if a byte of word is zero.
    for (; i <= bytes.length - Long.BYTES; i += Long.BYTES) {
      long word = (long) WORDS.get(bytes, i) ^ (target * LOW_BITS);
      if (((word - LOW_BITS) & ~word & (LOW_BITS << 7)) != 0) {
        break;
      }
    }
    for (; i < bytes.length; i++) {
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
    return other instanceof Key key
        && stripeIndex == key.stripeIndex
        && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = mixStripeIndex(hashRange(0, bytes.length), stripeIndex);
    }
    return hash;
  }

  /** Returns the key as text that is safe for logs, error replies and terminals. */
  @Override
  public String toString() {
    return Printable.escapeText(new String(bytes, StandardCharsets.UTF_8));
  }
}
