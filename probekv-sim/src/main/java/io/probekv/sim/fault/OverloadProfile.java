package io.probekv.sim.fault;

import io.probekv.core.flow.FlowSettings;
import io.probekv.sim.CpuModel;
import io.probekv.sim.FixedCostCpu;
import io.probekv.sim.Simulator;
import java.util.SplittableRandom;

/**
 * Slow CPUs and tight random {@link FlowSettings}, so that a seed's few clients reach the queues
 * and refusals of load control.
 */
final class OverloadProfile {
  private final Simulator simulator;

  /** Separate from the simulator's, so that the seed's other draws stay the same. */
  private final SplittableRandom random;

  OverloadProfile(Simulator simulator) {
    this.simulator = simulator;
    random = new SplittableRandom(simulator.getSeed());
  }

  FlowSettings drawSettings() {
    return new FlowSettings(
        /* startsPerMs= */ Math.pow(10, random.nextDouble(-1.5, 1)),
        /* startWaitMs= */ random.nextInt(1, 20),
        /* permitWaitMs= */ random.nextInt(1, 100),
        /* burstWaitMs= */ random.nextInt(100, 1500),
        /* maxBurstMs= */ random.nextInt(50, 1000),
        /* minBacklogLength= */ random.nextInt(1, 4),
        /* overloadedDelayMs= */ random.nextInt(1, 3),
        /* minClusterPrepares= */ random.nextInt(1, 8),
        /* maxPrepares= */ random.nextInt(8, 200),
        /* blockedShare= */ random.nextDouble(0.01, 0.5),
        /* stallMs= */ random.nextInt(1, 200),
        /* slowLockWaitMs= */ random.nextInt(1, 1000),
        /* retryDelayMs= */ random.nextInt(1, 50));
  }

  /** Returns a CPU on which each input takes between 50 and 500 µs. */
  CpuModel drawCpu() {
    return new FixedCostCpu(simulator, random.nextInt(50, 500));
  }
}
