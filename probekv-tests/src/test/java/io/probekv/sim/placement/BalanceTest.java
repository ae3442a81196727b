package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.SimCluster;
import io.probekv.sim.SimConnection;
import io.probekv.sim.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;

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
      addRepeatedly(fixture.simulator, cluster.openConnection(6), cluster.findKey(shardId, "hot"));
    }
    fixture.simulator.runForMs(50_000);
    assertThat(cluster.getLeaderId(1)).isNotEqualTo(cluster.getLeaderId(2));
    List<ShardInfo> hotShards = cluster.getMap().shards().subList(0, 2);
    fixture.simulator.runForMs(20_000);
    assertThat(cluster.getMap().shards().subList(0, 2)).isEqualTo(hotShards);
    fixture.checkFinalState();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Only the load matters.
  private static void addRepeatedly(Simulator simulator, SimConnection connection, Key key) {
    connection.beginTransaction().commit(new Write.Add(key, 1, Write.NO_FLOOR));
    simulator.scheduleMs(5, () -> addRepeatedly(simulator, connection, key));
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
