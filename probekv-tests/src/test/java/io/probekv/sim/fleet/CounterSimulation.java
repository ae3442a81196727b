package io.probekv.sim.fleet;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate counters}. */
@Command(
    name = "counters",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Run random loads on hot counters with and without striping, and compare their p99.")
public final class CounterSimulation implements Callable<Integer> {
  private static final double MAX_P99_RATIO = 1.25;

  private record Verdict(boolean hasPassed, String description) {}

  @Option(names = "--seed", description = "The first mix.")
  long firstSeed = 1;

  @Option(names = "--count", description = "The number of mixes.")
  int mixCount = 50;

  @Option(names = "--threads", description = "Mixes that run in parallel.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--warmup-seconds", description = "Load that is audited but not measured.")
  int warmupSeconds = 4;

  @Option(names = "--seconds", description = "The measured duration of each run.")
  int seconds = 10;

  @Option(
      names = "--details",
      description = "Print each operation's latency for passing mixes too.")
  boolean printsDetails;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    List<Future<Verdict>> verdicts =
        LongStream.range(firstSeed, firstSeed + mixCount)
            .mapToObj(seed -> threads.submit(() -> judgeMix(CounterMix.drawMix(seed))))
            .toList();
    threads.shutdown();
    int passedCount = 0;
    for (Future<Verdict> verdict : verdicts) {
      System.out.print(verdict.get().description());
      passedCount += verdict.get().hasPassed() ? 1 : 0;
    }
    System.out.printf(
        "%d of %d mixes have correct balances, and at most %s times the p99 without striping%n",
        passedCount, mixCount, MAX_P99_RATIO);
    return passedCount == mixCount ? 0 : 1;
  }

  private Verdict judgeMix(CounterMix mix) {
    try {
      return compareRuns(mix);
    } catch (RuntimeException | AssertionError e) {
      if (mixCount == 1) {
        e.printStackTrace(System.out);
      }
      return new Verdict(false, String.format("WRONG seed %d: %s%n      %s%n", mix.seed(), e, mix));
    }
  }

  private Verdict compareRuns(CounterMix mix) {
    ClientResults plain = new CounterRun(mix, true).runMix(warmupSeconds, seconds).results();
    CounterRun.Result run = new CounterRun(mix, false).runMix(warmupSeconds, seconds);
    ClientResults striped = run.results();
    double stripedMs = striped.getPercentileMs(CounterRun.ALL, 99);
    double plainMs = plain.getPercentileMs(CounterRun.ALL, 99);
    boolean hasPassed = stripedMs <= MAX_P99_RATIO * plainMs;
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-5s seed %d: ratio %.2f, p99 %.0f ms against %.0f, striped for %.0f%% of the time%n",
                hasPassed ? "ok" : "SLOW",
                mix.seed(),
                stripedMs / plainMs,
                stripedMs,
                plainMs,
                100 * run.stripedShare()));
    if (printsDetails || !hasPassed) {
      text.append(String.format("      %s%n", mix));
      for (CounterMix.Operation type : mix.rates().keySet()) {
        text.append(
            String.format(
                Locale.ROOT,
                "      %-15s p50 %.0f against %.0f, p99 %.0f against %.0f%n",
                type,
                striped.getPercentileMs(type.name(), 50),
                plain.getPercentileMs(type.name(), 50),
                striped.getPercentileMs(type.name(), 99),
                plain.getPercentileMs(type.name(), 99)));
      }
      text.append(String.format("      %s against %s%n", striped.getCounts(), plain.getCounts()));
    }
    return new Verdict(hasPassed, text.toString());
  }
}
