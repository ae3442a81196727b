package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Documented timeouts and safe defaults that need only one server process. */
@Timeout(120)
final class SingleServerTest {
  private static LocalCluster cluster;
  private static ProbeKvClient client;

  @BeforeAll
  static void startServer() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            ClusterSettings.createSmall(1, 1).withServerArguments("--idle-timeout-ms=1000"));
    client = ProbeKvClient.connect(cluster.getConnectString());
  }

  @AfterAll
  static void stopServer() {
    client.close();
    cluster.close();
  }

  @Test
  void idleTransactionLosesItsLocksAndGetsTxnTimeout() {
    io.probekv.client.Transaction idle = client.beginTransaction();
    idle.putLong("idle", idle.getLongForUpdate("idle") + 100);
    client.write(List.of(new Write.Add(Key.of("idle"), 1, Write.NO_FLOOR)));
    assertThatThrownBy(idle::commit).hasMessageStartingWith("TXN_TIMEOUT");
    assertThat(client.getLong("idle")).isEqualTo(1);
  }

  @Test
  void idempotencyKeyCanBeReusedOnlyAfterItsRecordTtl() {
    TransactionOptions longTtl = TransactionOptions.DEFAULT.withRecordTtl(Duration.ofHours(1));
    client.runIdempotent(
        "request",
        TransactionOptions.DEFAULT.withRecordTtl(Duration.ofMillis(300)),
        txn -> "first");
    await().until(() -> client.get("request") == null);
    assertThat(client.<String>runIdempotent("request", longTtl, txn -> "second"))
        .isEqualTo("second");
    assertThat(client.<String>runIdempotent("request", longTtl, txn -> "third"))
        .isEqualTo("second");
  }

  @Test
  void backupIsPrivateAndOverwriteReplacesNoKey(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.backup");
    String connect = "--connect=" + cluster.getConnectString();
    Write increment = new Write.Add(Key.of("saved"), 1, Write.NO_FLOOR);
    client.write(List.of(increment));
    CommandResult.runCommand("backup", connect, file.toString()).assertExitCode(0);
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    client.write(List.of(increment, new Write.Add(Key.of("later"), 5, Write.NO_FLOOR)));
    CommandResult.runCommand("restore", connect, "--resume", file.toString()).assertExitCode(1);
    assertThat(List.of(client.getLong("saved"), client.getLong("later"))).containsExactly(2L, 5L);
  }

  @Test
  void publicAddressWithoutTlsNeedsInsecure(@TempDir Path directory) {
    CommandResult result =
        CommandResult.runCommand(
            "server",
            "--zone=a",
            "--listen=" + cluster.getServer(1).address().replace("127.0.0.1", "0.0.0.0"),
            "--data-dir=" + directory);
    assertThat(result.assertExitCode(2).errors()).contains("--insecure");
    assertThat(directory).isEmptyDirectory();
  }
}
