package io.probekv.core.stripe;

import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripedCounter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and changes counters and stripes in the form of {@link StoredValues}. */
public final class StoredCounters {
  /** The bytes of a stored value that {@link #isBinaryStripe} needs. */
  public static final int STRIPE_PREFIX_BYTES = 1 + Long.BYTES + Short.BYTES;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private StoredCounters() {}

  /** Returns whether the stored value that starts with {@code prefix} is a stripe with sums. */
  public static boolean isBinaryStripe(byte[] prefix) {
    return StoredValues.getKind(prefix) == ValueKind.STRIPED && getStripeCount(prefix) == 0;
  }

  /**
   * Applies a logged add. A leader logs one for a value with an expiry time only after its cutoff,
   * so such a value counts as 0 whether or not this replica has deleted it yet.
   */
  public static byte[] addDelta(byte @Nullable [] stored, long delta) {
    if (StoredValues.getKind(stored) == ValueKind.STRIPED) {
      StripedCounter base = decodeStriped(stored);
      StripedCounter sum =
          new StripedCounter(base.baseValue() + delta, base.stripeCount(), base.epochSums());
      return StoredValues.encodeValue(sum.encodeValue(), StoredValues.NO_EXPIRY, sum.getKind());
    }
    long counter =
        StoredValues.getExpiry(stored) != StoredValues.NO_EXPIRY
            ? 0
            : Decimals.parseLong(StoredValues.decodeValue(stored)).orElseThrow();
    return StoredValues.encodeValue(
        Decimals.formatLong(counter + delta), StoredValues.NO_EXPIRY, ValueKind.PLAIN);
  }

  /** Returns whether the stored value at {@code offset} has the layout of a base value. */
  public static boolean canAddInPlace(byte[] bytes, int offset) {
    return StoredValues.getExactKind(bytes, offset).isStriped()
        && StoredValues.getExpiry(bytes, offset) == StoredValues.NO_EXPIRY;
  }

  /** Like {@link #addDelta}, for a value that allows it. Its number follows the flag byte. */
  public static void addInPlace(byte[] bytes, int offset, long delta) {
    LONG.set(bytes, offset + 1, (long) LONG.get(bytes, offset + 1) + delta);
  }

  /**
   * Returns the counter or stripe {@code stored} with at least {@code stripeCount} stripes, and
   * with {@code epochDeltas} added to its sums.
   */
  public static byte[] addStripes(byte[] stored, int stripeCount, EpochSums epochDeltas) {
    if (stripeCount <= getStripeCount(stored) && epochDeltas.isEmpty()) {
      return stored;
    }
    long baseValue =
        StoredValues.getKind(stored) == ValueKind.STRIPED
            ? decodeStriped(stored).baseValue()
            : Decimals.parseLong(StoredValues.decodeValue(stored)).orElseThrow();
    StripedCounter counter =
        new StripedCounter(
            baseValue,
            Math.max(stripeCount, getStripeCount(stored)),
            getEpochSums(stored).add(epochDeltas));
    return StoredValues.encodeValue(
        counter.encodeValue(), StoredValues.NO_EXPIRY, counter.getKind());
  }

  public static EpochSums getEpochSums(byte @Nullable [] stored) {
    return StoredValues.getKind(stored) == ValueKind.STRIPED
        ? decodeStriped(stored).epochSums()
        : EpochSums.EMPTY;
  }

  public static int getStripeCount(byte @Nullable [] stored) {
    return StoredValues.getKind(stored) == ValueKind.STRIPED
        ? decodeStriped(stored).stripeCount()
        : 0;
  }

  public static StripedCounter decodeStriped(byte @Nullable [] stored) {
    return StripedCounter.decodeValue(Objects.requireNonNull(StoredValues.decodeValue(stored)));
  }
}
