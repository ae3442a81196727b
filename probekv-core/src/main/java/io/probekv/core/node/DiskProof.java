package io.probekv.core.node;

import io.probekv.protocol.cluster.ReplicaStatus;
import java.util.List;

/** Whether the replicas that a server found at its start prove its disk current. */
final class DiskProof {
  private int openedLoopCount;
  private boolean hasProvenReplica;
  private boolean hasRecoveringVoter;

  /** Takes the replicas of one loop, directly after it has opened them. */
  synchronized void addLoop(List<ReplicaStatus> statuses) {
    openedLoopCount++;
    for (ReplicaStatus status : statuses) {
      if (status.role() != ReplicaStatus.Role.RECOVERING) {
        hasProvenReplica = true;
      } else if (status.membership().voters().contains(status.serverId())) {
        hasRecoveringVoter = true;
      }
    }
  }

  /** Returns false until all {@code loopCount} loops have been added. */
  synchronized boolean isProven(int loopCount) {
    return openedLoopCount == loopCount && hasProvenReplica && !hasRecoveringVoter;
  }
}
