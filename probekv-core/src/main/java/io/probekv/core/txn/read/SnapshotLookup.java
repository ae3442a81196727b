package io.probekv.core.txn.read;

import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.core.txn.state.Snapshot;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotReference;

/** Asks one shard for the timestamp of the named snapshot that a transaction reads. */
final class SnapshotLookup extends CoordinatorOperation {
  static final int ANY_SLOT = -1;

  private final SnapshotReference named;
  private final int slot;
  private final Runnable continuation;
  private long timestamp;

  private SnapshotLookup(CoordinatorOperation read, SnapshotReference named, int slot) {
    super(read.getTransaction(), read.getRequestId());
    this.named = named;
    this.slot = slot;
    continuation = read;
  }

  /**
   * Returns true if the transaction of {@code read} names a snapshot whose timestamp it lacks.
   * {@code read} then runs again once the shard of {@code slot} has told it.
   */
  static boolean deferUntilFound(CoordinatorOperation read, int slot) {
    SnapshotReference named = read.getTransaction().getOptions().snapshot();
    Snapshot snapshot = read.getTransaction().getSnapshot();
    if (named == null || snapshot.hasTimestamp()) {
      return false;
    }
    if (named.timestamp() != 0) {
      // Every shard checks it.
      snapshot.setTimestamp(named.timestamp());
      return false;
    }
    if (snapshot.claimChoice(read)) {
      new SnapshotLookup(read, named, slot).run();
    }
    return true;
  }

  @Override
  public void run() {
    int askedSlot = slot != ANY_SLOT ? slot : context.loop().getRandom().nextInt(Key.SLOT_COUNT);
    sendCall(
        new SnapshotMessage.FindSnapshot(
            context.router().getClusterMap().findShard(askedSlot).id(),
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            named));
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    timestamp = ((CoordinatorMessage.Completed) response).timestamp();
  }

  @Override
  protected void onRoundCompleted() {
    transaction.getSnapshot().setTimestamp(timestamp);
    continuation.run();
  }
}
