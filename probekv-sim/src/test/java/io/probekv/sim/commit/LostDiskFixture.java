package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.LossOperator;
import io.probekv.sim.cluster.SimServer;
import java.util.List;

/** Moves single replicas, destroys disks and accepts the losses. */
abstract class LostDiskFixture extends TwoShardFixture {
  final LossOperator operator = new LossOperator(cluster);

  LostDiskFixture() {}

  LostDiskFixture(int clusterVersion) {
    super(NodeSettings.DEFAULT.withUnsynchronizedClocks(), 1, clusterVersion);
  }

  void splitAt(int slot) {
    assertThat(
            cluster.awaitReply(
                coordinator.openConnection(0).sendRequest(new ClusterRequest.Split(slot))))
        .isEqualTo(OK);
    simulator.runForMs(3000);
  }

  /** Replaces the voter {@code source} by the other server of its zone, and returns that. */
  SimServer moveReplica(int shardId, SimServer source) {
    SimServer target =
        cluster.getServers().stream()
            .filter(server -> server != source && server.getZone().equals(source.getZone()))
            .findFirst()
            .orElseThrow();
    List<Integer> voters =
        cluster.findLeaderStatus(shardId).membership().voters().stream()
            .map(id -> id == source.getId() ? target.getId() : id)
            .toList();
    cluster.waitUntilResolved(
        "shard " + shardId + " did not move",
        10_000,
        () -> {
          ReplicaStatus leader = cluster.findLeaderStatus(shardId);
          if (leader == null) {
            return "it has no leader";
          }
          network.deliverMessage(
              new Envelope(
                  target.getId(),
                  leader.serverId(),
                  new PlacementMessage.Reconfigure(
                      shardId,
                      LossEpochs.encodeVersion(leader.term(), leader.committedMembership().index()),
                      voters)));
          return leader.committedMembership().isMember(source.getId()) ? leader.toString() : null;
        });
    simulator.runForMs(2000);
    return target;
  }

  /** Also starts every server that is down. */
  void destroyDisks(List<SimServer> servers) {
    for (SimServer server : servers) {
      server.cutPower();
      server.getDisk().wipe();
    }
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(6000);
  }

  /** Includes the placement group and shard 1, which may be on the same servers. */
  void acceptLoss(int shardId) {
    requestAcceptance(shardId);
    simulator.runForMs(10_000);
  }

  void requestAcceptance(int shardId) {
    operator.acceptLosses(List.of(0, 1, shardId)::contains);
  }
}
