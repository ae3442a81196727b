package io.probekv.protocol.stripe;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The value of kind {@link ValueKind#STRIPED} under a counter's home key. The counter is {@code
 * homeValue} plus the stripes 1 to {@code stripeCount}; see {@link Key#getStripe}.
 *
 * <p>Two invariants make it behave like a plain key:
 *
 * <ol>
 *   <li>A stripe is open exactly when its home value lists it. One transaction changes both.
 *   <li>A stripe is between 0 and {@link Write.AddStripes#MAX_STRIPE_VALUE}. So {@code homeValue}
 *       is a lower bound of the counter, and the sum cannot overflow.
 * </ol>
 *
 * @param movedSum the sum of the listed stripes' {@link StripeValue#movedSum} that {@code
 *     homeValue} accounts for
 * @param epochSums how much of each listed stripe's {@link StripeValue#computeTotals} {@code
 *     homeValue} accounts for
 */
public record StripedCounter(long homeValue, int stripeCount, long movedSum, EpochSums epochSums) {
  /**
   * Bounds a home value to which adds still commute. Pending adds take it further, by at most 2^61
   * if there are fewer than 2^25.
   */
  public static final long MAX_HOME_MAGNITUDE = 1L << 60;

  /** A larger add must lock all stripes first. */
  public static final long MAX_DELTA_MAGNITUDE = 1L << 36;

  private static final int ENCODED_BYTES = Long.BYTES + Short.BYTES;

  /**
   * Is set in the stored {@code stripeCount} if {@code epochSums} follow. A coordinator of commit
   * 486420a9 then stops at the negative count, instead of writing the counter without them.
   */
  private static final int EPOCH_SUMS_FLAG = 1 << 15;

  public StripedCounter(long homeValue, int stripeCount) {
    this(homeValue, stripeCount, 0, EpochSums.EMPTY);
  }

  /** Returns a counter that accounts for all credits of {@code emptiedStripes}. */
  public static StripedCounter of(long homeValue, List<StripeValue> emptiedStripes) {
    return new StripedCounter(
        homeValue,
        emptiedStripes.size(),
        emptiedStripes.stream().mapToLong(StripeValue::movedSum).sum(),
        EpochSums.addAll(emptiedStripes.stream().map(StripeValue::epochSums).toList()));
  }

  public static StripedCounter decodeValue(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return new StripedCounter(
        buffer.getLong(),
        buffer.getShort() & (EPOCH_SUMS_FLAG - 1),
        buffer.hasRemaining() ? buffer.getLong() : 0,
        EpochSums.wrap(Arrays.copyOfRange(value, buffer.position(), value.length)));
  }

  /** Omits the sums if there are none, which gives the layout of cluster version 1. */
  public byte[] encodeValue() {
    boolean hasSums = getKind() != ValueKind.STRIPED;
    ByteBuffer buffer =
        ByteBuffer.allocate(
                ENCODED_BYTES + (hasSums ? Long.BYTES + epochSums.getBytes().length : 0))
            .putLong(homeValue)
            .putShort((short) (stripeCount | (epochSums.isEmpty() ? 0 : EPOCH_SUMS_FLAG)));
    return (hasSums ? buffer.putLong(movedSum).put(epochSums.getBytes()) : buffer).array();
  }

  /**
   * Returns the counter's value, given all its {@code stripes}. Each credit counts once, whichever
   * shards have lost its move. See journal/bugs/merge-loses-stripe-credits.md.
   */
  public long computeValue(List<StripeValue> stripes) {
    return mergeStripes(stripes).homeValue;
  }

  /** Returns this counter without its {@code lastStripes}, and with their credits at home. */
  public StripedCounter mergeStripes(List<StripeValue> lastStripes) {
    int remainingCount = stripeCount - lastStripes.size();
    List<EpochSums> totals = new ArrayList<>(lastStripes.size());
    long remainingMovedSum = movedSum;
    for (int i = 0; i < lastStripes.size(); i++) {
      totals.add(lastStripes.get(i).computeTotals(remainingCount + 1 + i));
      remainingMovedSum -= lastStripes.get(i).movedSum();
    }
    long value = homeValue + EpochSums.addAll(totals).computeExcess(epochSums);
    // All stripes share movedSum, so only the last merge can tell which lost moves it lacks.
    return remainingCount == 0
        ? new StripedCounter(value + Math.max(0, -remainingMovedSum), 0)
        : new StripedCounter(
            value, remainingCount, remainingMovedSum, epochSums.limitStripes(remainingCount));
  }

  /** Returns the write that stores this counter, which is a plain one if it has no stripes. */
  public Write.Put toWrite(Key key) {
    return stripeCount == 0
        ? new Write.Put(key, Decimals.formatLong(homeValue), 0)
        : new Write.Put(key, encodeValue(), 0, getKind());
  }

  /** Returns the kind under which {@link #encodeValue} is written and stored. */
  public ValueKind getKind() {
    if (!epochSums.isEmpty()) {
      return ValueKind.STRIPED_WITH_EPOCHS;
    }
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
