package io.probekv.sim;

import io.probekv.server.loop.RecentTurns;

/** A CPU on which every input takes the same time. It reports its turns to load control. */
public final class FixedCostCpu implements CpuModel {
  private final Simulator simulator;
  private final int microsPerTask;
  private final RecentTurns recentTurns = new RecentTurns();
  private long busyUntilMicros;

  public FixedCostCpu(Simulator simulator, int microsPerTask) {
    this.simulator = simulator;
    this.microsPerTask = microsPerTask;
  }

  @Override
  public long getBusyUntilMicros() {
    return busyUntilMicros;
  }

  @Override
  public void finishTurn(int taskCount) {
    long durationMicros = (long) taskCount * microsPerTask;
    recentTurns.recordTurn(durationMicros);
    busyUntilMicros = simulator.getNowMicros() + durationMicros;
  }

  @Override
  public int getQueueingDelayMicros() {
    return (int) recentTurns.getShortestMicros();
  }
}
