package io.probekv.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that starts a local cluster. */
public final class ClusterOptions {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Server processes, in zones a, b and c round-robin (default: 3).")
  int serverCount = 3;

  @Option(
      names = "--shards",
      paramLabel = "M",
      description = "Initial shards (default: up to two per event loop).")
  int shardCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "Use ports P to P + 10N; 0 selects a free range (default: 7400 for 'cluster start', otherwise 0).")
  @Nullable Integer basePort;

  @Option(
      names = "--zone-rtt-ms",
      paramLabel = "X",
      description = "Added round-trip time between zones (default: 0).")
  double zoneRttMs;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "CPUs that the servers share, such as 0-11 (default: all). Needs taskset.")
  String cpuList = "";

  @Option(
      names = "--loops",
      paramLabel = "N",
      description =
          "Event loops per server (default: three quarters of its share of the CPUs, 1 to 4).")
  int loopCount;

  @Option(
      names = "--heap-mb",
      paramLabel = "MIB",
      description =
          "Java heap per server (default: its share of a quarter of the memory, 256 to 2048).")
  int heapMb;

  @Option(
      names = "--server-option",
      paramLabel = "NAME=VALUE",
      description =
          "An option of 'probekv server' without its dashes, such as lock-timeout-ms=500. Repeatable.")
  List<String> serverOptions = new ArrayList<>();

  public ClusterSettings toSettings() {
    return toSettings(0);
  }

  ClusterSettings toSettings(int defaultBasePort) {
    return new ClusterSettings(
        serverCount,
        shardCount,
        Objects.requireNonNullElse(basePort, defaultBasePort),
        zoneRttMs,
        cpuList,
        loopCount,
        heapMb,
        serverOptions.stream().map(option -> "--" + option).toList());
  }
}
