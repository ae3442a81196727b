package io.probekv.core.txn;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Commits a transaction without writes: each shard confirms its leadership and the locks, and logs
 * nothing.
 */
final class ReadOnlyCommit extends Operation {
  ReadOnlyCommit(Transaction transaction, long requestId) {
    super(transaction, requestId);
  }

  @Override
  void run() {

    if (transaction.lockTokens.isEmpty()) {
      onRoundCompleted();
    }
    transaction.lockTokens.forEach(
        (shardId, lockToken) ->
            sendCall(
                new ShardMessage.ConfirmLocks(
                    shardId,
                    transaction.getTxnId(),
                    transaction.allocateWaitId(),
                    lockToken,
                    coordinator.clock.nextTimestamp())));
  }

  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    coordinator.links.observeShardClock(((CoordinatorMessage.Completed) response).timestamp());
  }

  @Override
  void onRoundCompleted() {
    transaction.end(OK);
  }
}
