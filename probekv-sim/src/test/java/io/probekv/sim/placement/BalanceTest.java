package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalanceTest {
  @Test
  void restartedServerRegainsLeadersGraduallyWithoutReplicaMoves() {
    PlacementFixture fixture = new PlacementFixture(1, 6, 24);
    fixture.cluster.getServer(2).kill();
    fixture.simulator.runForMs(5_000);
    fixture.cluster.getServer(2).start();
    fixture.simulator.runForMs(1_900);
    assertThat(fixture.countLeaders(2)).isZero();
    fixture.simulator.runForMs(2_000);
    assertThat(fixture.countLeaders(2)).isLessThanOrEqualTo(2);
    fixture.simulator.runForMs(20_000);
    assertThat(fixture.countLeaders(2)).isBetween(3L, 5L);
    assertThat(fixture.countMoves()).isZero();
    fixture.checkFinalState();
  }

  @Test
  void twoHotShardsOnOneLeaderSeparateAndThenStay() {
    PlacementFixture fixture = new PlacementFixture(2, 6, 12);
    SimCluster cluster = fixture.cluster;
    assertThat(cluster.getLeaderId(1)).isEqualTo(cluster.getLeaderId(2));
    for (int shardId : new int[] {1, 2}) {
      commitRepeatedly(
          fixture.simulator,
          cluster.openConnection(6),
          new Write.Add(cluster.findKey(shardId, "hot"), 1, Write.NO_FLOOR));
    }
    fixture.simulator.runForMs(50_000);
    assertThat(cluster.getLeaderId(1)).isNotEqualTo(cluster.getLeaderId(2));
    List<ShardInfo> hotShards = cluster.getMap().shards().subList(0, 2);
    fixture.simulator.runForMs(20_000);
    assertThat(cluster.getMap().shards().subList(0, 2)).isEqualTo(hotShards);
    fixture.checkFinalState();
  }

  @Test
  void foundingServersLoseReplicasAtTheFullRateDuringGrowth() {
    PlacementFixture fixture = new PlacementFixture(5, 3, 12);
    for (int index = 0; index < 15; index++) {
      fixture.joinServer(List.of("a", "b", "c").get(index % 3));
    }
    fixture.simulator.runForMs(45_000);
    assertThat(fixture.cluster.getMap().shards()).hasSize(72);
    for (int serverId = 1; serverId <= 18; serverId++) {
      assertThat(fixture.countReplicas(serverId))
          .as("replicas of server %d", serverId)
          .isBetween(6L, 23L);
    }
    fixture.checkFinalState();
  }

  /** Stripes would spread the commits of adds and leave no shard hot, so their load is puts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeHotShardsEndOnNineServers(boolean hasStripes) {
    StripeSettings stripes = hasStripes ? StripeSettings.DEFAULT : StripeSettings.DISABLED;
    PlacementFixture fixture =
        new PlacementFixture(4, 9, 36, ClusterVersions.getNewestSupported(), stripes);
    SimCluster cluster = fixture.cluster;
    for (int shardId = 1; shardId <= 3; shardId++) {
      Key key = cluster.findKey(shardId, "hot");
      Write write =
          hasStripes ? SimTransaction.createPut(key, "1") : new Write.Add(key, 1, Write.NO_FLOOR);
      commitRepeatedly(fixture.simulator, cluster.openConnection(9), write);
    }
    fixture.waitUntil(
        "nine servers with a hot replica",
        20_000,
        () ->
            cluster.getMap().shards().stream()
                    .limit(3)
                    .flatMap(shard -> shard.replicas().stream())
                    .distinct()
                    .count()
                == 9);
    fixture.checkFinalState();
    assertThat(cluster.getMap().shards().subList(0, 3))
        .flatMap(ShardInfo::replicas)
        .doesNotHaveDuplicates();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Only the load matters.
  private static void commitRepeatedly(Simulator simulator, SimConnection connection, Write write) {
    connection.beginTransaction().commit(write);
    simulator.scheduleMs(5, () -> commitRepeatedly(simulator, connection, write));
  }

  @Test
  void idleTrafficOfATypicalServerDoesNotGrowWithTheCluster() {
    TrafficSample small = measureIdleTraffic(12);
    TrafficSample large = measureIdleTraffic(96);
    assertThat(large.getServerRates()[48]).isLessThan(1.2 * small.getServerRates()[6]);
    assertThat(large.getPeerCounts()[94]).isLessThanOrEqualTo(4);
  }

  private static TrafficSample measureIdleTraffic(int serverCount) {
    SimCluster cluster =
        SimCluster.startCluster(3, new SimCluster.Settings(serverCount, 2 * serverCount));
    cluster.getSimulator().runForMs(2_000);
    return new TrafficSample(cluster, 3_000);
  }
}
