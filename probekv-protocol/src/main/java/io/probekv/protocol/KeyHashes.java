package io.probekv.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Computes the hash and the slot of the key from {@code start} up to {@code end} of a buffer. */
final class KeyHashes {
  private static final int SLOT_BITS = 16;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** It is odd, so keys with equal bytes and equal hashes have equal stripe indexes. */
  private static final int STRIPE_FACTOR = 0x9E3779B9;

  private KeyHashes() {}

  static int computeBaseHash(byte[] buffer, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, start, end - start);
    // A CRC is linear; the multiplication spreads keys that differ in a few digits.
    return (int) ((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /** Returns the slot of the hash tag, or that of {@code baseHash} if the key has no hash tag. */
  static int computeBaseSlot(byte[] buffer, int start, int end, int baseHash) {
    int open = findByte(buffer, '{', start, end);
    int close = findTagEnd(buffer, open, end);
    return (close < 0 ? baseHash : computeBaseHash(buffer, open + 1, close)) >>> SLOT_BITS;
  }

  static boolean hasHashTag(byte[] key) {
    return findTagEnd(key, findByte(key, '{', 0, key.length), key.length) >= 0;
  }

  static int toStripeHash(int baseHash, int stripeIndex) {
    return baseHash + stripeIndex * STRIPE_FACTOR;
  }

  static int toBaseHash(int stripeHash, int stripeIndex) {
    return stripeHash - stripeIndex * STRIPE_FACTOR;
  }

  static char toStripeSlot(int baseSlot, int stripeIndex) {
    return (char) (baseSlot + reverseSlotBits(stripeIndex));
  }

  static int reverseSlotBits(int value) {
    return Integer.reverse(value) >>> SLOT_BITS;
  }

  private static int findTagEnd(byte[] buffer, int open, int end) {
    int close = open < 0 ? -1 : findByte(buffer, '}', open + 1, end);
    return close > open + 1 ? close : -1;
  }

  private static int findByte(byte[] buffer, char target, int start, int end) {
    int i = start;
    for (; i <= end - Long.BYTES; i += Long.BYTES) {
      long word = (long) WORDS.get(buffer, i) ^ (target * LOW_BITS);
      // The lowest set bit is in the first zero byte of word.
      long matches = (word - LOW_BITS) & ~word & (LOW_BITS << 7);
      if (matches != 0) {
        return i + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    for (; i < end; i++) {
      if (buffer[i] == target) {
        return i;
      }
    }
    return -1;
  }
}
