package io.probekv.core.shard;

import io.probekv.core.lock.LockOwner;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's state in a leader's memory.
 *
 * <p>It goes through the phases in order and may be released in any. From {@code PROPOSED} on, only
 * its outcome releases it.
 */
final class ShardTransaction extends LockOwner {
  enum Phase {
    /** Takes locks for reads. */
    READING,
    /** Has a prepare that waits for locks. */
    PREPARING,
    /** The prepare is in the log and not yet applied. */
    PROPOSED,
    /** The prepare is durable. */
    PREPARED
  }

  /** A call that waits for locks. */
  static final class Wait {
    final ShardMessage.LockingCall call;
    final long deadlineMs;
    int queuedKeyCount;

    Wait(ShardMessage.LockingCall call, long deadlineMs, int queuedKeyCount) {
      this.call = call;
      this.deadlineMs = deadlineMs;
      this.queuedKeyCount = queuedKeyCount;
    }
  }

  final long lockToken;
  final List<Wait> waits = new ArrayList<>(0);
  Phase phase = Phase.READING;
  boolean released;
  int maxSlot;
  int unansweredCheckCount;
  final long createdMs;

  /** Set from {@code PREPARING} on, unless the transaction was restored from the log. */
  ShardMessage.@Nullable Prepare request;

  /** Set from {@code PROPOSED} on. */
  ShardCommand.@Nullable Prepare prepare;

  /** The other participants' prepare timestamps that recovery has collected, by shard id. */
  @Nullable Int2LongOpenHashMap recoveredVotes;

  /** The snapshot reads that wait for the outcome. */
  @Nullable Set<SnapshotReader.BlockedRead> blockedReads;

  ShardTransaction(TxnId txnId, long age, String label, long lockToken, long createdMs) {
    super(txnId, age, label);
    this.lockToken = lockToken;
    this.createdMs = createdMs;
  }

  @Nullable Wait findWait(int waitId) {
    for (Wait wait : waits) {
      if (wait.call.waitId() == waitId) {
        return wait;
      }
    }
    return null;
  }
}
