package io.probekv.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv cluster start} and {@code probekv cluster stop}. */
@Command(name = "cluster", description = "Start or stop a cluster of processes on this machine.")
public final class ClusterCommand {
  private static final int DEFAULT_BASE_PORT = 7400;

  @Command(
      name = "start",
      description =
          "Start detached servers on loopback and wait until every shard has a leader. An existing directory keeps its saved settings.")
  void startCluster(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "Directory for data, logs and cluster.json.")
          Path directory,
      @Option(
              names = "--server",
              paramLabel = "ID",
              description =
                  "Start only this server of an existing cluster, and return once it listens.")
          @Nullable Integer serverId,
      @Mixin ClusterOptions options)
      throws IOException {
    if (serverId != null) {
      LocalCluster cluster = LocalCluster.open(directory);
      cluster.startServer(serverId);
      printServer(cluster.getServer(serverId));
      return;
    }
    ClusterSettings settings = options.toSettings(DEFAULT_BASE_PORT);
    if (LocalCluster.existsIn(directory)) {
      System.out.println(
          "Using the settings saved in "
              + directory.resolve(ClusterFile.NAME)
              + "; --servers and all other options are ignored");
    }
    LocalCluster cluster = LocalCluster.openOrCreateDetached(directory, settings);
    cluster.startServers();
    cluster.getServers().forEach(ClusterCommand::printServer);
    System.out.println("Ready. Try: probekv status --connect " + cluster.getServer(1).address());
  }

  @Command(name = "stop", description = "Stop the servers. Their data stays.")
  void stopCluster(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "The directory given to 'cluster start'.")
          Path directory)
      throws IOException {
    LocalCluster.open(directory).stopServers();
    System.out.println("Stopped. The data stays in " + directory);
  }

  private static void printServer(LocalServer server) {
    System.out.printf(
        "server %d  zone %s  pid %d  address %s  RESP %s  HTTP %s%n",
        server.id(),
        server.zone(),
        server.pid(),
        server.address(),
        server.respAddress(),
        server.httpAddress());
  }
}
