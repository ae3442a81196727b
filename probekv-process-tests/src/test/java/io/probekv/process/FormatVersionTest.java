package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/** Opens files of every stored format. The README beside them lists the commands. */
@Timeout(120)
final class FormatVersionTest {
  private static final Path FIXTURES = Path.of("src/test/resources");
  private static final Map<String, String> EXPECTED_VALUES =
      Map.of(
          "flushed",
          "a",
          "expiring-flushed",
          "b",
          "logged",
          "c",
          "expiring-logged",
          "d",
          "overwritten",
          "new",
          "counter",
          "42");

  /** The commits that each client of {@code loaded-server.zip} had been told of at the kill. */
  private static final int[] VERSION_1_COUNTS = {
    174, 166, 167, 169, 167, 169, 166, 154, 162, 181, 164, 164, 175, 155, 164, 170
  };

  private static final int[] VERSION_2_COUNTS = {
    348, 344, 351, 366, 347, 372, 336, 340, 342, 375, 350, 346, 344, 343, 346, 338
  };
  private static final int[] VERSION_3_COUNTS = {
    367, 356, 366, 357, 368, 362, 353, 353, 354, 369, 403, 364, 359, 355, 371, 358
  };

  /** Every run has the fixtures' server identities, which name their sync counters. */
  @TempDir(factory = SharedMemoryFactory.class)
  Path syncCounterDirectory;

  @Test
  void dataDirectoryOpensAndReplaysItsLog(@TempDir Path directory) throws IOException {
    checkDataDirectory(
        "format-v1/server.zip", 22600, directory, FormatVersionTest::assertExpectedEntries);
  }

  @Test
  void serverKilledUnderLoadKeepsEveryTransactionWhole(@TempDir Path directory) throws IOException {
    checkDataDirectory(
        "format-v1/loaded-server.zip",
        14100,
        directory,
        cluster -> {
          Map<String, String> values = scanValues(cluster);
          assertThat(values).isEqualTo(computeLoadResult(values, VERSION_1_COUNTS, "N"));
        });
  }

  @Test
  void version2KeepsTransactionsStripesAndRecords(@TempDir Path directory) throws IOException {
    checkDataDirectory(
        "format-v2/loaded-server.zip",
        14200,
        directory,
        cluster -> assertStripedLoadIsWhole(cluster, VERSION_2_COUNTS));
  }

  @Test
  void version3AlsoKeepsTheFeedRetention(@TempDir Path directory) throws IOException {
    checkDataDirectory(
        "format-v3/loaded-server.zip",
        14300,
        directory,
        cluster -> {
          assertStripedLoadIsWhole(cluster, VERSION_3_COUNTS);
          CommandResult status =
              CommandResult.runCommand("feed", "--connect", cluster.getConnectString());
          status.assertExitCode(0);
          assertThat(status.output()).contains("with a retention of 24h");
        });
  }

  @Test
  void backupIsRestored() throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2))) {
      CommandResult.runCommand(
              "restore",
              "--connect",
              cluster.getConnectString(),
              FIXTURES.resolve("format-v1/cluster.backup").toString())
          .assertExitCode(0);
      assertExpectedEntries(cluster);
    }
  }

  /**
   * Runs {@code check} after the upgrade, and again after a restart from what the upgrade wrote.
   */
  private void checkDataDirectory(
      String archiveName, int advertisedPort, Path directory, Consumer<LocalCluster> check)
      throws IOException {
    extractDataDirectory(archiveName, directory.resolve("server-1"));
    // The directory is bound to its advertised address, which a single server never connects to.
    ClusterSettings settings =
        ClusterSettings.createSmall(1, 2)
            .withServerArguments(
                "--advertise=127.0.0.1:" + advertisedPort,
                "--sync-counter-dir=" + syncCounterDirectory);
    for (int startCount = 0; startCount < 2; startCount++) {
      try (LocalCluster cluster = LocalCluster.start(directory, settings)) {
        check.accept(cluster);
      }
      assertThat(directory.resolve("server-1/identity.properties"))
          .content()
          .contains("format_version=3");
    }
  }

  private static void extractDataDirectory(String archiveName, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURES.resolve(archiveName));
        var paths = Files.walk(archive.getPath("/"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, Path.of(target.toString(), path.toString()));
      }
    }
  }

  /** Resends each client's last acknowledged command, which must not apply again. */
  private static void assertStripedLoadIsWhole(LocalCluster cluster, int[] acknowledgedCounts) {
    try (Jedis jedis = new Jedis(HostAndPort.from(cluster.getServer(1).respAddress()))) {
      for (int client = 0; client < acknowledgedCounts.length; client++) {
        String arguments =
            String.format(
                Locale.ROOT,
                "record:%1$d:%2$d EX 3000000000 ADD debit:%1$d -1 ADD credit:%1$d 1"
                    + " ADD expiring-count:%1$d 1 ADD fee 1 SET last:%1$d %2$d"
                    + " PSETEX expired:%1$d 1 x",
                client,
                acknowledgedCounts[client] - 1);
        assertThat(jedis.sendCommand(() -> SafeEncoder.encode("TXN.EXEC"), arguments.split(" ")))
            .isEqualTo(SafeEncoder.encode("OK"));
      }
    }
    Map<String, String> values = scanValues(cluster);
    Map<String, String> expected =
        computeLoadResult(values, acknowledgedCounts, ValueKind.RECORD.name());
    long commitCount = expected.keySet().stream().filter(key -> key.startsWith("record")).count();
    expected.put("fee", Long.toString(commitCount));
    assertThat(values).isEqualTo(expected);
  }

  /**
   * Returns the expected values. {@code values} shows whether each client's unacknowledged
   * transaction committed.
   */
  private static Map<String, String> computeLoadResult(
      Map<String, String> values, int[] acknowledgedCounts, String recordValue) {
    Map<String, String> expected = new HashMap<>();
    for (int client = 0; client < acknowledgedCounts.length; client++) {
      int count = Integer.parseInt(values.get("credit:" + client));
      assertThat(count - acknowledgedCounts[client]).isBetween(0, 1);
      expected.put("credit:" + client, Integer.toString(count));
      expected.put("debit:" + client, Integer.toString(-count));
      expected.put("expiring-count:" + client, Integer.toString(count));
      expected.put("last:" + client, Integer.toString(count - 1));
      for (int i = 0; i < count; i++) {
        expected.put("record:" + client + ":" + i, recordValue);
      }
    }
    return expected;
  }

  private static void assertExpectedEntries(LocalCluster cluster) {
    assertThat(scanValues(cluster)).isEqualTo(EXPECTED_VALUES);
  }

  /** Returns every key's value, or for a record with a kind, the name of that kind. */
  private static Map<String, String> scanValues(LocalCluster cluster) {
    Map<String, String> values = new HashMap<>();
    try (ServerConnection connection = ServerConnection.open(cluster.getServer(1).address())) {
      for (byte[] cursor = {}; cursor != null; ) {
        TxnOptions begin = cursor.length == 0 ? TxnOptions.READ_ONLY : null;
        TxnReply.Page page =
            connection.call(
                new TxnRequest.Scan(1, begin, Key.of(""), cursor, 100), TxnReply.Page.class);
        for (ScanEntry entry : page.entries()) {
          String key = entry.key().toString();
          boolean isTypedRecord = key.startsWith("record") && entry.kind() != ValueKind.UNTYPED;
          values.put(
              key,
              isTypedRecord
                  ? entry.kind().name()
                  : new String(entry.value(), StandardCharsets.UTF_8));
          assertThat(entry.ttlMs() != 0)
              .as("%s expires", key)
              .isEqualTo(key.startsWith("expiring") || key.startsWith("record"));
        }
        cursor = page.nextCursor();
      }
    }
    return values;
  }
}
