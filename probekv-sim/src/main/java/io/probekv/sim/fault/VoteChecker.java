package io.probekv.sim.fault;

import static java.util.Objects.requireNonNull;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fails as soon as a message contradicts the earlier votes or decisions of an attempt to commit,
 * even if nobody acts on it. It does not change the run.
 */
final class VoteChecker implements Predicate<Envelope> {
  private record Call(TxnId txnId, int waitId) {}

  private record AttemptId(TxnId txnId, long startTimestamp) {}

  private record Voter(AttemptState attempt, int shardId) {}

  private static final class AttemptState {
    final AttemptId id;
    final IntList participants;
    final boolean isChecked;
    final Map<Integer, Vote> firstVotesByShard = new HashMap<>();
    @Nullable Envelope abortEvidence;
    @Nullable Envelope commitEvidence;

    AttemptState(AttemptId id, int[] participants, boolean isChecked) {
      this.isChecked = isChecked;
      this.id = id;
      this.participants = IntList.of(participants);
    }

    boolean isPreparedByAll() {
      return participants
          .intStream()
          .allMatch(shardId -> firstVotesByShard.get(shardId) instanceof Vote.Prepared);
    }
  }

  private final Map<Call, Voter> votersByCall = new HashMap<>();
  private final Map<AttemptId, AttemptState> attempts = new HashMap<>();
  private final Map<TxnId, AttemptId> committedAttemptIds = new HashMap<>();

  private boolean isChecking;

  /** Attempts whose first prepare precedes this call may contradict themselves. */
  void startChecking() {
    isChecking = true;
  }

  @Override
  public boolean test(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      recordCall(
          prepare,
          attempts.computeIfAbsent(
              new AttemptId(prepare.txnId(), prepare.startTimestamp()),
              id -> new AttemptState(id, prepare.participants(), isChecking)));
    } else if (envelope.message() instanceof ShardMessage.Withdraw withdraw) {
      recordCall(withdraw, getAttempt(withdraw.txnId(), withdraw.startTimestamp()));
    } else if (envelope.message() instanceof CoordinatorMessage.Voted voted) {
      checkVote(
          requireNonNull(votersByCall.get(new Call(voted.txnId(), voted.waitId()))),
          voted.vote(),
          envelope);
    } else if (envelope.message() instanceof ShardMessage.VoteReport report) {
      AttemptState attempt = getAttempt(report.txnId(), report.startTimestamp());
      checkVote(new Voter(attempt, report.senderShardId()), report.vote(), envelope);
    } else if (envelope.message() instanceof ShardMessage.QueryVote query) {
      IntList participants = getAttempt(query.txnId(), query.startTimestamp()).participants;
      if (!participants.contains(query.shardId())) {
        throw new AssertionError(
            "vote query to a shard outside the participants " + participants + ": " + envelope);
      }
    } else if (envelope.message() instanceof ShardMessage.Decide decide) {
      checkOutcome(
          getAttempt(decide.txnId(), decide.startTimestamp()),
          decide.commitTimestamp() != ShardMessage.ABORTED,
          envelope);
    }
    return true;
  }

  /** Other refusals may follow a vote to commit, because they pass on another shard's refusal. */
  static boolean isDependencyRefusal(@Nullable Vote vote) {
    return vote instanceof Vote.Refused refused && refused.message().contains("previous writer");
  }

  private AttemptState getAttempt(TxnId txnId, long startTimestamp) {
    AttemptId id = new AttemptId(txnId, startTimestamp);
    AttemptState attempt = attempts.get(id);
    if (attempt == null) {
      throw new AssertionError("no prepare was sent for " + id);
    }
    return attempt;
  }

  private void recordCall(ShardMessage.Call call, AttemptState attempt) {
    votersByCall.put(new Call(call.txnId(), call.waitId()), new Voter(attempt, call.shardId()));
  }

  private void checkVote(Voter voter, @Nullable Vote vote, Envelope envelope) {
    AttemptState attempt = voter.attempt();
    if (vote instanceof Vote.Prepared || isDependencyRefusal(vote)) {
      Vote first = attempt.firstVotesByShard.putIfAbsent(voter.shardId(), vote);
      if (attempt.isChecked && first != null && !first.equals(vote)) {
        throw new AssertionError(
            "contradictory votes: shard %s cast %s and %s for %s"
                .formatted(voter.shardId(), first, vote, attempt.id));
      }
    }
    if (vote instanceof Vote.Refused
        || vote instanceof Vote.Withdrawn
        || vote instanceof Vote.Declined) {
      checkOutcome(attempt, false, envelope);
    } else if (vote instanceof Vote.Committed
        || (vote instanceof Vote.Prepared && attempt.isPreparedByAll())) {
      checkOutcome(attempt, true, envelope);
    }
  }

  private void checkOutcome(AttemptState attempt, boolean isCommitted, Envelope evidence) {
    if (!attempt.isChecked) {
      return;
    }
    if (isCommitted) {
      attempt.commitEvidence = evidence;
      AttemptId firstId = committedAttemptIds.putIfAbsent(attempt.id.txnId(), attempt.id);
      if (firstId != null && !firstId.equals(attempt.id)) {
        throw new AssertionError("two committed attempts: " + firstId + " and " + attempt.id);
      }
    } else {
      attempt.abortEvidence = evidence;
    }
    if (attempt.commitEvidence != null && attempt.abortEvidence != null) {
      throw new AssertionError(
          "contradictory outcomes: %s is aborted by %s and committed by %s"
              .formatted(attempt.id, attempt.abortEvidence, attempt.commitEvidence));
    }
  }
}
