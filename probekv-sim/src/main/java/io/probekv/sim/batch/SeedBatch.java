package io.probekv.sim.batch;

import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * A command that judges consecutive seeds in parallel, and prints each verdict when it is known.
 */
public abstract class SeedBatch implements Callable<Integer> {
  /** The result of one seed. */
  public record Verdict(boolean hasPassed, String description) {
    /** The only verdict that is not printed. */
    public static final Verdict PASSED = new Verdict(true, "");
  }

  private static final int PROGRESS_INTERVAL_SEEDS = 1000;

  @Option(names = "--seed", paramLabel = "K", description = "The first seed.")
  long firstSeed;

  @Option(names = "--count", paramLabel = "N", description = "The number of seeds.")
  long seedCount;

  @Option(names = "--threads", paramLabel = "N", description = "Seeds that run in parallel.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong passedCount = new AtomicLong();

  protected SeedBatch(long defaultFirstSeed, long defaultSeedCount) {
    firstSeed = defaultFirstSeed;
    seedCount = defaultSeedCount;
  }

  /** Runs on several threads at once. A seed that throws has failed. */
  protected abstract Verdict judgeSeed(long seed);

  /** Runs after the last seed. */
  protected void printTotals() {}

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(
          new CommandLine(this),
          "--count " + seedCount + " and --threads " + threadCount + " must be positive");
    }
    long startNanos = System.nanoTime();
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    threads.invokeAll(Collections.nCopies(threadCount, Executors.callable(this::runSeeds)));
    threads.shutdown();
    printTotals();
    System.out.printf(
        Locale.ROOT,
        "%d of %d seeds from %d passed in %.1f s%n",
        passedCount.get(),
        seedCount,
        firstSeed,
        (System.nanoTime() - startNanos) / 1e9);
    return passedCount.get() == seedCount ? 0 : 1;
  }

  private void runSeeds() {
    for (long index = startedCount.getAndIncrement();
        index < seedCount;
        index = startedCount.getAndIncrement()) {
      if (index > 0 && index % PROGRESS_INTERVAL_SEEDS == 0) {
        System.err.println(index + " seeds started");
      }
      long seed = firstSeed + index;
      Verdict verdict = judgeOrFail(seed);
      if (verdict.hasPassed()) {
        passedCount.incrementAndGet();
      }
      if (!verdict.equals(Verdict.PASSED)) {
        System.out.printf(
            "%-6s seed %d: %s%n",
            verdict.hasPassed() ? "ok" : "FAILED", seed, verdict.description());
      }
    }
  }

  private Verdict judgeOrFail(long seed) {
    try {
      return judgeSeed(seed);
    } catch (RuntimeException | Error e) {
      if (seedCount == 1) {
        e.printStackTrace(System.out);
      }
      return new Verdict(false, e.toString());
    }
  }
}
