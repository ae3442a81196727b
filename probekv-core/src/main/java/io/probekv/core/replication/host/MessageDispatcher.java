package io.probekv.core.replication.host;

import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.raft.Elector;
import io.probekv.core.replication.raft.FollowerQuiescence;
import io.probekv.core.replication.raft.LeaderState;
import io.probekv.core.replication.recovery.Recovery;
import io.probekv.core.replication.recovery.RecoveryResponder;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.TermLeaders;
import io.probekv.core.replication.stream.CatchUpStreams;
import io.probekv.core.replication.stream.LogReceiver;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/** Admits the messages of one {@link Replica}, and passes each to the role that handles it. */
final class MessageDispatcher {
  private final Replica replica;
  private final ReplicaState state;
  private final HardStateStore hardStateStore;
  private final IncarnationFencing fencing;
  private final LeaderTracker leaderTracker;
  private final ReplicaHealth health;
  private final CatchUpStreams catchUpStreams;
  private final LogReceiver receiver;
  private final Elector elector;
  private final FollowerQuiescence quiescence;
  private final RecoveryResponder responder;

  MessageDispatcher(
      Replica replica,
      ReplicaHealth health,
      CatchUpStreams catchUpStreams,
      LogReceiver receiver,
      Elector elector,
      FollowerQuiescence quiescence) {
    this.replica = replica;
    this.health = health;
    this.catchUpStreams = catchUpStreams;
    this.receiver = receiver;
    this.elector = elector;
    this.quiescence = quiescence;
    state = replica.state;
    hardStateStore = state.hardStateStore();
    fencing = state.fencing();
    leaderTracker = state.leaderTracker();
    responder = new RecoveryResponder(state, replica.appliedState, this::commitIncarnation);
  }

  void handleMessage(int from, RaftMessage message) {
    LeaderState leader = replica.getLeaderState();
    Recovery recovery = replica.getRecovery();
    if (message instanceof RaftMessage.ExclusionUpdate update) {
      // A peer of release 1.2.0 sends it every second during an outage, so it wakes no idle group.
      if (admitMessage(update)) {
        state.exclusions().handleUpdate(from, update, recovery == null || recovery.isCaughtUp());
      }
      return;
    }
    if (leader != null) {
      leader.observeMessage(from, message);
    } else {
      quiescence.observeMessage(message);
    }
    if (message instanceof RaftMessage.ToMember request) {
      replica.membershipEvidence.observeMessage(request);
      if (recovery != null) {
        recovery.addHint(from);
      }
    }
    if (!admitMessage(message)) {
      return;
    }
    if (revealsConflict(message)) {
      replica.stopAfterConflict();
    } else if (message instanceof RaftMessage.Fenced fenced) {
      if (recovery != null || replica.membershipEvidence.mayBeMember(from)) {
        fencing.mergeIncarnations(from, List.of(fenced.current()));
      }
    } else if (message instanceof RaftMessage.StreamReply reply) {
      handleStreamReply(from, reply);
    } else if (message instanceof RaftMessage.StreamMessage request) {
      handleStreamRequest(from, request);
    } else {
      handleControlMessage(from, message);
    }
  }

  private boolean admitMessage(RaftMessage message) {
    Recovery recovery = replica.getRecovery();
    return (recovery == null || recovery.isClaimDurable())
        && !(message instanceof RaftMessage.FromIncarnation stamped
            && stamped.sender() != null
            && !fencing.admitSender(stamped.sender()));
  }

  /** Records the leaders that {@code message} names. */
  private boolean revealsConflict(RaftMessage message) {
    TermLeaders leaders = state.termLeaders();
    if (message instanceof RaftMessage.Append append) {
      return leaders.mergeLeaders(append.termLeaders())
          || (append.header().catchUpId() == 0
              && leaders.recordLeader(append.header().term(), append.sender()));
    }
    return message instanceof RaftMessage.RecoveryRequest request
        && leaders.mergeLeaders(request.termLeaders());
  }

  private void handleControlMessage(int from, RaftMessage message) {
    state.notifyIfRemoved(from);
    Recovery recovery = replica.getRecovery();
    if (message instanceof RaftMessage.VoteRequest request) {
      elector.handleVoteRequest(from, request);
    } else if (message instanceof RaftMessage.VoteReply reply) {
      elector.handleVoteReply(from, reply);
    } else if (message instanceof RaftMessage.RecoveryRequest request) {
      replica.discardResponses(from, Recovery.getClaimId(request.nonce()));
      responder.handleRecoveryRequest(from, request);
    } else if (message instanceof RaftMessage.RecoveryReply reply && recovery != null) {
      recovery.handleReply(from, reply);
    } else if (message instanceof RaftMessage.ExclusionReply reply) {
      state.exclusions().handleReply(from, reply);
    } else if (message instanceof RaftMessage.CatchUpRequest request && !replica.isLeader()) {
      catchUpStreams.handleCatchUpRequest(from, request);
    } else if (message instanceof RaftMessage.Quiesce offer) {
      quiescence.handleOffer(from, offer);
    } else if (message instanceof RaftMessage.TimeoutNow request
        && request.term() == hardStateStore.getTerm()
        // A delayed request may have timed out. Otherwise the leader repeats it.
        && !leaderTracker.isInputDelayed()) {
      leaderTracker.restartTransferTimer();
      elector.startElection();
    }
  }

  private void handleStreamRequest(int from, RaftMessage.StreamMessage request) {
    RaftMessage.Header header = request.header();
    replica.observeTerm(header.term());
    if (replica.getRecovery() != null && state.termLeaders().findConflictingTerm() != 0) {
      // Equal positions no longer imply equal entries.
      return;
    }
    if (!replica.isCurrentStream(header)) {
      if (header.catchUpId() == 0) {
        replica.context.loop.send(
            from,
            new RaftMessage.AppendRejected(
                replica.groupId,
                fencing.getOwnIncarnation(),
                new RaftMessage.Header(hardStateStore.getTerm(), 0, 0),
                LogPosition.EMPTY,
                health.getCondition()));
      }
      return;
    }
    Recovery recovery = replica.getRecovery();
    if (header.catchUpId() == 0) {
      leaderTracker.setLeaderId(from);
      if (request instanceof RaftMessage.Append append) {
        elector.setRoundTripMs(append.roundTripMs());
        fencing.mergeIncarnations(from, append.incarnations());
      }
      elector.recordLeaderContact();
      if (recovery != null) {
        recovery.cancelCatchUp();
      }
    } else if (recovery != null) {
      recovery.recordSourceContact();
    }
    receiver.handleRequest(from, request);
  }

  private void handleStreamReply(int from, RaftMessage.StreamReply reply) {
    replica.observeTerm(reply.header().term());
    LeaderState leader = replica.getLeaderState();
    if (reply.header().catchUpId() != 0) {
      catchUpStreams.handleReply(from, reply);
    } else if (leader != null && reply.header().term() == hardStateStore.getTerm()) {
      leader.handleReply(from, reply);
    }
  }

  private void commitIncarnation(Incarnation incarnation, Runnable onCommitted) {
    LeaderState leader = replica.getLeaderState();
    if (leader != null) {
      leader.commitIncarnation(incarnation, onCommitted);
    }
  }
}
