package io.probekv.sim.raft;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Checks that one group never has two memberships that can both commit: every quorum of a replaced
 * membership has a replica that knows its successor or cannot vote. It fails before any election.
 */
final class QuorumInvariant {
  private final TreeMap<Long, Membership> committedMemberships = new TreeMap<>();
  private long commitIndex;

  /** Checks the {@code statuses} of all running replicas of the group at one moment. */
  void checkReplicas(List<ReplicaStatus> statuses) {
    for (ReplicaStatus status : statuses) {
      committedMemberships.put(status.committedMembership().index(), status.committedMembership());
      commitIndex = Math.max(commitIndex, status.commitIndex());
    }
    committedMemberships.forEach(
        (index, membership) -> {
          if (index < committedMemberships.lastKey()) {
            checkNoQuorum(
                membership,
                statuses,
                "its successor",
                status -> status.membership().index() <= index);
          } else {
            checkNoQuorum(
                membership,
                statuses,
                "a committed entry",
                status -> status.lastIndex() < commitIndex);
          }
        });
  }

  private static void checkNoQuorum(
      Membership membership,
      List<ReplicaStatus> statuses,
      String missingEntry,
      Predicate<ReplicaStatus> lacksEntry) {
    Set<Integer> serverIds =
        statuses.stream()
            .filter(status -> status.role() != ReplicaStatus.Role.RECOVERING)
            .filter(lacksEntry)
            .map(ReplicaStatus::serverId)
            .collect(Collectors.toSet());
    if (membership.containsQuorum(serverIds)) {
      throw new AssertionError(
          "servers %s are a quorum of %s without %s: %s"
              .formatted(serverIds, membership, missingEntry, statuses));
    }
  }
}
