package io.probekv.deadlock;

import java.util.DoubleSummaryStatistics;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Prints the simulated figures of docs/deadlock-detection.md. Arguments: rings, dense, hot-key,
 * thrash.
 */
public final class DetectorMeasurements {
  private DetectorMeasurements() {}

  public static void main(String[] arguments) {
    for (String name : arguments) {
      switch (name) {
        case "rings" -> measureRings();
        case "dense" -> measureDenseCycles();
        case "hot-key" -> measureHotKey();
        case "thrash" -> measureThrashing();
        default ->
            throw new IllegalArgumentException(
                "measurement " + name + " is not rings, dense, hot-key or thrash");
      }
    }
  }

  private static void measureRings() {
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

  private static void measureDenseCycles() {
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

  private static void measureHotKey() {
    for (HotKeyQueue.WaiterKind kind : HotKeyQueue.WaiterKind.values()) {
      for (int waiterCount : new int[] {500, 5000}) {
        IntFunction<HotKeyQueue> createQueue =
            seed -> new HotKeyQueue(new DeadlockFixture(seed, 1), waiterCount, kind);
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

  private static void measureThrashing() {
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

  private static void printRange(String name, int seedCount, IntToDoubleFunction measureSeed) {
    DoubleSummaryStatistics values =
        IntStream.range(0, seedCount).mapToDouble(measureSeed).summaryStatistics();
    System.out.printf(
        "%-72s min %7.1f  mean %7.1f  max %7.1f%n",
        name, values.getMin(), values.getAverage(), values.getMax());
  }
}
