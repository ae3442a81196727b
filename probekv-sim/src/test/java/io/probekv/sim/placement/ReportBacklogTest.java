package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage.FullMap;
import io.probekv.protocol.peer.PlacementMessage.ReportAccepted;
import io.probekv.protocol.peer.PlacementMessage.ServerReport;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The placement leader's work is bounded, however many reports are repeated. */
final class ReportBacklogTest {
  private static final int SHARD_COUNT = 192;

  @Test
  void repeatsInOneTurnGetOneAnswer() {
    SimCluster cluster = startCluster();
    Envelope report = captureStaleReport(cluster);
    List<Envelope> answers = recordAnswers(cluster, report, ReportAccepted.class);

    for (int i = 0; i < 100; i++) {
      cluster.getNetwork().deliverMessage(report);
    }
    cluster.getSimulator().runForMs(1);

    assertThat(answers).hasSize(1);
  }

  @Test
  void staleReportsAreAllAnsweredButGetMapsAtABoundedRate() {
    SimCluster cluster = startCluster();
    Envelope report = captureStaleReport(cluster);
    List<Envelope> answers = recordAnswers(cluster, report, ReportAccepted.class);
    List<Envelope> maps = recordAnswers(cluster, report, FullMap.class);

    for (int i = 0; i < 5000; i++) {
      cluster
          .getSimulator()
          .scheduleMicros(200L * i, () -> cluster.getNetwork().deliverMessage(report));
    }
    cluster.getSimulator().runForMs(1001);

    assertThat(answers).hasSizeGreaterThanOrEqualTo(5000);
    // One second's entries and the burst.
    assertThat(maps.size() * (SHARD_COUNT + 3)).isBetween(600_000, 626_000);
  }

  @Test
  void serverOfALargeClusterRepeatsItsReportLessOften() {
    Simulator simulator = new Simulator(1);
    SimNetwork network = new SimNetwork(simulator);
    ClusterMap map = InitialMap.build(1, SimCluster.listMembers(1000), 4000);
    List<Envelope> reports = network.recordMessages(sent -> sent.message() instanceof ServerReport);

    new SimServer(
            network, map.servers().get(0), map, NodeSettings.DEFAULT, 1, new SimDisk(simulator))
        .startProcess(true);
    simulator.runForMs(5000);

    assertThat(reports).hasSize(4);
  }

  private static SimCluster startCluster() {
    SimCluster cluster =
        SimCluster.startCluster(1, new SimCluster.Settings(3, SHARD_COUNT).withStaticPlacement());
    cluster.getSimulator().runForMs(2000);
    return cluster;
  }

  /** Returns a report of another server to the leader, with a map version that has no deltas. */
  private static Envelope captureStaleReport(SimCluster cluster) {
    List<Envelope> reports =
        cluster
            .getNetwork()
            .recordMessages(
                sent -> sent.message() instanceof ServerReport && sent.from() != sent.to());
    cluster.getSimulator().runUntil("a report", 2000, () -> !reports.isEmpty());
    cluster.getSimulator().runForMs(10);
    Envelope sent = reports.get(0);
    ServerReport report = (ServerReport) sent.message();
    return new Envelope(
        sent.from(),
        sent.to(),
        new ServerReport(
            -1,
            report.clusterVersion(),
            report.uptimeMs(),
            false,
            report.loops(),
            null,
            false,
            false));
  }

  private static List<Envelope> recordAnswers(SimCluster cluster, Envelope report, Class<?> type) {
    return cluster
        .getNetwork()
        .recordMessages(sent -> sent.to() == report.from() && type.isInstance(sent.message()));
  }
}
