package io.probekv.cli.status;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.protocol.Printable;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardSize;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv status}. */
@Command(
    name = "status",
    description = "Show servers, unhealthy shards with their causes, and the hottest keys.")
public final class StatusCommand implements Callable<Integer> {
  private static final String SERVER_ROW = "%-6s  %-8s  %-22s  %-8s  %8s  %7s  %12s  %s";
  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(names = "--json", description = "Print one JSON object, which lists every shard.")
  boolean isJson;

  @Option(names = "--all", description = "List healthy shards too, with their sizes.")
  boolean listsAllShards;

  @Option(names = "--check", description = "Exit with code 1 unless the cluster is healthy.")
  boolean checksHealth;

  @Option(
      names = "--check-shards",
      description =
          "Exit with code 1 unless every shard is healthy and no server is still starting, whatever servers are down.")
  boolean checksShards;

  @Override
  public Integer call() throws IOException {
    ClusterReport report =
        ClusterReport.fetchReport(connect.getAddresses(), connect.createClientOptions());
    if (isJson) {
      JsonOutput.printValue(report);
    } else {
      printServers(report);
      printShards(report);
      printLongBlockers(report);
      printHotKeys(report);
    }
    boolean areShardsHealthy =
        report.shards().stream().allMatch(ShardHealth::isHealthy)
            && report.servers().stream().noneMatch(ClusterReport.ServerRow::starting);
    return (checksHealth && !report.healthy()) || (checksShards && !areShardsHealthy) ? 1 : 0;
  }

  private static void printServers(ClusterReport report) {
    printLine(
        "Cluster %s is %s: %d of %d servers up, %d of %d shards available",
        report.clusterId(),
        report.healthy() ? "healthy" : "NOT healthy",
        report.servers().stream().filter(ClusterReport.ServerRow::up).count(),
        report.servers().size(),
        report.shards().stream()
            .filter(shard -> shard.id() != ClusterMap.PLACEMENT_GROUP_ID)
            .filter(shard -> shard.state() != ShardHealth.State.UNAVAILABLE)
            .count(),
        report.shards().size() - 1);
    printTotalSize(report);
    printLine("%s", report.describeVersions());
    if (report.clusterEpoch() > 0) {
      printLine("Cluster epoch %d, started by 'probekv accept-loss'", report.clusterEpoch());
    }
    report.warnings().forEach(warning -> printLine("Warning: %s", warning));
    System.out.println();
    printLine(
        SERVER_ROW,
        "SERVER",
        "ZONE",
        "ADDRESS",
        "STATE",
        "REPLICAS",
        "LEADERS",
        "TRANSACTIONS",
        "");
    for (ClusterReport.ServerRow server : report.servers()) {
      printLine(
          SERVER_ROW,
          server.id(),
          server.zone(),
          server.address(),
          server.up() ? server.state() : "DOWN",
          server.replicaCount(),
          server.leaderCount(),
          server.openTransactionCount(),
          server.problem().isEmpty() ? server.warning() : server.problem());
    }
  }

  private static void printTotalSize(ClusterReport report) {
    List<ShardSize> sizes =
        report.shards().stream().map(ShardHealth::size).filter(Objects::nonNull).toList();
    if (!sizes.isEmpty()) {
      ShardSize total =
          new ShardSize(
              sizes.stream().mapToLong(ShardSize::keyCount).sum(),
              sizes.stream().mapToLong(ShardSize::sizeBytes).sum(),
              sizes.stream().anyMatch(ShardSize::isEstimated));
      printLine(
          "Data in %d of %d shards: %s%s",
          sizes.size(),
          report.shards().size() - 1,
          formatSize(total),
          sizes.size() < report.shards().size() - 1
              ? "; the others have no leader, or one that has not measured them yet"
              : "");
    }
  }

  private static String formatSize(ShardSize size) {
    return String.format(
        Locale.ROOT,
        "%s%,d keys, %,.1f MiB",
        size.isEstimated() ? "about " : "",
        size.keyCount(),
        size.sizeBytes() / (double) (1 << 20));
  }

  private void printShards(ClusterReport report) {
    List<ShardHealth> shards =
        report.shards().stream().filter(shard -> listsAllShards || !shard.isHealthy()).toList();
    if (!shards.isEmpty()) {
      System.out.println();
    }
    for (ShardHealth shard : shards) {
      printLine(
          "%-30s  %-11s  leader %s of %s  %s%s",
          shard.formatName(),
          shard.state(),
          shard.leaderId() == 0 ? "-" : shard.leaderId(),
          shard.replicas(),
          shard.size() == null ? "" : formatSize(shard.size()) + "  ",
          String.join("; ", shard.causes()));
      if (shard.remedy() != null) {
        printLine("  Remedy: %s", shard.remedy());
      }
    }
  }

  private static void printLongBlockers(ClusterReport report) {
    if (!report.longBlockers().isEmpty()) {
      System.out.println();
    }
    for (ClusterReport.BlockerRow blocker : report.longBlockers()) {
      printLine(
          "Transaction %s%s is %d s old and blocks %d on %s; see 'probekv transactions' and 'probekv kill'",
          blocker.id(),
          blocker.label().isEmpty() ? "" : " (" + blocker.label() + ")",
          blocker.ageMs() / 1000,
          blocker.waiterCount(),
          blocker.key());
    }
  }

  private static void printHotKeys(ClusterReport report) {
    if (!report.hotKeys().isEmpty()) {
      System.out.printf("%nREQUESTS/S  SHARD  HOTTEST KEYS%n");
    }
    report
        .hotKeys()
        .forEach(hot -> printLine("%10d  %5d  %s", hot.requestsPerS(), hot.shardId(), hot.key()));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void printLine(String format, Object... arguments) {
    System.out.println(Printable.escapeText(String.format(format, arguments)).stripTrailing());
  }
}
