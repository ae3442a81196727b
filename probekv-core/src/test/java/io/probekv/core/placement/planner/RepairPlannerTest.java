package io.probekv.core.placement.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.IndexedMap;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * A new placement leader finds shard 1 in a move from the draining server 1 to server 4. Server 5
 * is in the zone of server 3.
 */
final class RepairPlannerTest {
  private static final int SHARD_ID = 1;

  private final PlannerFixture loop = new PlannerFixture(3);
  private final ReportTable reports = new ReportTable(loop, PlacementSettings.DEFAULT);
  private final ActionTable actions = new ActionTable(loop, reports, PlacementSettings.DEFAULT);
  private ClusterMap map = createMap(Set.of(1), List.of(1, 2, 3), List.of(4));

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

  @Test
  void learnerWithoutAReportIsNotDroppedForAnotherZonesReceiver() {
    map = createMap(Set.of(1, 3), List.of(1, 2, 3), List.of(4));
    planRepairs(List.of(1, 2, 3, 5));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
    planRepairs(List.of(4));
    assertThat(actions.getPlannedReplicas(getShard())).containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void busyLearnerIsNotDroppedForAnotherZonesReceiver() {
    map = createMap(Set.of(1, 3), List.of(1, 2, 3), List.of(4));
    actions.startReplacement(new ShardInfo(2, 0, 1, List.of(1, 2, 3), 2), 1, 4, "repair", "test");
    planRepairs(List.of(1, 2, 3, 4, 5));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
  }

  @Test
  void newVoterWithoutAReportIsNotTheSurplusOne() {
    map = createMap(Set.of(), List.of(1, 2, 3, 4), List.of());
    planRepairs(List.of(1, 2, 3));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
  }

  @Test
  void noMoveStartsFromAMapThatIsOlderThanTheLeadersReport() {
    map = createMap(Set.of(3), List.of(1, 2, 3), List.of());
    ShardInfo reported = createLaterShard(List.of(2, 3, 4));
    planRepairs(List.of(1, 2, 3, 4, 5), reported);
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
    map = map.mergeGroups(List.of(reported));
    planRepairs(List.of());
    assertThat(actions.getPlannedReplicas(getShard())).containsExactlyInAnyOrder(2, 4, 5);
  }

  @Test
  void noMoveStartsBeforeTheLeadersReportOrBehindItsMembership() {
    map = createMap(Set.of(3), List.of(1, 2, 3), List.of());
    ShardInfo shard = getShard();
    planRepairs(List.of(1, 2, 3, 4, 5), new ShardInfo(SHARD_ID, 0, 1, shard.replicas(), 0));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
    planRepairs(
        List.of(1),
        new ShardInfo(
            SHARD_ID, 0, shard.endSlot(), shard.replicas(), 1, List.of(4), 2, shard.term()));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
  }

  @Test
  void moveEndsWhenAnEarlierDirectiveAddsAVoter() {
    map = createMap(Set.of(3), List.of(1, 2, 3), List.of());
    planRepairs(List.of(1, 2, 3, 4, 5));
    assertThat(actions.getPlannedReplicas(getShard())).containsExactlyInAnyOrder(1, 2, 5);
    actions.retireActions(mergeVoters(List.of(1, 2, 3, 5)));
    assertThat(actions.hasAction(SHARD_ID)).isTrue();
    actions.retireActions(mergeVoters(List.of(1, 2, 3, 4)));
    assertThat(actions.hasAction(SHARD_ID)).isFalse();
  }

  private ShardInfo getShard() {
    return map.shards().get(0);
  }

  private IndexedMap mergeVoters(List<Integer> voters) {
    return new IndexedMap(map.mergeGroups(List.of(createLaterShard(voters))));
  }

  private ShardInfo createLaterShard(List<Integer> voters) {
    ShardInfo shard = getShard();
    return new ShardInfo(SHARD_ID, shard.firstSlot(), shard.endSlot(), voters, 2, List.of(), 2, 2);
  }

  private void planRepairs(List<Integer> reportingIds) {
    planRepairs(reportingIds, getShard());
  }

  private void planRepairs(List<Integer> reportingIds, ShardInfo reported) {
    for (int serverId : reportingIds) {
      List<PlacementMessage.GroupReport> ledGroups =
          serverId == reported.leaderHint()
              ? List.of(
                  new PlacementMessage.GroupReport(reported, 0, reported.replicas(), List.of()))
              : List.of();
      PlacementMessage.LoopReport loopReport =
          new PlacementMessage.LoopReport(
              0, false, PlacementMessage.ResourceWaits.NONE, List.of(), ledGroups);
      reports.recordReport(
          serverId,
          new PlacementMessage.ServerReport(
              map.version(), 1, 60_000, false, List.of(loopReport), null, false, false));
    }
    reports.updateLiveness(map);
    LoadModel load = new LoadModel(map, reports, actions, PlacementSettings.DEFAULT.balance());
    new RepairPlanner(map, reports, actions, load).planRepairs();
  }

  private static ClusterMap createMap(
      Set<Integer> drainingIds, List<Integer> voters, List<Integer> learners) {
    List<ServerInfo> servers =
        List.of(
            new ServerInfo(1, "a", "server1:7400"),
            new ServerInfo(2, "b", "server2:7400"),
            new ServerInfo(3, "c", "server3:7400"),
            new ServerInfo(4, "a", "server4:7400"),
            new ServerInfo(5, "c", "server5:7400"));
    ClusterMap initial = InitialMap.build(1, servers.subList(0, 3), 1);
    ShardInfo shard = initial.shards().get(0);
    return new ClusterMap(
        initial.clusterId(),
        initial.version(),
        servers.stream()
            .map(
                server ->
                    drainingIds.contains(server.id())
                        ? server.withState(ServerState.DRAINING)
                        : server)
            .toList(),
        List.of(
            new ShardInfo(SHARD_ID, shard.firstSlot(), shard.endSlot(), voters, 1, learners, 1, 1)),
        List.of(2, 4, 5));
  }
}
