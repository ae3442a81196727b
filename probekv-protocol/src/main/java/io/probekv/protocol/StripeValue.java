package io.probekv.protocol;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The value of one stripe of a {@link StripedCounter}. It is stored as a decimal while {@code
 * movedSum} is 0, and otherwise in the layout of a home value without stripes.
 *
 * @param creditSum the credits that have not been moved to the home value
 * @param movedSum all credits that have been moved since cluster version 2, modulo 2^64
 * @param isClosed whether the stripe refuses credits, as a missing or merged one does
 */
public record StripeValue(long creditSum, long movedSum, boolean isClosed) {
  /** The stored {@code creditSum} of a merged stripe. */
  private static final long CLOSED_MARKER = -1;

  public static StripeValue decodeValue(byte @Nullable [] value) {
    if (value == null) {
      return new StripeValue(0, 0, true);
    }
    // The binary layout starts with 0x00 or 0xFF, so it is never a decimal.
    OptionalLong decimal = Decimals.parseLong(value);
    if (decimal.isPresent()) {
      return new StripeValue(decimal.getAsLong(), 0, false);
    }
    StripedCounter stored = StripedCounter.decodeValue(value);
    boolean isClosed = stored.homeValue() == CLOSED_MARKER;
    return new StripeValue(isClosed ? 0 : stored.homeValue(), stored.movedSum(), isClosed);
  }

  /**
   * Returns this stripe after a move of all its credits.
   *
   * @param recordsMove whether the cluster version allows {@code movedSum} to grow
   * @param closesStripe whether the home value stops listing the stripe
   */
  public StripeValue moveCredits(boolean recordsMove, boolean closesStripe) {
    return new StripeValue(0, movedSum + (recordsMove ? creditSum : 0), closesStripe);
  }

  /** Returns the write that stores this value under {@code stripe}. */
  public Write toWrite(Key stripe) {
    if (movedSum == 0) {
      return isClosed
          ? new Write.Delete(stripe)
          : new Write.Put(stripe, Decimals.formatLong(creditSum), 0);
    }
    StripedCounter stored = new StripedCounter(isClosed ? CLOSED_MARKER : creditSum, 0, movedSum);
    return new Write.Put(stripe, stored.encodeValue(), 0, stored.getKind());
  }
}
