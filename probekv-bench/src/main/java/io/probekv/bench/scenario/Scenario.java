package io.probekv.bench.scenario;

import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.generator.ClosedLoopGenerator;
import io.probekv.bench.generator.OpenLoopGenerator;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Traffic that runs beside the main workload. It has its own counters and does not count toward the
 * SLO.
 */
public interface Scenario {
  TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random);

  /** Called once, before the first run. It may block. */
  default void prepareData() {}

  /** Returns this scenario with {@code setup} as its {@link #prepareData}. */
  default Scenario withSetup(Runnable setup) {
    return new Scenario() {
      @Override
      public void prepareData() {
        setup.run();
      }

      @Override
      public TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random) {
        return Scenario.this.startTraffic(recorder, random);
      }
    };
  }

  /** Returns a scenario that calls {@code teardown} after each run's operations have ended. */
  default Scenario withTeardown(Runnable teardown) {
    return (recorder, random) -> {
      TrafficSource source = startTraffic(recorder, random);
      return new TrafficSource() {
        @Override
        public void stopArrivals() {
          source.stopArrivals();
        }

        @Override
        public void awaitCompletion() throws InterruptedException {
          source.awaitCompletion();
          teardown.run();
        }
      };
    };
  }

  /**
   * Returns a scenario with {@code clientCount} clients that each run one arrival after another.
   */
  static Scenario createClosedLoop(int clientCount, ArrivalHandler handler) {
    return (recorder, random) -> {
      List<SplittableRandom> clientRandoms =
          Stream.generate(random::split).limit(clientCount).toList();
      ClosedLoopGenerator generator =
          new ClosedLoopGenerator(
              recorder.getEndNanos(),
              index -> handler.handleArrival(clientRandoms.get(index), System.nanoTime(), recorder),
              code -> recorder.countEvent(Metrics.ABORTS_PREFIX + code, System.nanoTime()));
      generator.startClients(clientCount);
      return generator;
    };
  }

  /** Returns a scenario with Poisson arrivals at {@code rate} a second. */
  static Scenario createOpenLoop(double rate, ArrivalHandler handler) {
    return (recorder, random) -> {
      OpenLoopGenerator generator = new OpenLoopGenerator(recorder, handler);
      generator.startArrivals(1, random, second -> rate);
      return generator;
    };
  }
}
