package io.probekv.protocol;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The value of kind {@link ValueKind#STRIPED} under a counter's home key. The counter is {@code
 * homeValue} plus the stripes 1 to {@code stripeCount}; see {@link Key#getStripe}.
 *
 * <p>Two invariants make it behave like a plain key:
 *
 * <ol>
 *   <li>A stripe is open exactly when its home value lists it. One transaction changes both.
 *   <li>A stripe is between 0 and {@link #MAX_STRIPE_VALUE}. So {@code homeValue} is a lower bound
 *       of the counter, and the sum cannot overflow.
 * </ol>
 *
 * @param movedSum the sum of the listed stripes' {@link StripeValue#movedSum} that {@code
 *     homeValue} accounts for. It is behind theirs only if the home shard has lost a move of
 *     credits.
 */
public record StripedCounter(long homeValue, int stripeCount, long movedSum) {
  public static final int MAX_STRIPE_COUNT = (1 << 12) - 1;
  public static final long MAX_STRIPE_VALUE = 1L << 50;

  /**
   * Escrow sees a stripe's value plus this, so that its overflow check enforces the upper bound. As
   * the floor of an add to a stripe, it keeps the stripe at 0 or above.
   */
  public static final long STRIPE_BIAS = Long.MAX_VALUE - MAX_STRIPE_VALUE;

  /**
   * Bounds a home value to which adds still commute. Pending adds take it further, by at most 2^61
   * if there are fewer than 2^25.
   */
  public static final long MAX_HOME_MAGNITUDE = 1L << 60;

  /** A larger add must lock all stripes first. */
  public static final long MAX_DELTA_MAGNITUDE = 1L << 36;

  private static final int ENCODED_BYTES = Long.BYTES + Short.BYTES;

  public StripedCounter(long homeValue, int stripeCount) {
    this(homeValue, stripeCount, 0);
  }

  public static StripedCounter decodeValue(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return new StripedCounter(
        buffer.getLong(), buffer.getShort(), buffer.hasRemaining() ? buffer.getLong() : 0);
  }

  /** Omits a {@code movedSum} of 0, which gives the layout of cluster version 1. */
  public byte[] encodeValue() {
    ByteBuffer buffer =
        ByteBuffer.allocate(ENCODED_BYTES + (movedSum == 0 ? 0 : Long.BYTES))
            .putLong(homeValue)
            .putShort((short) stripeCount);
    return (movedSum == 0 ? buffer : buffer.putLong(movedSum)).array();
  }

  /**
   * Returns the counter's value, given all its {@code stripes}. That includes the credits of moves
   * that the home shard has lost. See journal/merge-loses-stripe-credits.md.
   */
  public long computeValue(List<StripeValue> stripes) {
    long value = homeValue;
    long lostSum = -movedSum;
    for (StripeValue stripe : stripes) {
      value += stripe.creditSum();
      lostSum += stripe.movedSum();
    }
    return value + Math.max(0, lostSum);
  }

  /** Returns the write that stores this counter, which is a plain one if it has no stripes. */
  public Write.Put toWrite(Key key) {
    return stripeCount == 0
        ? new Write.Put(key, Decimals.formatLong(homeValue), 0)
        : new Write.Put(key, encodeValue(), 0, getKind());
  }

  /** Returns the kind under which {@link #encodeValue} is written and stored. */
  public ValueKind getKind() {
    return movedSum == 0 ? ValueKind.STRIPED : ValueKind.STRIPED_WITH_MOVES;
  }

  public static boolean isValidHomeValue(long value) {
    return value >= -MAX_HOME_MAGNITUDE && value <= MAX_HOME_MAGNITUDE;
  }

  /** Returns whether {@code add} may apply to the home value without a lock on the stripes. */
  public static boolean canAddToHome(Write.Add add) {
    return isValidDelta(add.delta());
  }

  public static boolean isValidDelta(long delta) {
    return delta >= -MAX_DELTA_MAGNITUDE && delta <= MAX_DELTA_MAGNITUDE;
  }

  /** Returns whether {@code add} may apply to any one stripe. */
  public static boolean canAddToStripe(Write.Add add) {
    return add.floor() == Write.NO_FLOOR && add.delta() >= 0 && canAddToHome(add);
  }
}
