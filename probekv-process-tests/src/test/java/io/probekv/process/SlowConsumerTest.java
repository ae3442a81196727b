package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ScanEntry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A scan's consumer may be slower than the server's idle timeout. */
@Timeout(120)
final class SlowConsumerTest {
  private static final long PAUSE_MS = 4000;

  @Test
  void scanAndBackupOutlastAPauseOfTheirConsumers() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                ClusterSettings.createSmall(1, 2).withServerArguments("--idle-timeout-ms=2500"));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      byte[] value = new byte[200];
      Random random = new Random(1);
      client.runTransactionWithoutResult(
          txn ->
              IntStream.range(0, 2500)
                  .forEach(
                      index -> {
                        random.nextBytes(value);
                        txn.put("{queue}:" + index, value.clone());
                      }));
      Process backup =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx128m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  "io.probekv.cli.Main",
                  "backup",
                  "--connect=" + cluster.getConnectString(),
                  "-")
              .start();
      try (Transaction txn = client.beginTransaction(TransactionOptions.READ_ONLY)) {
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> backup.getInputStream().available() > 10_000);
        List<ScanEntry> entries = new ArrayList<>();

        txn.scan(
            "{queue}:",
            entry -> {
              if (entries.isEmpty()) {
                await().pollDelay(Duration.ofMillis(PAUSE_MS)).until(() -> true);
              }
              entries.add(entry);
            });
        txn.commit();

        assertThat(entries).hasSize(2500);
        assertThat(backup.getInputStream().readAllBytes().length).isGreaterThan(2500 * 200);
        String errors = new String(backup.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(backup.waitFor()).as(errors).isZero();
      } finally {
        backup.destroyForcibly();
      }
    }
  }
}
