package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * A replica's part in elections: its election timer, its campaigns and its votes.
 *
 * <p>When the timer expires it asks for pre-votes. With a quorum of those, or on a leader's
 * transfer, it enters the next term, makes that durable and asks for votes.
 */
final class Elector {
  /**
   * Each term without a leader lengthens the timeout, up to this factor, so that slow disks and
   * links still elect.
   */
  private static final int MAX_BACKOFF_FACTOR = 8;

  /**
   * Lets the others win if this replica should not lead, or is not a new group's designated leader.
   */
  private static final int YIELD_MS = 1000;

  private static final int RESEND_MS = 50;

  /**
   * Scales the random part of the timeout, which is all that remains once the leader is
   * unreachable.
   */
  private static final int SHORT_JITTER_DIVISOR = 3;

  private enum Phase {
    IDLE,
    PRE_VOTING,
    SAVING_TERM,
    VOTING
  }

  private final Replica replica;
  private final HostContext context;
  private final RaftLog log;
  private final IntOpenHashSet grantedVoters = new IntOpenHashSet();
  private final IntOpenHashSet voidedVoters = new IntOpenHashSet();
  private Phase phase = Phase.IDLE;
  private long electionId;
  private long deadlineMs;
  private long leaderContactAtMs;
  private int roundTripMs;
  private int jitterMs;
  private int leaderlessTermCount;
  private boolean hasYielded;
  private boolean isTimeoutShortened;

  Elector(Replica replica) {
    this.replica = replica;
    context = replica.context;
    log = replica.log;
    leaderContactAtMs = context.nowMs;
  }

  boolean isCampaigning() {
    return phase != Phase.IDLE;
  }

  long getLeaderSilenceMs() {
    return context.nowMs - leaderContactAtMs;
  }

  void delayCampaign() {
    deadlineMs += YIELD_MS;
  }

  void recordLeaderContact() {
    leaderContactAtMs = context.nowMs;
    leaderlessTermCount = 0;
    hasYielded = false;
    phase = Phase.IDLE;
    restartTimer();
  }

  void setRoundTripMs(int measuredMs) {
    roundTripMs = measuredMs;
  }

  void stopCampaign() {
    enterPhase(Phase.IDLE);
  }

  private void restartTimer() {
    isTimeoutShortened = false;
    int backoffFactor = Math.min(Math.max(1, leaderlessTermCount - 1), MAX_BACKOFF_FACTOR);
    deadlineMs =
        context.nowMs + (Timeouts.ELECTION_MS + 2L * roundTripMs + jitterMs) * backoffFactor;
  }

  private void enterPhase(Phase next) {
    phase = next;
    electionId = context.drawNonce();
    jitterMs = context.loop.getRandom().nextInt(Timeouts.ELECTION_JITTER_MS);
    grantedVoters.clear();
    voidedVoters.clear();
    restartTimer();
  }

  void tick() {
    if (phase == Phase.SAVING_TERM) {
      return;
    }
    if (phase == Phase.IDLE && isLeaderUnreachable() && !isTimeoutShortened) {
      isTimeoutShortened = true;
      deadlineMs = context.nowMs + jitterMs / SHORT_JITTER_DIVISOR;
    }
    if (context.nowMs >= deadlineMs && context.nowMs >= deadlineMs + getYieldMs()) {
      context.campaignBackoffUntilMs = context.nowMs + Timeouts.ELECTION_JITTER_MS;
      startPreVote();
    } else if (phase != Phase.IDLE && context.nowMs % RESEND_MS == 0) {
      requestVotes();
    }
  }

  /**
   * Returns how long after its timeout this replica lets others campaign first. That also spreads a
   * failed server's leaderships evenly.
   */
  private int getYieldMs() {
    if (replica.shouldAvoidLeading()) {
      return YIELD_MS;
    }
    return context.nowMs <= context.campaignBackoffUntilMs
        ? (Timeouts.ELECTION_JITTER_MS - jitterMs) / (isTimeoutShortened ? SHORT_JITTER_DIVISOR : 1)
            + Timeouts.TICK_MS
        : 0;
  }

  void startPreVote() {
    replica.becomeFollower();
    if (canCampaign()) {
      collectVotes(Phase.PRE_VOTING);
      return;
    }
    for (int memberId : log.getMembership().getMembers()) {
      if (memberId != context.serverId) {
        context.loop.send(
            memberId,
            new RaftMessage.MembershipCheck(replica.groupId, log.getMembership().index()));
      }
    }
  }

  private boolean isLeaderUnreachable() {
    return replica.getLeaderId() != 0 && context.loop.isUnreachable(replica.getLeaderId());
  }

  private boolean canCampaign() {
    return !replica.isRecovering()
        && replica.state.isComplete()
        && log.getMembership().isVoter(context.serverId);
  }

  void startElection() {
    if (!canCampaign()) {
      return;
    }
    context.metrics.elections.increment();
    leaderlessTermCount++;
    replica.saveVote(replica.getTerm() + 1, context.serverId);
    replica.becomeFollower();
    enterPhase(Phase.SAVING_TERM);
    long savingId = electionId;
    context.logStore.sync(
        () -> {
          if (phase == Phase.SAVING_TERM && electionId == savingId) {
            collectVotes(Phase.VOTING);
          }
        });
  }

  private void collectVotes(Phase next) {
    enterPhase(next);
    requestVotes();
    countVote(context.serverId);
  }

  private void requestVotes() {
    boolean isPreVote = phase == Phase.PRE_VOTING;
    Membership membership = log.getMembership();
    RaftMessage request =
        new RaftMessage.VoteRequest(
            replica.groupId,
            replica.fencing.getOwnIncarnation(),
            replica.getTerm() + (isPreVote ? 1 : 0),
            electionId,
            isPreVote,
            log.getLastPosition(),
            membership.index());
    for (int voterId : membership.voters()) {
      if (voterId != context.serverId && !grantedVoters.contains(voterId)) {
        context.loop.send(voterId, request);
      }
    }
  }

  void handleVoteReply(int from, RaftMessage.VoteReply reply) {
    replica.observeTerm(reply.term());
    if (phase != Phase.IDLE
        && reply.electionId() == electionId
        && reply.isGranted()
        && !voidedVoters.contains(from)) {
      countVote(from);
    }
  }

  private void countVote(int voterId) {
    if (!log.getMembership().isVoter(voterId)) {
      return;
    }
    grantedVoters.add(voterId);
    if (!log.getMembership().containsQuorum(grantedVoters)) {
      return;
    }
    if (phase == Phase.PRE_VOTING) {
      startElection();
    } else {
      recordLeaderContact();
      replica.becomeLeader();
    }
  }

  /** Ignores {@code voterId} in the current campaign, because it may have forgotten its vote. */
  void discardVote(int voterId) {
    grantedVoters.remove(voterId);
    // A pre-vote binds nobody. After a fork, a slower member recovers only until its own fork ends.
    if (phase != Phase.PRE_VOTING) {
      voidedVoters.add(voterId);
    }
  }

  void handleVoteRequest(int from, RaftMessage.VoteRequest request) {
    if (!request.isPreVote()) {
      replica.observeTerm(request.term());
    }
    boolean isEligible =
        !replica.isRecovering() && !request.lastPosition().isBefore(log.getLastPosition());
    boolean isGranted =
        isEligible
            && (request.isPreVote() ? grantPreVote(from, request) : grantVote(from, request));
    RaftMessage reply =
        new RaftMessage.VoteReply(
            replica.groupId,
            replica.fencing.getOwnIncarnation(),
            replica.getTerm(),
            request.electionId(),
            isGranted);
    if (isGranted && !request.isPreVote()) {
      context.logStore.sync(() -> context.loop.send(from, reply));
    } else {
      context.loop.send(from, reply);
    }
  }

  private boolean grantPreVote(int candidateId, RaftMessage.VoteRequest request) {
    boolean hasLiveLeader =
        replica.getLeadership() != null
            || (replica.getLeaderId() != 0
                && getLeaderSilenceMs() < Timeouts.LEADER_CONTACT_MS
                && !isLeaderUnreachable());
    if (hasLiveLeader || request.term() <= replica.getTerm()) {
      return false;
    }
    // Yielding avoids a split vote. It happens once, so a candidate that hears no replies blocks no
    // other candidate.
    boolean isPreferred =
        candidateId < context.serverId || log.getLastPosition().isBefore(request.lastPosition());
    if (!hasYielded && (phase == Phase.IDLE || (phase == Phase.PRE_VOTING && isPreferred))) {
      hasYielded = true;
      stopCampaign();
    }
    return true;
  }

  private boolean grantVote(int candidateId, RaftMessage.VoteRequest request) {
    if (request.term() != replica.getTerm()) {
      return false;
    }
    if (replica.getVotedFor() == 0) {
      replica.saveVote(request.term(), candidateId);
      leaderlessTermCount++;
      stopCampaign();
    }
    return replica.getVotedFor() == candidateId;
  }
}
