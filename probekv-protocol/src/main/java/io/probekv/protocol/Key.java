package io.probekv.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable key with its slot. Keys sort by slot and then by unsigned bytes, as on disk.
 *
 * <p>A stripe of a counter has the bytes of its base key in another slot, so it collides with no
 * client's key. Stripe {@code i} is offset by the 16 bits of {@code i} in reverse order, so the
 * first {@code n} stripes are evenly spread for every {@code n}.
 */
public final class Key implements Comparable<Key>, KeyView {
  public static final int SLOT_COUNT = 1 << 16;
  public static final int MAX_STRIPE_COUNT = (1 << 12) - 1;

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
    return base.getStripe(KeyHashes.reverseSlotBits(slot - base.getSlot()));
  }

  /** Returns stripe {@code index} of this base key. Index 0 is the base key itself. */
  public Key getStripe(int index) {
    if (index == 0) {
      return this;
    }
    Key stripe = new Key(bytes, index);
    stripe.slot = KeyHashes.toStripeSlot(getSlot(), index);
    stripe.hash = KeyHashes.toStripeHash(hashCode(), index);
    return stripe;
  }

  @Override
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
    return KeyHashes.reverseSlotBits(
        lastOffset & -Integer.highestOneBit(beforeFirstOffset ^ lastOffset));
  }

  /** Returns a copy of {@code view}, with its hash and slot. */
  public static Key copyOf(KeyView view) {
    int offset = view.getKeyOffset();
    Key key =
        new Key(
            Arrays.copyOfRange(view.getKeyBuffer(), offset, offset + view.getKeyLength()),
            view.getStripeIndex());
    key.hash = view.getKeyHash();
    key.slot = (char) view.getSlot();
    return key;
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

  @Override
  public byte[] getKeyBuffer() {
    return bytes;
  }

  @Override
  public int getKeyOffset() {
    return 0;
  }

  @Override
  public int getKeyLength() {
    return bytes.length;
  }

  @Override
  public int getKeyHash() {
    return hashCode();
  }

  @Override
  public Key toKey() {
    return this;
  }

  /** Returns the slot of the hash tag, or of the whole key if it has no hash tag. */
  @Override
  public int getSlot() {
    if (slot == 0) {
      int baseHash = KeyHashes.toBaseHash(hashCode(), stripeIndex);
      slot =
          KeyHashes.toStripeSlot(
              KeyHashes.computeBaseSlot(bytes, 0, bytes.length, baseHash), stripeIndex);
    }
    return slot;
  }

  /**
   * Returns whether at least one byte lies between the first opening brace and the next closing
   * one.
   */
  public boolean hasHashTag() {
    return KeyHashes.hasHashTag(bytes);
  }

  public boolean startsWith(Key prefix) {
    int length = prefix.bytes.length;
    return bytes.length >= length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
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
      hash = KeyHashes.toStripeHash(KeyHashes.computeBaseHash(bytes, 0, bytes.length), stripeIndex);
    }
    return hash;
  }

  /** Returns the key as text that is safe for logs, error replies and terminals. */
  @Override
  public String toString() {
    return Printable.escapeText(new String(bytes, StandardCharsets.UTF_8));
  }
}
