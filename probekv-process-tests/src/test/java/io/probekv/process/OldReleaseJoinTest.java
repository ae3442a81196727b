package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** This release, with an empty disk, beside a cluster that a {@link NextRelease} has founded. */
@Timeout(120)
final class OldReleaseJoinTest {
  private static final String TOO_OLD = "is too old for cluster version " + NextRelease.VERSION;

  @TempDir Path directory;

  @Test
  void neitherSeedsNorInitAdmitAnOldRelease() throws Exception {
    try (LocalCluster cluster = startNextReleaseCluster()) {
      String firstAddress = cluster.getServer(1).address();
      LocalServer second = cluster.getServer(2);
      cluster.killServer(2);
      for (String address :
          List.of("127.0.0.1:" + LoopbackPorts.findFreeRange(3), second.address())) {
        try (ExtraServer server =
            startOldServer(second.zone(), address, "--seeds=" + firstAddress)) {
          assertThat(server.awaitExit()).contains(TOO_OLD);
        }
      }
      try (ExtraServer server = startOldServer(second.zone(), second.address(), "--no-balancing")) {
        server.awaitOutput("belongs to no cluster");
        CommandResult init =
            CommandResult.runCommand("init", "--connect=" + cluster.getConnectString());
        assertThat(init.assertExitCode(1).errors()).contains(second.address(), TOO_OLD);
      }
      assertThat(ServerReplies.fetchMap(List.of(firstAddress), ClientOptions.DEFAULT).servers())
          .hasSize(3);
      assertThat(directory.resolve("old/membership")).doesNotExist();
    }
  }

  private ExtraServer startOldServer(String zone, String address, String option) throws Exception {
    return new ExtraServer(
        directory.resolve("old"), "--zone=" + zone, "--listen=" + address, option);
  }

  private LocalCluster startNextReleaseCluster() throws Exception {
    // LocalCluster gives its servers this JVM's class path.
    String thisClassPath =
        System.setProperty("java.class.path", new NextRelease(directory).getClassPath());
    try {
      return LocalCluster.startTemporary(ClusterSettings.createSmall(3, 2));
    } finally {
      System.setProperty("java.class.path", thisClassPath);
    }
  }
}
