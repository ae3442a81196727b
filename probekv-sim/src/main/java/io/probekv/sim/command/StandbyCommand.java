package io.probekv.sim.command;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.batch.TraceableSeedBatch;
import io.probekv.sim.fault.StandbySimulation;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate standby}. */
@Command(
    name = "standby",
    description = "Check a standby cluster and its promotion, with faults on both clusters.")
public final class StandbyCommand extends TraceableSeedBatch {
  private final Coverage coverage = new Coverage();

  public StandbyCommand() {
    super(0);
  }

  @Override
  protected Verdict runSimulation(Simulator simulator) {
    StandbySimulation.runSeed(simulator, coverage);
    return Verdict.PASSED;
  }

  @Override
  protected void printTotals() {
    coverage.printCounts();
  }
}
