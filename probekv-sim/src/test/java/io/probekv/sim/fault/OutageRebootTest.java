package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimLoad;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutageRebootTest {
  private static final long RESUMPTION_MS = 5000;

  @ParameterizedTest
  @ValueSource(ints = {6, 9})
  void trustDiskResumesEveryShardAfterEachRebootWhileAZoneIsDown(int serverCount) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(serverCount, 18));
    SimLoad load = new SimLoad(cluster);
    String zone = cluster.getServer(3).getZone();
    List<SimServer> absent =
        cluster.getServers().stream().filter(server -> server.getZone().equals(zone)).toList();
    absent.forEach(SimServer::cutPower);
    cluster.getSimulator().runForMs(5000);
    for (SimServer server : cluster.getServers()) {
      if (!absent.contains(server)) {
        load.startClient(20, 10);
        cluster.getSimulator().runForMs(100);
        server.cutPower();
        cluster.getSimulator().runForMs(3000);
        checkStartWaitsForTrustDisk(cluster, server);
      }
    }
    absent.forEach(SimServer::start);
    cluster.waitUntilHealthy();
    load.checkHistory();
  }

  @Test
  void cleanStopDoesNotReplaceTheSyncCounter() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 3));
    cluster.getServer(3).kill();
    for (SimServer server : List.of(cluster.getServer(1), cluster.getServer(2))) {
      cluster.getSimulator().runForMs(5000);
      assertThat(tryHandOver(cluster, server)).isTrue();
      server.cutPower();
      cluster.getSimulator().runForMs(3000);
      checkStartWaitsForTrustDisk(cluster, server);
    }
  }

  private static void checkStartWaitsForTrustDisk(SimCluster cluster, SimServer server) {
    server.start();
    cluster.getSimulator().runForMs(RESUMPTION_MS);
    assertThat(server.getStatuses()).extracting(ReplicaStatus::role).containsOnly(Role.RECOVERING);
    server
        .getNode(0)
        .handleClusterRequest(new ClusterRequest.TrustDisk(server.getId()), reply -> {});
    checkAllGroupsResume(cluster);
  }

  private static boolean tryHandOver(SimCluster cluster, SimServer server) {
    boolean[] isDone = {false};
    server
        .getProcess()
        .getLoop(0)
        .submitTask(() -> server.getNode(0).handOver(() -> isDone[0] = true));
    return cluster.getSimulator().tryRunUntil(5000, () -> isDone[0]);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "3,3", "4,1", "4,2", "5,2", "5,3", "6,1", "6,2", "6,3"})
  void serversThatStopCleanlyInTurnStartWithAnyTwoZones(int serverCount, int absentId) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(serverCount, 6));
    for (SimServer server : cluster.getServers()) {
      // The last running voter has no successor, so its shutdown ends with a timeout.
      tryHandOver(cluster, server);
      server.kill();
      cluster.getSimulator().runForMs(4000);
    }
    cluster.getServers().stream()
        .filter(server -> !server.getZone().equals(cluster.getServer(absentId).getZone()))
        .forEach(SimServer::start);
    checkAllGroupsResume(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 9})
  void anyTwoZonesServeWhenTheOutageMovesToAnotherZone(int serverCount) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(serverCount, 18));
    for (int serverId : List.of(1, 2, 3, 1, 3, 2, 1)) {
      String zone = cluster.getServer(serverId).getZone();
      cluster.getServers().stream()
          .filter(server -> server.getZone().equals(zone))
          .forEach(SimServer::kill);
      cluster.getServers().stream()
          .filter(server -> !server.isRunning() && !server.getZone().equals(zone))
          .forEach(SimServer::start);
      checkAllGroupsResume(cluster);
      cluster.getSimulator().runForMs(4000);
    }
  }

  private static void checkAllGroupsResume(SimCluster cluster) {
    cluster.waitUntilResolved(
        "a group has not resumed",
        RESUMPTION_MS,
        () ->
            cluster.getMap().listGroups().stream()
                .filter(group -> cluster.getLeaderId(group.id()) == 0)
                .map(Object::toString)
                .findAny()
                .orElse(null));
  }
}
