package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.probekv.backup.RestorableRange;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.common.Subcommands;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator finds a mistaken delete in the feed, and restores its prefix to just before it. */
@Timeout(180)
final class PointInTimeProcessTest {
  @TempDir Path directory;

  @Test
  void prefixIsRestoredToJustBeforeAMassDelete() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      String connect = "--connect=" + cluster.getConnectString();
      Path backupDirectory = directory.resolve("backup");
      assertThat(CommandResult.runCommand("changes", connect).assertExitCode(1).errors())
          .contains("probekv feed --retention");
      String cursor =
          CommandResult.runCommand("feed", connect, "--retention=1h")
              .assertExitCode(0)
              .output()
              .replaceAll("(?s).*Oldest cursor: (\\S+).*", "$1");
      client.write(List.of(createAdd("account:1", 5)));

      Process backup = startCommand("backup", connect, "--continuous", backupDirectory.toString());
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> RestorableRange.findInManifest(backupDirectory) != null);
        client.write(
            List.of(
                createAdd("account:1", 2),
                new Write.Put(Key.of("account:\"é\n"), new byte[] {-1}, 3_600_000)));
        client.write(List.of(new Write.Delete(Key.of("account:1"))));
        client.write(List.of(new Write.Delete(Key.of("account:\"é\n")), createAdd("other", 1)));
        backup.toHandle().destroy();
        assertThat(backup.inputReader().readLine()).contains("is restorable from");
      } finally {
        backup.destroyForcibly().waitFor();
      }

      List<JsonNode> commits =
          readCommitsAfterOutage(cluster, 4, "changes", connect, "--from=" + cursor);
      assertThat(commits.get(1).get("writes"))
          .extracting(JsonNode::toString)
          .containsExactlyInAnyOrder(
              "{\"op\":\"add\",\"key\":\"account:1\",\"delta\":2}",
              "{\"op\":\"put\",\"key\":\"account:\\\"é\\n\",\"value_base64\":\"/w==\",\"ttl_ms\":3600000}");
      long timestamp = commits.get(2).get("timestamp").asLong() - 1;
      String[] restore = {"restore", connect, backupDirectory.toString(), "--prefix=account:", ""};
      restore[4] = "--time=2020-01-01T00:00:00Z";
      assertThat(CommandResult.runCommand(restore).assertExitCode(1).errors())
          .contains("restorable from");
      restore[4] = "--time=" + FeedCursor.toInstant(timestamp);
      assertThat(CommandResult.runCommand(restore).assertExitCode(0).output())
          .contains("Restored 2 keys");
      assertThat(List.of(client.getLong("account:1"), client.getLong("other")))
          .containsExactly(7L, 1L);
    }
  }

  private static Write createAdd(String key, long delta) {
    return new Write.Add(Key.of(key), delta, Write.NO_FLOOR);
  }

  /** Starts the command while the only server is down. */
  private static List<JsonNode> readCommitsAfterOutage(
      LocalCluster cluster, int count, String... arguments) throws Exception {
    cluster.killServer(1);
    Process changes = startCommand(arguments);
    try {
      assertThat(
              changes
                  .errorReader()
                  .lines()
                  .anyMatch(line -> line.startsWith("Waiting for the cluster")))
          .isTrue();
      cluster.startServer(1);
      List<JsonNode> commits = new ArrayList<>();
      while (commits.size() < count) {
        JsonNode line = new ObjectMapper().readTree(changes.inputReader().readLine());
        if (line.get("type").asText().equals("commit")) {
          commits.add(line);
        }
      }
      return commits;
    } finally {
      changes.destroyForcibly().waitFor();
    }
  }

  private static Process startCommand(String... arguments) throws IOException {
    return Subcommands.createProcess(List.of("-Xmx128m"), arguments).start();
  }
}
