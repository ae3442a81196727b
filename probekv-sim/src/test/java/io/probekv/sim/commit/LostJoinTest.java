package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only two lost disks and a server that is cut off during {@code accept-loss} know of its join. */
final class LostJoinTest {
  @ParameterizedTest
  @ValueSource(ints = {ClusterVersions.SECOND, ClusterVersions.THIRD})
  void returningServerIsAddedAgain(int clusterVersion) {
    Scenario scenario = new Scenario(clusterVersion);
    scenario.reconnectJoiner();

    scenario.checkJoinerIsActive(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void returningServerIsAddedAgainAfterASecondLoss(int lostDiskCount) {
    Scenario scenario = new Scenario(ClusterVersions.THIRD);
    scenario.losePlacementDisks(lostDiskCount);
    scenario.reconnectJoiner();

    scenario.checkJoinerIsActive(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersions.SECOND, ClusterVersions.THIRD})
  void returningServerKeepsItsIdAfterALaterJoin(int clusterVersion) {
    Scenario scenario = new Scenario(clusterVersion);
    SimServer laterJoiner = scenario.joinServer("later:7400");
    scenario.reconnectJoiner();

    scenario.checkJoinerIsActive(true);
    assertThat(scenario.joiner.getMap().isActive(laterJoiner.getId())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersions.SECOND, ClusterVersions.THIRD})
  void serverThatWasRemovedAfterTheLossIsNotAddedAgain(int clusterVersion) {
    Scenario scenario = new Scenario(clusterVersion);
    assertThat(
            scenario.sendRequest(
                new ClusterRequest.SetServerState(scenario.joiner.getId(), ServerState.REMOVING)))
        .isEqualTo(new Reply.Ok());
    scenario.reconnectJoiner();

    scenario.checkJoinerIsActive(false);
  }

  @Test
  void serverThatWasRemovedBeforeATotalLossIsNotAddedAgain() {
    new LostDiskFixture() {
      void checkRemoval() {
        var join = new ClusterRequest.Join("a", "removed:7400");
        SimServer removed =
            cluster.addServer(
                (ClusterReply.Joined)
                    cluster.awaitReply(coordinator.openConnection(0).sendRequest(join)));
        removed.kill();
        var removal = new ClusterRequest.SetServerState(removed.getId(), ServerState.REMOVING);
        cluster.awaitReply(coordinator.openConnection(0).sendRequest(removal));
        simulator.runForMs(20_000);
        assertThat(getLeader(0).getMap().findServer(removed.getId())).isNull();
        network.isolateServer(removed.getId());
        destroyDisks(
            getLeader(0).getMap().placementReplicas().stream().map(cluster::getServer).toList());
        acceptLoss(2);
        network.healPartitions();
        simulator.runForMs(10_000);

        assertThat(getLeader(0).getMap().isRemoved(removed.getId())).isTrue();
        assertThat(removed.getMap().isRemoved(removed.getId())).isTrue();
      }
    }.checkRemoval();
  }

  private static final class Scenario extends LostDiskFixture {
    final SimServer joiner;

    Scenario(int clusterVersion) {
      super(clusterVersion);
      List<SimServer> victims = List.of(getLeader(0), listFollowers(0).get(0));
      ClusterMap oldMap = getLeader(0).getMap();
      cluster.getServers().stream()
          .filter(server -> !victims.contains(server))
          .forEach(SimServer::kill);
      joiner = joinServer("joiner:7400");
      network.isolateServer(joiner.getId());
      for (SimServer victim : victims) {
        victim.cutPower();
        victim.setStartMap(oldMap);
      }
      simulator.runForMs(1000);
      destroyDisks(victims);
      acceptLoss(2);
      simulator.runForMs(10_000);
      assertThat(getLeader(0).getMap().findServer(joiner.getId())).isNull();
    }

    void losePlacementDisks(int diskCount) {
      List<Integer> voterIds = getLeader(0).getMap().placementReplicas();
      destroyDisks(voterIds.stream().limit(diskCount).map(cluster::getServer).toList());
      acceptLoss(2);
      assertThat(getLeader(0).getMap().epochs()).hasSize(2);
    }

    Reply sendRequest(ClusterRequest request) {
      return cluster.awaitReply(getLeader(0).openConnection(0).sendRequest(request));
    }

    SimServer joinServer(String address) {
      return cluster.addServer(
          (ClusterReply.Joined) sendRequest(new ClusterRequest.Join("a", address)));
    }

    void reconnectJoiner() {
      network.healPartitions();
      simulator.runForMs(10_000);
    }

    void checkJoinerIsActive(boolean isActive) {
      assertThat(cluster.getServers())
          .allMatch(server -> server.getMap().isActive(joiner.getId()) == isActive);
    }
  }
}
