package io.probekv.sim.raft;

import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.batch.TraceableSeedBatch;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate raft}. */
@Command(name = "raft", description = "Check replication alone against a list model, under faults.")
public final class RaftCommand extends TraceableSeedBatch {
  private final Coverage coverage = new Coverage();

  public RaftCommand() {
    super(0);
  }

  @Override
  protected Verdict runSimulation(Simulator simulator) {
    if (SeedRange.RAFT_MOVES.containsSeed(simulator.getSeed())) {
      new MoveSimulation(simulator, coverage).runSeed();
    } else {
      new RaftSimulation(simulator).runSeed(coverage);
    }
    return Verdict.PASSED;
  }

  @Override
  protected void printTotals() {
    coverage.printCounts();
  }
}
