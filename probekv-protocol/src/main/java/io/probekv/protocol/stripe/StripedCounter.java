package io.probekv.protocol.stripe;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of kind {@link ValueKind#STRIPED} under a counter's base key. The counter is {@code
 * baseValue} plus the stripes 1 to {@code stripeCount}; see {@link Key#getStripe}.
 *
 * <p>Two invariants make it behave like a plain key:
 *
 * <ol>
 *   <li>A stripe is open exactly when its base value lists it. One transaction changes both.
 *   <li>A stripe is between 0 and {@link Write.AddStripes#MAX_STRIPE_VALUE}. So {@code baseValue}
 *       is a lower bound of the counter, and the sum cannot overflow.
 * </ol>
 *
 * @param epochSums how much of each listed stripe's {@link StripeValue#computeTotals} {@code
 *     baseValue} accounts for
 */
public record StripedCounter(long baseValue, int stripeCount, EpochSums epochSums) {
  /**
   * Bounds a base value to which adds still commute. Pending adds take it further, by at most 2^61
   * if there are fewer than 2^25.
   */
  public static final long MAX_BASE_MAGNITUDE = 1L << 60;

  /** A larger add must lock all stripes first. */
  public static final long MAX_DELTA_MAGNITUDE = 1L << 36;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int ENCODED_BYTES = Long.BYTES + Short.BYTES;

  /** Is set in the stored {@code stripeCount} if 8 reserved bytes and {@code epochSums} follow. */
  private static final int EPOCH_SUMS_FLAG = 1 << 15;

  public StripedCounter(long baseValue, int stripeCount) {
    this(baseValue, stripeCount, EpochSums.EMPTY);
  }

  /** Returns a counter that accounts for all credits of {@code emptiedStripes}. */
  public static StripedCounter of(long baseValue, List<StripeValue> emptiedStripes) {
    return new StripedCounter(
        baseValue,
        emptiedStripes.size(),
        EpochSums.addAll(emptiedStripes.stream().map(StripeValue::epochSums).toList()));
  }

  public static StripedCounter decodeValue(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    int sumsOffset = Math.min(value.length, ENCODED_BYTES + Long.BYTES);
    return new StripedCounter(
        buffer.getLong(),
        buffer.getShort() & (EPOCH_SUMS_FLAG - 1),
        EpochSums.wrap(Arrays.copyOfRange(value, sumsOffset, value.length)));
  }

  /** Returns the {@code baseValue} of the encoded counter at {@code offset}. */
  public static long readBaseValue(byte[] buffer, int offset) {
    return (long) LONG.get(buffer, offset);
  }

  /** Returns the {@code stripeCount} of the encoded counter at {@code offset}. */
  public static int readStripeCount(byte[] buffer, int offset) {
    int countOffset = offset + Long.BYTES;
    return (buffer[countOffset] << Byte.SIZE | (buffer[countOffset + 1] & 0xFF))
        & (EPOCH_SUMS_FLAG - 1);
  }

  /** Omits the sums if there are none, which gives the layout of cluster version 1. */
  public byte[] encodeValue() {
    boolean hasSums = !epochSums.isEmpty();
    ByteBuffer buffer =
        ByteBuffer.allocate(
                ENCODED_BYTES + (hasSums ? Long.BYTES + epochSums.getBytes().length : 0))
            .putLong(baseValue)
            .putShort((short) (stripeCount | (hasSums ? EPOCH_SUMS_FLAG : 0)));
    return (hasSums ? buffer.putLong(0).put(epochSums.getBytes()) : buffer).array();
  }

  /** Returns whether every listed stripe has been opened or moved at cluster version 2 or later. */
  public boolean hasEpochsOfAllStripes() {
    return epochSums.countStripes() == stripeCount;
  }

  /**
   * Decodes the listed stripe {@code stripeIndex}. If only this counter has its epochs, its shard
   * has lost the move that began them, and perhaps earlier ones of cluster version 1. All its
   * credits are then in the base value. See journal/bugs/moves-without-epochs.md.
   */
  public StripeValue decodeStripe(int stripeIndex, byte @Nullable [] value) {
    StripeValue stripe = StripeValue.decodeValue(value);
    return stripe.isClosed() || stripe.hasEpochs() || !epochSums.hasStripe(stripeIndex)
        ? stripe
        : new StripeValue(epochSums.getSum(stripeIndex, 0), false, EpochSums.EMPTY);
  }

  /**
   * Returns the credits of {@code stripe} that cluster version 1 may have moved to {@code
   * baseValue} without a record, if the stripe's shard has since lost part of its log.
   */
  public long countUnrecordedCredits(int stripeIndex, StripeValue stripe) {
    return epochSums.hasEntry(stripeIndex, 0)
        ? 0
        : stripe.computeTotals(stripeIndex).getSum(stripeIndex, 0);
  }

  /**
   * Returns the counter's value, given all its {@code stripes}. Each credit counts once, whichever
   * shards have lost its move. See journal/bugs/stripe-loss-counts-credits-twice.md.
   */
  public long computeValue(List<StripeValue> stripes) {
    return mergeStripes(stripes).baseValue;
  }

  /**
   * Returns this counter without its {@code lastStripes}, and with their credits in the base value.
   */
  public StripedCounter mergeStripes(List<StripeValue> lastStripes) {
    int remainingCount = stripeCount - lastStripes.size();
    List<EpochSums> totals = new ArrayList<>(lastStripes.size());
    for (int i = 0; i < lastStripes.size(); i++) {
      totals.add(lastStripes.get(i).computeTotals(remainingCount + 1 + i));
    }
    long value = baseValue + EpochSums.addAll(totals).computeExcess(epochSums);
    return new StripedCounter(value, remainingCount, epochSums.limitStripes(remainingCount));
  }

  /** Returns the write that stores this counter, which is a plain one if it has no stripes. */
  public Write.Put toWrite(Key key) {
    return stripeCount == 0
        ? new Write.Put(key, Decimals.formatLong(baseValue), 0)
        : new Write.Put(key, encodeValue(), 0, getKind());
  }

  /** Returns the kind under which {@link #encodeValue} is written and stored. */
  public ValueKind getKind() {
    return epochSums.isEmpty() ? ValueKind.STRIPED : ValueKind.STRIPED_WITH_EPOCHS;
  }

  public static boolean isValidBaseValue(long value) {
    return value >= -MAX_BASE_MAGNITUDE && value <= MAX_BASE_MAGNITUDE;
  }

  /** Returns whether {@code add} may apply to the base value without a lock on the stripes. */
  public static boolean canAddToBase(Write.Add add) {
    return isValidDelta(add.delta());
  }

  public static boolean isValidDelta(long delta) {
    return delta >= -MAX_DELTA_MAGNITUDE && delta <= MAX_DELTA_MAGNITUDE;
  }

  /** Returns whether {@code add} may apply to any one stripe. */
  public static boolean canAddToStripe(Write.Add add) {
    return canAddToStripe(add.delta(), add.floor());
  }

  public static boolean canAddToStripe(long delta, long floor) {
    return floor == Write.NO_FLOOR && delta >= 0 && isValidDelta(delta);
  }
}
