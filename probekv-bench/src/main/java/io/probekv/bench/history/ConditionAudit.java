package io.probekv.bench.history;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the conditions of a commit were true, and that the operation which a {@code
 * CONDITION_FAILED} names was false, at the attempt's position in the serial order.
 */
final class ConditionAudit {
  private final Map<Key, List<Attempt>> versionsByList;
  private final BalanceAudit balances;
  private final List<DependencyGraph> graphs;

  /** {@code versionsByList} has each list's committed appenders in version order. */
  ConditionAudit(
      Map<Key, List<Attempt>> versionsByList, BalanceAudit balances, List<DependencyGraph> graphs) {
    this.versionsByList = versionsByList;
    this.balances = balances;
    this.graphs = graphs;
  }

  /** Returns the reads of a decided attempt, and the values that its conditions determine. */
  static Map<Key, byte @Nullable []> inferReads(Attempt attempt) {
    Map<Key, byte @Nullable []> reads = new LinkedHashMap<>();
    boolean isDeclined = attempt.resolveOutcome() == Attempt.Outcome.DECLINED;
    for (Operation operation : listEvaluatedOperations(attempt)) {
      if (isDeclined
          ? operation instanceof Condition.Exists
          : operation instanceof Condition.Absent) {
        reads.put(operation.key(), null);
      } else if (!isDeclined && operation instanceof Condition.Equals equals) {
        reads.put(equals.key(), equals.value());
      }
    }
    reads.putAll(attempt.getReads());
    return reads;
  }

  /** Returns the condition or the add with a floor whose key {@code failure} names, or null. */
  static @Nullable Operation findNamedOperation(Attempt attempt, Reply.Failure failure) {
    return attempt.listOperations().stream()
        .filter(
            operation ->
                operation instanceof Condition
                    || (operation instanceof Write.Add add && add.floor() != Write.NO_FLOOR))
        .filter(operation -> failure.message().contains(operation.key().toString()))
        .findFirst()
        .orElse(null);
  }

  /** Checks what {@link #inferReads} cannot express, and adds the resulting dependencies. */
  void checkAttempt(Attempt attempt) {
    boolean isDeclined = attempt.resolveOutcome() == Attempt.Outcome.DECLINED;
    for (Operation operation : listEvaluatedOperations(attempt)) {
      if (!isJustified(attempt, operation, isDeclined)) {
        throw new HistoryViolation(
            isDeclined ? "unjustified decline" : "false condition committed",
            attempt.describeOperations());
      }
    }
  }

  private boolean isJustified(Attempt attempt, Operation operation, boolean isDeclined) {
    Key key = operation.key();
    if (attempt.getReads().containsKey(key)) {
      Condition condition =
          operation instanceof Write.Add add ? new Condition.Addable(add) : (Condition) operation;
      return isDeclined == (condition.findViolation(attempt.getReads().get(key)) != null);
    }
    if (operation instanceof Write.Add add) {
      return balances.computeLowestBalance(key, attempt) + add.delta() < add.floor();
    }
    if (isDeclined == operation instanceof Condition.Exists) {
      // The condition determines the value, which is checked as a read.
      return true;
    }
    // The workload compares only with acknowledged versions, so a different value is a later one.
    return orderAfterSuccessor(
        attempt,
        key,
        operation instanceof Condition.Equals equals ? IdLists.parseWriterId(equals.value()) : 0);
  }

  /**
   * Returns false if nothing replaced the version of {@code writerId}, where 0 is the missing list.
   */
  private boolean orderAfterSuccessor(Attempt attempt, Key list, int writerId) {
    List<Attempt> versions = versionsByList.getOrDefault(list, List.of());
    int successorIndex = versions.stream().map(Attempt::getId).toList().indexOf(writerId) + 1;
    if (successorIndex == versions.size()) {
      return false;
    }
    graphs.forEach(
        graph -> graph.addEdge(versions.get(successorIndex), attempt, "write-condition", list));
    return true;
  }

  /** Returns the false operation of a decline, or else the conditions, which were all true. */
  private static List<? extends Operation> listEvaluatedOperations(Attempt attempt) {
    Attempt decided = attempt.findFirstDecidedSend();
    Reply.Failure failure = decided == null ? null : decided.getFailure();
    return failure == null
        ? attempt.getConditions()
        : List.of(Objects.requireNonNull(findNamedOperation(attempt, failure)));
  }
}
