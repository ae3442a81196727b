package io.probekv.sim.deadlock;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate deadlocks measure}. */
@Command(
    name = "measure",
    subcommandsRepeatable = true,
    description = "Measure the detector's resolution times and costs.")
public final class MeasureCommand {
  @Command(name = "rings", description = "Resolve cycles of 2 to 200 transactions.")
  static void measureRings() {
    for (int delayMs : new int[] {1, 50}) {
      for (int length : new int[] {2, 5, 16, 64, 200}) {
        printRange(
            "ring of " + length + ", " + delayMs + " ms links, ms",
            30,
            seed ->
                new Ring(new DeadlockFixture(seed, delayMs), length, DeadlockFixture.SERVER_COUNT)
                    .measureResolutionMs(seed % 2 * 1500L));
      }
    }
  }

  @Command(name = "long-rings", description = "Resolve a cycle of 10,000 transactions.")
  static void measureLongRings() {
    for (int serverCount : new int[] {6, 99}) {
      for (int delayMs : new int[] {1, 10, 50}) {
        printRange(
            "ring of 10,000, " + serverCount + " servers, " + delayMs + " ms links, ms",
            2,
            seed -> {
              DeadlockFixture fixture =
                  DeadlockFixture.createWithClientDefaults(
                      seed, delayMs, serverCount, 2 * serverCount);
              Ring ring = new Ring(fixture, 10_000, serverCount);
              ring.startChain();
              return ring.closeCycle();
            });
      }
    }
  }

  @Command(name = "dense", description = "Find the longest-lived of many overlapping cycles.")
  static void measureDenseCycles() {
    for (int delayMs : new int[] {1, 50}) {
      printRange(
          "100 transactions on 40 keys, " + delayMs + " ms links, longest cycle ms",
          10,
          seed -> {
            DeadlockFixture fixture = new DeadlockFixture(seed, delayMs);
            return CycleAgeSampler.measureLongestCycleMs(
                fixture, LockingLoad.createGroupTransfers(fixture, 40), 100, 1);
          });
      for (int keyCount : new int[] {512, 40}) {
        printRange(
            "128 clients, 4 of "
                + keyCount
                + " keys at once, "
                + delayMs
                + " ms links, longest cycle ms",
            5,
            seed -> {
              DeadlockFixture fixture = new DeadlockFixture(seed, delayMs);
              return CycleAgeSampler.measureLongestCycleMs(
                  fixture, LockingLoad.createParallelLocking(fixture, keyCount), 128, 3000);
            });
      }
    }
  }

  @Command(name = "hot-key", description = "Drain a long queue, and resolve a cycle through it.")
  static void measureHotKey() {
    for (HotKeyQueue.WaiterKind kind : HotKeyQueue.WaiterKind.values()) {
      for (int waiterCount : new int[] {500, 5000}) {
        IntFunction<HotKeyQueue> createQueue =
            seed ->
                new HotKeyQueue(DeadlockFixture.createWithFixedLeaders(seed), waiterCount, kind);
        printRange(
            waiterCount + " " + kind + ", messages per handover",
            2,
            seed -> createQueue.apply(seed).drainQueue());
        printRange(
            waiterCount + " " + kind + ", cycle ms",
            2,
            seed -> createQueue.apply(seed).resolveCycleThroughLastWaiter());
      }
    }
  }

  @Command(name = "hot-counter", description = "Settle a counter that has many holders.")
  static void measureHotCounter() {
    for (int holderCount : new int[] {500, 5000, 30_000}) {
      for (int writerCount : new int[] {0, 100}) {
        for (double waitingShare : new double[] {0, 0.1, 1}) {
          measureHotCounter(holderCount, writerCount, waitingShare);
        }
      }
    }
  }

  private static void measureHotCounter(int holderCount, int writerCount, double waitingShare) {
    for (int run = 1; run <= 30; run++) {
      StalledCounter.Result result =
          new StalledCounter(holderCount, writerCount).measureSettlement(waitingShare);
      // Earlier runs are the JIT compiler's warm-up.
      if (run > 27) {
        System.out.println(
            holderCount
                + " holders, "
                + writerCount
                + " writers, waiting share "
                + waitingShare
                + ": "
                + result);
      }
    }
  }

  @Command(name = "counter-cycles", description = "Resolve a cycle through a hot counter.")
  static void measureCounterCycles() {
    for (HotCounterCycle.Shape shape : HotCounterCycle.Shape.values()) {
      for (int delayMs : new int[] {1, 50}) {
        for (int holderCount : new int[] {1000, 5000, 30_000}) {
          measureCounterCycle(shape, delayMs, HotCounterCycle.Stall.LOST_VOTES, holderCount);
        }
        for (int holderCount : new int[] {1000, 3000, 9000}) {
          measureCounterCycle(shape, delayMs, HotCounterCycle.Stall.LOCK_WAIT, holderCount);
        }
      }
    }
  }

  private static void measureCounterCycle(
      HotCounterCycle.Shape shape, int delayMs, HotCounterCycle.Stall stall, int holderCount) {
    printRange(
        shape + ", " + delayMs + " ms links, " + holderCount + " holders in " + stall + ", ms",
        10,
        seed -> new HotCounterCycle(seed, delayMs, stall, holderCount).measureResolutionMs(shape));
  }

  @Command(
      name = "thrash",
      description = "Find the peak commit rate, and time the recovery from overload.")
  static void measureThrashing() {
    long peakRate = 0;
    for (int clientCount : new int[] {16, 32, 48, 64, 128, 512}) {
      DeadlockFixture fixture = new DeadlockFixture(clientCount, 1);
      LockingLoad load = LockingLoad.createGroupTransfers(fixture, 400);
      long rate = load.measureCommitRate(clientCount);
      System.out.println(
          clientCount + " clients: " + rate + " commits/s, aborts " + load.abortCounts);
      peakRate = Math.max(peakRate, rate);
    }
    double offeredRate = 0.7 * peakRate;
    printRange(
        "recovery at " + Math.round(offeredRate) + "/s, ms",
        12,
        seed ->
            LockingLoad.createGroupTransfers(new DeadlockFixture(seed, 1), 400)
                .measureRecoveryMs(offeredRate));
  }

  @Command(name = "bursts", description = "Count the slow transactions during bursts.")
  static void measureBursts() {
    for (int burstSize : new int[] {50, 100, 600}) {
      printRange(
          "600/s on 200 wallets, bursts of " + burstSize + ", % over 400 ms",
          3,
          seed -> {
            DeadlockFixture fixture = new DeadlockFixture(seed, 1);
            LockingLoad load = LockingLoad.createGroupTransfers(fixture, 200);
            load.scheduleArrivals(600, 15_000);
            for (int i = 0; i < 4; i++) {
              fixture.simulator.runForMs(3000);
              load.scheduleArrivals(1 + burstSize * 1000.0, 1);
            }
            fixture.simulator.runForMs(5000);
            return 100.0
                - 100.0
                    * load.latenciesMicros.longStream().filter(micros -> micros <= 400_000).count()
                    / load.getStartedCount();
          });
    }
  }

  @Command(
      name = "transfers",
      description = "Measure commit rates of transfers with 2 and 3 locks.")
  static void measureTransfers() {
    measureTransfers(2);
    measureTransfers(3);
  }

  /** Shows what admission costs on other shapes of contention than group transfers. */
  private static void measureTransfers(int lockCount) {
    for (int accountCount : new int[] {10, 100, 1000}) {
      for (boolean isSkewed : new boolean[] {false, true}) {
        List<Long> rates =
            IntStream.of(16, 64, 256)
                .mapToObj(
                    clientCount ->
                        LockingLoad.createTransfers(
                                new DeadlockFixture(clientCount, 1),
                                lockCount,
                                accountCount,
                                isSkewed)
                            .measureCommitRate(clientCount))
                .toList();
        System.out.println(
            lockCount
                + " of "
                + accountCount
                + (isSkewed ? " Zipf" : " uniform")
                + " accounts, commits/s of 16, 64 and 256 clients: "
                + rates);
      }
    }
  }

  private static void printRange(String name, int seedCount, IntToDoubleFunction measureSeed) {
    DoubleSummaryStatistics values =
        IntStream.range(0, seedCount).parallel().mapToDouble(measureSeed).summaryStatistics();
    System.out.printf(
        "%-72s min %7.1f  mean %7.1f  max %7.1f%n",
        name, values.getMin(), values.getAverage(), values.getMax());
  }
}
