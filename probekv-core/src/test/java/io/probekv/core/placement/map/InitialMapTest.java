package io.probekv.core.placement.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialMapTest {
  private static ClusterMap buildMap(int serverCount, int zoneCount, int shardCount) {
    return InitialMap.build(
        1,
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(id -> new ServerInfo(id, "zone" + id % zoneCount, "server" + id + ":1"))
            .toList(),
        shardCount);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "5,1", "4,2", "3,3", "4,3", "6,3", "20,5", "400,3", "1000,3"})
  void replicasSpanZonesAndEachServerLeadsAnEqualRunOfShards(int serverCount, int zoneCount) {
    ClusterMap map = buildMap(serverCount, zoneCount, InitialMap.getDefaultShardCount(serverCount));
    for (ShardInfo group : map.listGroups()) {
      assertThat(group.replicas())
          .doesNotHaveDuplicates()
          .hasSize(Math.min(3, serverCount))
          .contains(group.leaderHint());
      assertThat(group.replicas().stream().map(id -> map.findServer(id).zone()).distinct())
          .hasSize(Math.min(3, zoneCount));
    }
    assertThat(map.shards().stream().mapToInt(ShardInfo::getSlotCount).sum())
        .isEqualTo(Key.SLOT_COUNT);
    for (ServerInfo server : map.servers()) {
      int[] ledIds =
          map.shards().stream()
              .filter(shard -> shard.leaderHint() == server.id())
              .mapToInt(ShardInfo::id)
              .toArray();
      assertThat(ledIds)
          .isEqualTo(
              IntStream.range(ledIds[0], ledIds[0] + map.shards().size() / serverCount).toArray());
    }
  }

  @ParameterizedTest
  @CsvSource({"48", "400", "1000"})
  void replicaAndPeerCountsDoNotGrowWithTheCluster(int serverCount) {
    ClusterMap map = buildMap(serverCount, 3, InitialMap.getDefaultShardCount(serverCount));
    for (ServerInfo server : map.servers()) {
      List<ShardInfo> shards =
          map.shards().stream().filter(shard -> shard.hasMember(server.id())).toList();
      assertThat(shards).hasSizeBetween(10, 14);
      assertThat(
              shards.stream()
                  .flatMap(shard -> shard.replicas().stream())
                  .filter(id -> id != server.id())
                  .distinct())
          .hasSizeLessThanOrEqualTo(5);
    }
  }

  @Test
  void invalidShardCountIsNamed() {
    assertThatThrownBy(() -> buildMap(3, 3, 0)).hasMessage("shard count 0 is outside 1 to 16384");
  }
}
