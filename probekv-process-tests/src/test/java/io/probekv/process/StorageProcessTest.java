package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.server.storage.DataDirectory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageProcessTest {
  @Test
  void killedServerRejoinsWithoutAbsentPeerAndDamagedLogIsRebuiltFromPeers() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 3));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      Path dataDirectory = Path.of(cluster.getServer(1).dataDir());
      assertThatThrownBy(() -> DataDirectory.open(dataDirectory))
          .hasMessageContaining("in use by another process");
      advanceCounters(client, 1);
      cluster.killServer(3);
      advanceCounters(client, 2);

      // With server 3 down, only the sync counter lets server 1 vote again.
      cluster.killServer(1);
      cluster.startServer(1);
      advanceCounters(client, 3);

      // Server 2 now holds the only copy of the last two commits.
      cluster.killServers();
      Path segment = dataDirectory.resolve("state/log/0000000001.log");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[200] ^= 1;
      Files.write(segment, bytes);
      cluster.startServers();
      advanceCounters(client, 4);
      assertThat(dataDirectory.resolve("damaged-1")).isDirectory();
    }
  }

  /** Checks that every counter is {@code value - 1}, then sets it to {@code value}. */
  static void advanceCounters(ProbeKvClient client, long value) {
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      assertThat(client.getLong("counter:" + i)).isEqualTo(value - 1);
      writes.add(
          new Write.Put(
              Key.of("counter:" + i), Long.toString(value).getBytes(StandardCharsets.UTF_8), 0));
    }
    client.write(writes);
  }
}
