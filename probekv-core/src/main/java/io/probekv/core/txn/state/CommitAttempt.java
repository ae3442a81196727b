package io.probekv.core.txn.state;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;

/** An attempt to commit whose prepares have been sent, so that only its participants can end it. */
public interface CommitAttempt {
  /**
   * Asks each participant that has not voted to refuse. {@code failure} is reported if one does.
   */
  void cancelPrepares(Reply.Failure failure);

  /** Ends the transaction without the missing votes. The participants recover its outcome. */
  void abandonVotes(String reason);

  /** Tells the participants the {@code commitTimestamp}, or {@link ShardMessage#ABORTED}. */
  void sendDecision(long commitTimestamp);

  /** Repeats the writes of {@code shardId} to {@code serverId}, if that shard is a participant. */
  void resendWrites(int serverId, int shardId);
}
