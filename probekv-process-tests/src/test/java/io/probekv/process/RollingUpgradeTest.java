package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades three server processes to a {@link NextRelease}, under this release's client. */
@Timeout(300)
final class RollingUpgradeTest {
  private static final String CLASS_PATH_PROPERTY = "java.class.path";
  private static final String THIS_CLASS_PATH = System.getProperty(CLASS_PATH_PROPERTY);
  private static final int PAYMENTS_PER_STEP = 100;
  private static final List<Integer> SERVER_IDS = List.of(1, 2, 3);

  private String nextClassPath;
  private LocalCluster cluster;
  private PaymentLoad load;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    nextClassPath = new NextRelease(directory).getClassPath();
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 6));
    load = new PaymentLoad(cluster.getConnectString());
    load.waitForPayments(PAYMENTS_PER_STEP);
  }

  @AfterEach
  void stopCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void paymentsSurviveUpgradeRollbackAndFinalization() throws Exception {
    upgradeTwoServers();
    rollBackBothServers();
    for (int serverId : SERVER_IDS) {
      cluster.stopServer(serverId);
      startServer(serverId, nextClassPath);
    }
    finalizeUpgrade();
    restartAfterFinalization();
    load.auditAccounts();
    assertThat(readLogs()).doesNotContain("Exception", "unexpected error");
  }

  private void upgradeTwoServers() throws Exception {
    cluster.stopServer(1);
    startServer(1, nextClassPath);
    cluster.killServer(2);
    startServer(2, nextClassPath);
    // Server 3 reads the same messages and entries, and skips these components.
    waitForReceipts("Append.hint", "Batch.hint");
    assertThat(runThisCommand("upgrade", "finalize").assertExitCode(1).errors())
        .contains("servers [3]");
    runThisCommand("status").assertExitCode(0);
    assertThat(runNextApplication().assertExitCode(0).output()).contains("next=1");

    flushCheckpoints(1);
    cluster.killServer(1);
    startServer(1, nextClassPath);
    waitForReceipts("ShardMetadata.hint", "HardState.hint");
  }

  /** Both crash at once, so that every quorum needs what the next release has stored. */
  private void rollBackBothServers() throws IOException {
    cluster.killServer(1);
    cluster.killServer(2);
    cluster.startServer(1);
    startServer(2, THIS_CLASS_PATH);
  }

  private void finalizeUpgrade() throws Exception {
    assertThat(runNextApplication(NextRelease.REQUIRE_OPTION).assertExitCode(1).output())
        .contains("needs cluster version " + NextRelease.VERSION);
    assertThat(readLogs()).doesNotContain(".required", "TxnOptions.hint");

    runThisCommand("upgrade", "finalize").assertExitCode(0);

    assertThat(runNextApplication(NextRelease.REQUIRE_OPTION).assertExitCode(0).output())
        .contains("next=2", NextRelease.describeReceipt("Values.hint"));
    waitForReceipts("TxnOptions.hint", "TxnOptions.required", "Append.required", "Batch.required");
    runThisCommand("status").assertExitCode(0);
  }

  private void restartAfterFinalization() throws IOException {
    flushCheckpoints(3);
    cluster.killServer(3);
    assertThatThrownBy(() -> cluster.startServer(3))
        .hasMessageContaining("is too old for cluster version " + NextRelease.VERSION);
    startServer(3, nextClassPath);
    waitForReceipts("ShardMetadata.required");
    assertThat(Path.of(cluster.getServer(3).dataDir()))
        .isDirectoryNotContaining("glob:**/damaged-*");
  }

  /** Makes {@code serverId} flush its store by a split. It would otherwise take a minute. */
  private void flushCheckpoints(int serverId) throws IOException {
    List<Path> markers = listFlushMarkers(serverId);
    runThisCommand("split", "--shard=" + serverId).assertExitCode(0);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !markers.containsAll(listFlushMarkers(serverId)));
  }

  private List<Path> listFlushMarkers(int serverId) throws IOException {
    try (Stream<Path> paths = Files.list(Path.of(cluster.getServer(serverId).dataDir(), "state"))) {
      return paths.filter(path -> path.toString().contains("store-sequence-")).toList();
    }
  }

  private void startServer(int serverId, String classPath) throws IOException {
    // LocalCluster gives its servers this JVM's class path.
    System.setProperty(CLASS_PATH_PROPERTY, classPath);
    try {
      cluster.startServer(serverId);
    } finally {
      System.setProperty(CLASS_PATH_PROPERTY, THIS_CLASS_PATH);
    }
    cluster.waitUntilReady();
    load.waitForPayments(PAYMENTS_PER_STEP);
  }

  private void waitForReceipts(String... componentNames) {
    for (String name : componentNames) {
      await()
          .alias(name)
          .atMost(Duration.ofSeconds(60))
          .until(() -> readLogs().contains(NextRelease.describeReceipt(name)));
    }
  }

  private String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (int serverId : SERVER_IDS) {
      logs.append(Files.readString(Path.of(cluster.getServer(serverId).dataDir() + ".log")));
    }
    return logs.toString();
  }

  private CommandResult runThisCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--connect=" + cluster.getConnectString());
    return CommandResult.runCommand(command.toArray(String[]::new));
  }

  /** Runs an application with the next release's client. Its errors are part of the output. */
  private CommandResult runNextApplication(String... jvmOptions)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(jvmOptions));
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-cp", nextClassPath));
    command.addAll(List.of(NextRelease.APPLICATION_CLASS, cluster.getConnectString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new CommandResult(process.waitFor(), output, "");
  }
}
