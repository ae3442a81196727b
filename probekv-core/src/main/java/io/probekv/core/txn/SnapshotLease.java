package io.probekv.core.txn;

import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import java.util.BitSet;

/** Renews the snapshot that shards retain for one transaction's long scans. */
final class SnapshotLease {
  private static final long RENEWAL_PERIOD_MS = ShardMessage.SetSnapshotLease.DURATION_MS / 12;

  private final Transaction transaction;
  private final long timestamp;
  private final BitSet slots = new BitSet();
  private boolean isKnownToClient;

  SnapshotLease(Transaction transaction, long timestamp) {
    this.transaction = transaction;
    this.timestamp = timestamp;
    transaction.coordinator.loop.schedule(RENEWAL_PERIOD_MS, this::renewLease);
  }

  void addSlots(int firstSlot, int endSlot) {
    slots.set(firstSlot, endSlot);
  }

  void markKnownToClient() {
    isKnownToClient = true;
  }

  boolean hasSlots(int firstSlot, int endSlot) {
    return slots.nextClearBit(firstSlot) >= endSlot;
  }

  /** Ends the lease, unless the client may resume the snapshot after {@code finalReply}. */
  void onTransactionEnded(Reply finalReply) {
    // A coordinator that its client has left ends the transaction at the idle timeout.
    boolean mayResume =
        isKnownToClient
            && finalReply instanceof Reply.Failure failure
            && (failure.code().isRetryable()
                || failure.code() == ErrorCode.TXN_TIMEOUT
                || transaction.session.isClosed());
    if (!mayResume) {
      sendToShards(false);
    }
  }

  private void renewLease() {
    if (!transaction.hasEnded()) {
      transaction.coordinator.loop.schedule(RENEWAL_PERIOD_MS, this::renewLease);
      sendToShards(true);
    }
  }

  private void sendToShards(boolean isHeld) {
    Coordinator coordinator = transaction.coordinator;
    for (ShardInfo shard : coordinator.router.getClusterMap().shards()) {
      int slot = slots.nextSetBit(shard.firstSlot());
      if (slot >= 0 && slot < shard.endSlot()) {
        ShardBroadcast.sendToReplicas(
            coordinator.loop,
            coordinator.router,
            new ShardMessage.SetSnapshotLease(shard.id(), timestamp, isHeld));
      }
    }
  }
}
