package io.probekv.core.replication.state;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;

/** The state of one replica that outlives its roles. Each role keeps the parts that it uses. */
public record ReplicaState(
    HostContext context,
    int groupId,
    RaftLog log,
    HardStateStore hardStateStore,
    StoredState storedState,
    RecoveryStatus recoveryStatus,
    Fencing fencing,
    LeaderTracker leaderTracker) {

  public static ReplicaState create(
      HostContext context,
      ReplicaRecord record,
      HardState hardState,
      Runnable onEntriesDurable,
      Fencing.Listener fencingListener) {
    int groupId = record.groupId();
    HardStateStore hardStateStore =
        new HardStateStore(
            context.logStore, groupId, hardState.withIncarnations(record.inheritedIncarnations()));
    StoredState storedState = new StoredState(context, record);
    RecoveryStatus recoveryStatus = new RecoveryStatus(context, hardStateStore, storedState);
    return new ReplicaState(
        context,
        groupId,
        new RaftLog(context, record, onEntriesDurable),
        hardStateStore,
        storedState,
        recoveryStatus,
        new Fencing(context, groupId, hardStateStore, recoveryStatus, fencingListener),
        new LeaderTracker(context, groupId, hardStateStore));
  }

  /** Tells {@code serverId} if a committed membership has removed it. */
  public void notifyIfRemoved(int serverId) {
    Membership committed = log.getCommittedMembership();
    if (committed.index() > 0
        && !committed.isMember(serverId)
        && !log.getMembership().isMember(serverId)) {
      context.loop.send(
          serverId, new RaftMessage.Removed(groupId, log.getCommitIndex(), committed));
    }
  }
}
