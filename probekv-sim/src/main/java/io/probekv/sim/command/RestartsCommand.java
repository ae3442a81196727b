package io.probekv.sim.command;

import io.probekv.sim.batch.CoverageSeedBatch;
import io.probekv.sim.fault.RestartSimulation;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate restarts}. */
@Command(
    name = "restarts",
    description = "Check the feed's order through restarts of all servers with wrong wall clocks.")
public final class RestartsCommand extends CoverageSeedBatch {
  public RestartsCommand() {
    super(RestartSimulation::runSeed);
  }
}
