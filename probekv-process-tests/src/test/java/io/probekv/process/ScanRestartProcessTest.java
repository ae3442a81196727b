package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class ScanRestartProcessTest {
  @Test
  void deliversOneSnapshotThroughARestartOfTheOnlyServer() throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString());
        Transaction transaction = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      List<Key> keys = IntStream.range(0, 6000).mapToObj(i -> Key.of("key:" + i)).sorted().toList();
      client.write(keys.stream().map(key -> new Write.Put(key, new byte[1], 0)).toList());
      List<Key> scanned = new ArrayList<>();

      transaction.scan(
          "key:",
          entry -> {
            scanned.add(entry.key());
            if (scanned.size() == 1500) {
              client.write(keys.stream().map(Write.Delete::new).toList());
              restartServer(cluster);
            }
          });
      transaction.commit();

      assertThat(scanned).isEqualTo(keys);
    }
  }

  private static void restartServer(LocalCluster cluster) {
    try {
      cluster.killServer(1);
      cluster.startServer(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
