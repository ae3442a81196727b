package io.probekv.core.replication;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas of one loop. This revision fixes the interface only. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicaHost {
  public ReplicaHost(
      Loop loop,
      LogStore logStore,
      Store store,
      LocalReplicas localReplicas,
      StateMachineFactory factory,
      ReplicaListener listener) {}

  /** Opens the replicas found on disk. */
  public void start() {
    throw new UnsupportedOperationException();
  }

  /**
   * Creates a replica of a new group, after start. If the replica exists, only runs {@code
   * onDurable}.
   */
  public void bootstrapGroup(
      int groupId,
      List<Integer> voters,
      int firstLeaderId,
      StoreBatch initialState,
      Runnable onDurable) {
    throw new UnsupportedOperationException();
  }

  public void createReplica(int groupId, List<Integer> memberHints) {
    throw new UnsupportedOperationException();
  }

  public void removeReplica(int groupId, Membership committedMembership) {
    throw new UnsupportedOperationException();
  }

  public void handleMessage(int from, RaftMessage message) {
    throw new UnsupportedOperationException();
  }

  public boolean addLearner(int groupId, int serverId) {
    throw new UnsupportedOperationException();
  }

  public boolean promoteLearner(int groupId, int serverId) {
    throw new UnsupportedOperationException();
  }

  public boolean removeMember(int groupId, int serverId) {
    throw new UnsupportedOperationException();
  }

  public boolean transferLeadership(int groupId, int targetId) {
    throw new UnsupportedOperationException();
  }

  public void startHandover() {
    throw new UnsupportedOperationException();
  }

  public boolean vouchForReplica(int groupId) {
    throw new UnsupportedOperationException();
  }

  public int getLeaderId(int groupId) {
    throw new UnsupportedOperationException();
  }

  public int getLeadershipCount() {
    throw new UnsupportedOperationException();
  }

  public @Nullable ReplicaStatus findStatus(int groupId) {
    throw new UnsupportedOperationException();
  }

  public List<ReplicaStatus> getStatuses() {
    throw new UnsupportedOperationException();
  }
}
