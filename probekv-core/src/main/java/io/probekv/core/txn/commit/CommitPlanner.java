package io.probekv.core.txn.commit;

import io.probekv.core.stripe.GatheredCounter;
import io.probekv.core.stripe.StripeHints;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a client's commit into the operation that performs it. Only here do a commit's keys become
 * the stripes of counters.
 */
final class CommitPlanner {
  private CommitPlanner() {}

  /**
   * Returns the keys that must be locked and read with all their stripes before the next attempt.
   */
  static List<Key> listKeysToGather(CommitSequence sequence) {
    StripeHints hints = sequence.transaction.getContext().stripeHints();
    List<Key> keys = List.of();
    WriteList writes = sequence.request.writes();
    for (int i = 0; i < writes.size(); i++) {
      if (hints.mayHaveHint(writes.getKeyHash(i))) {
        WriteCursor write = sequence.transaction.getContext().cursor().moveTo(writes, i);
        if (!(write.isAdd() && StripedCounter.isValidDelta(write.getDelta()))
            && hints.hasHint(write)) {
          keys = addUnlessGathered(sequence.transaction, keys, write.toKey());
        }
      }
    }
    List<Condition> conditions = sequence.request.conditions();
    for (int i = 0; i < conditions.size(); i++) {
      if (hints.hasHint(conditions.get(i).key())) {
        keys = addUnlessGathered(sequence.transaction, keys, conditions.get(i).key());
      }
    }
    return keys;
  }

  private static List<Key> addUnlessGathered(Transaction transaction, List<Key> keys, Key key) {
    if (transaction.getLocks().getGatheredCounters().containsKey(key)) {
      return keys;
    }
    List<Key> extended = keys.isEmpty() ? new ArrayList<>() : keys;
    extended.add(key);
    return extended;
  }

  static CoordinatorOperation planAttempt(CommitSequence sequence) {
    Transaction transaction = sequence.transaction;
    WriteList writes = sequence.request.writes();
    List<Condition> conditions = sequence.request.conditions();
    LogicalWrites logicalWrites = LogicalWrites.UNCHANGED;
    Map<Key, GatheredCounter> counters = transaction.getLocks().getGatheredCounters();
    if (!counters.isEmpty()) {
      List<Write> clientWrites = List.copyOf(writes);
      String problem =
          findFirstReason(counters, conditions, clientWrites, GatheredCounter::findProblem);
      if (problem != null) {
        return createRefusal(sequence, ErrorCode.ERR, problem);
      }
      String violation =
          findFirstReason(counters, conditions, clientWrites, GatheredCounter::findViolation);
      if (violation != null) {
        return createRefusal(sequence, ErrorCode.CONDITION_FAILED, violation);
      }
      List<Write> expandedWrites = expandWrites(counters, clientWrites);
      writes = WriteList.copyOf(expandedWrites);
      logicalWrites = LogicalWrites.compareWrites(clientWrites, expandedWrites);
      conditions =
          conditions.stream().filter(condition -> !counters.containsKey(condition.key())).toList();
    }
    if (writes.isEmpty() && conditions.isEmpty()) {
      return new ReadOnlyCommit(transaction, sequence.requestId, CoordinatorOperation.OK);
    }
    if (transaction.getSession().isInternal()) {
      logicalWrites = LogicalWrites.compareWrites(List.of(), writes);
    } else {
      writes =
          transaction
              .getContext()
              .stripeHints()
              .routeAdds(writes, sequence.getBaseKeys(), transaction.getContext().cursor());
    }
    return new WriteCommit(sequence, writes, conditions, logicalWrites);
  }

  private static ReadOnlyCommit createRefusal(
      CommitSequence sequence, ErrorCode code, String message) {
    return new ReadOnlyCommit(
        sequence.transaction,
        sequence.requestId,
        sequence.transaction.createFailure(code, message));
  }

  private static @Nullable String findFirstReason(
      Map<Key, GatheredCounter> counters,
      List<Condition> conditions,
      List<Write> writes,
      BiFunction<GatheredCounter, Operation, @Nullable String> findReason) {
    return Stream.concat(conditions.stream(), writes.stream())
        .map(
            operation -> {
              GatheredCounter counter = counters.get(operation.key());
              return counter == null ? null : findReason.apply(counter, operation);
            })
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static List<Write> expandWrites(Map<Key, GatheredCounter> counters, List<Write> writes) {
    List<Write> expanded = new ArrayList<>();
    for (Write write : writes) {
      GatheredCounter counter = counters.get(write.key());
      if (counter == null) {
        expanded.add(write);
      } else {
        counter.appendWrites(write, expanded);
      }
    }
    return expanded;
  }
}
