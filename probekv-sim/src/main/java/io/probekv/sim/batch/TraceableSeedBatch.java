package io.probekv.sim.batch;

import io.probekv.sim.Simulator;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A batch whose seeds each run on a single {@link Simulator}, so that one can be traced. */
public abstract class TraceableSeedBatch extends SeedBatch {
  @Option(names = "--trace", description = "Print every fault, message and attempt of one seed.")
  boolean isTraced;

  protected TraceableSeedBatch(long defaultFirstSeed) {
    super(defaultFirstSeed, 1);
  }

  protected abstract Verdict runSimulation(Simulator simulator);

  @Override
  public final Integer call() throws InterruptedException {
    if (isTraced && seedCount > 1) {
      throw new ParameterException(
          new CommandLine(this), "--trace requires --count 1, not " + seedCount);
    }
    return super.call();
  }

  @Override
  protected final Verdict judgeSeed(long seed) {
    Simulator simulator = new Simulator(seed);
    if (isTraced) {
      simulator.enableTrace(System.out::println);
    }
    try {
      return runSimulation(simulator);
    } catch (RuntimeException | Error e) {
      throw new AssertionError("at " + simulator.getNowMs() + " ms: " + e, e);
    }
  }
}
