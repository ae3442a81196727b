package io.probekv.cli.cluster;

import static io.probekv.server.command.OptionChecks.requireRange;

import com.sun.management.OperatingSystemMXBean;
import io.probekv.client.ClientOptions;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The settings of a local cluster, saved in its directory. Where 0 is allowed, it selects a value
 * for this machine.
 *
 * @param shardCount the initial number of shards, or 0 for up to two per event loop
 * @param basePort the port of server 1, or 0 for any free range; each server takes 10 ports
 * @param cpuList the CPUs that all servers share, in {@code taskset} syntax, or empty for all
 * @param loopCount event loops per server, or 0
 * @param heapMb Java heap per server, or 0
 * @param serverArguments additional arguments of {@code probekv server}
 */
public record ClusterSettings(
    int serverCount,
    int shardCount,
    int basePort,
    double zoneRttMs,
    String cpuList,
    int loopCount,
    int heapMb,
    List<String> serverArguments) {
  static final int PORTS_PER_SERVER = 10;

  /**
   * With fewer loops each leads two shards, so that a failure adds half to every loop instead of
   * doubling some. With more, the further shards and stripes cost more than that saves.
   */
  private static final int MIN_LOOPS_FOR_ONE_SHARD_EACH = 3;

  static final int MAX_DEFAULT_HEAP_MB = 2048;

  public ClusterSettings {
    requireRange("--servers", serverCount, 1, 200);
    requireRange("--shards", shardCount, 0, 4096);
    requireRange("--base-port", basePort, 0, 65_535 - PORTS_PER_SERVER * serverCount);
    requireRange("--zone-rtt-ms", zoneRttMs, 0, 1000);
    requireRange("--loops", loopCount, 0, 64);
    if (heapMb != 0) {
      requireRange("--heap-mb", heapMb, 128, 1 << 20);
    }
    if (!cpuList.matches("(\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*)?")) {
      throw new IllegalArgumentException("--cpus '" + cpuList + "' is not a list such as 0-3,8");
    }
    serverArguments = List.copyOf(serverArguments);
  }

  /**
   * Returns settings for a small cluster, as tests use: free ports, and two loops and a 512 MiB
   * heap per server.
   */
  public static ClusterSettings createSmall(int serverCount, int shardCount) {
    return new ClusterSettings(serverCount, shardCount, 0, 0, "", 2, 512, List.of());
  }

  public ClusterSettings withServerArguments(String... arguments) {
    return new ClusterSettings(
        serverCount,
        shardCount,
        basePort,
        zoneRttMs,
        cpuList,
        loopCount,
        heapMb,
        List.of(arguments));
  }

  /** Replaces every 0 with its value for this machine. */
  ClusterSettings resolveDefaults() {
    int loops = loopCount != 0 ? loopCount : Math.max(1, Math.min(4, getCpusPerServer() * 3 / 4));
    // A third leader on four CPUs costs more than it adds; see
    // journal/decisions/loops-and-shards.md.
    int shardsPerServer =
        loops >= MIN_LOOPS_FOR_ONE_SHARD_EACH
            ? Math.min(loops, Math.max(2, getCpusPerServer() / 2))
            : 2 * loops;
    long memoryMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return new ClusterSettings(
        serverCount,
        shardCount != 0 ? shardCount : shardsPerServer * serverCount,
        basePort != 0 ? basePort : LoopbackPorts.findFreeRange(PORTS_PER_SERVER * serverCount),
        zoneRttMs,
        cpuList,
        loops,
        heapMb != 0
            ? heapMb
            : (int) Math.max(256, Math.min(MAX_DEFAULT_HEAP_MB, memoryMb / 4 / serverCount)),
        serverArguments);
  }

  /** Returns options that authenticate with the credentials of the servers, if they use TLS. */
  public ClientOptions createClientOptions() {
    String prefix = "--tls-dir=";
    return serverArguments.stream()
        .filter(argument -> argument.startsWith(prefix))
        .map(
            argument ->
                ClientOptions.DEFAULT.withCredentials(Path.of(argument.substring(prefix.length()))))
        .findFirst()
        .orElse(ClientOptions.DEFAULT);
  }

  int getCpusPerServer() {
    int cpuCount =
        cpuList.isEmpty()
            ? Runtime.getRuntime().availableProcessors()
            : Arrays.stream(cpuList.split(",")).mapToInt(ClusterSettings::countCpus).sum();
    return Math.max(1, cpuCount / serverCount);
  }

  private static int countCpus(String range) {
    String[] bounds = range.split("-", -1);
    return Integer.parseInt(bounds[bounds.length - 1]) - Integer.parseInt(bounds[0]) + 1;
  }
}
