package io.probekv.sim.deadlock;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.SimProcess;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Open-loop lock contention on a simulated cluster of any size. Simulated CPUs are infinitely fast.
 */
@Command(
    name = "contention",
    description = "Measure goodput and latency of group transfers or locking checkouts.")
public final class ContentionCommand implements Runnable {
  private static final long STALL_INTERVAL_MS = 5000;

  @Option(names = "--servers")
  int serverCount = 399;

  @Option(names = "--shards")
  int shardCount = 798;

  @Option(names = "--wallets")
  int walletCount = 2000;

  @Option(names = "--fee-accounts")
  int feeAccountCount = 64;

  @Option(
      names = "--checkouts",
      description = "Lock a customer, merchants and a fee account instead of wallets.")
  boolean runsCheckouts;

  @Option(names = "--rate", description = "Arrivals per second.")
  int rate = 1500;

  @Option(names = "--hop-ms", description = "The one-way delay between servers.")
  int hopMs = 8;

  @Option(names = "--stall-ms", description = "Pause a random server this long, every 5 s.")
  int stallMs;

  @Option(
      names = "--slow-servers",
      description = "Servers whose messages take 100 ms longer, in both directions.")
  int slowServerCount;

  @Option(
      names = "--settlement-rate",
      description =
          "Unmeasured settlements per second, each queued behind an add to one of 10,000 merchants.")
  int settlementRate;

  @Option(
      names = "--cap",
      description = "If positive, replace admission by this global limit on concurrency.")
  int concurrencyCap;

  @Option(names = "--transfer-rate", description = "Leadership transfers per second.")
  int transferRate;

  @Option(names = "--seconds", description = "The first third is not measured.")
  int durationSeconds = 15;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public void run() {
    System.out.println(measureLoad());
  }

  /**
   * The commits per second and latency percentiles of the measured part, and the commits of every
   * second.
   */
  record Result(
      long commitRate,
      long p50Ms,
      long p90Ms,
      long p99Ms,
      long refusalP99Ms,
      Map<ErrorCode, Integer> abortCounts,
      List<Long> timeline) {}

  Result measureLoad() {
    DeadlockFixture fixture =
        DeadlockFixture.createWithClientDefaults(seed, hopMs, serverCount, shardCount);
    LockingLoad load =
        runsCheckouts
            ? LockingLoad.createCheckouts(fixture, feeAccountCount)
            : LockingLoad.createGroupTransfers(fixture, walletCount);
    load.finalCodes = List.of(ErrorCode.OVERLOADED, ErrorCode.LOCK_TIMEOUT);
    load.concurrencyCap = concurrencyCap;
    load.scheduleArrivals(rate, durationSeconds * 1000L);
    if (stallMs > 0) {
      scheduleStall(fixture);
    }
    if (settlementRate > 0) {
      scheduleSettlement(fixture);
    }
    if (transferRate > 0) {
      scheduleTransfer(fixture);
    }
    delaySlowServers(fixture);
    List<Long> timeline = new ArrayList<>();
    for (int second = 0; second < durationSeconds; second++) {
      if (second == durationSeconds / 3) {
        load.latenciesMicros.clear();
        load.refusalLatenciesMicros.clear();
      }
      long startMs = fixture.simulator.getNowMs();
      fixture.simulator.runForMs(1000);
      timeline.add(load.countCommits(startMs, startMs + 1000));
    }
    long[] sorted = load.latenciesMicros.longStream().sorted().toArray();
    return new Result(
        sorted.length / (durationSeconds - durationSeconds / 3),
        getPercentileMs(sorted, 50),
        getPercentileMs(sorted, 90),
        getPercentileMs(sorted, 99),
        getPercentileMs(load.refusalLatenciesMicros.longStream().sorted().toArray(), 99),
        load.abortCounts,
        timeline);
  }

  private static long getPercentileMs(long[] sortedMicros, int percent) {
    return sortedMicros.length == 0 ? 0 : sortedMicros[sortedMicros.length * percent / 100] / 1000;
  }

  private void delaySlowServers(DeadlockFixture fixture) {
    SimNetwork network = fixture.cluster.getNetwork();
    network.addFilter(
        envelope -> {
          boolean isSlow =
              envelope.from() != envelope.to()
                  && Math.max(envelope.from(), envelope.to()) > serverCount - slowServerCount;
          if (isSlow) {
            fixture.simulator.scheduleMs(hopMs + 100L, () -> network.deliverMessage(envelope));
          }
          return !isSlow;
        });
  }

  private void scheduleSettlement(DeadlockFixture fixture) {
    Key merchant = Key.of("merchant:" + fixture.simulator.getRandom().nextInt(10_000));
    fixture.beginTransaction().commitWrites(new Write.Add(merchant, 1, Write.NO_FLOOR));
    fixture.simulator.scheduleMs(
        1,
        () -> {
          var unused = fixture.beginTransaction().lockAndCommit(merchant);
        });
    fixture.simulator.scheduleMicros(1_000_000 / settlementRate, () -> scheduleSettlement(fixture));
  }

  private void scheduleTransfer(DeadlockFixture fixture) {
    RandomGenerator random = fixture.simulator.getRandom();
    int shardId = 1 + random.nextInt(shardCount);
    var status = fixture.cluster.findLeaderStatus(shardId);
    if (status != null) {
      List<Integer> followerIds =
          status.membership().voters().stream().filter(id -> id != status.serverId()).toList();
      int targetId = followerIds.get(random.nextInt(followerIds.size()));
      SimServer server = fixture.cluster.getServer(status.serverId());
      server
          .getProcess()
          .getLoop(0)
          .submitTask(
              () -> server.getNode(shardId).getReplicaHost().transferLeadership(shardId, targetId));
    }
    fixture.simulator.scheduleMicros(1_000_000 / transferRate, () -> scheduleTransfer(fixture));
  }

  private void scheduleStall(DeadlockFixture fixture) {
    fixture.simulator.scheduleMs(
        STALL_INTERVAL_MS,
        () -> {
          SimProcess process = fixture.cluster.getServer(fixture.drawServerId()).getProcess();
          process.pause();
          fixture.simulator.scheduleMs(stallMs, process::resume);
          scheduleStall(fixture);
        });
  }
}
