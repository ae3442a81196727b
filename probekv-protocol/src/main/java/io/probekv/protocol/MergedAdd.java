package io.probekv.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive adds to one key. They all succeed exactly when {@code sum} and the {@link
 * #listRangeChecks range checks} do.
 *
 * @param floorSource the add whose floor is the strictest
 * @param minPartialSum the least sum of the first deltas
 */
record MergedAdd(Write.Add sum, Write.Add floorSource, long minPartialSum, long maxPartialSum) {
  private static final String OVERFLOW = "the result would overflow int64";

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
      throw new RequestException(ErrorCode.CONDITION_FAILED, add.describeFailure(OVERFLOW));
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

  /** Returns the condition that no partial sum overflows. Adds of one sign need none. */
  List<Condition> listRangeChecks() {
    if (checksMinimum() && checksMaximum()) {
      return List.of(new Condition.Addable(createTwoSidedCheck()));
    }
    return checksMinimum() || checksMaximum()
        ? List.of(new Condition.Addable(createAdd(checksMinimum() ? minPartialSum : maxPartialSum)))
        : List.of();
  }

  /** Returns {@code message} without a floor that the caller never sent, or null if it has none. */
  @Nullable String restoreMessage(String message) {
    if (sum.describeCrossedFloor().equals(message)) {
      return floorSource.describeCrossedFloor();
    }
    if (!checksMinimum() || !checksMaximum()) {
      return null;
    }
    Write.Add check = createTwoSidedCheck();
    if (check.describeCrossedFloor().equals(message)) {
      return createAdd(minPartialSum).describeFailure(OVERFLOW);
    }
    String prefix = check.describeFailure("");
    return message.startsWith(prefix)
        ? createAdd(maxPartialSum).describeFailure(message.substring(prefix.length()))
        : null;
  }

  private boolean checksMinimum() {
    return minPartialSum < Math.min(0, sum.delta());
  }

  private boolean checksMaximum() {
    return maxPartialSum > Math.max(0, sum.delta());
  }

  /** Its floor is crossed exactly if the least partial sum overflows. */
  private Write.Add createTwoSidedCheck() {
    return new Write.Add(sum.key(), maxPartialSum, Long.MIN_VALUE - minPartialSum + maxPartialSum);
  }

  private Write.Add createAdd(long partialSum) {
    return new Write.Add(sum.key(), partialSum, Write.NO_FLOOR);
  }

  private static boolean overflows(long value, long delta) {
    return (value + delta < value) != (delta < 0);
  }
}
