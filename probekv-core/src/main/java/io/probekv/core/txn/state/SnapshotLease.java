package io.probekv.core.txn.state;

import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** Renews the snapshot that shards retain for one transaction's long scans. */
public final class SnapshotLease {
  private static final long RENEWAL_PERIOD_MS = ShardMessage.SetSnapshotLease.DURATION_MS / 12;

  private final CoordinatorContext context;
  private final BooleanSupplier hasTransactionEnded;
  private final long timestamp;
  private final long leaseId;
  private final BitSet slots = new BitSet();
  private boolean isKnownToClient;
  private boolean isResumed;
  private boolean isCancelled;

  public SnapshotLease(
      CoordinatorContext context,
      BooleanSupplier hasTransactionEnded,
      long timestamp,
      long leaseId) {
    this.leaseId = leaseId;
    this.context = context;
    this.hasTransactionEnded = hasTransactionEnded;
    this.timestamp = timestamp;
    context.loop().schedule(RENEWAL_PERIOD_MS, this::renewLease);
  }

  public void addSlots(int firstSlot, int endSlot) {
    slots.set(firstSlot, endSlot);
  }

  public void markKnownToClient() {
    isKnownToClient = true;
  }

  /** Extends the lease to every shard, since a resumption names only one of the retained ranges. */
  public void markResumed() {
    isKnownToClient = true;
    isResumed = true;
  }

  public boolean hasSlots(int firstSlot, int endSlot) {
    return slots.nextClearBit(firstSlot) >= endSlot;
  }

  /** Ends the lease, unless the client may resume the snapshot after {@code finalReply}. */
  void onTransactionEnded(Reply finalReply, boolean isSessionClosed) {
    // A coordinator that its client has left ends the transaction at the idle timeout.
    boolean mayResume =
        isKnownToClient
            && finalReply instanceof Reply.Failure failure
            && (failure.code().isRetryable()
                || failure.code() == ErrorCode.TXN_TIMEOUT
                || isSessionClosed);
    sendToShards(mayResume, mayResume);
  }

  /** Ends the lease while its transaction continues. */
  void cancelLease() {
    isCancelled = true;
    sendToShards(false, false);
  }

  private void renewLease() {
    if (!isCancelled && !hasTransactionEnded.getAsBoolean()) {
      context.loop().schedule(RENEWAL_PERIOD_MS, this::renewLease);
      sendToShards(true, false);
    }
  }

  private void sendToShards(boolean isHeld, boolean isSuspended) {
    for (ShardInfo shard : context.router().getClusterMap().shards()) {
      int slot = slots.nextSetBit(shard.firstSlot());
      if (isResumed || (slot >= 0 && slot < shard.endSlot())) {
        ShardBroadcast.sendToReplicas(
            context.loop(),
            context.router(),
            new ShardMessage.SetSnapshotLease(shard.id(), timestamp, isHeld, leaseId, isSuspended));
      }
    }
  }
}
