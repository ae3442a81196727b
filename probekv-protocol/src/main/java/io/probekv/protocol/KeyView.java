package io.probekv.protocol;

import java.util.Arrays;

/**
 * A key that may be a range of a larger buffer. Flat tables take this type, so that a key inside
 * encoded writes needs no object. A view may change after the call that it was passed to: keep
 * {@link #toKey} instead.
 *
 * <p>The hash includes the stripe index, so two keys are equal exactly if their hashes and their
 * bytes are.
 */
public interface KeyView {
  /** Returns the buffer that contains the key. The caller must not modify it. */
  byte[] getKeyBuffer();

  int getKeyOffset();

  int getKeyLength();

  /** Equals {@link Key#hashCode}. */
  int getKeyHash();

  int getSlot();

  /** Returns 0 for a base key. */
  int getStripeIndex();

  Key toKey();

  default boolean isStripe() {
    return getStripeIndex() != 0;
  }

  default boolean hasSameKey(KeyView other) {
    return getKeyHash() == other.getKeyHash()
        && hasKeyBytes(other.getKeyBuffer(), other.getKeyOffset(), other.getKeyLength());
  }

  /** Compares only the bytes, which a stripe shares with its base key. */
  default boolean hasKeyBytes(byte[] buffer, int offset, int length) {
    int keyOffset = getKeyOffset();
    return Arrays.equals(
        getKeyBuffer(), keyOffset, keyOffset + getKeyLength(), buffer, offset, offset + length);
  }

  default boolean hasPrefix(KeyView prefix) {
    int length = prefix.getKeyLength();
    return getKeyLength() >= length && prefix.hasKeyBytes(getKeyBuffer(), getKeyOffset(), length);
  }
}
