package io.probekv.bench.interference;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.scenario.Scenario;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Runs an operation as a scenario, and records its latency and failures under {@code name}. */
record MeasuredLoad(String name) {
  private static final int FAILURE_BACKOFF_MS = 100;

  Scenario createOpenLoop(double rate, Function<RandomGenerator, CompletableFuture<?>> operation) {
    return Scenario.createOpenLoop(rate, createHandler(operation));
  }

  Scenario createClosedLoop(
      int clientCount, Function<RandomGenerator, CompletableFuture<?>> operation) {
    return Scenario.createClosedLoop(clientCount, createHandler(operation));
  }

  /** After a failure its future completes late, so that a closed loop does not spin. */
  ArrivalHandler createHandler(Function<RandomGenerator, CompletableFuture<?>> operation) {
    return (random, arrivalNanos, recorder) -> {
      CompletableFuture<?> completion = operation.apply(random);
      return TargetErrors.handleFailure(
              completion.thenRun(() -> recorder.recordLatency(name, arrivalNanos)),
              code ->
                  recorder.countEvent(name + "." + Metrics.FAILURES_PREFIX + code, arrivalNanos))
          .thenCompose(
              unused ->
                  completion.isCompletedExceptionally()
                      ? new CompletableFuture<Boolean>()
                          .completeOnTimeout(true, FAILURE_BACKOFF_MS, TimeUnit.MILLISECONDS)
                      : CompletableFuture.completedFuture(true));
    };
  }
}
