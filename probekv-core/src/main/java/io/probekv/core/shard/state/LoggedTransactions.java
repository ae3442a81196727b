package io.probekv.core.shard.state;

import io.probekv.core.collection.TransactionMap;
import io.probekv.core.flow.Costs;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The prepares, fences and outcomes in a shard's log, from which every leader derives the same
 * vote.
 *
 * <p>A transaction whose outcome was applied ahead of the log stays listed as prepared until the
 * outcome record is applied too.
 *
 * <p>A commit removes itself from the dependencies of later prepares and raises their timestamps. A
 * dependency that is still listed is therefore undecided or aborted.
 *
 * <p>The attempts of one commit share its id, and differ in their start timestamps. Each follows
 * the durable refusal of the one before, and in the log also its outcome.
 */
public final class LoggedTransactions {
  private static final Vote.Refused ABORTED_VOTE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "aborted the transaction during recovery");
  private static final Vote.Refused TOO_OLD_VOTE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "received the prepare too late");

  private static final long FENCE_BYTES = 256;

  /** Even a saturated shard decides nearly all of its prepares sooner. */
  private static final int MAX_ATTACHED_TICKS = 8;

  private final int shardId;
  private final OutcomeLedger ledger;
  private final TransactionMap<PreparedTransaction> prepared = new TransactionMap<>();
  private final Map<TxnId, ShardCommand.Fence> fences = new LinkedHashMap<>();
  private final TransactionMap<PreparedTransaction>.Cursor detachCursor = prepared.createCursor();
  private final TransactionMap<PreparedTransaction>.Cursor chargeCursor = prepared.createCursor();
  private long minStartTimestamp;
  private long tickCount;
  private long chargedBytes;
  private long maxInitialTimestamp;
  private int outOfOrderCount;
  private int ttlPrepareCount;

  LoggedTransactions(Store store, int shardId, ShardMetadata metadata) {
    this.shardId = shardId;
    minStartTimestamp = metadata.minStartTimestamp();
    ledger =
        new OutcomeLedger(
            store, shardId, metadata.forgottenTimestamp(), metadata.exemptStartTimestamps());
    metadata.prepares().forEach(this::addPrepare);
    for (ShardCommand.Outcome outcome : metadata.unloggedOutcomes()) {
      Objects.requireNonNull(prepared.findTransaction(outcome.txnId())).commitTimestamp =
          outcome.commitTimestamp();
    }
    metadata.fences().forEach(this::addFence);
  }

  public long getMinStartTimestamp() {
    return minStartTimestamp;
  }

  public long getForgottenTimestamp() {
    return ledger.getForgottenTimestamp();
  }

  public int getPreparedCount() {
    return prepared.size();
  }

  /** See {@link TransactionMap#takeVisitCount}. */
  public int takeVisitCount() {
    return prepared.takeVisitCount();
  }

  public long countRetainedOutcomes() {
    return ledger.countCommits() + fences.size();
  }

  /** Estimates the heap of the fences, and of their copy in a checkpoint. */
  public long estimateFenceBytes() {
    return fences.size() * FENCE_BYTES;
  }

  /**
   * Estimates the heap of the leading prepares that were older than any {@code timestamp} so far.
   */
  public long estimatePrepareBytesBefore(long timestamp) {
    PreparedTransaction transaction;
    while ((transaction = chargeCursor.pollIf(next -> next.initialTimestamp < timestamp)) != null) {
      transaction.chargedBytes = Costs.estimateOperations(transaction.prepare.writes());
      chargedBytes += transaction.chargedBytes;
    }
    return chargedBytes;
  }

  /** Is called at each tick, and frees the log entries of the prepares that wait for long. */
  public void detachWaitingPrepares() {
    prepared.trimMemory();
    long maxTickCount = ++tickCount - MAX_ATTACHED_TICKS;
    PreparedTransaction transaction;
    while ((transaction = detachCursor.pollIf(next -> next.addedTickCount <= maxTickCount))
        != null) {
      transaction.detachPrepare();
    }
  }

  public boolean hasPrepareWithTtl() {
    return ttlPrepareCount > 0;
  }

  /** Returns whether another outcome than {@code logged} was applied ahead of the log. */
  public boolean contradictsEarlyOutcome(ShardCommand.Outcome logged) {
    PreparedTransaction transaction = prepared.findTransaction(logged.txnId());
    return transaction != null
        && transaction.isDecided()
        && transaction.commitTimestamp != logged.commitTimestamp();
  }

  public boolean isUndecided(TxnId txnId) {
    PreparedTransaction transaction = prepared.findTransaction(txnId);
    return transaction != null && !transaction.isDecided();
  }

  /**
   * Records that another participant votes on the attempt {@code queued} after {@code timestamp}.
   */
  public void recordQueuedPrepare(ShardMessage.QueuedPrepare queued, long timestamp) {
    PreparedTransaction transaction = prepared.findTransaction(queued.txnId());
    if (transaction != null && transaction.prepare.startTimestamp() == queued.startTimestamp()) {
      transaction.queuedTimestamp = Math.max(transaction.queuedTimestamp, timestamp);
    }
  }

  /**
   * Returns whether another participant is known to vote on {@code txnId} after {@code timestamp}.
   */
  public boolean isQueuedAt(TxnId txnId, long timestamp) {
    PreparedTransaction transaction = prepared.findTransaction(txnId);
    return transaction != null && transaction.queuedTimestamp >= timestamp;
  }

  /** Returns the prepares whose outcome record has not been applied. */
  public List<ShardCommand.Prepare> listPrepares() {
    return prepared.stream().map(PreparedTransaction::detachPrepare).toList();
  }

  /** Returns the prepare of {@code txnId}, whose outcome record must not have been applied. */
  public ShardCommand.Prepare getPrepare(TxnId txnId) {
    return Objects.requireNonNull(prepared.findTransaction(txnId)).detachPrepare();
  }

  /** Returns the outcomes that were applied ahead of the log. */
  public List<ShardCommand.Outcome> listUnloggedOutcomes() {
    return prepared.stream()
        .filter(PreparedTransaction::isDecided)
        .map(
            transaction ->
                new ShardCommand.Outcome(transaction.prepare.txnId(), transaction.commitTimestamp))
        .toList();
  }

  /**
   * Returns the shards that must report before the commits before {@code timestamp} can be
   * forgotten.
   */
  public IntOpenHashSet collectParticipants(long timestamp) {
    return ledger.collectParticipants(timestamp);
  }

  /**
   * Returns this shard's vote, or null if it has none yet. The caller must first rule out a prepare
   * that it accepted and has not yet applied, or that waits for dependencies.
   */
  public @Nullable Vote findVote(TxnId txnId, long startTimestamp) {
    Vote vote = findRetainedVote(txnId, startTimestamp);
    if (vote != null) {
      return vote;
    }
    if (ledger.mayHaveForgotten(startTimestamp)) {
      return new Vote.Forgotten();
    }
    return startTimestamp < minStartTimestamp ? TOO_OLD_VOTE : null;
  }

  /** Likewise, but only from a prepare, fence or outcome that has not been forgotten. */
  public @Nullable Vote findRetainedVote(TxnId txnId, long startTimestamp) {
    long commitTimestamp = ledger.findCommit(txnId.incarnation(), startTimestamp);
    if (commitTimestamp != OutcomeLedger.NOT_FOUND) {
      return new Vote.Committed(commitTimestamp);
    }
    ShardCommand.Fence fence = fences.isEmpty() ? null : fences.get(txnId);
    if (fence != null && fence.startTimestamp() >= startTimestamp) {
      return fence.startTimestamp() == startTimestamp ? fence.vote() : ABORTED_VOTE;
    }
    PreparedTransaction transaction = prepared.findTransaction(txnId);
    if (transaction != null && transaction.prepare.startTimestamp() >= startTimestamp) {
      // A dependent is refused before its outcome is logged, and the minimum start timestamp may
      // have removed its
      // fence. One that the caller no longer tracks, but that has dependencies, was aborted too.
      return transaction.commitTimestamp == ShardMessage.ABORTED
              || transaction.prepare.startTimestamp() > startTimestamp
              || !transaction.prepare.dependencies().isEmpty()
          ? ABORTED_VOTE
          : new Vote.Prepared(transaction.prepare.timestamp());
    }
    return null;
  }

  @Nullable PreparedTransaction findPrepared(TxnId txnId) {
    return prepared.findTransaction(txnId);
  }

  @Nullable PreparedTransaction removePrepared(TxnId txnId) {
    PreparedTransaction transaction = prepared.findTransaction(txnId);
    if (transaction != null) {
      prepared.removeTransaction(transaction);
      chargedBytes -= transaction.chargedBytes;
      countPrepare(transaction, -1);
    }
    return transaction;
  }

  List<TxnId> listUndecidedIds() {
    return prepared.stream().map(PreparedTransaction::getTxnId).filter(this::isUndecided).toList();
  }

  List<Long> listExemptStartTimestamps() {
    return ledger.listExemptStartTimestamps();
  }

  List<ShardCommand.Fence> listFences() {
    return List.copyOf(fences.values());
  }

  /** Lowers {@code closedTimestamp} below the possible commits of undecided prepares. */
  long computeResolvedTimestamp(long closedTimestamp) {
    long resolvedTimestamp = closedTimestamp;
    for (PreparedTransaction transaction : prepared) {
      if (outOfOrderCount == 0 && transaction.initialTimestamp > resolvedTimestamp) {
        break;
      }
      if (!transaction.isDecided()) {
        resolvedTimestamp =
            Math.min(
                resolvedTimestamp,
                Math.max(transaction.prepare.timestamp() - 1, transaction.queuedTimestamp));
      }
    }
    return resolvedTimestamp;
  }

  void addPrepare(ShardCommand.Prepare prepare) {
    PreparedTransaction transaction = new PreparedTransaction(prepare);
    if (prepared.findTransaction(prepare.txnId()) != null) {
      throw new IllegalStateException(
          "transaction " + prepare.txnId() + " is prepared twice on shard " + shardId);
    }
    prepared.addTransaction(transaction);
    transaction.addedTickCount = tickCount;
    transaction.isOutOfOrder = transaction.initialTimestamp < maxInitialTimestamp;
    maxInitialTimestamp = Math.max(maxInitialTimestamp, transaction.initialTimestamp);
    countPrepare(transaction, 1);
    for (int i = 0; i < prepare.dependencies().size(); i++) {
      PreparedTransaction writer = prepared.findTransaction(prepare.dependencies().get(i));
      if (writer != null) {
        writer.addDependent(transaction);
      }
    }
  }

  /** {@code sign} is 1 for a prepare that is added, and -1 for one that is removed. */
  private void countPrepare(PreparedTransaction transaction, int sign) {
    outOfOrderCount += transaction.isOutOfOrder ? sign : 0;
    ttlPrepareCount += transaction.hasTtl() ? sign : 0;
  }

  /** Keeps the fence of a transaction's latest attempt, which refuses the earlier ones too. */
  void addFence(ShardCommand.Fence fence) {
    fences.merge(
        fence.txnId(),
        fence,
        (kept, added) -> added.startTimestamp() > kept.startTimestamp() ? added : kept);
  }

  /** Returns false if {@code transaction} already has the outcome {@code commitTimestamp}. */
  boolean recordOutcome(PreparedTransaction transaction, long commitTimestamp) {
    if (transaction.commitTimestamp == commitTimestamp) {
      return false;
    }
    ShardCommand.Prepare prepare = transaction.prepare;
    if (transaction.isDecided()) {
      throw new IllegalStateException(
          "transaction "
              + prepare.txnId()
              + " has outcomes "
              + transaction.commitTimestamp
              + " and "
              + commitTimestamp
              + " on shard "
              + shardId);
    }
    transaction.commitTimestamp = commitTimestamp;
    if (commitTimestamp == ShardMessage.ABORTED) {
      addFence(new ShardCommand.Fence(prepare.txnId(), prepare.startTimestamp(), ABORTED_VOTE));
    } else {
      transaction.resolveDependents();
    }
    return true;
  }

  void addCommit(ShardCommand.Prepare prepare, long commitTimestamp) {
    ledger.addCommit(prepare, commitTimestamp);
  }

  void forgetCommits(ShardCommand.Forget forget) {
    ledger.forgetCommits(forget);
  }

  void raiseMinStartTimestamp(long timestamp) {
    minStartTimestamp = Math.max(minStartTimestamp, timestamp);
    fences.values().removeIf(fence -> fence.startTimestamp() < minStartTimestamp);
  }

  /** Returns the changed commit outcomes. The rest is part of the {@link ShardMetadata}. */
  StoreBatch takeCheckpoint() {
    return ledger.takeCheckpoint();
  }
}
