package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.cli.admin.ClusterInitializer;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code init} lists only some of the empty servers that have each other as seeds. */
@Timeout(180)
final class PartialInitTest {
  @TempDir Path directory;

  @TempDir(factory = SharedMemoryFactory.class)
  Path counterDirectory;

  @Test
  void initOfEachServerAloneFoundsOneCluster() throws IOException {
    int port = LoopbackPorts.findFreeRange(9);
    String first = "127.0.0.1:" + port;
    String second = "127.0.0.1:" + (port + 3);
    String third = "127.0.0.1:" + (port + 6);
    try (ExtraServer firstServer = startServer("a", first, second);
        ExtraServer secondServer = startServer("b", second, third);
        ExtraServer thirdServer = startServer("c", third, "localhost:" + port)) {
      for (ExtraServer server : List.of(firstServer, secondServer, thirdServer)) {
        server.awaitOutput("belongs to no cluster");
      }
      ClusterMap map = initializeServer(first);
      assertThat(map.servers()).map(ServerInfo::address).containsExactly(first, second, third);
      assertThat(initializeServer(third).clusterId()).isEqualTo(map.clusterId());
      assertThat(initializeServer(second).clusterId()).isEqualTo(map.clusterId());
    }
  }

  @Test
  void initRefusesToAddSeedsThatDoNotLeadToEachOther() throws IOException {
    int port = LoopbackPorts.findFreeRange(9);
    List<String> addresses =
        Stream.of(0, 3, 6).map(offset -> "127.0.0.1:" + (port + offset)).toList();
    try (ExtraServer first = startServer("a", addresses.get(0), addresses.get(0));
        ExtraServer second = startServer("b", addresses.get(1), addresses.get(1));
        ExtraServer third = startServer("c", addresses.get(2), String.join(",", addresses))) {
      for (ExtraServer server : List.of(first, second, third)) {
        server.awaitOutput("belongs to no cluster");
      }
      assertThatThrownBy(() -> initializeServer(addresses.get(2)))
          .hasMessageContaining("list all servers in --connect");

      assertThat(
              ClusterInitializer.initializeCluster(
                      addresses, 1, Duration.ofMinutes(1), ClientOptions.DEFAULT)
                  .servers())
          .map(ServerInfo::address)
          .isEqualTo(addresses);
    }
  }

  private ExtraServer startServer(String zone, String address, String seed) throws IOException {
    return new ExtraServer(
        directory.resolve(zone),
        "--zone=" + zone,
        "--listen=" + address,
        "--seeds=" + seed,
        "--sync-counter-dir=" + counterDirectory);
  }

  private static ClusterMap initializeServer(String address) throws IOException {
    return ClusterInitializer.initializeCluster(
        List.of(address), 1, Duration.ofMinutes(1), ClientOptions.DEFAULT);
  }
}
