package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for the cluster's time costs each server the same at any size. */
final class ColdStartTrafficTest {
  /** A request and a reply for three collectors, a peer and a probe, ten times a second. */
  private static final int MAX_READINGS_PER_SECOND = 100;

  @ParameterizedTest
  @ValueSource(ints = {12, 48})
  void waitForAMissingServerSendsABoundedNumberOfReadings(int serverCount) {
    SimCluster cluster = startCluster(serverCount);
    cluster.getServers().forEach(SimServer::cutPower);
    startServers(cluster, server -> server.getId() != 2);

    List<Envelope> readings =
        cluster.getNetwork().recordMessages(sent -> sent.message() instanceof ClockReading);
    cluster.getSimulator().runForMs(1000);

    assertThat(listWaitReasons(cluster)).allMatch(reason -> reason.contains("[2]"));
    assertThat(readings).hasSizeLessThanOrEqualTo(serverCount * MAX_READINGS_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void serversAgreeOnCollectorsWithoutAZone(String missingZone) {
    SimCluster cluster = startCluster(48);
    cluster.getServers().forEach(SimServer::kill);

    startServers(cluster, server -> !server.getZone().equals(missingZone));

    assertThat(listWaitReasons(cluster)).containsOnly("");
  }

  private static SimCluster startCluster(int serverCount) {
    SimCluster cluster =
        SimCluster.startCluster(
            1, new SimCluster.Settings(serverCount, 2 * serverCount).withStaticPlacement());
    cluster.getSimulator().runForMs(1000);
    return cluster;
  }

  private static void startServers(SimCluster cluster, Predicate<SimServer> isStarted) {
    Simulator simulator = cluster.getSimulator();
    simulator.runForMs(100);
    cluster.getServers().stream().filter(isStarted).forEach(SimServer::start);
    simulator.runForMs(2000);
  }

  private static List<String> listWaitReasons(SimCluster cluster) {
    return cluster.getServers().stream()
        .filter(SimServer::isRunning)
        .map(server -> server.getNode(0).describeClockWait())
        .toList();
  }
}
