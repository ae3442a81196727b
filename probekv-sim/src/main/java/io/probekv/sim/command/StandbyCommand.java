package io.probekv.sim.command;

import io.probekv.sim.batch.CoverageSeedBatch;
import io.probekv.sim.fault.StandbySimulation;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate standby}. */
@Command(
    name = "standby",
    description = "Check a standby cluster and its promotion, with faults on both clusters.")
public final class StandbyCommand extends CoverageSeedBatch {
  public StandbyCommand() {
    super(StandbySimulation::runSeed);
  }
}
