package io.probekv.process;

import static io.probekv.process.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.client.ProbeKvClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster has either one {@code --standalone} server, or at least three others. */
@Timeout(180)
final class StandaloneTest {
  private final int basePort = LoopbackPorts.findFreeRange(9);
  private final List<String> addresses =
      Stream.of(0, 3, 6).map(offset -> "127.0.0.1:" + (basePort + offset)).toList();

  @TempDir Path directory;

  @TempDir(factory = SharedMemoryFactory.class)
  Path counterDirectory;

  @Test
  void initRefusesFewerThanThreeServersAndAStandaloneOneAmongThem() throws IOException {
    try (ExtraServer first = startServer(0);
        ExtraServer second = startServer(1)) {
      try (ExtraServer standalone = startServer(2, "--standalone")) {
        Stream.of(first, second, standalone)
            .forEach(server -> server.awaitOutput("belongs to no cluster"));
        assertThat(runInit(1).assertExitCode(2).errors()).contains("with --standalone");
        assertThat(runInit(2).assertExitCode(2).errors()).contains("at least 3 servers, not 2");
        assertThat(runInit(3).assertExitCode(2).errors())
            .contains(addresses.get(2), "without --standalone");
      }

      try (ExtraServer third = startServer(2)) {
        runInit(3).assertExitCode(0);
        third.awaitOutput("Running as server 3");
      }
    }
  }

  @Test
  void standaloneServerRefusesAJoinAndItsDataMovesByBackupAndRestore() throws Exception {
    String backupFile = directory.resolve("standalone.backup").toString();
    try (ExtraServer standalone = startServer(0, "--standalone")) {
      runInit(1).assertExitCode(0);
      standalone.awaitOutput("Running as server 1");
      assertThat(payOnce(addresses.get(0), "first")).isEqualTo("first");
      try (ExtraServer joiner = startServer(1, "--seeds=" + addresses.get(0))) {
        assertThat(joiner.awaitExit()).contains("cannot grow", "probekv backup");
      }
    }
    try (ExtraServer withoutOption = startServer(0)) {
      assertThat(withoutOption.awaitExit()).contains("add --standalone");
    }
    try (ExtraServer standalone = startServer(0, "--standalone")) {
      standalone.awaitOutput("Running as server 1");
      runCommand("backup", "--connect=" + addresses.get(0), backupFile).assertExitCode(0);
    }

    try (LocalCluster target = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 3));
        ProbeKvClient client = ProbeKvClient.connect(target.getConnectString())) {
      runCommand("restore", "--connect=" + target.getConnectString(), backupFile).assertExitCode(0);
      target.killServer(1);
      assertThat(payOnce(target.getServer(2).address(), "repeat")).isEqualTo("first");
      assertThat(client.getLong("balance")).isEqualTo(500);
    }
  }

  @Test
  void contradictoryOptionsCreateNoDirectory() {
    Path unused = directory.resolve("unused");
    assertThat(
            runCommand(
                    "server",
                    "--standalone",
                    "--zone=a",
                    "--listen=" + addresses.get(0),
                    "--seeds=" + addresses.get(1),
                    "--data-dir=" + unused)
                .assertExitCode(2)
                .errors())
        .contains("remove one of the two options");
    assertThat(
            runCommand("cluster", "start", "--servers=2", "--base-port=0", "--dir=" + unused)
                .assertExitCode(2)
                .errors())
        .contains("at least 3");
    assertThat(unused).doesNotExist();
  }

  private static String payOnce(String address, String result) {
    try (ProbeKvClient client = ProbeKvClient.connect(address)) {
      return client.runIdempotent(
          "payment",
          txn -> {
            txn.add("balance", 500);
            return result;
          });
    }
  }

  private CommandResult runInit(int serverCount) {
    return runCommand(
        "init", "--shards=2", "--connect=" + String.join(",", addresses.subList(0, serverCount)));
  }

  private ExtraServer startServer(int index, String... options) throws IOException {
    return new ExtraServer(
        directory.resolve("server-" + index),
        Stream.concat(
                Stream.of(
                    "--zone=zone" + index,
                    "--listen=" + addresses.get(index),
                    "--sync-counter-dir=" + counterDirectory),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
