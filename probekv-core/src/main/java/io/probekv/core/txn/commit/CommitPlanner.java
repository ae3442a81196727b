package io.probekv.core.txn.commit;

import io.probekv.core.stripe.GatheredCounter;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a client's commit into the operation that performs it. Only here do a commit's keys become
 * the stripes of counters.
 */
final class CommitPlanner {
  private CommitPlanner() {}

  /** Returns the keys that must be locked and read with all their stripes before {@code commit}. */
  static List<Key> listKeysToGather(Transaction transaction, TxnRequest.Commit commit) {
    List<Key> keys = List.of();
    int writeCount = commit.writes().size();
    for (int i = 0; i < writeCount + commit.conditions().size(); i++) {
      var operation =
          i < writeCount ? commit.writes().get(i) : commit.conditions().get(i - writeCount);
      if (transaction.getContext().stripeHints().needsAllStripes(operation)
          && !transaction.getLocks().getGatheredCounters().containsKey(operation.key())) {
        keys = keys.isEmpty() ? new ArrayList<>() : keys;
        keys.add(operation.key());
      }
    }
    return keys;
  }

  static CoordinatorOperation planAttempt(CommitSequence sequence) {
    Transaction transaction = sequence.transaction;
    long requestId = sequence.requestId;
    TxnRequest.Commit commit = sequence.request;
    List<Write> writes = commit.writes();
    List<Condition> conditions = commit.conditions();
    if (!transaction.getLocks().getGatheredCounters().isEmpty()) {
      String violation = findViolation(transaction.getLocks().getGatheredCounters(), commit);
      if (violation != null) {
        return new ReadOnlyCommit(
            transaction,
            requestId,
            transaction.createFailure(ErrorCode.CONDITION_FAILED, violation));
      }
      writes = expandWrites(transaction.getLocks().getGatheredCounters(), writes);
      conditions =
          conditions.stream()
              .filter(
                  condition ->
                      !transaction.getLocks().getGatheredCounters().containsKey(condition.key()))
              .toList();
    }
    return writes.isEmpty() && conditions.isEmpty()
        ? new ReadOnlyCommit(transaction, requestId, CoordinatorOperation.OK)
        : new WriteCommit(
            sequence,
            transaction.getSession().isInternal()
                ? writes
                : transaction.getContext().stripeHints().routeAdds(writes, sequence.getBaseKeys()),
            conditions);
  }

  private static @Nullable String findViolation(
      Map<Key, GatheredCounter> counters, TxnRequest.Commit commit) {
    return Stream.concat(commit.conditions().stream(), commit.writes().stream())
        .map(
            operation -> {
              GatheredCounter counter = counters.get(operation.key());
              return counter == null ? null : counter.findViolation(operation);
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
