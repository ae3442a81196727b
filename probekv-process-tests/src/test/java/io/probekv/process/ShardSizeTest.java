package io.probekv.process;

import static io.probekv.process.CommandResult.captureOutput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class ShardSizeTest {
  private static final int KEY_COUNT = 1200;
  private static final int SPLIT_SLOT = Key.SLOT_COUNT / 4;

  @Test
  void statusAndMetricsShowTheKeysOfEachShardAfterASplit() throws Exception {
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> "key:" + index).toList();
    long lowerCount = keys.stream().filter(key -> Key.of(key).getSlot() < SPLIT_SLOT).count();
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 1));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      String connect = "--connect=" + cluster.getConnectString();
      client.runTransactionWithoutResult(txn -> keys.forEach(key -> txn.putLong(key, 1)));
      CommandResult.runCommand("split", "--slot=" + SPLIT_SLOT, connect).assertExitCode(0);

      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(
                          new ObjectMapper()
                              .readTree(captureOutput("status", "--json", connect))
                              .findValuesAsText("key_count"))
                      .containsExactly("" + lowerCount, "" + (KEY_COUNT - lowerCount)));

      assertThat(captureOutput("status", "--all", connect))
          .contains("Data in 2 of 2 shards: 1,200 keys", "]  " + lowerCount + " keys");
      assertThat(fetchMetrics(cluster.getServer(1).httpAddress()))
          .contains(
              "probekv_shard_keys{shard=\"1\"} " + lowerCount + ".0",
              "probekv_shard_keys{shard=\"2\"} " + (KEY_COUNT - lowerCount) + ".0")
          .containsPattern("probekv_shard_size_bytes\\{shard=\"2\"} [1-9]");
    }
  }

  private static String fetchMetrics(String address) throws IOException {
    try (InputStream input = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
