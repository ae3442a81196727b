package io.probekv.core.replication.raft;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * A replica's part in elections: its election timer, its campaigns and its votes.
 *
 * <p>When the timer expires it asks for pre-votes. With a quorum of those, or on a leader's
 * transfer, it enters the next term, makes that durable and asks for votes.
 */
public final class Elector {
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
   * Scales the random part of the timeout, which is all that remains once the leader is suspected.
   */
  private static final int SHORT_JITTER_DIVISOR = 3;

  /** The changes of role that an election causes. */
  public interface Transitions {
    /** Enters {@code term} as a follower, if it is higher than the current one. */
    void observeTerm(long term);

    /** Ends any campaign or leadership, and forgets the leader. */
    void becomeFollower();

    void becomeLeader();
  }

  private enum Phase {
    IDLE,
    PRE_VOTING,
    SAVING_TERM,
    VOTING
  }

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final LeaderTracker leaderTracker;
  private final AppliedState appliedState;
  private final ReplicaHealth health;
  private final Transitions transitions;
  private final IntOpenHashSet grantedVoters = new IntOpenHashSet();
  private final IntOpenHashSet ignoredVoters = new IntOpenHashSet();
  private Phase phase = Phase.IDLE;
  private long electionId;
  private long deadlineMs;
  private int roundTripMs;
  private int jitterMs;
  private int leaderlessTermCount;
  private boolean hasYielded;
  private boolean isTimeoutShortened;

  public Elector(
      ReplicaState state,
      AppliedState appliedState,
      ReplicaHealth health,
      Transitions transitions) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
    leaderTracker = state.leaderTracker();
    this.appliedState = appliedState;
    this.health = health;
    this.transitions = transitions;
  }

  public boolean isCampaigning() {
    return phase != Phase.IDLE;
  }

  public void delayCampaign() {
    deadlineMs += YIELD_MS;
  }

  public void recordLeaderContact() {
    leaderTracker.recordContact();
    leaderlessTermCount = 0;
    hasYielded = false;
    phase = Phase.IDLE;
    restartTimer();
  }

  void recordEarlierLeaderContact(long ageMs) {
    recordLeaderContact();
    leaderTracker.setContactAgeMs(ageMs);
    deadlineMs -= ageMs;
  }

  public void postponeTimeout() {
    if (phase == Phase.IDLE) {
      restartTimer();
    }
  }

  public void setRoundTripMs(int measuredMs) {
    roundTripMs = measuredMs;
    context.loop.getPeerMonitor().recordRoundTrip(leaderTracker.getLeaderId(), measuredMs);
  }

  public void stopCampaign() {
    enterPhase(Phase.IDLE);
  }

  private void restartTimer() {
    isTimeoutShortened = false;
    int backoffFactor = Math.min(Math.max(1, leaderlessTermCount - 1), MAX_BACKOFF_FACTOR);
    deadlineMs =
        context.getNowMs() + (Timeouts.ELECTION_MS + 2L * roundTripMs + jitterMs) * backoffFactor;
  }

  private void enterPhase(Phase next) {
    phase = next;
    electionId = context.generateNonce();
    jitterMs = context.loop.getRandom().nextInt(Timeouts.ELECTION_JITTER_MS);
    grantedVoters.clear();
    ignoredVoters.clear();
    restartTimer();
  }

  public void tick() {
    if (phase == Phase.SAVING_TERM) {
      return;
    }
    if (phase == Phase.IDLE && isLeaderSuspected() && !isTimeoutShortened) {
      isTimeoutShortened = true;
      deadlineMs = context.getNowMs() + jitterMs / SHORT_JITTER_DIVISOR;
    }
    if (context.getNowMs() >= deadlineMs && context.getNowMs() >= deadlineMs + getYieldMs()) {
      context.startCampaignBackoff();
      startPreVote();
    } else if (phase != Phase.IDLE && context.getNowMs() % RESEND_MS == 0) {
      requestVotes();
    }
  }

  /**
   * Returns how long after its timeout this replica lets others campaign first. That also spreads a
   * failed server's leaderships evenly.
   */
  private int getYieldMs() {
    if (health.shouldAvoidLeading()) {
      return YIELD_MS;
    }
    return context.isInCampaignBackoff()
        ? (Timeouts.ELECTION_JITTER_MS - jitterMs) / (isTimeoutShortened ? SHORT_JITTER_DIVISOR : 1)
            + Timeouts.TICK_MS
        : 0;
  }

  public void startPreVote() {
    transitions.becomeFollower();
    if (canCampaign()) {
      collectVotes(Phase.PRE_VOTING);
      return;
    }
    for (int memberId : log.getMembership().getMembers()) {
      if (memberId != context.serverId) {
        context.loop.send(
            memberId, new RaftMessage.MembershipCheck(groupId, log.getMembership().index()));
      }
    }
  }

  private boolean isLeaderSuspected() {
    return leaderTracker.getLeaderId() != 0
        && context.loop.getPeerMonitor().isSuspected(leaderTracker.getLeaderId());
  }

  private boolean canCampaign() {
    return !recoveryStatus.isRecovering()
        && appliedState.isComplete()
        && log.getMembership().isVoter(context.serverId);
  }

  public void startElection() {
    if (!canCampaign()) {
      return;
    }
    context.metrics.elections.increment();
    leaderlessTermCount++;
    hardStateStore.saveVote(hardStateStore.getTerm() + 1, context.serverId);
    transitions.becomeFollower();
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
            groupId,
            fencing.getOwnIncarnation(),
            hardStateStore.getTerm() + (isPreVote ? 1 : 0),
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

  public void handleVoteReply(int from, RaftMessage.VoteReply reply) {
    fencing.mergeIncarnations(from, reply.incarnations());
    transitions.observeTerm(reply.term());
    if (phase != Phase.IDLE
        && reply.electionId() == electionId
        && reply.isGranted()
        && !ignoredVoters.contains(from)) {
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
      transitions.becomeLeader();
    }
  }

  /** Ignores {@code voterId} in the current campaign, because it may have forgotten its vote. */
  public void discardVote(int voterId) {
    grantedVoters.remove(voterId);
    // A pre-vote binds nobody. After a fork, a slower member recovers only until its own fork ends.
    if (phase != Phase.PRE_VOTING) {
      ignoredVoters.add(voterId);
    }
  }

  public void handleVoteRequest(int from, RaftMessage.VoteRequest request) {
    if (!request.isPreVote()) {
      transitions.observeTerm(request.term());
    }
    boolean isEligible =
        !recoveryStatus.isRecovering() && !request.lastPosition().isBefore(log.getLastPosition());
    boolean isGranted =
        isEligible
            && (request.isPreVote() ? grantPreVote(from, request) : grantVote(from, request));
    RaftMessage reply =
        new RaftMessage.VoteReply(
            groupId,
            fencing.getOwnIncarnation(),
            hardStateStore.getTerm(),
            request.electionId(),
            isGranted,
            fencing.getIncarnations());
    if (isGranted && !request.isPreVote()) {
      context.logStore.sync(() -> context.loop.send(from, reply));
    } else {
      context.loop.send(from, reply);
    }
  }

  private boolean grantPreVote(int candidateId, RaftMessage.VoteRequest request) {
    boolean hasLiveLeader =
        leaderTracker.getLeaderId() == context.serverId
            || (leaderTracker.getLeaderId() != 0
                && leaderTracker.getContactAgeMs() < Timeouts.LEADER_CONTACT_MS
                && !isLeaderSuspected());
    if (hasLiveLeader || request.term() <= hardStateStore.getTerm()) {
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
    if (request.term() != hardStateStore.getTerm()) {
      return false;
    }
    if (hardStateStore.getVotedFor() == 0) {
      if (!log.getCommittedMembership().isVoter(candidateId)) {
        hardStateStore.raiseLearnerVoteTerm(request.term());
      }
      hardStateStore.saveVote(request.term(), candidateId);
      leaderlessTermCount++;
      stopCampaign();
    }
    return hardStateStore.getVotedFor() == candidateId;
  }
}
