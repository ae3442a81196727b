package io.probekv.protocol;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A buffered change to one key. A {@link WriteBuffer} merges those of one key. */
public sealed interface Write extends Operation {
  long NO_FLOOR = Long.MIN_VALUE;

  /** Returns the add for which this write is locked, or null if it needs the exclusive lock. */
  default @Nullable Add asAdd() {
    return null;
  }

  /** Returns this write without any epoch sums if it adds or moves stripes, or null. */
  default @Nullable AddStripes asAddStripes() {
    return null;
  }

  /** Stores a value that lives for at least {@code ttlMs}, or forever if that is 0. */
  @Tag(0)
  record Put(Key key, byte[] value, long ttlMs, ValueKind kind) implements Write {
    public Put(Key key, byte[] value, long ttlMs) {
      this(key, value, ttlMs, ValueKind.PLAIN);
    }

    @Override
    public int getSizeBytes() {
      return key.getBytes().length + value.length;
    }
  }

  /** Removes a key. */
  @Tag(1)
  record Delete(Key key) implements Write {}

  /** Adds {@code delta} to a counter, on condition that the result is at least {@code floor}. */
  @Tag(2)
  record Add(Key key, long delta, @Fixed long floor) implements Write {
    @Override
    public Add asAdd() {
      return this;
    }

    /** Returns whether the magnitude of {@code number} is at least 2^62. */
    public static boolean isLarge(long number) {
      return number <= Long.MIN_VALUE / 2 || number > Long.MAX_VALUE / 2;
    }

    /** Returns why this add cannot apply to {@code value}, or null if it can. */
    public @Nullable String findViolation(byte @Nullable [] value) {
      OptionalLong counter = Decimals.parseLong(value);
      if (counter.isEmpty()) {
        return describeNonInteger();
      }
      long sum = counter.getAsLong() + delta;
      if ((sum < counter.getAsLong()) != (delta < 0)) {
        return describeOverflow();
      }
      return sum < floor ? describeCrossedFloor() : null;
    }

    String describeNonInteger() {
      return describeFailure("the value is not a decimal int64");
    }

    String describeOverflow() {
      return describeFailure("the result would overflow int64");
    }

    public String describeCrossedFloor() {
      return describeFailure("the result would be below its floor");
    }

    /** Returns the message of a {@code CONDITION_FAILED} that names this operation. */
    String describeFailure(String reason) {
      return (floor == NO_FLOOR
              ? "ADD " + key + " " + delta
              : "ADDMIN " + key + " " + delta + " " + floor)
          + " failed: "
          + reason;
    }
  }

  /**
   * Lists {@code stripeCount} stripes in a base value that lists {@code currentCount}. With equal
   * counts, it moves credits from a stripe or to a base value. It commutes with adds. No client may
   * send it, and none receives it.
   *
   * @param delta is added to the key's number
   * @param movedDelta reserved
   */
  @Tag(3)
  record AddStripes(
      Key key,
      int currentCount,
      int stripeCount,
      @Since(value = ClusterVersions.SECOND, section = 3) long delta,
      @Since(value = ClusterVersions.SECOND, section = 3) long movedDelta)
      implements Write {
    public static final long MAX_STRIPE_VALUE = 1L << 50;

    /**
     * Escrow sees a stripe's value plus this, so that its overflow check enforces the upper bound.
     * As the floor of an add to a stripe, it keeps the stripe at 0 or above.
     */
    public static final long STRIPE_BIAS = Long.MAX_VALUE - MAX_STRIPE_VALUE;

    public AddStripes(Key key, int currentCount, int stripeCount) {
      this(key, currentCount, stripeCount, 0, 0);
    }

    @Override
    public AddStripes asAddStripes() {
      return this;
    }

    public boolean isMove() {
      return stripeCount == currentCount;
    }

    @Override
    public Add asAdd() {
      return new Add(key, delta, key.isStripe() ? STRIPE_BIAS : NO_FLOOR);
    }
  }

  /** An {@link AddStripes} that also adds {@code encodedSums} to the key's epoch sums. */
  @Since(value = ClusterVersions.SECOND, section = 3)
  @Tag(4)
  record AddEpochSums(
      Key key, int currentCount, int stripeCount, long delta, long movedDelta, byte[] encodedSums)
      implements Write {
    @Override
    public AddStripes asAddStripes() {
      return new AddStripes(key, currentCount, stripeCount, delta, movedDelta);
    }

    @Override
    public Add asAdd() {
      return asAddStripes().asAdd();
    }

    @Override
    public int getSizeBytes() {
      return key.getBytes().length + encodedSums.length;
    }
  }
}
