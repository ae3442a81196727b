package io.probekv.core.txn.commit;

import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.read.LockingRead;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.peer.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one client's commit. A shard withdraws an attempt that waits for a lock while it
 * holds an add, or that rests on a wrong stripe hint. The commit then keeps its read locks, removes
 * the cause while it holds no other add, and makes another attempt.
 *
 * <p>So no chain of waits passes through an add, unless one already passes through a read lock of
 * the same transaction. See journal/decisions/commit-attempts.md.
 */
public final class CommitSequence {

  // A commit to many contended counters would never find them all open. So its last attempt waits
  // like any other request, visible to the deadlock detector. That is once its blocked attempts
  // have had this many adds. A limit on time instead would exempt the whole backlog of a spike.
  private static final int MAX_WITHDRAWN_ADD_COUNT = 48;

  final Transaction transaction;
  final long requestId;

  /** What the next attempt commits. */
  TxnRequest.Commit request;

  /** The request with all its range checks, while {@link #request} omits some. */
  private TxnRequest.@Nullable Commit fullRequest;

  /** The timestamp after which shards refuse its prepares, or 0. */
  final long deadlineTimestamp;

  /** The counters whose stripes have refused an add of this commit. */
  private Set<Key> baseKeys = Set.of();

  private int blockedCount;
  private boolean isRepeated;

  public CommitSequence(
      Transaction transaction, long requestId, TxnRequest.Commit request, long deadlineTimestamp) {
    this.transaction = transaction;
    this.requestId = requestId;
    this.request = request;
    this.deadlineTimestamp = deadlineTimestamp;
  }

  /** Starts the commit, or aborts its transaction if the request has a {@code problem}. */
  public void start(@Nullable String problem) {
    transaction
        .getContext()
        .loop()
        .recordKeyWork(request.writes().size() + request.conditions().size());
    transaction.markCommitting();
    if (problem == null) {
      mergeAddsAndAttempt();
    } else {
      new ReadOnlyCommit(transaction, requestId, CoordinatorOperation.OK).start(problem);
    }
  }

  private void mergeAddsAndAttempt() {
    Set<Key> unmergedKeys =
        AddRanges.findUnmergedKeys(request.writes(), transaction.getContext().cursor());
    if (!unmergedKeys.isEmpty()) {
      List<Key> keys = unmergedKeys.stream().sorted().toList();
      lockKeys(keys, LockMode.EXCLUSIVE, values -> mergeWrites(keys, (TxnReply.Values) values));
      return;
    }
    List<Condition> conditions = AddRanges.omitSmallRangeChecks(request);
    if (conditions.size() < request.conditions().size()) {
      fullRequest = request;
      request = new TxnRequest.Commit(request.handle(), null, request.writes(), conditions);
    }
    lockKeysAndAttempt(List.of());
  }

  private void mergeWrites(List<Key> keys, TxnReply.Values values) {
    try {
      request = AddRanges.mergeWrites(request, keys, values);
    } catch (RequestException e) {
      new ReadOnlyCommit(
              transaction, requestId, transaction.createFailure(e.getCode(), e.getMessage()))
          .start(null);
      return;
    }
    mergeAddsAndAttempt();
  }

  boolean omitsRangeChecks() {
    return fullRequest != null;
  }

  Set<Key> getBaseKeys() {
    return baseKeys;
  }

  boolean isRepeated() {
    return isRepeated;
  }

  /**
   * Returns how long an attempt with {@code addCount} adds may wait for a lock, or 0 for ever. A
   * withdrawal cannot break a chain through the read locks, and would prolong it by every attempt.
   */
  int getMaxAddWaitMs(int addCount) {
    int waitMs = transaction.getContext().settings().addWaitMs();
    int timeoutMs = transaction.getLockTimeoutMs();
    boolean isLast = (long) blockedCount * addCount >= MAX_WITHDRAWN_ADD_COUNT;
    return isLast || transaction.isInWaitChain() || waitMs >= timeoutMs ? 0 : waitMs;
  }

  /** Withdraws {@code attempt}, which {@code shardId} has refused durably, and repeats it. */
  void repeatAttempt(WriteCommit attempt, int shardId, Vote.Withdrawn vote) {
    isRepeated = true;
    transaction.getContext().metrics().recordWithdrawal();
    Key blockedKey = vote.blockedKey();
    blockedCount += blockedKey == null ? 0 : 1;
    Write write = blockedKey == null ? null : attempt.findWrite(blockedKey);
    Write.Add reservedAdd =
        write instanceof Write.Add add && !attempt.hasCondition(add.key()) ? add : null;
    Runnable nextStep;
    if (reservedAdd != null) {
      nextStep = () -> attempt.createRepetition().start(null);
    } else if (blockedKey != null) {

      nextStep = () -> lockKeysAndAttempt(List.of(blockedKey.getBaseKey()));
    } else {
      vote.refusedKeys().stream().filter(Key::isStripe).forEach(this::avoidStripes);
      List<Key> counters = vote.refusedKeys().stream().filter(key -> !key.isStripe()).toList();
      if (fullRequest != null && !counters.isEmpty()) {
        request = fullRequest;
        fullRequest = null;
      }
      nextStep = () -> lockKeysAndAttempt(counters);
    }
    new Withdrawal(transaction, requestId, attempt, shardId, reservedAdd, nextStep).start(null);
  }

  private void avoidStripes(Key stripe) {
    baseKeys = baseKeys.isEmpty() ? new HashSet<>() : baseKeys;
    baseKeys.add(stripe.getBaseKey());
    transaction.getContext().stripeHints().removeHint(stripe.getBaseKey());
  }

  /** Locks {@code keys} and the counters whose whole value the commit needs, and plans it. */
  private void lockKeysAndAttempt(List<Key> keys) {
    List<Key> counters =
        transaction.getSession().isInternal() ? List.of() : CommitPlanner.listKeysToGather(this);
    if (keys.isEmpty() && counters.isEmpty()) {
      CommitPlanner.planAttempt(this).start(null);
      return;
    }
    Set<Key> writtenKeys = request.writes().stream().map(Write::key).collect(Collectors.toSet());
    Map<Boolean, List<Key>> keysByIsWritten =
        Stream.concat(keys.stream(), counters.stream())
            .distinct()
            .collect(Collectors.partitioningBy(writtenKeys::contains));
    lockKeys(
        keysByIsWritten.getOrDefault(true, List.of()),
        LockMode.EXCLUSIVE,
        written ->
            lockKeys(
                keysByIsWritten.getOrDefault(false, List.of()),
                LockMode.SHARED,
                checked -> CommitPlanner.planAttempt(this).start(null)));
  }

  private void lockKeys(List<Key> readKeys, LockMode mode, Consumer<Reply> onValues) {
    if (readKeys.isEmpty()) {
      onValues.accept(new TxnReply.Values(List.of(), 0));
      return;
    }
    WriteCommit expectedAttempt =
        new WriteCommit(this, request.writes(), request.conditions(), LogicalWrites.UNCHANGED);
    new LockingRead(
            transaction,
            requestId,
            readKeys,
            mode,
            false,
            (read, values) -> {
              transaction.removeRequest(read);
              onValues.accept(values);
            })
        .withCommitIntents(() -> expectedAttempt.listLocksExcept(readKeys))
        .start(null);
  }
}
