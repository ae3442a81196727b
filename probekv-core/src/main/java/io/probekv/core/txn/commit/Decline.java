package io.probekv.core.txn.commit;

import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.LockTokens;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A {@code CONDITION_FAILED} that waits to be reported. It is serialized at the timestamp of one
 * shard's decline: every write that it observed is earlier, and every later write of the keys that
 * it read must be later. See journal/decisions/read-order.md.
 */
final class Decline {
  private final Transaction transaction;
  private int shardId;
  private Vote.Declined vote;

  Decline(Transaction transaction, int shardId, Vote.Declined vote) {
    this.transaction = transaction;
    this.shardId = shardId;
    this.vote = vote;
  }

  /**
   * Keeps the earliest decline. A shard that declines confirms no locks, so it orders later writes
   * only after its own timestamp.
   */
  void addVote(int otherShardId, Vote.Declined other) {
    if (other.timestamp() < vote.timestamp()) {
      shardId = otherShardId;
      vote = other;
    }
  }

  /**
   * Returns the calls for the shards that served reads and prepared before the decline's timestamp.
   */
  List<ShardMessage.ConfirmLocks> createConfirmations(IntToLongFunction getPrepareTimestamp) {
    List<ShardMessage.ConfirmLocks> calls = new ArrayList<>(0);
    LockTokens tokens = transaction.getLocks().getTokens();
    for (int i = 0; i < tokens.size(); i++) {
      if (getPrepareTimestamp.applyAsLong(tokens.getShardId(i)) < vote.timestamp()) {
        calls.add(
            new ShardMessage.ConfirmLocks(
                tokens.getShardId(i),
                transaction.getTxnId(),
                transaction.allocateWaitId(),
                tokens.getToken(i),
                vote.timestamp()));
      }
    }
    return calls;
  }

  /** Returns the reply, once the reads are validated. */
  Reply.Failure createFailure() {
    boolean hasReadOtherShard =
        transaction.getLocks().getTokens().size()
            > (transaction.getLocks().getTokens().containsShard(shardId) ? 1 : 0);
    return transaction.getLocks().mayHaveReadAheadOfClock() && hasReadOtherShard
        ? transaction.createFailure(
            ErrorCode.ABORTED,
            "cannot decline a transaction that has read a write with an unknown timestamp")
        : transaction.createFailure(ErrorCode.CONDITION_FAILED, vote.message());
  }
}
