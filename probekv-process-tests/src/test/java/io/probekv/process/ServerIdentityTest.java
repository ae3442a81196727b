package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.cli.status.ClusterReport;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Duplicate, foreign and wiped server processes. */
@Timeout(180)
final class ServerIdentityTest {
  private static final List<Key> COUNTERS =
      IntStream.range(0, 60).mapToObj(i -> Key.of("counter:" + i)).toList();

  @TempDir Path directory;

  @TempDir(factory = SharedMemoryFactory.class)
  Path otherCounters;

  private LocalCluster cluster;
  private LocalServer third;
  private String spareAddress;

  @BeforeEach
  void startCluster() throws IOException {
    // With one loop, a duplicate takes over all links although it cannot be dialed.
    cluster = LocalCluster.startTemporary(new ClusterSettings(3, 2, 0, 0, "", 1, 256, List.of()));
    third = cluster.getServer(3);
    spareAddress = "127.0.0.1:" + LoopbackPorts.findFreeRange(3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void duplicateIsRefusedOrElseFencesTheOriginal() throws Exception {
    try (ExtraServer duplicate = startDuplicate("beside-a-live-server", otherCounters)) {
      assertThat(duplicate.awaitExit()).contains("another server process answers at --advertise");
    }
    cluster.pauseServer(3);
    try (ExtraServer duplicate = startDuplicate("on-the-same-machine", Path.of("/dev/shm"))) {
      assertThat(duplicate.awaitExit()).contains("already runs as server 3");
    }
    try (ExtraServer duplicate = startDuplicate("on-another-machine", otherCounters)) {
      for (int groupId = 0; groupId <= 2; groupId++) {
        duplicate.awaitOutput("has recovered group " + groupId);
      }
      cluster.killServer(2);
      incrementCounters(cluster.getServer(1).address());
      cluster.killServer(1);
    }
    cluster.resumeServer(3);
    cluster.startServer(2);
    await().atMost(Duration.ofSeconds(60)).until(() -> !cluster.isRunning(3));
    assertThat(Path.of(third.dataDir() + ".log"))
        .content()
        .contains("another process has replaced this one as server 3");
    cluster.startServers();
    assertCounters(1);

    cluster.pauseServer(3);
    try (ExtraServer duplicate = startDuplicate("beside-a-paused-server", otherCounters)) {
      duplicate.awaitOutput("has recovered group 1");
      cluster.resumeServer(3);
      await().atMost(Duration.ofSeconds(60)).until(() -> !cluster.isRunning(3));
      assertCounters(1);
    }
  }

  @Test
  void duplicateOfAServerWithoutReplicasExitsOnceTheOriginalAnswers() throws Exception {
    cluster.close();
    cluster = LocalCluster.startTemporary(new ClusterSettings(4, 1, 0, 0, "", 1, 256, List.of()));
    spareAddress = "127.0.0.1:" + LoopbackPorts.findFreeRange(3);
    LocalServer drained = cluster.getServer(4);
    runCommand("drain", "--server=4").assertExitCode(0);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> IntStream.rangeClosed(1, 3).noneMatch(id -> hasReplicaInMapOf(id, 4)));
    cluster.pauseServer(4);
    try (ExtraServer duplicate = startDuplicate(drained, "without-replicas", otherCounters)) {
      duplicate.awaitOutput("Running as server 4");
      cluster.resumeServer(4);
      assertThat(duplicate.awaitExit()).contains("another process runs as server 4");
    }
    incrementCounters(drained.address());
    assertThat(cluster.isRunning(4)).isTrue();
  }

  private boolean hasReplicaInMapOf(int mapServerId, int serverId) {
    return ClusterDiscovery.fetchMap(
            List.of(cluster.getServer(mapServerId).address()), ConnectionOptions.DEFAULT)
        .listGroups()
        .stream()
        .anyMatch(group -> group.hasMember(serverId));
  }

  @Test
  void serversOfOtherClustersAndZonesAreKeptOut() throws Exception {
    try (ExtraServer mistyped =
        new ExtraServer(
            directory.resolve("mistyped"),
            "--zone=aa",
            "--listen=" + spareAddress,
            "--seeds=" + cluster.getConnectString())) {
      assertThat(mistyped.awaitExit())
          .contains("--zone aa is none of the cluster's zones [a, b, c]");
    }
    cluster.killServer(3);
    String seeds =
        third.address()
            + ","
            + cluster.getServer(1).address()
            + ","
            + cluster.getServer(2).address();
    try (ExtraServer foreign =
        new ExtraServer(
            directory.resolve("foreign"),
            "--standalone",
            "--zone=c",
            "--listen=" + third.address(),
            "--sync-counter-dir=" + otherCounters)) {
      CommandResult.runCommand("init", "--shards=1", "--connect=" + third.address())
          .assertExitCode(0);
      foreign.awaitOutput("Running as server 1");
      CommandResult.runCommand("status", "--check", "--connect=" + seeds).assertExitCode(1);
      ClusterReport report =
          ClusterReport.fetchReport(List.of(seeds.split(",", -1)), ClientOptions.DEFAULT);
      assertThat(report.servers().get(2).problem())
          .contains("belongs to cluster", "not " + report.clusterId());
      incrementCounters(seeds);
      try (ExtraServer joining =
          new ExtraServer(
              directory.resolve("joining"),
              "--zone=d",
              "--new-zone",
              "--listen=" + spareAddress,
              "--seeds=" + seeds,
              "--sync-counter-dir=" + otherCounters)) {
        joining.awaitOutput("Running as server 4 of cluster " + report.clusterId());
      }
    }
    cluster.startServer(3);
    assertCounters(1);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> runCommand("status", "--check-shards").exitCode() == 0);
    runCommand("status", "--check").assertExitCode(1);
  }

  @Test
  void twoWipedServersNeitherFoundAClusterNorResumeUntilTheLossIsAccepted() throws Exception {
    incrementCounters(cluster.getConnectString());
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> runCommand("status", "--check").exitCode() == 0);
    cluster.killServers();
    for (int serverId : List.of(2, 3)) {
      cluster.wipeServer(serverId);
      cluster.startServer(serverId);
    }
    assertThat(
            CommandResult.runCommand("init", "--timeout-seconds=1", "--connect=" + third.address())
                .assertExitCode(1)
                .errors())
        .contains(cluster.getServer(1).address(), "may belong to an existing cluster");

    cluster.startServer(1);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> runCommand("accept-loss").output(), output -> output.contains("--shards 0,1,2"));
    assertThat(runCommand("accept-loss").assertExitCode(1).output())
        .contains("shard 1 (slots 0-32767): servers [2, 3] have lost their disks");
    runCommand("status", "--check-shards").assertExitCode(1);
    assertThat(runCommand("trust-disk", "--server=3").assertExitCode(1).errors())
        .contains("is empty or old");
    String listing = runCommand("accept-loss", "--shards=0,1,2").assertExitCode(1).output();
    String lossIds = "--loss-ids=" + listing.replaceAll("(?s).*--loss-ids (\\S+) .*", "$1");
    runCommand("accept-loss", "--shards=0,1,2", lossIds).assertExitCode(1);
    runCommand("accept-loss", "--shards=0,1,2", lossIds, "--lost-machines-are-off")
        .assertExitCode(0);
    cluster.waitUntilReady();
    assertCounters(1, ClientOptions.DEFAULT.withMinClusterEpoch(1));
    assertThatThrownBy(() -> assertCounters(1, ClientOptions.DEFAULT.withMinClusterEpoch(2)))
        .hasMessageContaining("expected at least epoch 2");
  }

  private ExtraServer startDuplicate(String name, Path counterDirectory) throws IOException {
    return startDuplicate(third, name, counterDirectory);
  }

  private ExtraServer startDuplicate(LocalServer original, String name, Path counterDirectory)
      throws IOException {
    return new ExtraServer(
        directory.resolve(name),
        "--zone=" + original.zone(),
        "--listen=" + spareAddress,
        "--advertise=" + original.address(),
        "--seeds=" + cluster.getConnectString(),
        "--sync-counter-dir=" + counterDirectory);
  }

  private CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(
        (String.join(" ", arguments) + " --connect=" + cluster.getConnectString()).split(" ", -1));
  }

  private static void incrementCounters(String seeds) {
    try (ProbeKvClient client = ProbeKvClient.connect(seeds)) {
      client.runIdempotent(
          "increment",
          txn -> {
            COUNTERS.forEach(key -> txn.add(key, 1));
            return null;
          });
    }
  }

  private void assertCounters(long expected) {
    assertCounters(expected, ClientOptions.DEFAULT);
  }

  private void assertCounters(long expected, ClientOptions options) {
    try (ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString(), options)) {
      assertThat(client.getAll(COUNTERS))
          .allSatisfy(value -> assertThat(Decimals.parseLong(value)).hasValue(expected));
    }
  }
}
