package io.probekv.core.placement.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new placement leader finds shard 1 in a move from the draining server 1 to server 4. */
final class RepairPlannerTest {
  private static final int SHARD_ID = 1;

  private final PlannerFixture loop = new PlannerFixture(3);
  private final ReportTable reports = new ReportTable(loop, PlacementSettings.DEFAULT);
  private final ActionTable actions = new ActionTable(loop, reports, PlacementSettings.DEFAULT);
  private final ClusterMap map = createMap();

  @Test
  void learnerIsKeptUntilItsFirstReportAndThenPromoted() {
    planRepairs(List.of(1, 2, 3));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
    planRepairs(List.of(1, 2, 3, 4));
    assertThat(actions.isReceiving(4)).isTrue();
  }

  @Test
  void learnerThatNeverReportsIsRemoved() {
    loop.runForSeconds(3);
    planRepairs(List.of(1, 2, 3));
    assertThat(actions.hasAction(SHARD_ID)).isTrue();
    assertThat(actions.isReceiving(4)).isFalse();
  }

  private void planRepairs(List<Integer> reportingIds) {
    for (int serverId : reportingIds) {
      reports.recordReport(
          serverId,
          new PlacementMessage.ServerReport(
              map.version(),
              1,
              60_000,
              false,
              List.of(loop.createLoopReport(serverId, 0)),
              null,
              false,
              false));
    }
    reports.updateLiveness(map);
    LoadModel load = new LoadModel(map, reports, actions, PlacementSettings.DEFAULT.balance());
    new RepairPlanner(map, reports, actions, load).planRepairs();
  }

  private static ClusterMap createMap() {
    ServerInfo second = new ServerInfo(2, "b", "server2:7400");
    ServerInfo third = new ServerInfo(3, "c", "server3:7400");
    ServerInfo first = new ServerInfo(1, "a", "server1:7400");
    ClusterMap initial = InitialMap.build(1, List.of(first, second, third), 1);
    ShardInfo shard = initial.shards().get(0);
    return new ClusterMap(
        initial.clusterId(),
        initial.version(),
        List.of(
            first.withState(ServerState.DRAINING),
            second,
            third,
            new ServerInfo(4, "a", "server4:7400")),
        List.of(
            new ShardInfo(
                SHARD_ID,
                shard.firstSlot(),
                shard.endSlot(),
                List.of(1, 2, 3),
                1,
                List.of(4),
                1,
                1)),
        List.of(2, 3, 4));
  }
}
