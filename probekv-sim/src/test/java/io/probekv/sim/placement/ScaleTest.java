package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.placement.ScaleScenario.Phase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A mechanism whose messages per server grow with the cluster sends four times as many here. */
final class ScaleTest {
  private static final int SMALL_SERVER_COUNT = 48;
  private static final int LARGE_SERVER_COUNT = 192;

  /** Allows for the random timing of elections. */
  private static final double MAX_TOTAL_GROWTH = 1.1;

  /** Replication is most of the total, and would hide the growth of a rarer type. */
  private static final double MAX_TYPE_GROWTH = 2;

  private static final int TYPE_TOLERANCE_PER_SERVER = 5;

  /** Payments that the zone's loss delays finish during its return, so those count together. */
  private static final List<List<Phase>> INTERVALS =
      List.of(
          List.of(Phase.START),
          List.of(Phase.IDLE),
          List.of(Phase.PAYMENTS),
          List.of(Phase.ZONE_LOSS, Phase.ZONE_RETURN),
          List.of(Phase.RESTART));

  @Test
  void messagesPerServerDoNotGrowWithTheCluster() {
    Map<List<Phase>, TrafficSample> smallSamples = runScenario(SMALL_SERVER_COUNT);
    Map<List<Phase>, TrafficSample> largeSamples = runScenario(LARGE_SERVER_COUNT);

    for (List<Phase> phases : INTERVALS) {
      TrafficSample small = smallSamples.get(phases);
      TrafficSample large = largeSamples.get(phases);
      assertThat((double) large.getMessageCount() / LARGE_SERVER_COUNT)
          .as("messages per server in %s", phases)
          .isPositive()
          .isLessThan(MAX_TOTAL_GROWTH * small.getMessageCount() / SMALL_SERVER_COUNT);
      for (String type : large.getCountsByType().keySet()) {
        assertThat(countPerServer(large, type, LARGE_SERVER_COUNT))
            .as("%s messages per server in %s", type, phases)
            .isLessThan(
                MAX_TYPE_GROWTH * countPerServer(small, type, SMALL_SERVER_COUNT)
                    + TYPE_TOLERANCE_PER_SERVER);
      }
    }
  }

  private static Map<List<Phase>, TrafficSample> runScenario(int serverCount) {
    ScaleScenario scenario = new ScaleScenario(1, serverCount);
    Map<List<Phase>, TrafficSample> samples = new HashMap<>();
    for (List<Phase> phases : INTERVALS) {
      Runnable runPhases =
          () -> phases.forEach(phase -> scenario.runPhase(phase, getDurationMs(phase)));
      samples.put(phases, new TrafficSample(scenario.getCluster(), runPhases));
    }
    assertThat(scenario.getCluster().findHealthProblem()).isNull();
    return samples;
  }

  private static long getDurationMs(Phase phase) {
    return switch (phase) {
      case START, IDLE, PAYMENTS, ZONE_RETURN -> 1000;
      case ZONE_LOSS -> 1500;
      case RESTART -> 2500;
    };
  }

  private static double countPerServer(TrafficSample sample, String type, int serverCount) {
    return (double) sample.getCountsByType().getOrDefault(type, 0L) / serverCount;
  }
}
