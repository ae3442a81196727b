package io.probekv.bench.scenario;

import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.generator.OpenLoopGenerator;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.RunRecorder;
import java.util.SplittableRandom;

/**
 * Traffic that runs beside the main workload. It has its own counters and does not count toward the
 * SLO.
 */
public interface Scenario {
  TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random);

  /** Returns a scenario with Poisson arrivals at {@code rate} a second. */
  static Scenario createOpenLoop(double rate, ArrivalHandler handler) {
    return (recorder, random) -> {
      OpenLoopGenerator generator = new OpenLoopGenerator(recorder, handler);
      generator.startArrivals(1, random, second -> rate);
      return generator;
    };
  }
}
