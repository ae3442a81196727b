package io.probekv.sim.load;

import io.probekv.sim.Simulator;

/** Runs a task at random times of the virtual clock, at a mean rate that can change. */
public final class PoissonArrivals {
  private final Simulator simulator;
  private final Runnable onArrival;
  private double meanGapMicros;
  private double nextArrivalMicros;
  private boolean isRunning;

  public PoissonArrivals(Simulator simulator, Runnable onArrival) {
    this.simulator = simulator;
    this.onArrival = onArrival;
  }

  /** Starts the arrivals, changes their rate, or stops them if {@code arrivalsPerSecond} is 0. */
  public void setRate(double arrivalsPerSecond) {
    meanGapMicros = arrivalsPerSecond == 0 ? 0 : 1e6 / arrivalsPerSecond;
    if (!isRunning) {
      nextArrivalMicros = (double) simulator.getNowMicros();
      handleArrival();
    }
  }

  private void handleArrival() {
    isRunning = meanGapMicros > 0;
    if (isRunning) {
      onArrival.run();
      nextArrivalMicros += simulator.getRandom().nextExponential() * meanGapMicros;
      simulator.scheduleMicros(
          (long) nextArrivalMicros - simulator.getNowMicros(), this::handleArrival);
    }
  }
}
