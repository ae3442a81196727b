package io.probekv.core.txn.commit;

import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.LockTokens;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Commits a transaction without writes: each shard confirms its leadership and the locks, and logs
 * nothing. If it may have read a write ahead of the coordinator's clock, an earlier round learns
 * the commit timestamps of the writers.
 */
final class ReadOnlyCommit extends CoordinatorOperation {
  /** The reply if the reads were valid. */
  private final Reply outcome;

  ReadOnlyCommit(Transaction transaction, long requestId, Reply outcome) {
    super(transaction, requestId);
    this.outcome = outcome;
  }

  @Override
  public void run() {
    LockTokens tokens = locks.getTokens();
    if (tokens.isEmpty()) {
      onRoundCompleted();
    }
    for (int i = 0; i < tokens.size(); i++) {
      int shardId = tokens.getShardId(i);
      TxnId txnId = transaction.getTxnId();
      int waitId = transaction.allocateWaitId();
      sendCall(
          locks.mayHaveReadAheadOfClock()
              ? new ShardMessage.AwaitDependencies(shardId, txnId, waitId, tokens.getToken(i))
              : new ShardMessage.ConfirmLocks(
                  shardId, txnId, waitId, tokens.getToken(i), context.clock().nextTimestamp()));
    }
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    context.links().observeShardClock(((CoordinatorMessage.Completed) response).timestamp());
  }

  @Override
  protected void onRoundCompleted() {
    if (locks.mayHaveReadAheadOfClock()) {
      locks.markReadsBehindClock();
      run();
    } else {
      transaction.end(outcome);
    }
  }
}
