package io.probekv.core.txn;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Commits a transaction without writes: each shard confirms its leadership and the locks, and logs
 * nothing. If it may have read a write ahead of the coordinator's clock, an earlier round learns
 * the commit timestamps of the writers.
 */
final class ReadOnlyCommit extends Operation {
  /** The reply if the reads were valid. */
  private final Reply outcome;

  ReadOnlyCommit(Transaction transaction, long requestId, Reply outcome) {
    super(transaction, requestId);
    this.outcome = outcome;
  }

  @Override
  void run() {
    if (transaction.lockTokens.isEmpty()) {
      onRoundCompleted();
    }
    transaction.lockTokens.forEach(
        (shardId, lockToken) -> {
          TxnId txnId = transaction.getTxnId();
          int waitId = transaction.allocateWaitId();
          sendCall(
              transaction.mayHaveReadAheadOfClock()
                  ? new ShardMessage.AwaitDependencies(shardId, txnId, waitId, lockToken)
                  : new ShardMessage.ConfirmLocks(
                      shardId, txnId, waitId, lockToken, coordinator.clock.nextTimestamp()));
        });
  }

  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    coordinator.links.observeShardClock(((CoordinatorMessage.Completed) response).timestamp());
  }

  @Override
  void onRoundCompleted() {
    if (transaction.mayHaveReadAheadOfClock()) {
      transaction.hasDependencies = false;
      transaction.hasDirectReadsAheadOfClock = false;
      run();
    } else {
      transaction.end(outcome);
    }
  }
}
