package io.probekv.sim;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.flow.MemoryBudget;
import java.util.ArrayList;
import java.util.List;

/** One incarnation of a server process. {@link SimNetwork#startProcess} creates it. */
public final class SimProcess {
  private static final long WALL_CLOCK_START_MICROS = 1_800_000_000_000_000L;
  private static final long MEMORY_BUDGET_BYTES = 128 << 20;
  private final Simulator simulator;
  private final int serverId;
  private final List<SimLoop> loops = new ArrayList<>();
  private final MeterRegistry meters = new SimpleMeterRegistry();

  private final Counter discardedStates = meters.counter("probekv.replication.states.discarded");

  /** Random, so that comparing monotonic times of different processes fails. */
  private long monotonicOffsetMicros;

  private long clockSkewMicros;
  private boolean running = true;
  private boolean paused;

  SimProcess(Simulator simulator, SimNetwork network, int serverId, int loopCount) {
    this.simulator = simulator;
    this.serverId = serverId;
    this.monotonicOffsetMicros =
        simulator.getRandom().nextLong(1000, 100_000_000) - simulator.getNowMicros();
    List<MemoryBudget> memory = MemoryBudget.createViews(MEMORY_BUDGET_BYTES, loopCount);
    for (int index = 0; index < loopCount; index++) {
      loops.add(new SimLoop(simulator, network, this, index, memory.get(index)));
    }
  }

  public int getServerId() {
    return serverId;
  }

  public SimLoop getLoop(int index) {
    return loops.get(index);
  }

  public List<SimLoop> getLoops() {
    return loops;
  }

  public MeterRegistry getMeters() {
    return meters;
  }

  public boolean isRunning() {
    return running;
  }

  public boolean isPaused() {
    return paused;
  }

  /**
   * Ends the process: no further task runs and unsent messages are lost. Call it outside a turn.
   */
  public void crash() {
    running = false;
    simulator.traceEvent(() -> "crash server " + serverId);
  }

  /** Stops all loops, as SIGSTOP does. Input queues up and the clocks advance. */
  public void pause() {
    paused = true;
    simulator.traceEvent(() -> "pause server " + serverId);
  }

  /** Like {@link #pause}, but the monotonic clock stands still until the returned task resumes. */
  public Runnable suspend() {
    long monotonicMicros = getMonotonicMicros();
    pause();
    return () -> {
      monotonicOffsetMicros = monotonicMicros - simulator.getNowMicros();
      resume();
    };
  }

  public void resume() {
    paused = false;
    simulator.traceEvent(() -> "resume server " + serverId);
    loops.forEach(SimLoop::scheduleTurn);
  }

  /** Makes the wall clock jump to the true time plus {@code skewMs}, which may be negative. */
  public void setClockSkewMs(long skewMs) {
    clockSkewMicros = skewMs * 1000;
  }

  public boolean hasDiscardedState() {
    return discardedStates.count() > 0;
  }

  long getMonotonicMicros() {
    return simulator.getNowMicros() + monotonicOffsetMicros;
  }

  long getWallClockMicros() {
    return WALL_CLOCK_START_MICROS + simulator.getNowMicros() + clockSkewMicros;
  }
}
