package io.probekv.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The index of the operation that a {@code CONDITION_FAILED} names. It ends the message, as in
 * {@code IFABSENT k is false (operation 2)}, because an idempotency record stores only that text.
 */
public final class FailedOperations {
  public static final int NO_INDEX = -1;

  private static final Pattern INDEX_SUFFIX = Pattern.compile(" \\(operation (\\d{1,9})\\)\\z");

  private FailedOperations() {}

  /** Returns the index that ends {@code message}, or {@link #NO_INDEX}. */
  public static int parseIndex(String message) {
    Matcher matcher = INDEX_SUFFIX.matcher(message);
    return matcher.find() ? Integer.parseInt(matcher.group(1)) : NO_INDEX;
  }

  static String addIndex(int index, String message) {
    return index == NO_INDEX ? message : message + " (operation " + index + ")";
  }

  /**
   * Returns the index of the operation that has failed with the shard's {@code message}, or {@link
   * #NO_INDEX} if that fits several, as with binary keys that print alike.
   *
   * @param mergedAdd the operation itself, if the message is that of a sum of adds; or null
   */
  @SuppressWarnings("ReferenceEquality") // Of two equal adds, only one may cross its floor.
  static int findIndex(List<Operation> operations, String message, Write.@Nullable Add mergedAdd) {
    int foundIndex = NO_INDEX;
    for (int i = 0; i < operations.size(); i++) {
      Operation operation = operations.get(i);
      if (!mayFailWith(operation, message)
          || (mergedAdd != null
              && operation != mergedAdd
              && operation.key().equals(mergedAdd.key()))) {
        continue;
      }
      if (foundIndex == NO_INDEX) {
        foundIndex = i;
      } else if (!isSameCondition(operations.get(foundIndex), operation)) {
        return NO_INDEX;
      }
    }
    return foundIndex;
  }

  private static boolean mayFailWith(Operation operation, String message) {
    if (operation instanceof Write.Add add) {
      return message.startsWith(add.describeFailure(""));
    }
    // No condition is true of both a missing key and an empty value.
    return operation instanceof Condition condition
        && (message.equals(condition.findViolation(null))
            || message.equals(condition.findViolation(new byte[0])));
  }

  private static boolean isSameCondition(Operation first, Operation second) {
    if (first instanceof Condition.Equals left && second instanceof Condition.Equals right) {
      return left.key().equals(right.key()) && Arrays.equals(left.value(), right.value());
    }
    return first instanceof Condition && first.equals(second);
  }
}
