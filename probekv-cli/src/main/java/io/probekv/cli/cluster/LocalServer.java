package io.probekv.cli.cluster;

import java.nio.file.Path;
import java.util.List;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid the process that was last started for this server, or 0; it may have exited
 */
public record LocalServer(
    int id,
    String zone,
    long pid,
    String dataDir,
    String address,
    String respAddress,
    String httpAddress) {
  static LocalServer create(Path directory, int basePort, int id, long pid) {
    int port = basePort + ClusterSettings.PORTS_PER_SERVER * (id - 1);
    String host = "127.0.0.1:";
    return new LocalServer(
        id,
        List.of("a", "b", "c").get((id - 1) % 3),
        pid,
        directory.resolve("server-" + id).toString(),
        host + port,
        host + (port + 1),
        host + (port + 2));
  }

  int getPort() {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1));
  }

  Path getLogFile() {
    return Path.of(dataDir + ".log");
  }

  Path getBlockedPeersFile() {
    return Path.of(dataDir + ".blocked");
  }
}
