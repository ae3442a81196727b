package io.probekv.cli.status;

import io.probekv.core.placement.map.MembershipRules;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The number of voters, and their spread over zones, that a cluster's active servers allow. */
final class ReplicaRequirement {
  private final ClusterMap map;
  private final int maxVotersPerZone;
  private final long voterCount;

  ReplicaRequirement(ClusterMap map) {
    this.map = map;
    maxVotersPerZone = map.computeMaxReplicasPerZone();
    long capacity =
        countByZone(map.servers().stream().filter(server -> map.isActive(server.id()))).stream()
            .mapToLong(serverCount -> Math.min(serverCount, maxVotersPerZone))
            .sum();
    voterCount = Math.min(ClusterMap.REPLICATION_FACTOR, capacity);
  }

  List<String> listViolations(List<Integer> voters) {
    List<String> violations = new ArrayList<>();
    if (voters.size() < voterCount) {
      violations.add(
          "has "
              + voters.size()
              + " of "
              + voterCount
              + " replicas, and gains no more; "
              + MembershipRules.MIGRATION_ADVICE);
    }
    // During a move, the fourth voter shares the zone of the one that it replaces.
    int surplusCount = Math.max(0, voters.size() - ClusterMap.REPLICATION_FACTOR);
    if (countByZone(voters.stream().map(map::findServer).filter(Objects::nonNull)).stream()
        .anyMatch(count -> count > maxVotersPerZone + surplusCount)) {
      violations.add("has too many replicas in one zone");
    }
    return violations;
  }

  private static Collection<Long> countByZone(Stream<ServerInfo> servers) {
    return servers.collect(Collectors.groupingBy(ServerInfo::zone, Collectors.counting())).values();
  }
}
