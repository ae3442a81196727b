package io.probekv.sim.oracle;

import io.probekv.protocol.LockMode;
import io.probekv.sim.SimCluster;
import io.probekv.sim.deadlock.ContentionSimulation;
import io.probekv.sim.explore.ExplorationBounds;
import io.probekv.sim.explore.ExplorationResult;
import io.probekv.sim.explore.ScenarioFamily;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The checks of deadlock handling that are too long for the test suite. */
@Command(
    name = "deadlocks",
    subcommands = ContentionSimulation.class,
    description = "Check and compare deadlock handling.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class OracleCommand {
  private static final int PROGRESS_INTERVAL_SEEDS = 100;

  @Command(
      name = "oracle",
      description = "Check simulated clusters against the true wait-for graph.")
  int runOracle(
      @Option(names = "--seed", defaultValue = "0", description = "The first seed.") long firstSeed,
      @Option(names = "--count", defaultValue = "1", description = "The number of seeds.")
          int seedCount,
      @Option(names = "--large", description = "Use 100 to 500 clients, splits and slow CPUs.")
          boolean isLarge,
      @Option(
              names = "--wide",
              description = "Add transactions that request 10 to 40 keys at once.")
          boolean isWide,
      @Option(names = "--trace", description = "Print every message.") boolean isTraced,
      @Option(names = "--bypass-validation", description = "Plant a bug that must cause phantoms.")
          boolean bypassesValidation) {
    Findings total = new Findings();
    for (long start = firstSeed; start < firstSeed + seedCount; start += PROGRESS_INTERVAL_SEEDS) {
      long end = Math.min(start + PROGRESS_INTERVAL_SEEDS, firstSeed + seedCount);
      LongStream.range(start, end)
          .parallel()
          .mapToObj(
              seed ->
                  runSeed(
                      new OracleSimulation(seed, isLarge, isWide), isTraced, bypassesValidation))
          .forEachOrdered(total::addAll);
      System.out.println("seeds " + firstSeed + " to " + (end - 1) + ": " + total);
    }
    return total.getViolations().isEmpty() ? 0 : 1;
  }

  @Command(name = "explore", description = "Visit every state of small scenarios.")
  int runExploration(
      @Option(names = "--transactions", defaultValue = "3", description = "2 to 4.")
          int transactionCount,
      @Option(names = "--keys", defaultValue = "3", description = "1 to 4.") int keyCount,
      @Option(
              names = "--modes",
              defaultValue = "EXCLUSIVE",
              split = ",",
              description = "${COMPLETION-CANDIDATES}.")
          List<LockMode> modes,
      @Option(names = "--parallel", description = "Include programs that request two keys at once.")
          boolean includesParallelRequests,
      @Option(names = "--one-shard", description = "Put all keys on one shard.")
          boolean usesOneShard,
      @Option(
              names = "--faults",
              defaultValue = "ROLLBACK",
              split = ",",
              description = "${COMPLETION-CANDIDATES}.")
          Set<ExplorationBounds.FaultKind> faults,
      @Option(
              names = "--fault-count",
              defaultValue = "1",
              description = "The most faults in one execution.")
          int faultCount,
      @Option(
              names = "--max-states",
              defaultValue = "20000000",
              description = "The limit for one scenario.")
          int maxStateCount) {
    ExplorationResult result =
        new ScenarioFamily(
                transactionCount, keyCount, modes, includesParallelRequests, usesOneShard)
            .exploreScenarios(new ExplorationBounds(faults, faultCount, maxStateCount));
    System.out.println(result);
    return result.truncatedScenarioCount() == 0 ? 0 : 1;
  }

  @Command(
      name = "compare",
      description = "Compare the detector with other policies in the simulator.")
  void runComparison(
      @Option(
              names = "--policies",
              split = ",",
              description = "${COMPLETION-CANDIDATES}. All by default.")
          List<Policy> policies,
      @Option(names = "--count", defaultValue = "3", description = "The number of seeds.")
          int seedCount) {
    ComparisonTable.printTable(policies == null ? List.of(Policy.values()) : policies, seedCount);
  }

  private static Findings runSeed(
      OracleSimulation simulation, boolean isTraced, boolean bypassesValidation) {
    SimCluster cluster = simulation.getCluster();
    if (isTraced) {
      cluster.getSimulator().enableTrace(System.out::println);
    }
    if (bypassesValidation) {
      cluster.getNetwork().addFilter(new ValidationBypass(cluster.getNetwork()));
    }
    Findings findings;
    try {
      findings = simulation.runChecks();
    } catch (RuntimeException | AssertionError error) {
      throw new AssertionError("failure in " + simulation, error);
    }
    if (!findings.getViolations().isEmpty()) {
      System.out.println("FAILED " + simulation + ": " + findings.getViolations());
    }
    return findings;
  }
}
