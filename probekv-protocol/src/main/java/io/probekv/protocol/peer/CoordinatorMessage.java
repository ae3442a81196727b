package io.probekv.protocol.peer;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a shard to a coordinator. Tags 80 to 119. */
public sealed interface CoordinatorMessage extends PeerMessage
    permits CoordinatorMessage.Response,
        CoordinatorMessage.ShardLocation,
        CoordinatorMessage.CheckOwners,
        CoordinatorMessage.ChainMessage,
        StripeMessage.ToCoordinator,
        FeedMessage.ToCoordinator {
  /** Answers the {@link ShardMessage.Call} with the same {@code txnId} and {@code waitId}. */
  sealed interface Response extends CoordinatorMessage {
    TxnId txnId();

    int waitId();

    @Override
    default int getRoutingKey() {
      return txnId().loopIndex();
    }
  }

  /** Answers a call that takes locks. */
  sealed interface LockResponse extends Response {
    /** Returns whether another transaction waits for one of these locks. */
    boolean blocksOthers();

    /** Returns the load of the shard's loop, for the coordinator's admission control. */
    int queueingDelayMicros();
  }

  /** The receiver does not lead the shard; {@code leaderId} may, unless it is 0. */
  @Tag(80)
  record Redirect(TxnId txnId, int waitId, int leaderId) implements Response {}

  /**
   * The locks are held.
   *
   * @param lockToken changes whenever the transaction's earlier locks on the shard were lost
   * @param timestamp follows the commit timestamp of every committed value read
   * @param hasDependencies whether the transaction has read a write that is still undecided
   * @param kinds the values' kinds, for {@link ValueKind#decodeKind}
   * @param ttlsMs the values' remaining lifetimes, or empty if none expires
   * @param hasCongestedKey whether a transaction needs a permit to start on one of the keys
   */
  @Tag(81)
  record Granted(
      TxnId txnId,
      int waitId,
      long lockToken,
      @Fixed long timestamp,
      boolean hasDependencies,
      boolean blocksOthers,
      int queueingDelayMicros,
      List<byte @Nullable []> values,
      byte[] kinds,
      long[] ttlsMs,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean hasCongestedKey)
      implements LockResponse {}

  /** Answers a prepare or its cancellation. */
  @Tag(82)
  record Voted(TxnId txnId, int waitId, Vote vote, boolean blocksOthers, int queueingDelayMicros)
      implements LockResponse {}

  /** A call other than a prepare failed. */
  @Tag(83)
  record Rejected(
      TxnId txnId,
      int waitId,
      ErrorCode code,
      String message,
      @Since(value = ClusterVersions.THIRD, ignorable = true) int reasonId)
      implements Response {
    public Rejected(TxnId txnId, int waitId, ErrorCode code, String message) {
      this(txnId, waitId, code, message, 0);
    }
  }

  /** Answers a snapshot read at {@code timestamp}; a lock confirmation has no values. */
  @Tag(84)
  record Completed(
      TxnId txnId,
      int waitId,
      @Fixed long timestamp,
      List<byte @Nullable []> values,
      byte[] kinds,
      long[] ttlsMs)
      implements Response {}

  /** A snapshot is pinned. Its entries for {@code stripedKeys} may lack their stripes. */
  @Tag(102)
  record Pinned(TxnId txnId, int waitId, List<StripedKey> stripedKeys) implements Response {}

  /**
   * One page of a pinned snapshot; {@code nextCursor} is null at the end of the requested slots.
   */
  @Tag(85)
  record PageRead(TxnId txnId, int waitId, List<ScanEntry> entries, byte @Nullable [] nextCursor)
      implements Response {}

  /** What the sender knows about a shard. */
  enum Location {
    /** The sender leads the shard and serves calls. */
    LEADER,
    /** The sender leads the shard, and refuses writes because its disk is full. */
    DISK_FULL,
    /** The sender has a replica that does not serve calls. */
    FOLLOWER,
    /** The sender has no replica, or its replica lacks the requested slot: the map is stale. */
    MOVED
  }

  /**
   * Corrects the routing of the loop {@code routingKey}, and advances its clock to {@code
   * timestamp}.
   *
   * @param isBacklogged whether the leader must get no prepare until it reports otherwise
   */
  @Tag(86)
  record ShardLocation(
      int routingKey,
      int shardId,
      Location location,
      int leaderId,
      @Fixed long timestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean isBacklogged)
      implements CoordinatorMessage {
    @Override
    public int getRoutingKey() {
      return routingKey;
    }
  }

  /** A transaction that has state on a shard, and its calls that are queued for locks there. */
  record OwnerStatus(TxnId txnId, int[] queuedWaitIds) {}

  /**
   * Asks which of {@code owners} are still active.
   *
   * @param backoffMs how much later than usual the next check follows
   */
  @Tag(87)
  record CheckOwners(int loopIndex, int shardId, List<OwnerStatus> owners, int backoffMs)
      implements CoordinatorMessage {
    public CheckOwners(int loopIndex, int shardId, List<OwnerStatus> owners) {
      this(loopIndex, shardId, owners, 0);
    }

    @Override
    public int getRoutingKey() {
      return loopIndex;
    }
  }

  /** A message that limits the depth of waits, for the coordinator of {@code txnId}. */
  sealed interface ChainMessage extends CoordinatorMessage {
    TxnId txnId();

    @Override
    default int getRoutingKey() {
      return txnId().loopIndex();
    }
  }

  /**
   * Reports that {@code txnId} blocks a transaction that holds a lock.
   *
   * @param victim that transaction's wait, if it blocks a third lock holder
   */
  @Tag(88)
  record HolderBlocked(TxnId txnId, @Nullable DeepWait victim) implements ChainMessage {}

  /** A wait of a transaction that blocks a lock holder. As a message, it aborts the transaction. */
  @Tag(89)
  record DeepWait(TxnId txnId, int shardId, int waitId, boolean isDirect) implements ChainMessage {}

  /**
   * Reports that a direct request has entered or left a lock queue.
   *
   * @param blocksOthers as in {@link LockResponse}
   */
  @Tag(90)
  record DirectWait(TxnId txnId, int shardId, int waitId, boolean isQueued, boolean blocksOthers)
      implements ChainMessage {}
}
