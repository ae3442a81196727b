package io.probekv.bench.run;

import io.probekv.bench.driver.Target;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Passes arrivals to {@code workload}, and records for a sample how long they wait in this process:
 * for the generator's thread, for the client's event loop, and through pauses of the JVM.
 */
record DelaySampler(ArrivalHandler workload, Target target) implements ArrivalHandler {
  private static final int SAMPLE_INTERVAL = 100;

  @Override
  public CompletableFuture<?> handleArrival(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    if (ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) == 0) {
      target.runAfterQueuedCalls(
          () -> recorder.recordLatency(Metrics.GENERATOR_DELAY, arrivalNanos));
    }
    return workload.handleArrival(random, arrivalNanos, recorder);
  }
}
