package io.probekv.sim.fleet;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A command that judges consecutive seeds in parallel, and prints their verdicts in order. */
abstract class SeedBatch implements Callable<Integer> {
  record Verdict(boolean hasPassed, String description) {}

  @Option(names = "--seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  int seedCount = 50;

  @Option(names = "--threads", description = "Seeds that run in parallel.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  /** May throw if the run gives a wrong result. */
  abstract Verdict judgeSeed(long seed);

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(
          new CommandLine(this),
          "--count " + seedCount + " and --threads " + threadCount + " must be positive");
    }
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    List<Future<Verdict>> verdicts =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .mapToObj(seed -> threads.submit(() -> runSeed(seed)))
            .toList();
    threads.shutdown();
    int passedCount = 0;
    for (int index = 0; index < seedCount; index++) {
      Verdict verdict = verdicts.get(index).get();
      System.out.printf(
          "%-6s seed %d: %s%n",
          verdict.hasPassed() ? "ok" : "FAILED", firstSeed + index, verdict.description());
      passedCount += verdict.hasPassed() ? 1 : 0;
    }
    System.out.printf("%d of %d seeds from %d passed%n", passedCount, seedCount, firstSeed);
    return passedCount == seedCount ? 0 : 1;
  }

  private Verdict runSeed(long seed) {
    try {
      return judgeSeed(seed);
    } catch (RuntimeException | AssertionError e) {
      if (seedCount == 1) {
        e.printStackTrace(System.out);
      }
      return new Verdict(false, e.toString());
    }
  }
}
