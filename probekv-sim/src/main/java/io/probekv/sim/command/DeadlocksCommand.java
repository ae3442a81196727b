package io.probekv.sim.command;

import io.probekv.protocol.LockMode;
import io.probekv.sim.contention.MixCommand;
import io.probekv.sim.deadlock.ContentionCommand;
import io.probekv.sim.deadlock.GrantPolicyCommand;
import io.probekv.sim.deadlock.MeasureCommand;
import io.probekv.sim.explore.ExplorationBounds;
import io.probekv.sim.explore.ExplorationResult;
import io.probekv.sim.explore.ScenarioFamily;
import io.probekv.sim.oracle.ComparisonTable;
import io.probekv.sim.oracle.OracleCommand;
import io.probekv.sim.oracle.Policy;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The checks of deadlock handling that are too long for the test suite. */
@Command(
    name = "deadlocks",
    subcommands = {
      OracleCommand.class,
      ContentionCommand.class,
      MixCommand.class,
      MeasureCommand.class,
      GrantPolicyCommand.class
    },
    description = "Check and compare deadlock handling.")
public final class DeadlocksCommand {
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
}
