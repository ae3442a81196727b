package io.probekv.sim.batch;

import io.probekv.sim.Simulator;
import java.util.function.BiConsumer;

/** A batch whose simulation throws if a seed fails, and counts the cases that it has covered. */
public abstract class CoverageSeedBatch extends TraceableSeedBatch {
  private final Coverage coverage = new Coverage();
  private final BiConsumer<Simulator, Coverage> simulation;

  protected CoverageSeedBatch(BiConsumer<Simulator, Coverage> simulation) {
    super(0);
    this.simulation = simulation;
  }

  @Override
  protected final Verdict runSimulation(Simulator simulator) {
    simulation.accept(simulator, coverage);
    return Verdict.PASSED;
  }

  @Override
  protected final void printTotals() {
    coverage.printCounts();
  }
}
