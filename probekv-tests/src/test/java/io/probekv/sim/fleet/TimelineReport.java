package io.probekv.sim.fleet;

import io.probekv.protocol.cluster.ShardInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints one line for each second of a {@link SimFleet}, and a summary of each step. */
final class TimelineReport {
  private static final int LISTED_MESSAGE_TYPES = 14;

  private final SimFleet fleet;
  private final List<FleetServer> targets;
  private final boolean listsMessages;
  private final boolean listsHotReplicas;
  private final long[] loopBusyMs;
  private final long[] packetBusyMs;
  private long termSum;
  private long stepStartTermSum;

  TimelineReport(
      SimFleet fleet, List<FleetServer> targets, boolean listsMessages, boolean listsHotReplicas) {
    this.fleet = fleet;
    this.targets = targets;
    termSum = fleet.sumTerms();
    stepStartTermSum = termSum;
    this.listsMessages = listsMessages;
    this.listsHotReplicas = listsHotReplicas;
    loopBusyMs = fleet.servers.stream().mapToLong(server -> server.machine.getBusyMs()).toArray();
    packetBusyMs =
        fleet.servers.stream().mapToLong(server -> server.machine.getPacketBusyMs()).toArray();
    System.out.println("Loop and packet utilization are of the median and the busiest server.");
    System.out.println("Then come the leadership changes, and the leaderships of the targets.");
    System.out.println(
        "second committed p50 ms p99 ms messages  loop % packet % queue ms changes targets  errors");
  }

  void printSecond(int second, ClientResults results) {
    String hotReplicas = listsHotReplicas ? describeHotReplicas() : "";
    long previousTermSum = termSum;
    termSum = fleet.sumTerms();
    int[] leadershipCounts = fleet.countLeaderships();
    Map<String, Long> messageCounts = new TreeMap<>();
    fleet.servers.forEach(server -> server.drainMessageCounts(messageCounts));
    System.out.printf(
        Locale.ROOT,
        "%6d %9d %6.0f %6.0f %8d %s  %s %8d %7d %7d  %s%n",
        second,
        results.getLatencies(ClientResults.PAYMENT).getTotalCount(),
        results.getPercentileMs(ClientResults.PAYMENT, 50),
        results.getPercentileMs(ClientResults.PAYMENT, 99),
        messageCounts.values().stream().mapToLong(Long::longValue).sum(),
        measureUtilization(loopBusyMs, Machine::getBusyMs),
        measureUtilization(packetBusyMs, Machine::getPacketBusyMs),
        fleet.servers.stream()
            .mapToLong(server -> server.machine.getPacketQueueMs())
            .max()
            .orElseThrow(),
        termSum - previousTermSum,
        targets.stream().mapToInt(target -> leadershipCounts[target.server.getId() - 1]).sum(),
        results.getCounts());
    System.out.print(hotReplicas);
    if (listsMessages) {
      System.out.println(
          messageCounts.entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(LISTED_MESSAGE_TYPES)
              .map(Object::toString)
              .collect(Collectors.joining(" ", "       ", "")));
    }
  }

  private String describeHotReplicas() {
    ShardInfo shard = fleet.findHottestShard();
    return shard.replicas().stream()
        .map(fleet::getServer)
        .filter(server -> server.server.isRunning())
        .map(this::describeServer)
        .collect(
            Collectors.joining(
                "; ", "       leader " + shard.leaderHint() + "; ", System.lineSeparator()));
  }

  private String describeServer(FleetServer server) {
    int serverId = server.server.getId();
    return String.format(
        Locale.ROOT,
        "server %d: %d%%, leads %d of %d",
        serverId,
        (server.machine.getBusyMs() - loopBusyMs[serverId - 1]) / 10,
        server.countLeaderships(),
        server.server.getStatuses().size());
  }

  void printStep(int rate, int seconds, ClientResults results) {
    System.out.printf(
        Locale.ROOT, "step of %d/s for %d s: %s%n", rate, seconds, results.getCounts());
    System.out.println(
        "  "
            + (termSum - stepStartTermSum)
            + " leadership changes; servers by leaderships "
            + Arrays.stream(fleet.countLeaderships())
                .boxed()
                .collect(
                    Collectors.groupingBy(count -> count, TreeMap::new, Collectors.counting())));
    stepStartTermSum = termSum;
    for (String name : results.getLatencyNames()) {
      System.out.printf(
          Locale.ROOT,
          "  %-21s %7d/s, p50 %.1f, p99 %.1f, p99.9 %.1f, slowest %.1f ms%n",
          name,
          results.getLatencies(name).getTotalCount() / seconds,
          results.getPercentileMs(name, 50),
          results.getPercentileMs(name, 99),
          results.getPercentileMs(name, 99.9),
          results.getPercentileMs(name, 100));
    }
  }

  /**
   * Returns the median and highest percentage of the last second, and updates {@code previousMs}.
   */
  private String measureUtilization(long[] previousMs, ToLongFunction<Machine> totalMs) {
    long[] percents =
        IntStream.range(0, previousMs.length)
            .mapToLong(
                index -> {
                  long busyMs =
                      totalMs.applyAsLong(fleet.servers.get(index).machine) - previousMs[index];
                  previousMs[index] += busyMs;
                  return busyMs / 10;
                })
            .sorted()
            .toArray();
    return String.format(
        Locale.ROOT, "%3d %3d", percents[percents.length / 2], percents[percents.length - 1]);
  }
}
