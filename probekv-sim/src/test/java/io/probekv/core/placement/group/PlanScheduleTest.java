package io.probekv.core.placement.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.CpuModel;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlanScheduleTest implements CpuModel {
  private static final long TICK_MS = 250;

  private final ClusterMap map = InitialMap.build(1, SimCluster.listMembers(400), 1600);
  private final Simulator simulator = new Simulator(1);
  private final SimLoop loop = SimLoop.startIsolatedLoop(simulator, 1);
  private final PlanSchedule schedule = new PlanSchedule(loop);
  private long busyUntilMicros;
  private int planCount;

  /** The pause is 20 times a plan's duration, and at most the liveness timeout of 6 s. */
  @ParameterizedTest
  @CsvSource({"10, 115, 120", "100, 25, 29", "1000, 8, 9"})
  void slowerPlansAreRarer(long planDurationMs, int minPlanCount, int maxPlanCount) {
    loop.setCpuModel(this);
    loop.submitTask(() -> tick(planDurationMs));

    simulator.runForMs(60_000);

    assertThat(planCount).isBetween(minPlanCount, maxPlanCount);
  }

  @Override
  public long getBusyUntilMicros() {
    return busyUntilMicros;
  }

  private void tick(long planDurationMs) {
    loop.schedule(TICK_MS, () -> tick(planDurationMs));
    loop.setTurnPauseMs(0);
    schedule.runIfDue(
        map,
        elapsedMs -> {
          planCount++;
          loop.setTurnPauseMs(planDurationMs);
          busyUntilMicros = simulator.getNowMicros() + 1000 * planDurationMs;
        });
  }
}
