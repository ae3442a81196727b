package io.probekv.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.wire.Codec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StepResultTest {
  private static final Schedule SCHEDULE = new Schedule(5, List.of(new Schedule.Step(1_000, 10)));

  @Test
  void meetsTheSloUpToEachLimitAndNotBeyond() {
    assertThat(summarizeRun(createRun(100, 10, 1)).sloMet()).isTrue();
    assertThat(summarizeRun(createRun(102, 10, 1)).sloMet()).isFalse();
    assertThat(summarizeRun(createRun(100, 12, 1)).sloMet()).isFalse();
    assertThat(summarizeRun(createRun(100, 10, 2)).sloMet()).isFalse();
  }

  @Test
  void mergesHistogramsOfMachinesInsteadOfAveragingPercentiles() {
    RunRecorder merged = createRun(0, 0, 0);
    Codec<RunRecorder.Snapshot> codec = Codec.of(RunRecorder.Snapshot.class);
    merged.mergeSnapshot(codec.decode(codec.encode(createRun(150, 30, 3).createSnapshot())));
    StepResult result = summarizeRun(merged);
    assertThat(result.p99Ms()).isEqualTo(1.0);
    assertThat(result.p999Ms()).isBetween(300.0, 301.0);
    assertThat(result.failed()).isEqualTo(3);
  }

  @Test
  void attributesLatencyByScheduledArrivalAndThroughputByCompletion() {
    RunRecorder recorder = new RunRecorder(SCHEDULE, System.currentTimeMillis() - 20_000);
    recorder.recordPayment(
        "checkout", Metrics.COMMITTED, recorder.getStartNanos() + TimeUnit.SECONDS.toNanos(4));
    recorder.recordPayment(
        "checkout", Metrics.COMMITTED, recorder.getStartNanos() + TimeUnit.SECONDS.toNanos(14));
    StepResult result = summarizeRun(recorder);
    assertThat(result.committed()).isEqualTo(1);
    assertThat(result.committedPerS()).isZero();
    assertThat(result.p50Ms()).isGreaterThan(5_900);
  }

  @Test
  void countsFailuresByTypeAndByCause() {
    RunRecorder recorder = new RunRecorder(SCHEDULE, 0);
    long arrivalNanos = recorder.getStartNanos() + TimeUnit.SECONDS.toNanos(14);
    recorder.recordFailure("checkout", "OVERLOADED", arrivalNanos);
    recorder.recordFailure("group_transfer", "OVERLOADED", arrivalNanos);
    recorder.recordFailure("group_transfer", "DEADLOCK", arrivalNanos);
    StepResult result = summarizeRun(recorder);
    assertThat(result.failedByType()).isEqualTo(Map.of("checkout", 1L, "group_transfer", 2L));
    assertThat(result.failures()).isEqualTo(Map.of("DEADLOCK", 1L, "OVERLOADED", 2L));
  }

  @Test
  void blamesTheGeneratorForItsOwnDelayOrASaturatedFeedConsumer() {
    RunRecorder slowTarget = createRun(5_000, 5_000, 0);
    slowTarget.getStep(1).recordLatency(Metrics.GENERATOR_DELAY, 9_000_000);
    RunRecorder slowGenerator = createRun(0, 0, 0);
    slowGenerator.getStep(1).recordLatency(Metrics.GENERATOR_DELAY, 11_000_000);
    RunRecorder slowConsumer = createRun(0, 0, 0);
    slowConsumer
        .getStep(1)
        .addCount(Metrics.FEED_BUSY_MICROS, 950_000L * SCHEDULE.getStep(1).seconds());

    assertThat(summarizeRun(slowTarget).generatorLimited()).isFalse();
    assertThat(summarizeRun(slowGenerator).generatorLimited()).isTrue();
    assertThat(summarizeRun(slowConsumer).generatorLimited()).isTrue();
  }

  /**
   * Returns 10,000 payments, of which {@code slowCount} exceed 50 ms and {@code stalledCount}
   * exceed 250 ms.
   */
  private static RunRecorder createRun(int slowCount, int stalledCount, int failedCount) {
    RunRecorder recorder = new RunRecorder(SCHEDULE, 0);
    for (int i = 0; i < 10_000; i++) {
      recorder
          .getStep(1)
          .recordLatency(
              Metrics.PAYMENT_LATENCY,
              TimeUnit.MILLISECONDS.toNanos(i < stalledCount ? 300 : i < slowCount ? 60 : 1));
    }
    recorder.getStep(1).addCount(Metrics.FAILED, failedCount);
    return recorder;
  }

  private static StepResult summarizeRun(RunRecorder recorder) {
    return StepResult.of(recorder, 1, 2);
  }
}
