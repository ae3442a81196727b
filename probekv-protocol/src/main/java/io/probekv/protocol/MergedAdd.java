package io.probekv.protocol;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive adds to one key. They all succeed exactly when {@code sum} and the {@link
 * #listRangeChecks range checks} do.
 *
 * @param floorSource the add whose floor is the strictest
 * @param min the least sum of the first deltas
 */
record MergedAdd(
    Write.Add sum, Write.Add first, Write.Add floorSource, PartialSum min, PartialSum max) {

  /** The sum of the deltas up to that of {@code lastAdd}. */
  record PartialSum(long delta, Write.Add lastAdd) {}

  /** One of the caller's adds, and the message of its failure. */
  record FailedAdd(Write.Add add, String message) {
    FailedAdd(Write.Add add, Function<Write.Add, String> describe) {
      this(add, describe.apply(add));
    }
  }

  static MergedAdd of(Write.Add add) {
    return new MergedAdd(
        add,
        add,
        add,
        new PartialSum(Math.min(0, add.delta()), add),
        new PartialSum(Math.max(0, add.delta()), add));
  }

  /** Returns whether the sum of the deltas would still be an int64. */
  boolean canAppend(Write.Add add) {
    return !overflows(sum.delta(), add.delta());
  }

  MergedAdd appendAdd(Write.Add add) {
    // value + sum.delta >= sum.floor exactly when the final value >= sum.floor + add.delta.
    boolean isFloorOutOfRange = overflows(sum.floor(), add.delta());
    if (isFloorOutOfRange && add.delta() > 0) {
      throw new RequestException(ErrorCode.CONDITION_FAILED, add.describeOverflow());
    }
    long earlierFloor =
        sum.floor() == Write.NO_FLOOR || isFloorOutOfRange
            ? Write.NO_FLOOR
            : sum.floor() + add.delta();
    long delta = sum.delta() + add.delta();
    return new MergedAdd(
        new Write.Add(add.key(), delta, Math.max(earlierFloor, add.floor())),
        first,
        add.floor() > earlierFloor ? add : floorSource,
        delta < min.delta() ? new PartialSum(delta, add) : min,
        delta > max.delta() ? new PartialSum(delta, add) : max);
  }

  /** Returns the condition that no partial sum overflows. Adds of one sign need none. */
  List<Condition> listRangeChecks() {
    Write.Add check = createRangeCheck();
    return check == null ? List.of() : List.of(new Condition.Addable(check));
  }

  /**
   * Returns the failure {@code message} of the sum or the range check in terms of one of the
   * caller's adds, or null if it is the failure of neither.
   */
  @Nullable FailedAdd findFailedAdd(String message) {
    if (message.equals(sum.describeCrossedFloor())) {
      return new FailedAdd(floorSource, Write.Add::describeCrossedFloor);
    }
    Write.Add check = createRangeCheck();
    for (Write.Add sent : check == null ? List.of(sum) : List.of(sum, check)) {
      if (message.equals(sent.describeNonInteger())) {
        return new FailedAdd(first, Write.Add::describeNonInteger);
      }
      if (message.equals(sent.describeOverflow())) {
        return new FailedAdd((sent.delta() > 0 ? max : min).lastAdd(), Write.Add::describeOverflow);
      }
      if (message.equals(sent.describeCrossedFloor())) {
        return new FailedAdd(min.lastAdd(), Write.Add::describeOverflow);
      }
    }
    return null;
  }

  private Write.@Nullable Add createRangeCheck() {
    boolean checksMinimum = min.delta() < Math.min(0, sum.delta());
    if (max.delta() <= Math.max(0, sum.delta())) {
      return checksMinimum ? new Write.Add(sum.key(), min.delta(), Write.NO_FLOOR) : null;
    }
    // This floor is crossed exactly if the least partial sum overflows.
    long floor = checksMinimum ? Long.MIN_VALUE - min.delta() + max.delta() : Write.NO_FLOOR;
    return new Write.Add(sum.key(), max.delta(), floor);
  }

  private static boolean overflows(long value, long delta) {
    return (value + delta < value) != (delta < 0);
  }
}
