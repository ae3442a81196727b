package io.probekv.core.replication.recovery;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a membership to the best log after an accepted loss, if its own can elect no leader. The
 * entry has the first term of the loss epoch, in which no leader is ever elected.
 */
public final class VoterReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterReplacer.class);

  private final ReplicaState state;
  private final RaftLog log;
  private final AppliedState appliedState;
  private final LongConsumer observeTerm;
  private final Map<Integer, Long> occupiedAtMsByServer = new HashMap<>();

  public VoterReplacer(ReplicaState state, AppliedState appliedState, LongConsumer observeTerm) {
    this.state = state;
    log = state.log();
    this.appliedState = appliedState;
    this.observeTerm = observeTerm;
  }

  public void handleReplaceVoters(RaftMessage.ReplaceVoters request) {
    if (isUnchangedSinceLoss(request.term(), request.lastPosition())) {
      appendMembership(request.term(), request.voters(), List.of());
    }
  }

  /**
   * Makes the other voters learners if none can store this state. This replica can then commit the
   * split that frees their ranges; see {@code ReplicatedLog.isAwaitingSecondVoter}.
   */
  public void handleRangeOccupied(int from, RaftMessage.RangeOccupied report) {
    int serverId = state.context().serverId;
    if (!isUnchangedSinceLoss(report.term(), report.lastPosition())
        || !log.getMembership().isVoter(serverId)) {
      return;
    }
    long nowMs = state.context().getNowMs();
    occupiedAtMsByServer.values().removeIf(atMs -> atMs < nowMs - Timeouts.RECOVERY_POLL_MS);
    occupiedAtMsByServer.put(from, nowMs);
    List<Integer> otherIds =
        log.getMembership().voters().stream().filter(id -> id != serverId).toList();
    if (otherIds.size() > 1 && occupiedAtMsByServer.keySet().containsAll(otherIds)) {
      appendMembership(report.term(), List.of(serverId), otherIds);
    }
  }

  private boolean isUnchangedSinceLoss(long term, LogPosition lastPosition) {
    return appliedState.isComplete()
        && log.getLastPosition().equals(lastPosition)
        && LossEpochs.getFirstTerm(term) > lastPosition.term();
  }

  private void appendMembership(long term, List<Integer> voters, List<Integer> learners) {
    LOGGER.warn(
        "Server {} gives group {} the voters {} after an accepted loss",
        state.context().serverId,
        state.groupId(),
        voters);
    observeTerm.accept(term);
    Membership membership = new Membership(log.getLastIndex() + 1, voters, learners);
    byte[] payload = EntryTypes.MEMBERSHIP_CODEC.encode(membership);
    log.appendEntries(
        membership.index(),
        List.of(new LogEntry(LossEpochs.getFirstTerm(term), EntryTypes.MEMBERSHIP, payload)));
  }
}
