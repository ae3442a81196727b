package io.probekv.core.clock;

import io.probekv.core.replication.recovery.MembershipSuccessors;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogSummary;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Decides whether the reported logs contain every committed entry of every shard.
 *
 * <p>A shard is covered if its members without a report, together with any one whose disk may be
 * old, form no quorum that could have committed an entry beyond its best reported log. Memberships
 * and slots come from the logs, so an outdated map cannot end the wait. See
 * journal/decisions/cold-start-time.md.
 */
final class ShardCoverage {
  private static final Comparator<LogSummary> LOG_ORDER =
      Comparator.comparing(LogSummary::lastPosition)
          .thenComparingLong(log -> log.membership().index())
          .thenComparingLong(log -> log.committedMembership().index());

  private final Map<Integer, Map<Integer, LogSummary>> logsByShardAndServer = new HashMap<>();
  private final Set<Integer> reporterIds = new HashSet<>();

  void addReport(int serverId, List<LogSummary> logs) {
    reporterIds.add(serverId);
    for (LogSummary log : logs) {
      logsByShardAndServer.computeIfAbsent(log.shardId(), id -> new HashMap<>()).put(serverId, log);
    }
  }

  /**
   * Lists the servers to wait for, in ascending order. The list is empty exactly if every slot is
   * in a covered shard and no reported shard is uncovered. {@code map} only names the servers of
   * slots without a report.
   */
  List<Integer> listAwaitedServers(ClusterMap map) {
    Set<Integer> awaitedIds = new TreeSet<>();
    BitSet reportedSlots = new BitSet(Key.SLOT_COUNT);
    for (Map<Integer, LogSummary> logsByServer : logsByShardAndServer.values()) {
      LogSummary bestLog = Collections.max(logsByServer.values(), LOG_ORDER);
      reportedSlots.set(bestLog.firstSlot(), bestLog.endSlot());
      Stream.of(bestLog.membership(), bestLog.committedMembership())
          .distinct()
          .forEach(membership -> awaitedIds.addAll(findHiddenQuorum(membership, logsByServer)));
    }
    for (ShardInfo shard : map.shards()) {
      if (reportedSlots.nextClearBit(shard.firstSlot()) < shard.endSlot()) {
        awaitedIds.addAll(shard.replicas());
      }
    }
    // Servers that report without a log of the shard have passed it to servers that are silent.
    if (!reporterIds.containsAll(awaitedIds)) {
      awaitedIds.removeAll(reporterIds);
    }
    return List.copyOf(awaitedIds);
  }

  /** Returns the members without a log if they may have committed unnoticed, or an empty list. */
  private static List<Integer> findHiddenQuorum(
      Membership membership, Map<Integer, LogSummary> logsByServer) {
    List<Integer> absentIds =
        membership.getMembers().stream().filter(id -> !logsByServer.containsKey(id)).toList();
    if (absentIds.isEmpty()
        || MembershipSuccessors.containsAnyQuorum(membership, Set.copyOf(absentIds))) {
      return absentIds;
    }
    for (Map.Entry<Integer, LogSummary> entry : logsByServer.entrySet()) {
      // No other server can show that a sole voter's disk is old.
      if (!entry.getValue().isProven() && !membership.voters().equals(List.of(entry.getKey()))) {
        Set<Integer> suspectIds = new HashSet<>(absentIds);
        suspectIds.add(entry.getKey());
        if (MembershipSuccessors.containsAnyQuorum(membership, suspectIds)) {
          return absentIds;
        }
      }
    }
    return List.of();
  }
}
