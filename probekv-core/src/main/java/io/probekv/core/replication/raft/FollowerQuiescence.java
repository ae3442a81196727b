package io.probekv.core.replication.raft;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.PeerLoops.PeerLoop;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower take the heartbeats of its leader's loop for those of its leader, from a {@link
 * LeaderQuiescence} offer until any other message than a heartbeat.
 *
 * <p>It only postpones elections, so safety does not depend on it. A leader that has stepped down
 * soon campaigns, and that message ends it.
 */
public final class FollowerQuiescence {
  private final ReplicaState state;
  private final HostContext context;
  private final AppliedState appliedState;
  private final ReplicaHealth health;
  private final Elector elector;
  private @Nullable PeerLoop leaderLoop;
  private long activeAtMs;

  public FollowerQuiescence(
      ReplicaState state, AppliedState appliedState, ReplicaHealth health, Elector elector) {
    this.state = state;
    context = state.context();
    this.appliedState = appliedState;
    this.health = health;
    this.elector = elector;
  }

  /** Precedes the handling of every message. */
  public void observeMessage(RaftMessage message) {
    recordLeaderContact();
    if (message instanceof RaftMessage.Append append
        ? !append.entries().isEmpty() || !isCurrent(append.header().term(), append.previous())
        : !(message instanceof RaftMessage.Quiesce)) {
      end();
    }
  }

  public void handleOffer(int from, RaftMessage.Quiesce offer) {
    if (from == state.leaderTracker().getLeaderId()
        && isCurrent(offer.lastPosition().term(), offer.lastPosition())
        && appliedState.getAppliedIndex() == offer.lastPosition().index()
        && context.getNowMs() - activeAtMs >= Timeouts.QUIESCENCE_MS / 2
        && isHealthy()) {
      if (leaderLoop == null) {
        leaderLoop = context.peerLoops.subscribe(state.groupId(), from, offer.loopId());
      }
      context.loop.send(
          from,
          new RaftMessage.QuiesceAccepted(
              state.groupId(), offer.lastPosition(), context.peerLoops.getOwnLoopId()));
    }
  }

  /** Precedes every tick. Returns whether the replica needs no further ones. */
  public boolean checkIdle() {
    recordLeaderContact();
    return leaderLoop != null && !leaderLoop.isUnresponsive() && isHealthy();
  }

  public void end() {
    activeAtMs = context.getNowMs();
    if (leaderLoop != null) {
      context.peerLoops.unsubscribe(state.groupId(), leaderLoop);
      leaderLoop = null;
    }
    context.tickSchedule.activateGroup(state.groupId());
  }

  private boolean isCurrent(long term, LogPosition lastPosition) {
    return term == state.hardStateStore().getTerm()
        && lastPosition.index() == state.log().getLastIndex()
        && state.log().hasEntry(lastPosition.index(), lastPosition.term());
  }

  private boolean isHealthy() {
    return context.allowsQuiescence() && health.getCondition() == RaftMessage.Condition.HEALTHY;
  }

  private void recordLeaderContact() {
    if (leaderLoop != null) {
      long ageMs = context.getNowMs() - leaderLoop.getHeardAtMs();
      if (ageMs < state.leaderTracker().getContactAgeMs()) {
        elector.recordEarlierLeaderContact(ageMs);
      }
    }
  }
}
