package io.probekv.core.shard.commit;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses attempts to commit, by logging fences. An attempt, which its start timestamp identifies,
 * gets one vote from every leader of the shard, however often and late its prepare arrives.
 */
public final class AttemptFencer {
  private static final Vote.Refused CANCELLED =
      new Vote.Refused(
          ErrorCode.UNAVAILABLE, "had not prepared the transaction when it was cancelled");
  private static final Vote.Refused REPEATED_DECLINE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "declined the transaction, but its reply was lost");

  /**
   * Every replica keeps and checkpoints each fence for up to 33 s, and a refusal may name a key.
   */
  private static final int MAX_FENCE_MESSAGE_LENGTH = 80;

  private static final int MAX_UNAPPLIED_FENCES = 10_000;

  private record AttemptId(TxnId txnId, long startTimestamp) {}

  private final LeaderContext context;
  private final ShardState state;
  private final TransactionRegistry registry;
  private final Voter voter;

  /** The fences that are in the log and not yet applied, each with the listeners for its vote. */
  private final Map<AttemptId, Set<Consumer<Vote>>> unappliedFences = new HashMap<>();

  AttemptFencer(LeaderContext context, TransactionRegistry registry, Voter voter) {
    this.context = context;
    this.state = context.state;
    this.registry = registry;
    this.voter = voter;
  }

  void refusePrepare(ShardMessage.Prepare request, Vote.Refused refusal) {
    if (refusal.code() == ErrorCode.CONDITION_FAILED) {
      declinePrepare(request, refusal.message());
      return;
    }
    Vote.Refused logged =
        refusal.message().length() <= MAX_FENCE_MESSAGE_LENGTH
            ? refusal
            : new Vote.Refused(refusal.code(), "refused the transaction");
    fenceAcceptedPrepare(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), logged),
        vote -> voter.sendVote(request, vote.equals(logged) ? refusal : vote, false));
  }

  /** A decline reports a read, so the writes of every later leader must follow its timestamp. */
  private void declinePrepare(ShardMessage.Prepare request, String violation) {
    Vote declined = new Vote.Declined(context.raiseMaxReadTimestampToClock(), violation);
    fenceAcceptedPrepare(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), REPEATED_DECLINE),
        vote -> voter.sendVote(request, vote.equals(REPEATED_DECLINE) ? declined : vote, false));
  }

  /** Refuses the attempt {@code request}, which is not logged, so that it can be repeated. */
  void withdrawPrepare(
      ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause) {
    abortAttempt(transaction, request.startTimestamp());
    fenceAcceptedPrepare(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), Voter.WITHDRAWN),
        vote -> voter.sendVote(request, vote.equals(Voter.WITHDRAWN) ? cause : vote, false));
  }

  /** Answers once a late copy of the attempt's prepare would be refused. */
  public void handleWithdrawal(ShardMessage.Withdraw withdraw) {
    long startTimestamp = withdraw.startTimestamp();
    ShardTransaction transaction = registry.findTransaction(withdraw.txnId());
    boolean wasQueued = isQueued(transaction, startTimestamp);
    if (transaction != null
        && transaction.getWithdrawnTimestamp() < startTimestamp
        && transaction.getStartTimestamp() <= startTimestamp) {
      abortAttempt(transaction, startTimestamp);
    }
    forceVote(
        new ShardCommand.Fence(withdraw.txnId(), startTimestamp, Voter.WITHDRAWN),
        wasQueued,
        voter.createVoteSender(withdraw, false));
  }

  /**
   * Returns the transaction {@code txnId}, without any attempt before {@code startTimestamp}. A
   * coordinator starts an attempt only after a durable refusal of the one before.
   */
  @Nullable ShardTransaction endEarlierAttempt(TxnId txnId, long startTimestamp) {
    ShardTransaction transaction = registry.findTransaction(txnId);
    long currentTimestamp = transaction == null ? 0 : transaction.getStartTimestamp();
    if (transaction == null || currentTimestamp == 0 || currentTimestamp >= startTimestamp) {
      return transaction;
    }
    abortAttempt(transaction, currentTimestamp);
    return transaction.isReleased() ? null : transaction;
  }

  /** Aborts the attempts up to {@code startTimestamp}, and keeps the read locks if it can. */
  private void abortAttempt(ShardTransaction transaction, long startTimestamp) {
    if (transaction.hasAbortedDependency()
        || transaction.releasesEarly()
        || voter.hasUncommittedWrites(transaction)
        || transaction.getPhase() == ShardTransaction.Phase.ABORTING) {
      voter.decideTransaction(transaction.getTxnId(), ShardMessage.ABORTED);
      return;
    }
    voter.logOutcome(transaction, ShardMessage.ABORTED);
    registry.releaseAttempt(transaction, startTimestamp);
    transaction.notifyVoteListeners(Voter.WITHDRAWN);
  }

  public void cancelPrepare(ShardMessage.Cancel cancel) {
    ShardTransaction transaction = registry.findTransaction(cancel.txnId());
    boolean wasQueued = isQueued(transaction, cancel.startTimestamp());
    if (transaction != null && transaction.getPrepare() == null) {
      registry.releaseTransaction(transaction);
    }
    forceVote(
        new ShardCommand.Fence(cancel.txnId(), cancel.startTimestamp(), CANCELLED),
        wasQueued,
        voter.createVoteSender(cancel, false));
  }

  /**
   * Returns whether {@code request} was received before or is obsolete, and repeats the vote if
   * there is one.
   */
  boolean answerRepeatedPrepare(
      @Nullable ShardTransaction transaction, ShardMessage.Prepare request) {
    if ((transaction != null && transaction.getStartTimestamp() > request.startTimestamp())
        || (!unappliedFences.isEmpty()
            && unappliedFences.containsKey(
                new AttemptId(request.txnId(), request.startTimestamp())))) {
      return true;
    }
    // The lost response may have carried a blocking notice, so the repeated one always does.
    if (transaction != null
        && (transaction.getPhase() == ShardTransaction.Phase.PREPARING
            || transaction.isVotePending())) {
      if (transaction.getRequest() == null) {
        transaction.addVoteListener(voter.createVoteSender(request, true));
      }
      return true;
    }
    Vote vote = state.getTransactions().findVote(request.txnId(), request.startTimestamp());
    if (vote != null) {
      voter.sendVote(request, vote, true);
    }
    return vote != null;
  }

  /**
   * Passes this shard's vote to {@code onVote}, after logging {@code fence} if it has none. There
   * may be no answer while the vote is pending; the sender asks again, with an equal {@code
   * onVote}. Returns whether it has passed the vote already.
   */
  public boolean forceVote(ShardCommand.Fence fence, Consumer<Vote> onVote) {
    return forceVote(
        fence, isQueued(registry.findTransaction(fence.txnId()), fence.startTimestamp()), onVote);
  }

  /**
   * {@code wasQueued} is whether this leader has accepted the attempt's prepare and not logged it.
   * The attempt then has no vote that could have been forgotten, however old it is.
   */
  private boolean forceVote(ShardCommand.Fence fence, boolean wasQueued, Consumer<Vote> onVote) {
    ShardTransaction transaction = endEarlierAttempt(fence.txnId(), fence.startTimestamp());
    if (transaction != null && transaction.getStartTimestamp() > fence.startTimestamp()) {
      onVote.accept(Voter.WITHDRAWN);
      return true;
    }
    if (transaction != null && transaction.isVotePending()) {
      transaction.addVoteListener(onVote);
      return false;
    }
    if (transaction != null
        && transaction.getPrepare() == null
        && transaction.getWithdrawnTimestamp() < fence.startTimestamp()) {
      registry.releaseTransaction(transaction);
    }
    AttemptId attemptId = new AttemptId(fence.txnId(), fence.startTimestamp());
    Set<Consumer<Vote>> listeners = unappliedFences.get(attemptId);
    Vote vote =
        wasQueued || listeners != null
            ? state.getTransactions().findRetainedVote(fence.txnId(), fence.startTimestamp())
            : state.getTransactions().findVote(fence.txnId(), fence.startTimestamp());
    if (vote != null) {
      onVote.accept(vote);
      return true;
    }
    if (listeners != null) {
      listeners.add(onVote);
    } else if (unappliedFences.size() < MAX_UNAPPLIED_FENCES) {
      unappliedFences.put(attemptId, new LinkedHashSet<>(List.of(onVote)));
      context.log.appendCommand(
          fence,
          () ->
              Objects.requireNonNull(unappliedFences.remove(attemptId))
                  .forEach(listener -> listener.accept(fence.vote())));
    }
    return false;
  }

  private void fenceAcceptedPrepare(ShardCommand.Fence fence, Consumer<Vote> onVote) {
    forceVote(fence, /* wasQueued= */ true, onVote);
  }

  private static boolean isQueued(@Nullable ShardTransaction transaction, long startTimestamp) {
    return transaction != null
        && transaction.getPhase() == ShardTransaction.Phase.PREPARING
        && transaction.getStartTimestamp() == startTimestamp;
  }
}
