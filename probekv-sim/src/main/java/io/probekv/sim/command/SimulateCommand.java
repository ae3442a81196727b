package io.probekv.sim.command;

import io.probekv.sim.Simulator;
import io.probekv.sim.fault.Coverage;
import io.probekv.sim.fault.FaultSimulation;
import io.probekv.sim.fleet.CounterSimulation;
import io.probekv.sim.fleet.RecoverySimulation;
import io.probekv.sim.fleet.TimelineSimulation;
import io.probekv.sim.oracle.OracleCommand;
import io.probekv.sim.placement.FleetSimulation;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = {
      FleetSimulation.class,
      TimelineSimulation.class,
      CounterSimulation.class,
      RecoverySimulation.class,
      OracleCommand.class
    },
    description = "Run the fault simulation for a range of seeds.",
    sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--seed", paramLabel = "K", description = "The first seed (default: 1).")
  long firstSeed = 1;

  @Option(names = "--count", paramLabel = "N", description = "The number of seeds (default: 1).")
  long seedCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds run in parallel (default: one per CPU).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every fault, message and attempt of one seed.")
  boolean traces;

  @Option(names = "--coverage", description = "Print counts of faults, results and message types.")
  boolean printsCoverage;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean showsHelp;

  private final Coverage coverage = new Coverage();
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong passedCount = new AtomicLong();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1 || (traces && seedCount > 1)) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--count "
              + seedCount
              + " and --threads "
              + threadCount
              + " must be positive, and --trace requires --count 1");
    }
    long startNanos = System.nanoTime();
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    threads.invokeAll(Collections.nCopies(threadCount, Executors.callable(this::runSeeds)));
    threads.shutdown();
    if (printsCoverage) {
      coverage.getCounts().forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    }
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
      if (index > 0 && index % 1000 == 0) {
        System.err.println(index + " seeds started");
      }
      Simulator simulator = new Simulator(firstSeed + index);
      if (traces) {
        simulator.enableTrace(System.out::println);
      }
      try {
        FaultSimulation.runSeed(simulator, coverage);
        passedCount.incrementAndGet();
      } catch (RuntimeException | Error e) {
        System.out.println(
            "FAILED seed " + simulator.getSeed() + " at " + simulator.getNowMs() + " ms: " + e);
        if (seedCount == 1) {
          e.printStackTrace(System.out);
        }
      }
    }
  }
}
