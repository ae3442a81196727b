package io.probekv.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSettingsTest {
  @ParameterizedTest
  @CsvSource({
    // Servers, CPUs, heap, given shards and loops, resolved shards and loops
    "3, 0-11, 2048, 0, 0, 6, 3",
    "3, 0-11, 2048, 6, 0, 6, 3",
    "3, 0-23, 2048, 0, 0, 12, 4",
    "3, 0-11, 2048, 9, 0, 9, 3",
    "3, 0-11, 2048, 1, 0, 1, 3",
    "3, 0-11, 2048, 0, 6, 6, 6",
    "3, 0-11, 512, 0, 0, 6, 3",
    "3, 0-5, 2048, 0, 0, 6, 1",
    "6, 0-23, 2048, 0, 0, 12, 3"
  })
  void defaultLoopsAndShardsFollowTheCpusPerServer(
      int serverCount,
      String cpuList,
      int heapMb,
      int shardCount,
      int loopCount,
      int expectedShardCount,
      int expectedLoopCount) {
    ClusterSettings resolved =
        new ClusterSettings(serverCount, shardCount, 7400, 0, cpuList, loopCount, heapMb, List.of())
            .resolveDefaults();

    assertThat(resolved.shardCount()).isEqualTo(expectedShardCount);
    assertThat(resolved.loopCount()).isEqualTo(expectedLoopCount);
  }
}
