package io.probekv.protocol;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The value of one stripe of a {@link StripedCounter}. Cluster version 1 stores only {@code
 * creditSum}, as a decimal. The binary layout starts like a home value without stripes.
 *
 * @param creditSum the credits that the home value does not account for
 * @param movedSum all other credits since cluster version 2, modulo 2^64
 * @param isClosed whether the stripe refuses credits, as a missing or merged one does
 * @param lossEpoch that of the stripe's shard when the credits of {@code creditSum} were prepared
 */
public record StripeValue(long creditSum, long movedSum, boolean isClosed, int lossEpoch) {
  /** The stored {@code creditSum} of a merged stripe. */
  private static final long CLOSED_MARKER = -1;

  private static final int ENCODED_BYTES = 2 * Long.BYTES + Short.BYTES + Integer.BYTES;

  public static StripeValue decodeValue(byte @Nullable [] value) {
    if (value == null) {
      return new StripeValue(0, 0, true, 0);
    }
    // The binary layout starts with 0x00 or 0xFF, so it is never a decimal.
    OptionalLong decimal = Decimals.parseLong(value);
    if (decimal.isPresent()) {
      return new StripeValue(decimal.getAsLong(), 0, false, 0);
    }
    StripedCounter prefix = StripedCounter.decodeValue(value);
    boolean isClosed = prefix.homeValue() == CLOSED_MARKER;
    return new StripeValue(
        isClosed ? 0 : prefix.homeValue(),
        prefix.movedSum(),
        isClosed,
        ByteBuffer.wrap(value).getInt(ENCODED_BYTES - Integer.BYTES));
  }

  /** Returns the binary layout, whose kind is {@link ValueKind#STRIPED_WITH_MOVES}. */
  public byte[] encodeValue() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putLong(isClosed ? CLOSED_MARKER : creditSum)
        .putShort((short) 0)
        .putLong(movedSum)
        .putInt(lossEpoch)
        .array();
  }

  /**
   * Returns this stripe as of {@code currentEpoch}. Its shard may have lost a move of any earlier
   * credit, so those count as moved. The home value's moved sum tells how many really were.
   */
  public StripeValue advanceEpoch(int currentEpoch) {
    return lossEpoch >= currentEpoch
        ? this
        : new StripeValue(0, movedSum + creditSum, isClosed, currentEpoch);
  }

  /** Returns this stripe after an add of {@code prepareEpoch}. Adds of all epochs commute. */
  public StripeValue addDeltas(long creditDelta, long movedDelta, int prepareEpoch) {
    int epoch = Math.max(lossEpoch, prepareEpoch);
    StripeValue stored = advanceEpoch(epoch);
    StripeValue added =
        new StripeValue(creditDelta, movedDelta, false, prepareEpoch).advanceEpoch(epoch);
    return new StripeValue(
        stored.creditSum + added.creditSum, stored.movedSum + added.movedSum, false, epoch);
  }

  /**
   * Returns this stripe after a move of all its credits.
   *
   * @param recordsMove whether the cluster version allows {@code movedSum} to grow
   * @param closesStripe whether the home value stops listing the stripe
   */
  public StripeValue moveCredits(boolean recordsMove, boolean closesStripe) {
    return new StripeValue(0, movedSum + (recordsMove ? creditSum : 0), closesStripe, lossEpoch);
  }

  /**
   * Returns the write that stores this value under {@code stripe}.
   *
   * @param recordsMoves whether the cluster version allows the binary layout
   */
  public Write toWrite(Key stripe, boolean recordsMoves) {
    if (movedSum == 0 && isClosed) {
      return new Write.Delete(stripe);
    }
    return movedSum == 0 && !recordsMoves
        ? new Write.Put(stripe, Decimals.formatLong(creditSum), 0)
        : new Write.Put(stripe, encodeValue(), 0, ValueKind.STRIPED_WITH_MOVES);
  }
}
