package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RepeatedSplitRequestTest {
  private final SimCluster cluster =
      SimCluster.startCluster(1, new SimCluster.Settings(3, 1, 1, NodeSettings.DEFAULT));
  private final SimNetwork network = cluster.getNetwork();

  @Test
  void repeatInTheTurnOfItsReservationReservesNoSecondShardId() {
    cluster.getSimulator().runForMs(3000);
    int leaderId = cluster.getLeaderId(ClusterMap.PLACEMENT_GROUP_ID);
    List<Envelope> acknowledgements = new ArrayList<>();
    Runnable removeFilter =
        network.withholdMessages(
            acknowledgements,
            sent -> sent.to() == leaderId && sent.message() instanceof RaftMessage.AppendAccepted);
    Envelope request =
        new Envelope(
            leaderId % 3 + 1,
            leaderId,
            new PlacementMessage.ForwardedRequest(1, new ClusterRequest.Split(100)));
    network.deliverMessage(request);
    cluster.getSimulator().runForMs(50);

    removeFilter.run();
    acknowledgements.forEach(network::deliverMessage);
    network.deliverMessage(request);
    cluster.getSimulator().runForMs(2000);
    assertThat(
            cluster.awaitReply(
                cluster.openConnection(1).sendRequest(new ClusterRequest.Split(200))))
        .isEqualTo(new Reply.Ok());
    cluster.getSimulator().runForMs(2000);

    assertThat(cluster.getMap().shards()).extracting(ShardInfo::id).containsExactly(1, 2, 3);
  }
}
