package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.cluster.SimCluster;
import org.junit.jupiter.api.Test;

final class ServerLimitTest {
  @Test
  void joinBeyondTheServerLimitIsRefused() {
    SimCluster cluster =
        SimCluster.startCluster(
            1, new SimCluster.Settings(3, 1, 1, NodeSettings.DEFAULT).withStaticPlacement());
    for (int serverId = 4; serverId <= 4096; serverId++) {
      assertThat(((ClusterReply.Joined) joinServer(cluster, serverId)).serverId())
          .isEqualTo(serverId);
    }
    assertThat(((Reply.Failure) joinServer(cluster, 4097)).message())
        .contains("server count", "4096");
  }

  private static Reply joinServer(SimCluster cluster, int number) {
    return cluster.awaitReply(
        cluster
            .openConnection(1)
            .sendRequest(new ClusterRequest.Join("a", "joined" + number + ":7400")));
  }
}
