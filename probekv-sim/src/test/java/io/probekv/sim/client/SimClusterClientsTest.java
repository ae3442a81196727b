package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SimClusterClientsTest {
  @Test
  void clientUsesAnotherServerIfNoProcessHasTheLeadersAddress() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 1));
    ClusterMap map = cluster.getMap();
    int leaderId = cluster.getLeaderId(1);
    List<ServerInfo> servers = new ArrayList<>(map.servers());
    servers.replaceAll(
        server ->
            server.id() == leaderId
                ? new ServerInfo(leaderId, server.zone(), "unstarted:7400")
                : server);
    SimClusterClients clients = new SimClusterClients(cluster);
    ProbeKvClient client =
        clients.createClient(
            new ClusterMap(
                map.clusterId(), map.version(), servers, map.shards(), map.placementGroup()));

    assertThat(clients.awaitResult(client.getAllAsync(List.of(cluster.findKey(1, "absent")))))
        .containsOnlyNulls();
  }
}
