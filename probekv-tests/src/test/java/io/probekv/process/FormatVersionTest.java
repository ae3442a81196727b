package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ServerConnection;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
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

  @Test
  void dataDirectoryOpensAndReplaysItsLog(@TempDir Path directory) throws IOException {
    ServerIdentity identity = extractDataDirectory(directory.resolve("server-1"));
    // The directory is bound to its advertised address, which a single server never connects to.
    ClusterSettings settings =
        ClusterSettings.createSmall(1, 2).withServerArguments("--advertise=127.0.0.1:22600");
    try (LocalCluster cluster = LocalCluster.start(directory, settings)) {
      assertExpectedEntries(cluster);
    } finally {
      Files.deleteIfExists(StorageSettings.resolveSyncCounterFile(identity));
    }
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

  private static ServerIdentity extractDataDirectory(Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURES.resolve("server.zip"));
        var paths = Files.walk(archive.getPath("/"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, Path.of(target.toString(), path.toString()));
      }
    }
    try (DataDirectory directory = DataDirectory.open(target)) {
      return directory.readIdentity();
    }
  }

  private static void assertExpectedEntries(LocalCluster cluster) {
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
          assertThat(entry.expiresAtMicros() != 0)
              .as("%s expires", key)
              .isEqualTo(key.startsWith("expiring"));
        }
        cursor = page.nextCursor();
      }
    }
    assertThat(values).isEqualTo(EXPECTED_VALUES);
  }
}
