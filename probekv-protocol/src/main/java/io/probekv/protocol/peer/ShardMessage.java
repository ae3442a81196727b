package io.probekv.protocol.peer;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message to a shard's leader. Handling any of them twice is harmless. A family such as {@link
 * CommitMessage} has the messages of one part of the leader.
 */
public sealed interface ShardMessage extends PeerMessage
    permits ShardMessage.CommitMessage,
        ShardMessage.ContentionMessage,
        ShardMessage.ReadMessage,
        ShardMessage.ScanMessage,
        ShardMessage.VoteMessage,
        ShardMessage.SlotsMessage,
        ShardMessage.Call,
        ShardMessage.FindLeader,
        ShardMessage.OwnerReport,
        ShardMessage.RefuseQueuedPrepare,
        ShardMessage.AbortDirectWait,
        ShardMessage.Query,
        ShardMessage.UnresolvedReport,
        ShardMessage.QueuedPreparesReport,
        SnapshotMessage,
        StripeMessage.ToShard,
        FeedMessage.ToShard {
  /** The commit timestamp of a transaction that aborted. */
  long ABORTED = -1;

  int shardId();

  @Override
  default int getRoutingKey() {
    return shardId();
  }

  /** Locks, prepares and their outcomes. */
  sealed interface CommitMessage extends ShardMessage {}

  /** Limits the waits for congested keys. */
  sealed interface ContentionMessage extends ShardMessage {}

  /** Reads and confirmations at a timestamp. */
  sealed interface ReadMessage extends ShardMessage {}

  /** Keeps the snapshots of scans. */
  sealed interface ScanMessage extends ShardMessage {}

  /** Resolves transactions that are in doubt. */
  sealed interface VoteMessage extends ShardMessage {}

  /** Finds the shards that an accepted loss has ended. */
  sealed interface SlotsMessage extends ShardMessage {}

  /** A message that the coordinator resends until it gets a {@link CoordinatorMessage.Response}. */
  sealed interface Call extends ShardMessage
      permits LockingCall,
          Cancel,
          Withdraw,
          ConfirmLocks,
          AwaitDependencies,
          ReadSnapshot,
          PinSnapshot,
          RetainSnapshot,
          ReadPage,
          SnapshotMessage.Read {
    /** Returns whether the call needs only the start of each value that it reads. */
    default boolean truncatesValues() {
      return false;
    }

    TxnId txnId();

    /** Identifies the call within its transaction. */
    int waitId();
  }

  /** A call that may wait for locks. */
  sealed interface LockingCall extends Call, CommitMessage {
    LockOptions options();
  }

  /**
   * How a call waits for locks.
   *
   * @param remainingMs the time until the transaction's deadline, or 0 without one
   * @param first whether the transaction holds no lock yet, so admission control may refuse it
   * @param hasCongestedLock whether the transaction has locked a congested key, and so needs no
   *     further permit
   * @param isLarge whether one read of the transaction has {@link #MIN_LARGE_KEY_COUNT} keys
   */
  record LockOptions(
      @Fixed long age,
      String label,
      int timeoutMs,
      int remainingMs,
      boolean first,
      @Nullable ProbeAttachment probes,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean hasCongestedLock,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isLarge) {
    public static final int MIN_LARGE_KEY_COUNT = 10;
  }

  /**
   * Locks and reads {@code keys}.
   *
   * @param readsUncommitted whether the values may be writes of undecided transactions
   * @param reservedAdd if present, the call reads nothing, and takes the lock of this add for the
   *     transaction's next attempt to commit
   * @param confirmsLeadership the shard answers only after a quorum has confirmed its leadership
   */
  @Tag(41)
  record Acquire(
      int shardId,
      TxnId txnId,
      int waitId,
      LockOptions options,
      LockMode mode,
      boolean readsUncommitted,
      List<Key> keys,
      boolean truncatesValues,
      Write.@Nullable Add reservedAdd,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean confirmsLeadership)
      implements LockingCall {
    public Acquire(
        int shardId,
        TxnId txnId,
        int waitId,
        LockOptions options,
        LockMode mode,
        boolean readsUncommitted,
        List<Key> keys,
        boolean truncatesValues,
        Write.@Nullable Add reservedAdd) {
      this(
          shardId,
          txnId,
          waitId,
          options,
          mode,
          readsUncommitted,
          keys,
          truncatesValues,
          reservedAdd,
          false);
    }
  }

  /**
   * Locks the keys of {@code writes} and {@code conditions}, checks the conditions, and logs the
   * writes.
   *
   * @param startTimestamp when this attempt to commit began; unique within the coordinator's
   *     incarnation
   * @param lockToken the token of the locks that the transaction holds on this shard, or 0 if none
   * @param holdsAllLocks whether no prepare of the transaction needs a further lock or checks a
   *     condition, so that its locks may be released before its outcome is known
   * @param maxAddWaitMs if positive, the shard withdraws the attempt after so long a wait for
   *     locks. The deadlock detector does not see such a wait
   * @param deadlineTimestamp if positive, a shard whose clock has passed it refuses the attempt
   * @param omitsRangeChecks the shard withdraws the attempt if it adds to a large value
   * @param keepsRecordUntilDeadline the idempotency records with a TTL among {@code writes} expire
   *     only after {@code deadlineTimestamp}
   */
  @Tag(42)
  record Prepare(
      int shardId,
      TxnId txnId,
      int waitId,
      LockOptions options,
      @Fixed long startTimestamp,
      long lockToken,
      boolean holdsAllLocks,
      int maxAddWaitMs,
      int[] participants,
      WriteList writes,
      List<Condition> conditions,
      LogicalWrites logicalWrites,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long deadlineTimestamp,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean omitsRangeChecks,
      @Since(ClusterVersions.THIRD) boolean keepsRecordUntilDeadline)
      implements LockingCall {}

  /** Replaces a {@link Prepare}: refuses the transaction durably unless it is already prepared. */
  @Tag(43)
  record Cancel(int shardId, TxnId txnId, int waitId, @Fixed long startTimestamp)
      implements Call, CommitMessage {}

  /** Ends an attempt that another shard has withdrawn, and keeps the transaction's read locks. */
  @Tag(62)
  record Withdraw(int shardId, TxnId txnId, int waitId, @Fixed long startTimestamp)
      implements Call, CommitMessage {}

  /**
   * Reports the commit timestamp of the attempt {@code startTimestamp}, or that the transaction has
   * {@link #ABORTED} with all its attempts.
   */
  @Tag(44)
  record Decide(int shardId, TxnId txnId, @Fixed long startTimestamp, @Fixed long commitTimestamp)
      implements CommitMessage {}

  /**
   * Releases the locks or the pinned snapshots of a transaction that sent no prepare. It has ended,
   * or has discarded what it read under those locks.
   */
  @Tag(40)
  record ReleaseLocks(int shardId, TxnId txnId) implements CommitMessage {}

  /**
   * Ends a transaction that has no writes or was declined: checks that its locks were never lost,
   * releases them, and orders the later writes of their keys after {@code timestamp}.
   */
  @Tag(45)
  record ConfirmLocks(int shardId, TxnId txnId, int waitId, long lockToken, @Fixed long timestamp)
      implements Call, ReadMessage {}

  /**
   * Precedes {@link ConfirmLocks} after an uncommitted read: returns a timestamp above the commits
   * of the writes that were read.
   */
  @Tag(55)
  record AwaitDependencies(int shardId, TxnId txnId, int waitId, long lockToken)
      implements Call, ReadMessage {}

  /** What a {@link ReadSnapshot} does with its timestamp. */
  enum SnapshotMode {
    /** Reads at exactly the timestamp. */
    READ_AT,
    /** Reads at a later timestamp that covers every acknowledged commit to the keys. */
    READ_LATEST,
    /** Only returns such a timestamp. With no keys, it covers the whole shard. */
    CHOOSE_TIMESTAMP
  }

  /** Reads {@code keys} without locks. */
  @Tag(46)
  record ReadSnapshot(
      int shardId,
      TxnId txnId,
      int waitId,
      SnapshotMode mode,
      @Fixed long timestamp,
      List<Key> keys,
      boolean truncatesValues)
      implements Call, ReadMessage {
    public ReadSnapshot(
        int shardId, TxnId txnId, int waitId, SnapshotMode mode, long timestamp, List<Key> keys) {
      this(shardId, txnId, waitId, mode, timestamp, keys, false);
    }
  }

  /**
   * Keeps the slots from {@code firstSlot} up to {@code endSlot} readable at {@code timestamp}
   * until the transaction ends.
   *
   * @param isResumed a client chose {@code timestamp}, so only a retained snapshot may serve it.
   *     Without one, the call fails with {@code ABORTED}.
   * @param connectionPinCount the estimated pins of the client's connection on one loop
   * @param mayBeRetained whether a {@link RetainSnapshot} follows if the scan has a second page
   */
  @Tag(47)
  record PinSnapshot(
      int shardId,
      TxnId txnId,
      int waitId,
      @Fixed long timestamp,
      int firstSlot,
      int endSlot,
      boolean isResumed,
      @Since(value = ClusterVersions.SECOND, ignorable = true) int connectionPinCount,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean mayBeRetained)
      implements Call, ScanMessage {
    public PinSnapshot(
        int shardId,
        TxnId txnId,
        int waitId,
        long timestamp,
        int firstSlot,
        int endSlot,
        boolean isResumed) {
      this(shardId, txnId, waitId, timestamp, firstSlot, endSlot, isResumed, 0, false);
    }
  }

  /**
   * Makes all replicas keep those slots at {@code timestamp} on disk, if their limits allow it.
   *
   * @param counterValues the sums of the striped {@code counters}, whose stripes are in other slots
   */
  @Tag(110)
  record RetainSnapshot(
      int shardId,
      TxnId txnId,
      int waitId,
      @Fixed long timestamp,
      int firstSlot,
      int endSlot,
      List<Key> counters,
      List<byte @Nullable []> counterValues,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long leaseId)
      implements Call, ScanMessage {
    /** The response's timestamp if only a later snapshot could be retained. */
    public static final long TOO_OLD = 0;
  }

  /**
   * Renews or ends the lease {@code leaseId} of the retained snapshots at {@code timestamp}.
   *
   * @param isSuspended whether its transaction has ended, and only a resumption would renew it
   *     again
   */
  @Tag(111)
  record SetSnapshotLease(
      int shardId,
      @Fixed long timestamp,
      boolean isHeld,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long leaseId,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isSuspended)
      implements ScanMessage {
    public static final long DURATION_MS = 120_000;
  }

  /**
   * Reads from the snapshot that the call {@code pinWaitId} pinned on the receiver, which need not
   * lead any more.
   */
  @Tag(48)
  record ReadPage(
      int shardId,
      TxnId txnId,
      int waitId,
      int pinWaitId,
      Key prefix,
      ScanBounds bounds,
      byte[] cursor,
      int endSlot,
      int limit)
      implements Call {}

  /** Asks for a {@link CoordinatorMessage.ShardLocation}. */
  @Tag(49)
  record FindLeader(int shardId, int loopIndex) implements ShardMessage {}

  /**
   * Answers {@link CoordinatorMessage.CheckOwners}.
   *
   * @param answered the calls that were reported as queued, but already have a response
   */
  @Tag(50)
  record OwnerReport(
      int shardId, List<TxnId> active, List<TxnId> ended, List<DetectorMessage.Wait> answered)
      implements ShardMessage {}

  /**
   * Fails a prepare that still waits for locks, because the transaction blocks another
   * participant's split.
   */
  @Tag(79)
  record RefuseQueuedPrepare(int shardId, TxnId txnId) implements ShardMessage {}

  /** Reports that the transaction of the wait {@code waitId} blocks a lock holder. */
  @Tag(74)
  record CheckWaitDepth(int shardId, TxnId txnId, int waitId) implements ContentionMessage {
    public static final String ABORT_REASON =
        "the transaction waited for an overloaded key while it blocked another lock holder";
  }

  /** Fails a queued direct request, as {@link CoordinatorMessage.DeepWait} does a call. */
  @Tag(75)
  record AbortDirectWait(int shardId, TxnId txnId) implements ShardMessage {}

  /** A question from the leader of another shard. */
  sealed interface Query extends ShardMessage {
    int senderShardId();
  }

  /** Asks for a participant's vote. A participant that has not prepared refuses durably first. */
  @Tag(51)
  record QueryVote(int shardId, int senderShardId, TxnId txnId, @Fixed long startTimestamp)
      implements Query, VoteMessage {}

  /** Answers {@link QueryVote}; {@code vote} is null while the participant has none yet. */
  @Tag(52)
  record VoteReport(
      int shardId, int senderShardId, TxnId txnId, @Fixed long startTimestamp, @Nullable Vote vote)
      implements VoteMessage {}

  /** Asks a shard's leader to confirm its slots. */
  @Tag(56)
  @Since(ClusterVersions.FOURTH)
  record QuerySlots(int shardId, int senderShardId, @Fixed long nonce)
      implements Query, SlotsMessage {}

  /** Answers {@link QuerySlots}: the sender has had all its slots below {@code endSlot} since. */
  @Tag(57)
  @Since(ClusterVersions.FOURTH)
  record SlotsReport(int shardId, int senderShardId, @Fixed long nonce, int endSlot)
      implements SlotsMessage {}

  /** Asks a participant to accept no new prepare that started before {@code timestamp}. */
  @Tag(53)
  record QueryUnresolved(int shardId, int senderShardId, @Fixed long timestamp) implements Query {}

  /**
   * Answers {@link QueryUnresolved}: of the transactions of both shards that started before {@code
   * timestamp}, the sender can only ever be in doubt about those with these start timestamps.
   */
  @Tag(54)
  record UnresolvedReport(
      int shardId, int senderShardId, @Fixed long timestamp, long[] startTimestamps)
      implements ShardMessage {}

  /**
   * Asks which prepares of transactions with the sender still wait for locks. There is no answer if
   * none does. {@code term} and {@code timestamp} are the sender's.
   */
  @Tag(112)
  @Since(ClusterVersions.SECOND)
  record QueryQueuedPrepares(int shardId, int senderShardId, long term, @Fixed long timestamp)
      implements Query {}

  /** An attempt to commit that waits for locks on the reporting shard. */
  record QueuedPrepare(TxnId txnId, @Fixed long startTimestamp) {}

  /**
   * Answers the {@link QueryQueuedPrepares} with {@code term} and {@code timestamp}. The attempts
   * in {@code prepares} had not committed when it arrived, and can commit only after its timestamp.
   */
  @Tag(113)
  @Since(ClusterVersions.SECOND)
  record QueuedPreparesReport(
      int shardId,
      int senderShardId,
      long term,
      @Fixed long timestamp,
      List<QueuedPrepare> prepares)
      implements ShardMessage {}

  /**
   * Admission of a transaction to congested keys, between its first shard and the shard that has
   * their permits.
   */
  sealed interface PermitMessage extends Query, ContentionMessage {
    /**
     * One message after each admission has a {@code conflictSample}: the number of lock holders
     * that were waiting for its key, up to a small limit.
     */
    int NO_SAMPLE = -1;

    /** The state of a request. Only a repeated request is answered with {@code QUEUED}. */
    enum Status {
      GRANTED,
      QUEUED,
      REFUSED
    }

    /**
     * Asks for a permit, or takes or renews one for a transaction that {@code isAdmitted}. The
     * sender has {@code congestedKeyCount} congested keys. {@code requestedKeyCount} is reserved. A
     * transaction that {@code isLarge} uses a pool of its own. {@code longQueueCount} counts the
     * sender's handovers since its previous request that left several lock holders waiting.
     */
    @Tag(70)
    record RequestPermit(
        int shardId,
        int senderShardId,
        TxnId txnId,
        @Fixed long age,
        int remainingMs,
        int congestedKeyCount,
        int requestedKeyCount,
        boolean isAdmitted,
        int conflictSample,
        @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isLarge,
        @Since(value = ClusterVersions.THIRD, ignorable = true) int longQueueCount)
        implements PermitMessage {}

    /** Answers {@link RequestPermit}. */
    @Tag(71)
    record PermitReply(
        int shardId, int senderShardId, TxnId txnId, Status status, boolean hasBacklog)
        implements PermitMessage {}

    /** The length of a pool's queue. A {@code LONG} one leads to refusals if it lasts. */
    enum Backlog {
      NONE,
      SHORT,
      LONG
    }

    /** Tells a pool's shards that it has no free permit. It is repeated while that lasts. */
    @Tag(73)
    record PoolFull(int shardId, int senderShardId, Backlog backlog) implements PermitMessage {}

    /** Returns a permit, or cancels a request. */
    @Tag(72)
    record ReleasePermit(
        int shardId,
        int senderShardId,
        TxnId txnId,
        int conflictSample,
        @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isLarge)
        implements PermitMessage {}
  }
}
