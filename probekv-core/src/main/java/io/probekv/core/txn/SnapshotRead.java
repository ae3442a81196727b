package io.probekv.core.txn;

import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;

/**
 * Reads keys at the transaction's snapshot. A first read on several shards takes a round to choose
 * the timestamp.
 */
final class SnapshotRead extends KeyRead {
  private final boolean endsTransaction;
  private ShardMessage.SnapshotMode mode = ShardMessage.SnapshotMode.READ_AT;
  private long maxShardTimestamp;

  SnapshotRead(Transaction transaction, long requestId, List<Key> keys, boolean endsTransaction) {
    super(transaction, requestId, keys);
    this.endsTransaction = endsTransaction;
  }

  @Override
  void run() {
    Snapshot snapshot = transaction.getSnapshot();
    if (keys.isEmpty()) {
      onRoundCompleted();
    } else if (snapshot.hasTimestamp()) {
      sendReads(ShardMessage.SnapshotMode.READ_AT, snapshot.getTimestamp());
    } else if (snapshot.claimChoice(this)) {
      sendReads(
          isOnOneShard()
              ? ShardMessage.SnapshotMode.READ_LATEST
              : ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP,
          coordinator.clock.nextTimestamp());
    }
  }

  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    CoordinatorMessage.Completed completed = (CoordinatorMessage.Completed) response;
    maxShardTimestamp = Math.max(maxShardTimestamp, completed.timestamp());
    storeValues(call, senderId, completed.values());
  }

  @Override
  void onRoundCompleted() {
    if (mode != ShardMessage.SnapshotMode.READ_AT) {
      coordinator.links.observeShardClock(maxShardTimestamp);
      transaction.getSnapshot().setTimestamp(maxShardTimestamp);
    }
    if (mode == ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP) {
      run();
    } else if (endsTransaction) {
      transaction.end(createReply());
    } else {
      transaction.completeOperation(this, createReply());
    }
  }

  private void sendReads(ShardMessage.SnapshotMode newMode, long timestamp) {
    mode = newMode;
    sendToShards(
        (shardId, shardKeys) ->
            sendCall(
                new ShardMessage.ReadSnapshot(
                    shardId,
                    transaction.getTxnId(),
                    transaction.allocateWaitId(),
                    newMode,
                    timestamp,
                    shardKeys)));
  }
}
