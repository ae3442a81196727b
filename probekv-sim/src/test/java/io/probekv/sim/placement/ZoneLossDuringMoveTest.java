package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneLossDuringMoveTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shardWithFourVotersCommitsAfterTheLossOfTheZoneThatHasTwo(long seed) {
    PlacementFixture fixture = new PlacementFixture(seed, 6, 12);
    SimCluster cluster = fixture.cluster;
    fixture.joinServer("a");
    int[] shardId = {0};
    fixture.simulator.runUntil(
        "a shard with four voters",
        30_000,
        () -> {
          shardId[0] = shardId[0] % 12 + 1;
          ReplicaStatus leader = cluster.findLeaderStatus(shardId[0]);
          return leader != null && leader.membership().voters().size() == 4;
        });
    List<SimServer> zone =
        cluster.getServers().stream().filter(server -> server.getZone().equals("a")).toList();
    zone.forEach(SimServer::cutPower);
    fixture.simulator.runForMs(2000);

    Write write = SimTransaction.createPut(cluster.findKey(shardId[0], "key"), "value");
    assertThat(cluster.awaitReply(cluster.openConnection(2).beginTransaction().commit(write)))
        .isEqualTo(new Reply.Ok());
    zone.forEach(SimServer::start);
    fixture.checkFinalState();
  }
}
