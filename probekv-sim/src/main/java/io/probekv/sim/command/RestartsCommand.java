package io.probekv.sim.command;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.batch.TraceableSeedBatch;
import io.probekv.sim.fault.RestartSimulation;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate restarts}. */
@Command(
    name = "restarts",
    description = "Check the feed's order through restarts of all servers with wrong wall clocks.")
public final class RestartsCommand extends TraceableSeedBatch {
  private final Coverage coverage = new Coverage();

  public RestartsCommand() {
    super(0);
  }

  @Override
  protected Verdict runSimulation(Simulator simulator) {
    RestartSimulation.runSeed(simulator, coverage);
    return Verdict.PASSED;
  }

  @Override
  protected void printTotals() {
    coverage.printCounts();
  }
}
