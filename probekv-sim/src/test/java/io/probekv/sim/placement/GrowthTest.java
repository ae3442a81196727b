package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from fewer than three servers. */
class GrowthTest {
  @Test
  void placementReplicaSavesAJoinWithoutTheAnswerToItsReport() {
    PlacementFixture fixture = new PlacementFixture(1, 2, 1);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatHasRunAloneOnAnOldImageStopsAtTheFirstContact(boolean isRebooted) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    Simulator simulator = cluster.getSimulator();
    SimServer first = cluster.getServer(1);
    simulator.runForMs(1000);
    SimDisk.Image image = first.getDisk().copyImage();
    ClusterMap oldMap = first.getMap();
    List<SimServer> others = List.of(joinServer(cluster, "b"), joinServer(cluster, "c"));
    simulator.runUntil(
        "three voters",
        30_000,
        () ->
            cluster.getMap().listGroups().stream().allMatch(group -> group.replicas().size() == 3));
    simulator.runForMs(3000);
    long commitIndex = cluster.findLeaderStatus(1).commitIndex();
    cluster.getServers().forEach(SimServer::cutPower);
    first.getDisk().restoreImage(image);
    first.setStartMap(oldMap);
    // Each election appends an entry, so the diverged log gets the higher term and commit index.
    for (int i = 0; i < 30; i++) {
      List.of(0, 1).forEach(cluster.getRaftInvariants()::forgetCommits);
      first.kill();
      first.start();
      simulator.runForMs(1000);
    }
    if (isRebooted) {
      first.cutPower();
      first.start();
      first.getNodes().forEach(node -> node.expectUnknownServers(false));
    }
    List<ClusterMap> grownMaps = new ArrayList<>();
    first.getNode(0).setDivergenceHandler(grownMaps::add);

    others.forEach(SimServer::start);
    simulator.runForMs(3000);

    assertThat(others).allMatch(server -> server.findStatus(1).lastIndex() == commitIndex);
    assertThat(others).allMatch(server -> server.getMap().servers().size() == 3);
    assertThat(grownMaps).isNotEmpty();
    first.kill();
    first.getDisk().wipe();
    first.setStartMap(grownMaps.get(0));
    List.of(0, 1).forEach(cluster.getRaftInvariants()::forgetCommits);
    first.start();
    cluster.waitUntilHealthy();
    assertThat(cluster.findLeaderStatus(1).membership().voters()).hasSize(3);
  }

  private static SimServer joinServer(SimCluster cluster, String zone) {
    ClusterRequest join = new ClusterRequest.Join(zone, zone + ":7400");
    return cluster.addServer(
        (ClusterReply.Joined) cluster.awaitReply(cluster.openConnection(1).sendRequest(join)));
  }
}
