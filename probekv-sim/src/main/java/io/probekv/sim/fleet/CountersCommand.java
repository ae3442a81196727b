package io.probekv.sim.fleet;

import io.probekv.sim.batch.SeedBatch;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate counters}. */
@Command(
    name = "counters",
    description =
        "Run random loads on hot counters with and without striping, and compare their p99.")
public final class CountersCommand extends SeedBatch {
  private static final double MAX_P99_RATIO = 1.25;

  @Option(names = "--warmup-seconds", description = "Load that is audited but not measured.")
  int warmupSeconds = 4;

  @Option(names = "--seconds", description = "The measured duration of each run.")
  int seconds = 10;

  @Option(
      names = "--details",
      description = "Print each operation's latency for passing mixes too.")
  boolean printsDetails;

  public CountersCommand() {
    super(1, 50);
  }

  @Override
  protected Verdict judgeSeed(long seed) {
    CounterMix mix = CounterMix.drawMix(seed);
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
                "ratio %.2f, p99 %.0f ms against %.0f, striped for %.0f%% of the time",
                stripedMs / plainMs,
                stripedMs,
                plainMs,
                100 * run.stripedShare()));
    if (printsDetails || !hasPassed) {
      text.append(String.format("%n       %s", mix));
      for (CounterMix.Operation type : mix.rates().keySet()) {
        text.append(
            String.format(
                Locale.ROOT,
                "%n       %-15s p50 %.0f against %.0f, p99 %.0f against %.0f",
                type,
                striped.getPercentileMs(type.name(), 50),
                plain.getPercentileMs(type.name(), 50),
                striped.getPercentileMs(type.name(), 99),
                plain.getPercentileMs(type.name(), 99)));
      }
      text.append(String.format("%n       %s against %s", striped.getCounts(), plain.getCounts()));
    }
    return new Verdict(hasPassed, text.toString());
  }
}
