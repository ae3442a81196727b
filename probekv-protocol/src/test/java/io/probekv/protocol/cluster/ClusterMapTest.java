package io.probekv.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
  private static final List<Integer> REPLICAS = List.of(1, 2, 3);
  private static final ClusterMap MAP =
      new ClusterMap(
          7,
          1,
          List.of(createServer(1), createServer(2), createServer(3)),
          List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, REPLICAS, 1)),
          REPLICAS);

  private static ServerInfo createServer(int id) {
    return new ServerInfo(id, "a", "server" + id + ":1");
  }

  @Test
  void observationsOfSplitsMovesAndElectionsMergeInAnyOrder() {
    List<ShardInfo> observations =
        new ArrayList<>(
            List.of(
                new ShardInfo(1, 0, Key.SLOT_COUNT, REPLICAS, 2, List.of(), 1, 5),
                new ShardInfo(1, 0, 100, List.of(2, 3, 4), 3, List.of(), 9, 4),
                new ShardInfo(2, 100, Key.SLOT_COUNT, REPLICAS, 1, List.of(), 1, 2),
                new ShardInfo(2, 100, 500, REPLICAS, 3, List.of(5), 6, 3),
                new ShardInfo(3, 500, Key.SLOT_COUNT, REPLICAS, 3, List.of(), 1, 2)));
    List<ShardInfo> expected =
        List.of(
            new ShardInfo(1, 0, 100, List.of(2, 3, 4), 2, List.of(), 9, 5),
            observations.get(3),
            observations.get(4));
    Random random = new Random(1);
    for (int i = 0; i < 500; i++) {
      Collections.shuffle(observations, random);
      ClusterMap merged = MAP;
      for (ShardInfo observation : observations) {
        merged = merged.mergeGroups(List.of(observation));
      }
      assertThat(merged.shards()).isEqualTo(expected);
      assertThat(MAP.mergeGroups(observations)).isEqualTo(merged);
      assertThat(merged.mergeGroups(observations)).isSameAs(merged);
    }
  }

  @Test
  void duplicatedAndOutOfOrderDeltasAreIgnored() {
    MapDelta addition = new MapDelta(2, List.of(createServer(4)), List.of(), List.of());
    MapDelta deletion = new MapDelta(3, List.of(), List.of(2), List.of());
    assertThat(MAP.applyDeltas(List.of(deletion))).isSameAs(MAP);
    ClusterMap updated = MAP.applyDeltas(List.of(addition, addition, deletion, addition));
    assertThat(updated.version()).isEqualTo(3);
    assertThat(updated.servers()).extracting(ServerInfo::id).containsExactly(1, 3, 4);
    assertThat(updated.findServer(3)).isEqualTo(createServer(3));
    for (int absentId : new int[] {Integer.MIN_VALUE, 0, 2, 5}) {
      assertThat(updated.findServer(absentId)).isNull();
    }
    assertThat(updated.mergeWith(MAP)).isSameAs(updated);
    assertThat(MAP.mergeWith(updated)).isEqualTo(updated);
  }
}
