package io.probekv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Server 1 is a voter of shard 1, and receives shard 2. */
final class HealthMonitorTest {
  private final HealthMonitor monitor = new HealthMonitor(false);

  HealthMonitorTest() {
    ClusterMap map =
        InitialMap.build(
            1,
            List.of(
                new ServerInfo(1, "a", "db1:7400"),
                new ServerInfo(2, "b", "db2:7400"),
                new ServerInfo(3, "c", "db3:7400")),
            1);
    monitor.checkMembership(map, 1);
  }

  @Test
  void onlyAReplicaThatARunningServerReceivesLeavesItReady() {
    assertThat(checkRecoveringReplica(2, Membership.UNKNOWN)).contains("shard 2");
    assertThat(monitor.findReplicaProblem(List.of())).isEmpty();

    assertThat(checkRecoveringReplica(2, Membership.UNKNOWN)).isEmpty();
    assertThat(checkRecoveringReplica(1, Membership.UNKNOWN)).contains("shard 1");
    assertThat(checkRecoveringReplica(2, new Membership(1, List.of(1, 2, 3), List.of())))
        .contains("shard 2");
  }

  private String checkRecoveringReplica(int groupId, Membership members) {
    return monitor.findReplicaProblem(
        List.of(
            new ReplicaStatus(
                groupId,
                1,
                ReplicaStatus.Role.RECOVERING,
                0,
                0,
                members,
                members,
                0,
                0,
                0,
                List.of(),
                "recovering",
                null)));
  }
}
