package io.probekv.core.replication.raft;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogSender;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/**
 * Replaces the heartbeats of a leader without requests by those of its loop, once each follower has
 * accepted that in its {@link FollowerQuiescence} or is unresponsive.
 */
final class LeaderQuiescence {
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final List<LogSender> senders;
  private long activeAtMs;
  private boolean hasOffered;

  LeaderQuiescence(ReplicaState state, List<LogSender> senders) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    this.senders = senders;
    activeAtMs = context.getNowMs();
  }

  /** Returns to the group's own heartbeats and ticks, for at least {@code QUIESCENCE_MS}. */
  void recordActivity() {
    activeAtMs = context.getNowMs();
    if (hasOffered) {
      hasOffered = false;
      senders.forEach(LogSender::unsubscribeFromPeerLoop);
      context.tickSchedule.activateGroup(groupId);
    }
  }

  boolean isDue() {
    return context.isHeartbeatTick()
        && context.getNowMs() - activeAtMs >= Timeouts.QUIESCENCE_MS
        && context.offersQuiescence();
  }

  /** Sends the missing offers, and returns whether the leader needs no further ticks. */
  boolean tryQuiesce() {
    hasOffered = true;
    boolean isIdle = true;
    for (LogSender sender : senders) {
      boolean isCurrent = sender.isCaughtUp() && sender.getMatchIndex() == log.getLastIndex();
      if (sender.isUnresponsive()) {
        sender.unsubscribeFromPeerLoop();
      } else if (!isCurrent || !sender.hasLivePeerLoop()) {
        isIdle = false;
        if (isCurrent) {
          context.loop.send(
              sender.peerId,
              new RaftMessage.Quiesce(
                  groupId, log.getLastPosition(), context.peerLoops.getOwnLoopId()));
        }
      }
    }
    return isIdle;
  }

  void handleAcceptance(LogSender sender, RaftMessage.QuiesceAccepted acceptance) {
    if (hasOffered && acceptance.lastPosition().equals(log.getLastPosition())) {
      sender.subscribeToPeerLoop(acceptance.loopId());
    }
  }

  /** A follower that was cut off while it was quiescent may have no reason to send anything. */
  void probeUnresponsiveFollowers() {
    for (LogSender sender : senders) {
      if (sender.isUnresponsive()) {
        sender.sendHeartbeat();
      }
    }
  }
}
