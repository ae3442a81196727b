package io.probekv.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive adds to one key. They all succeed exactly when {@code sum} and the {@link
 * #listRangeChecks range checks} do.
 *
 * @param floorSource the add whose floor is the strictest
 * @param minPartialSum the least sum of the first deltas
 */
record MergedAdd(Write.Add sum, Write.Add floorSource, long minPartialSum, long maxPartialSum) {
  static MergedAdd of(Write.Add add) {
    return new MergedAdd(add, add, Math.min(0, add.delta()), Math.max(0, add.delta()));
  }

  /** Returns whether the sum of the deltas would still be an int64. */
  boolean canAppend(Write.Add add) {
    return !overflows(sum.delta(), add.delta());
  }

  MergedAdd appendAdd(Write.Add add) {
    // value + sum.delta >= sum.floor exactly when the final value >= sum.floor + add.delta.
    boolean isFloorOutOfRange = overflows(sum.floor(), add.delta());
    if (isFloorOutOfRange && add.delta() > 0) {
      throw new RequestException(
          ErrorCode.CONDITION_FAILED, add.describeFailure("the result would overflow int64"));
    }
    long earlierFloor =
        sum.floor() == Write.NO_FLOOR || isFloorOutOfRange
            ? Write.NO_FLOOR
            : sum.floor() + add.delta();
    long delta = sum.delta() + add.delta();
    return new MergedAdd(
        new Write.Add(add.key(), delta, Math.max(earlierFloor, add.floor())),
        add.floor() > earlierFloor ? add : floorSource,
        Math.min(minPartialSum, delta),
        Math.max(maxPartialSum, delta));
  }

  /** Returns the conditions that no partial sum overflows. Adds of one sign need none. */
  List<Condition> listRangeChecks() {
    List<Condition> checks = new ArrayList<>(0);
    if (minPartialSum < Math.min(0, sum.delta())) {
      checks.add(createRangeCheck(minPartialSum));
    }
    if (maxPartialSum > Math.max(0, sum.delta())) {
      checks.add(createRangeCheck(maxPartialSum));
    }
    return checks;
  }

  private Condition createRangeCheck(long partialSum) {
    return new Condition.Addable(new Write.Add(sum.key(), partialSum, Write.NO_FLOOR));
  }

  private static boolean overflows(long value, long delta) {
    return (value + delta < value) != (delta < 0);
  }
}
