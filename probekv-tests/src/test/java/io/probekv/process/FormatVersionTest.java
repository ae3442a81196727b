package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ServerConnection;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens files that version 0.1.0 wrote. The README beside them lists the commands. */
@Timeout(120)
final class FormatVersionTest {
  private static final Path FIXTURES = Path.of("src/test/resources/format-v1");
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
  private static final int[] ACKNOWLEDGED_COUNTS = {
    174, 166, 167, 169, 167, 169, 166, 154, 162, 181, 164, 164, 175, 155, 164, 170
  };

  /** Every run has the fixtures' server identities, which name their sync counters. */
  @TempDir(factory = SharedMemoryFactory.class)
  Path syncCounterDirectory;

  @Test
  void dataDirectoryOpensAndReplaysItsLog(@TempDir Path directory) throws IOException {
    checkDataDirectory("server.zip", 22600, directory, FormatVersionTest::assertExpectedEntries);
  }

  @Test
  void serverKilledUnderLoadKeepsEveryTransactionWhole(@TempDir Path directory) throws IOException {
    checkDataDirectory(
        "loaded-server.zip",
        14100,
        directory,
        cluster -> {
          Map<String, String> values = scanValues(cluster);
          Map<String, String> expected = new HashMap<>();
          for (int client = 0; client < ACKNOWLEDGED_COUNTS.length; client++) {
            int count = Integer.parseInt(values.get("credit:" + client));
            assertThat(count - ACKNOWLEDGED_COUNTS[client]).isBetween(0, 1);
            expected.put("credit:" + client, Integer.toString(count));
            expected.put("debit:" + client, Integer.toString(-count));
            expected.put("expiring-count:" + client, Integer.toString(count));
            expected.put("last:" + client, Integer.toString(count - 1));
            for (int i = 0; i < count; i++) {
              expected.put("record:" + client + ":" + i, "N");
            }
          }
          assertThat(values).isEqualTo(expected);
        });
  }

  @Test
  void backupIsRestored() throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2))) {
      CommandResult.runCommand(
              "restore",
              "--connect",
              cluster.getConnectString(),
              FIXTURES.resolve("cluster.backup").toString())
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

  private static void assertExpectedEntries(LocalCluster cluster) {
    assertThat(scanValues(cluster)).isEqualTo(EXPECTED_VALUES);
  }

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
          values.put(key, new String(entry.value(), StandardCharsets.UTF_8));
          if (key.startsWith("record")) {
            assertThat(entry.kind()).isEqualTo(ValueKind.UNTYPED);
          }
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
