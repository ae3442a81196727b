package io.probekv.sim.command;

import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.batch.TraceableSeedBatch;
import io.probekv.sim.fault.FaultSimulation;
import io.probekv.sim.fleet.CountersCommand;
import io.probekv.sim.fleet.RecoveryCommand;
import io.probekv.sim.fleet.TimelineCommand;
import io.probekv.sim.placement.FleetCommand;
import io.probekv.sim.placement.ScaleCommand;
import io.probekv.sim.raft.RaftCommand;
import java.util.Arrays;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = {
      RaftCommand.class,
      RestartsCommand.class,
      StandbyCommand.class,
      FleetCommand.class,
      ScaleCommand.class,
      TimelineCommand.class,
      CountersCommand.class,
      RecoveryCommand.class,
      DeadlocksCommand.class
    },
    description = "Run the fault simulation for a range of seeds.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class SimulateCommand extends TraceableSeedBatch {
  @Option(names = "--coverage", description = "Print counts of faults, results and message types.")
  boolean printsCoverage;

  private final Coverage coverage = new Coverage();

  private SimulateCommand() {
    super(1);
  }

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new SimulateCommand());
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footerHeading("Seeds select these scenarios:%n")
        .footer(
            Arrays.stream(SeedRange.values())
                .map(SeedRange::formatHelpLine)
                .toArray(String[]::new));
    System.exit(commandLine.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  protected Verdict runSimulation(Simulator simulator) {
    FaultSimulation.runSeed(simulator, coverage);
    return Verdict.PASSED;
  }

  @Override
  protected void printTotals() {
    if (printsCoverage) {
      coverage.printCounts();
    }
  }
}
