package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.SnapshotAdmin;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenSnapshotExpiryBugsTest {
  @ParameterizedTest
  @CsvSource({"0, false", "30, true"})
  void oneStartWithFastWallClocksDeletesASnapshot(int skewDays, boolean isDeleted) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 1));
    SimClusterClients clients = new SimClusterClients(cluster);
    SnapshotAdmin admin = clients.createClient(cluster.getMap()).getSnapshotAdmin();
    clients.awaitResult(admin.createAsync("week", null, Duration.ofDays(7)));

    cluster
        .getServers()
        .forEach(server -> server.setClockSkewMs(Duration.ofDays(skewDays).toMillis()));
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    cluster.getSimulator().runForMs(5000);

    assertThat(clients.awaitResult(admin.listAsync()).isEmpty()).isEqualTo(isDeleted);
  }
}
