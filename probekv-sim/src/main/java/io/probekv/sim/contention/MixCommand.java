package io.probekv.sim.contention;

import io.probekv.protocol.ErrorCode;
import io.probekv.sim.FixedCostCpu;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.contention.TransactionMix.Plan;
import io.probekv.sim.load.PoissonArrivals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate deadlocks mix}. */
@Command(
    name = "mix",
    description = "Print each second of an open-loop mix of contending transactions.")
public final class MixCommand implements Runnable {
  /** The transactions that ended in one second. */
  static final class Second {
    final int offeredRate;
    final LongArrayList smallLatenciesMicros = new LongArrayList();
    final LongArrayList largeLatenciesMicros = new LongArrayList();
    final Map<ErrorCode, Integer> abortCounts = new EnumMap<>(ErrorCode.class);
    int failureCount;

    Second(int offeredRate) {
      this.offeredRate = offeredRate;
    }

    int getCommitCount() {
      return smallLatenciesMicros.size() + largeLatenciesMicros.size();
    }

    /** Returns a percentile of the small transactions' latencies. */
    long getPercentileMs(int percent) {
      long[] sorted = smallLatenciesMicros.longStream().sorted().toArray();
      return sorted.length == 0 ? 0 : sorted[sorted.length * percent / 100] / 1000;
    }

    @Override
    public String toString() {
      return "%7d %9d %6d %6d %6d %5d %6d  %s"
          .formatted(
              offeredRate,
              getCommitCount(),
              getPercentileMs(50),
              getPercentileMs(99),
              failureCount,
              largeLatenciesMicros.size(),
              largeLatenciesMicros.longStream().max().orElse(0) / 1000,
              abortCounts);
    }
  }

  private static final double MEAN_STEAL_MICROS = 5000;

  @Mixin TransactionMix mix = new TransactionMix();

  @Option(names = "--servers")
  int serverCount = 3;

  @Option(names = "--shards")
  int shardCount = 6;

  @Option(names = "--hop-micros", description = "The least one-way delay between servers.")
  int hopMicros = 900;

  @Option(names = "--client-hop-micros", description = "The one-way delay of a client's link.")
  int clientHopMicros = 1000;

  @Option(
      names = "--explicit",
      description = "Use single attempts on random coordinators, as a RESP program does.")
  boolean isExplicit;

  @Option(names = "--rates", split = ",", description = "The arrivals of each second.")
  List<Integer> rates = List.of(1000, 1000, 2000, 2000, 4000, 4000);

  @Option(
      names = "--pause",
      split = ",",
      paramLabel = "SECOND=MS",
      description = "Pause server 2 at the start of a second.")
  Map<Integer, Integer> pausesMsBySecond = Map.of();

  @Option(
      names = "--change-hop",
      split = ",",
      paramLabel = "SECOND=MICROS",
      description = "Set the one-way delay of all links at the start of a second.")
  Map<Integer, Integer> hopMicrosBySecond = Map.of();

  @Option(
      names = "--stall",
      split = ",",
      paramLabel = "SECOND=MS",
      description = "Let idle transactions hold accounts from the start of a second.")
  Map<Integer, Integer> stallsMsBySecond = Map.of();

  @Option(names = "--stalled-share", description = "The share of the accounts that they hold.")
  double stalledShare = 1;

  @Option(
      names = "--steal-share",
      description =
          "The share of time for which each server pauses, 5 ms at a time on average. It shortens --pause.")
  double stealShare;

  @Option(names = "--task-micros", description = "The CPU time of each input of a server's loop.")
  int taskMicros;

  @Option(names = "--seed")
  long seed = 1;

  private final List<Second> seconds = new ArrayList<>();

  @Override
  public void run() {
    System.out.println("offered committed p50 ms p99 ms failed large max ms  aborts");
    measureSeconds(System.out::println);
  }

  List<Second> measureSeconds() {
    measureSeconds(second -> {});
    return seconds;
  }

  private void measureSeconds(Consumer<Second> onSecondEnded) {
    SimCluster cluster =
        SimCluster.startCluster(
            seed, new SimCluster.Settings(serverCount, shardCount).withoutBalancing());
    Simulator simulator = cluster.getSimulator();
    cluster.getNetwork().setConditions(NetworkConditions.createReliable(hopMicros));
    cluster.getNetwork().setClientDelayMicros(clientHopMicros);
    if (taskMicros > 0) {
      cluster
          .getServers()
          .forEach(server -> server.setCpuModels(() -> new FixedCostCpu(simulator, taskMicros)));
    }
    if (stealShare > 0) {
      cluster.getServers().forEach(server -> scheduleSteal(simulator, server.getProcess()));
    }
    MixClient client = new MixClient(cluster);
    PoissonArrivals arrivals = new PoissonArrivals(simulator, () -> startPlan(simulator, client));
    for (int rate : rates) {
      Integer pauseMs = pausesMsBySecond.get(seconds.size());
      if (pauseMs != null) {
        SimProcess process = cluster.getServer(2).getProcess();
        process.pause();
        simulator.scheduleMs(pauseMs, process::resume);
      }
      Integer delayMicros = hopMicrosBySecond.get(seconds.size());
      if (delayMicros != null) {
        cluster.getNetwork().setConditions(NetworkConditions.createReliable(delayMicros));
        cluster.getNetwork().setClientDelayMicros(delayMicros);
      }
      Integer stallMs = stallsMsBySecond.get(seconds.size());
      if (stallMs != null) {
        client.holdLocks(mix.listAccounts(stalledShare), stallMs);
      }
      seconds.add(new Second(rate));
      arrivals.setRate(rate);
      simulator.runForMs(1000);
      onSecondEnded.accept(getSecond());
    }
  }

  private void startPlan(Simulator simulator, MixClient client) {
    Plan plan = mix.drawPlan(simulator.getRandom());
    long startMicros = simulator.getNowMicros();
    Consumer<ErrorCode> onAbort = code -> getSecond().abortCounts.merge(code, 1, Integer::sum);
    var unused =
        (isExplicit ? client.runExplicit(plan, onAbort) : client.runManaged(plan, onAbort))
            .thenAccept(
                isCommitted -> {
                  long latencyMicros = simulator.getNowMicros() - startMicros;
                  if (!isCommitted) {
                    getSecond().failureCount++;
                  } else if (plan.label().equals(TransactionMix.SMALL_LABEL)) {
                    getSecond().smallLatenciesMicros.add(latencyMicros);
                  } else {
                    getSecond().largeLatenciesMicros.add(latencyMicros);
                  }
                });
  }

  private Second getSecond() {
    return seconds.get(seconds.size() - 1);
  }

  private void scheduleSteal(Simulator simulator, SimProcess process) {
    double meanRunMicros = MEAN_STEAL_MICROS * (1 - stealShare) / stealShare;
    simulator.scheduleMicros(
        (long) (simulator.getRandom().nextExponential() * meanRunMicros),
        () -> {
          process.pause();
          simulator.scheduleMicros(
              (long) (simulator.getRandom().nextExponential() * MEAN_STEAL_MICROS),
              () -> {
                process.resume();
                scheduleSteal(simulator, process);
              });
        });
  }
}
