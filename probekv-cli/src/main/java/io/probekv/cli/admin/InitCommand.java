package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.status.ClusterReport;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv init}. */
@Command(
    name = "init",
    description =
        "Initialize a cluster on three or more running, empty servers, or on one --standalone server. List all of them in --connect. Safe to repeat.")
public final class InitCommand implements Callable<Integer> {
  private static final long POLL_INTERVAL_MS = 100;

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--shards",
      paramLabel = "M",
      description = "Number of shards. Default: 4 per server, and at least 12.")
  @Nullable Integer shardCount;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "S",
      description =
          "How long to wait for servers to listen, and then for leaders. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (shardCount != null) {
      OptionChecks.requireRange("--shards", shardCount, 1, ClusterMap.MAX_SHARDS);
    }
    OptionChecks.requireRange("--timeout-seconds", timeoutSeconds, 1, 3600);
    OptionChecks.requireRange(
        "--connect address count", connect.getAddresses().size(), 1, ClusterMap.MAX_SERVERS);
    ClusterMap map =
        ClusterInitializer.initializeCluster(
            connect.getAddresses(),
            shardCount == null ? 0 : shardCount,
            Duration.ofSeconds(timeoutSeconds),
            connect.createClientOptions());
    waitForLeaders();
    Map<String, Long> countsByZone =
        map.servers().stream()
            .collect(Collectors.groupingBy(ServerInfo::zone, TreeMap::new, Collectors.counting()));
    int zoneCount = countsByZone.size();
    System.out.printf(
        "Cluster %s was initialized with %d servers, %d zones and %d shards.%n",
        ClusterMap.formatClusterId(map.clusterId()),
        map.servers().size(),
        zoneCount,
        map.shards().size());
    if (map.servers().size() == 1) {
      System.out.println("A standalone server has no replicas, so take backups.");
    } else if (zoneCount < ClusterMap.REPLICATION_FACTOR) {
      System.out.println(
          "With fewer than 3 zones, the loss of one zone can make shards unavailable.");
    } else if (zoneCount > ClusterMap.REPLICATION_FACTOR) {
      System.out.println(
          "A shard uses only 3 zones. Check the servers in each zone for a mistyped --zone: "
              + countsByZone);
    }
    return 0;
  }

  /** A group is durable once it has had a leader. Until then, a restart of its members loses it. */
  private void waitForLeaders() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    for (String problem;
        (problem = findLeaderlessGroup()) != null;
        Thread.sleep(POLL_INTERVAL_MS)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the cluster exists, but does not serve after --timeout-seconds "
                + timeoutSeconds
                + ": "
                + problem);
      }
    }
  }

  private @Nullable String findLeaderlessGroup() {
    try {
      return ClusterReport.fetchReport(connect.getAddresses(), connect.createClientOptions())
          .shards()
          .stream()
          .filter(group -> group.leaderId() == 0)
          .map(group -> group.formatName() + ": " + String.join("; ", group.causes()))
          .findFirst()
          .orElse(null);
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
