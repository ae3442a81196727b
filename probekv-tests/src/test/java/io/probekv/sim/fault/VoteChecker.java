package io.probekv.sim.fault;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Fails as soon as one shard casts contradictory votes for an attempt to commit, even if nobody
 * acts on both.
 */
final class VoteChecker implements Predicate<Envelope> {
  private record Call(TxnId txnId, int waitId) {}

  private record Voter(TxnId txnId, long startTimestamp, int shardId) {}

  private final Map<Call, Voter> votersByCall = new HashMap<>();
  private final Map<Voter, Vote> firstVotes = new HashMap<>();

  @Override
  public boolean test(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      votersByCall.put(
          new Call(prepare.txnId(), prepare.waitId()),
          new Voter(prepare.txnId(), prepare.startTimestamp(), prepare.shardId()));
    } else if (envelope.message() instanceof ShardMessage.Withdraw withdraw) {
      votersByCall.put(
          new Call(withdraw.txnId(), withdraw.waitId()),
          new Voter(withdraw.txnId(), withdraw.startTimestamp(), withdraw.shardId()));
    } else if (envelope.message() instanceof CoordinatorMessage.Voted voted) {
      checkVote(votersByCall.get(new Call(voted.txnId(), voted.waitId())), voted.vote());
    } else if (envelope.message() instanceof ShardMessage.VoteReport report) {
      checkVote(
          new Voter(report.txnId(), report.startTimestamp(), report.senderShardId()),
          report.vote());
    }
    return true;
  }

  /** Other refusals may follow a vote to commit, because they pass on another shard's refusal. */
  static boolean isDependencyRefusal(Vote vote) {
    return vote instanceof Vote.Refused refused && refused.message().contains("previous writer");
  }

  private void checkVote(Voter voter, Vote vote) {
    if (vote instanceof Vote.Prepared || isDependencyRefusal(vote)) {
      Vote first = firstVotes.putIfAbsent(voter, vote);
      if (first != null && !first.equals(vote)) {
        throw new AssertionError(
            "contradictory votes: " + voter + " cast " + first + " and " + vote);
      }
    }
  }
}
