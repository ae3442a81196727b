package io.probekv.protocol.stripe;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The value of one stripe of a {@link StripedCounter}. It is stored as a decimal while it has only
 * a {@code creditSum}, and otherwise in the layout of a base value without stripes.
 *
 * <p>A credit belongs to the loss epoch in which the stripe's shard prepared it. No later loss can
 * therefore make the total of an epoch count other credits than those that the base value took.
 *
 * @param creditSum the unmoved credits of epoch 0, or of any epoch while {@code epochSums} is empty
 * @param isClosed whether the stripe refuses credits, as a missing or merged one does
 * @param epochSums each epoch's moved credits, under the stripe's index, and the unmoved credits of
 *     the epochs after 0. It is empty in a stripe of cluster version 1.
 */
public record StripeValue(long creditSum, boolean isClosed, EpochSums epochSums) {

  /** The stored {@code creditSum} of a merged stripe. */
  public static final long CLOSED_MARKER = -1;

  /** The index of the unmoved credits in {@code epochSums}. No stripe has it. */
  private static final int UNMOVED_INDEX = 0;

  public static StripeValue decodeValue(byte @Nullable [] value) {
    if (value == null) {
      return new StripeValue(0, true, EpochSums.EMPTY);
    }
    // The binary layout starts with 0x00 or 0xFF, so it is never a decimal.
    OptionalLong decimal = Decimals.parseLong(value);
    if (decimal.isPresent()) {
      return new StripeValue(decimal.getAsLong(), false, EpochSums.EMPTY);
    }
    StripedCounter stored = StripedCounter.decodeValue(value);
    boolean isClosed = stored.baseValue() == CLOSED_MARKER;
    return new StripeValue(isClosed ? 0 : stored.baseValue(), isClosed, stored.epochSums());
  }

  /** Returns whether the stripe tells the credits of different loss epochs apart. */
  public boolean hasEpochs() {
    return !epochSums.isEmpty();
  }

  /** Returns the last loss epoch that may have unmoved credits. */
  public int findLastEpoch() {
    return epochSums.findLastEpoch(UNMOVED_INDEX);
  }

  /** Returns the unmoved credits to which an add in {@code lossEpoch} applies. */
  public long getUnmovedSum(int lossEpoch) {
    return usesCreditSum(lossEpoch) ? creditSum : epochSums.getSum(UNMOVED_INDEX, lossEpoch);
  }

  /** Returns the change of the stored value for {@code addition}, prepared in {@code lossEpoch}. */
  public Write.AddEpochSums assignToEpoch(Write.AddEpochSums addition, int lossEpoch) {
    return usesCreditSum(lossEpoch)
        ? addition
        : EpochSums.from(addition)
            .add(EpochSums.of(UNMOVED_INDEX, lossEpoch, addition.delta()))
            .toWrite(new Write.AddStripes(addition.key(), 0, 0));
  }

  /** Returns each epoch's moved and unmoved credits together, under {@code stripeIndex}. */
  public EpochSums computeTotals(int stripeIndex) {
    return epochSums.add(EpochSums.of(UNMOVED_INDEX, 0, creditSum)).sumByEpoch(stripeIndex);
  }

  /**
   * Returns this stripe after a move of all its credits.
   *
   * @param closesStripe whether the base value stops listing the stripe
   */
  public StripeValue moveCredits(int stripeIndex, boolean closesStripe) {
    EpochSums totals = computeTotals(stripeIndex);
    return new StripeValue(
        0, closesStripe, closesStripe && totals.isAllZero() ? EpochSums.EMPTY : totals);
  }

  /** Returns the write that stores this value under {@code stripe}. */
  public Write toWrite(Key stripe) {
    if (!hasEpochs()) {
      return isClosed
          ? new Write.Delete(stripe)
          : new Write.Put(stripe, Decimals.formatLong(creditSum), 0);
    }
    StripedCounter stored = new StripedCounter(isClosed ? CLOSED_MARKER : creditSum, 0, epochSums);
    return new Write.Put(stripe, stored.encodeValue(), 0, stored.getKind());
  }

  private boolean usesCreditSum(int lossEpoch) {
    return lossEpoch == 0 || !hasEpochs();
  }
}
