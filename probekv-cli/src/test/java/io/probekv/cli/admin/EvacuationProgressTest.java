package io.probekv.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class EvacuationProgressTest {
  private static final ServerInfo FIRST = new ServerInfo(1, "a", "db1:7400");
  private static final ServerInfo SECOND = new ServerInfo(2, "a", "db2:7400");
  private static final ServerInfo DRAINING = SECOND.withState(ServerState.DRAINING);

  @Test
  void mapWithoutTheServerProvesNoRemovalUnlessAPlacementLeaderAnswers() {
    EvacuationProgress removal = new EvacuationProgress(2, ServerState.REMOVING);
    assertThat(removal.findObstacle(createStatuses(createMap(3, FIRST), 3, Role.CANDIDATE)))
        .contains("no leader of the placement group");
    ClusterMap removing = createMap(8, FIRST, SECOND.withState(ServerState.REMOVING));
    assertThat(removal.findObstacle(createStatuses(removing, 8, Role.LEADER)))
        .isEqualTo("is still a member");
    assertThat(removal.findObstacle(createStatuses(createMap(9, FIRST), 9, Role.LEADER))).isNull();
  }

  @Test
  void moveThatNoMapShowsCountsAsAReplica() {
    EvacuationProgress drain = new EvacuationProgress(2, ServerState.DRAINING);
    assertThat(drain.findObstacle(createStatuses(createMap(5, FIRST, DRAINING), 5, Role.LEADER, 2)))
        .isEqualTo("still has 1 replicas");
    assertThat(drain.getReplicaCount()).isEqualTo(1);
  }

  @Test
  void drainEndsOnlyOnceEveryLeaderKnowsOfIt() {
    EvacuationProgress drain = new EvacuationProgress(2, ServerState.DRAINING);
    assertThat(drain.findObstacle(createStatuses(createMap(4, FIRST, SECOND), 4, Role.LEADER)))
        .isEqualTo("is ACTIVE, not DRAINING");
    assertThat(drain.findObstacle(createStatuses(createMap(5, FIRST, DRAINING), 4, Role.LEADER)))
        .contains("server 1, whose map is stale");
    assertThat(drain.findObstacle(createStatuses(createMap(6, FIRST, DRAINING), 5, Role.LEADER)))
        .isNull();
  }

  private static ClusterMap createMap(long version, ServerInfo... servers) {
    ShardInfo shard = new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(1), 1);
    return new ClusterMap(0xab, version, List.of(servers), List.of(shard), List.of(1));
  }

  /** Returns the status of server 1, which has {@code role} in the placement group. */
  private static ServerReplies<InspectReply.Status> createStatuses(
      ClusterMap newestMap, long ownMapVersion, Role role, Integer... uncommittedLearners) {
    Membership committed = new Membership(1, List.of(1), List.of());
    Membership newest = new Membership(2, List.of(1), List.of(uncommittedLearners));
    ReplicaStatus replica =
        new ReplicaStatus(0, 1, role, 2, 1, newest, committed, 2, 1, 1, List.of(), "", null);
    InspectReply.Status status =
        new InspectReply.Status(
            1,
            new InspectReply.Version(ReleaseInfo.getCurrent(), 2),
            0,
            0,
            List.of(),
            0,
            false,
            List.of(),
            List.of(new InspectReply.Replica(replica, null, 0, null)),
            ownMapVersion,
            false,
            "",
            0);
    return new ServerReplies<>(newestMap, Map.of(1, status), Map.of());
  }
}
