package io.probekv.core.replication.state;

import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/** The state of one replica that outlives its roles. Each role keeps the parts that it uses. */
public record ReplicaState(
    HostContext context,
    int groupId,
    RaftLog log,
    HardStateStore hardStateStore,
    StoredState storedState,
    RecoveryStatus recoveryStatus,
    IncarnationFencing fencing,
    Exclusions exclusions,
    TermLeaders termLeaders,
    LeaderTracker leaderTracker) {

  public static ReplicaState create(
      HostContext context,
      ReplicaRecord record,
      HardState hardState,
      Runnable onEntriesDurable,
      IncarnationFencing.Listener fencingListener) {
    int groupId = record.groupId();
    HardStateStore hardStateStore =
        new HardStateStore(
            context.logStore, groupId, hardState.withIncarnations(record.inheritedIncarnations()));
    StoredState storedState = new StoredState(context, record);
    RecoveryStatus recoveryStatus = new RecoveryStatus(context, hardStateStore, storedState);
    IncarnationFencing fencing =
        new IncarnationFencing(context, groupId, hardStateStore, recoveryStatus, fencingListener);
    return new ReplicaState(
        context,
        groupId,
        new RaftLog(context, record, onEntriesDurable),
        hardStateStore,
        storedState,
        recoveryStatus,
        fencing,
        new Exclusions(context, groupId, hardStateStore, fencing),
        new TermLeaders(hardStateStore),
        new LeaderTracker(context, groupId, hardStateStore));
  }

  /** Returns the log's committed membership, or that of the replaced tombstone if it is newer. */
  public Membership getNewestCommittedMembership() {
    return createRemoval().membership();
  }

  /** Tells {@code serverId} if a committed membership has removed it. */
  public void notifyIfRemoved(int serverId) {
    RaftMessage.Removed removal = createRemoval();
    Membership committed = removal.membership();
    Membership appended = log.getMembership();
    if (committed.index() > 0
        && !committed.isMember(serverId)
        && !(appended.isMember(serverId) && appended.index() > committed.index())) {
      context.loop.send(serverId, removal);
    }
  }

  /** Returns whether the indexes of {@code removal} may refer to entries that have been lost. */
  public boolean precedesAcceptedLoss(RaftMessage.Removed removal) {
    return removal.lossEpoch() < LossEpochs.getEpoch(hardStateStore.getTerm());
  }

  private RaftMessage.Removed createRemoval() {
    RaftMessage.Removed previous = hardStateStore.getHardState().getHistory().removal();
    if (previous != null
        && !precedesAcceptedLoss(previous)
        && previous.membership().index() > log.getCommittedMembership().index()) {
      return previous.withoutConfirmation();
    }
    return new RaftMessage.Removed(
        groupId,
        log.getCommitIndex(),
        log.getCommittedMembership(),
        LossEpochs.getEpoch(log.getPosition(log.getCommitIndex()).term()),
        leaderTracker.getLeaderId() == 0 || storedState.getRecord().partialRanges() != null
            ? List.of()
            : KeyRanges.encodeRanges(storedState.getRanges()));
  }
}
