package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void clusterOfThreeGrowsToTwelveBySplitsAndMoves() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 6);
    for (int i = 0; i < 9; i++) {
      fixture.joinServer(List.of("a", "b", "c").get(i % 3));
    }
    fixture.simulator.runForMs(90_000);
    assertThat(fixture.cluster.getMap().shards()).hasSize(24);
    for (SimServer server : fixture.cluster.getServers()) {
      assertThat(fixture.countReplicas(server.getId())).isBetween(3L, 10L);
      assertThat(fixture.countLeaders(server.getId())).isLessThanOrEqualTo(4);
    }
    fixture.checkFinalState();
  }

  @Test
  void clusterOfOneZoneSpreadsItsReplicasAsZonesJoin() {
    List<ServerInfo> founders =
        SimCluster.listMembers(3).stream()
            .map(server -> new ServerInfo(server.id(), "a", server.address()))
            .toList();
    PlacementFixture fixture = new PlacementFixture(2, InitialMap.build(7, founders, 2));
    for (String zone : List.of("a", "b", "c")) {
      fixture.joinServer(zone);
      fixture.simulator.runForMs(4_000);
    }
    fixture.checkFinalState();
  }

  @Test
  void placementReplicaSavesAJoinWithoutTheAnswerToItsReport() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 1);
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            sent ->
                !(sent.message() instanceof PlacementMessage.ReportAccepted
                    || sent.message() instanceof PlacementMessage.FullMap));
    int joinerId = fixture.joinServer("c").getId();
    fixture.simulator.runForMs(200);

    assertThat(fixture.cluster.getServers()).allMatch(server -> server.getMap().isActive(joinerId));
  }

  @Test
  void drainedPlacementLeaderEmptiesAndRefillsAfterCancellation() {
    PlacementFixture fixture = new PlacementFixture(3, 6, 12);
    int serverId = fixture.cluster.getLeaderId(ClusterMap.PLACEMENT_GROUP_ID);
    assertThat(
            fixture.sendRequest(new ClusterRequest.SetServerState(serverId, ServerState.DRAINING)))
        .isInstanceOf(Reply.Ok.class);
    fixture.waitUntil("no replicas in the map", 20_000, () -> fixture.countReplicas(serverId) == 0);
    fixture.waitUntil(
        "no replicas on disk",
        40_000,
        () -> fixture.cluster.getServer(serverId).getStatuses().isEmpty());
    assertThat(fixture.sendRequest(new ClusterRequest.SetServerState(serverId, ServerState.ACTIVE)))
        .isInstanceOf(Reply.Ok.class);
    fixture.waitUntil("replicas again", 40_000, () -> fixture.countReplicas(serverId) >= 3);
    fixture.checkFinalState();
  }

  @Test
  void leaderThatKnowsOfADrainIgnoresAnEarlierMoveToTheDrainedServer() {
    PlacementFixture fixture = new PlacementFixture(3, 6, 2);
    ShardInfo shard = fixture.cluster.getMap().shards().get(0);
    int drainedId =
        IntStream.rangeClosed(1, 6).filter(id -> !shard.hasMember(id)).max().orElseThrow();
    fixture.sendRequest(new ClusterRequest.SetServerState(drainedId, ServerState.DRAINING));
    fixture.waitUntil("no replicas", 20_000, () -> fixture.countReplicas(drainedId) == 0);
    fixture.simulator.runForMs(3_000);

    ShardInfo current = fixture.cluster.getMap().shards().get(0);
    List<Integer> target = List.of(current.replicas().get(0), current.replicas().get(1), drainedId);
    SimServer leader = fixture.cluster.getLeader(shard.id());
    leader
        .getNode(shard.id())
        .handleMessage(
            1, new PlacementMessage.Reconfigure(shard.id(), current.configVersion(), target));
    for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs += 10) {
      assertThat(leader.getStatuses()).noneMatch(status -> status.membership().isMember(drainedId));
      fixture.simulator.runForMs(10);
    }
  }

  @Test
  void removedServersAddressRejoinsUnderANewId() {
    PlacementFixture fixture = new PlacementFixture(4, 6, 12);
    ServerInfo removed = fixture.cluster.getMap().findServer(2);
    fixture.cluster.getServer(2).kill();
    ClusterRequest removal = new ClusterRequest.SetServerState(2, ServerState.REMOVING);
    assertThat(fixture.sendRequest(removal)).isInstanceOf(Reply.Ok.class);
    fixture.waitUntil("deletion", 20_000, () -> fixture.cluster.getMap().findServer(2) == null);
    assertThat(fixture.sendRequest(removal)).isInstanceOf(Reply.Ok.class);
    ClusterReply.Joined joined =
        (ClusterReply.Joined)
            fixture.sendRequest(new ClusterRequest.Join(removed.zone(), removed.address()));
    assertThat(fixture.cluster.addServer(joined).getId()).isEqualTo(7);
    fixture.checkFinalState();
  }

  @Test
  void invalidRequestsAreRefusedWithTheirReason() {
    PlacementFixture fixture = new PlacementFixture(5, 4, 4);
    checkRefusal(
        fixture,
        new ClusterRequest.SetServerState(2, ServerState.DRAINING),
        "last active server in zone b");
    checkRefusal(
        fixture,
        new ClusterRequest.SetServerState(9, ServerState.REMOVING),
        "server 9 is not a member");
    checkRefusal(
        fixture, new ClusterRequest.Split(Key.SLOT_COUNT), "slot 65536 is outside 1 to 65535");
    checkRefusal(fixture, new ClusterRequest.Join("a\nb", "host:1"), "zone must be");
    checkRefusal(fixture, new ClusterRequest.Join("a", "host"), "address must be");
    checkRefusal(
        fixture, new ClusterRequest.Join("c", "server1:7400"), "belongs to server 1 in zone a");
    checkRefusal(fixture, new ClusterRequest.TrustDisk(1), "not server 1");
    assertThat(fixture.sendRequest(new ClusterRequest.SetServerState(1, ServerState.REMOVING)))
        .isInstanceOf(Reply.Ok.class);
    checkRefusal(
        fixture, new ClusterRequest.SetServerState(1, ServerState.ACTIVE), "cannot be cancelled");
    checkRefusal(
        fixture,
        new ClusterRequest.SetServerState(4, ServerState.DRAINING),
        "only 2 active servers");
  }

  private static void checkRefusal(
      PlacementFixture fixture, ClusterRequest request, String expectedText) {
    assertThat(fixture.sendRequest(request))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.ERR);
              assertThat(failure.message()).contains(expectedText);
            });
  }
}
