package io.probekv.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenLoopGeneratorTest {
  @Test
  void keepsPoissonArrivalTimesWhenItStartsLate() throws InterruptedException {
    Schedule schedule =
        new Schedule(0, List.of(new Schedule.Step(1_000, 10), new Schedule.Step(4_000, 10)));
    RunRecorder recorder = new RunRecorder(schedule, System.currentTimeMillis() - 30_000);
    LongArrayList arrivals = new LongArrayList();
    OpenLoopGenerator generator =
        new OpenLoopGenerator(
            recorder,
            (random, arrivalNanos, run) -> {
              run.countEvent(Metrics.OFFERED, arrivalNanos);
              return CompletableFuture.completedFuture(arrivals.add(arrivalNanos));
            });
    generator.startArrivals(1, new SplittableRandom(1), schedule::getRate);
    generator.awaitCompletion();

    assertThat(recorder.getStep(1).getCount(Metrics.OFFERED)).isBetween(9_600L, 10_400L);
    assertThat(recorder.getStep(2).getCount(Metrics.OFFERED)).isBetween(39_200L, 40_800L);
    // An exponential gap exceeds its mean with probability 1/e.
    assertThat(
            IntStream.range(0, 9_000)
                .filter(i -> arrivals.getLong(i + 1) - arrivals.getLong(i) > 1_000_000)
                .count())
        .isBetween(3_130L, 3_490L);
  }

  @Test
  void rampAfterIdleStepOffersItsMeanRate() throws InterruptedException {
    Schedule schedule =
        new Schedule(
            5,
            List.of(
                new Schedule.Step(0, 120),
                new Schedule.Step(0, 1_000, 10),
                new Schedule.Step(1_000, 2_000, 10),
                new Schedule.Step(0, 10)));
    RunRecorder recorder = new RunRecorder(schedule, System.currentTimeMillis() - 200_000);
    OpenLoopGenerator generator =
        new OpenLoopGenerator(
            recorder,
            (random, arrivalNanos, run) -> {
              run.countEvent(Metrics.OFFERED, arrivalNanos);
              return CompletableFuture.completedFuture(true);
            });
    generator.startArrivals(1, new SplittableRandom(1), schedule::getRate);
    generator.awaitCompletion();

    assertThat(recorder.getStep(1).getCount(Metrics.OFFERED)).isZero();
    assertThat(recorder.getStep(2).getCount(Metrics.OFFERED)).isBetween(4_700L, 5_300L);
    assertThat(recorder.getStep(3).getCount(Metrics.OFFERED)).isBetween(14_500L, 15_500L);
    // The gap that spans the step's start is drawn at the previous rate.
    assertThat(recorder.getStep(4).getCount(Metrics.OFFERED)).isLessThanOrEqualTo(1);
  }

  @Test
  void reportsAnUnexpectedExceptionOfATransaction() {
    RunRecorder recorder =
        new RunRecorder(
            new Schedule(0, List.of(new Schedule.Step(100, 1))),
            System.currentTimeMillis() - 2_000);
    OpenLoopGenerator generator =
        new OpenLoopGenerator(
            recorder,
            (random, arrivalNanos, run) ->
                CompletableFuture.failedFuture(new ArithmeticException("injected")));
    generator.startArrivals(1, new SplittableRandom(1), second -> 100);
    assertThatThrownBy(generator::awaitCompletion).hasMessageContaining("injected");
  }

  @Test
  void zipfGivesTheTopOfTenThousandMerchantsATenth() {
    WeightedSampler sampler = WeightedSampler.createZipf(10_000, 0.99);
    Random random = new Random(1);
    assertThat(IntStream.range(0, 100_000).filter(i -> sampler.sampleIndex(random) == 0).count())
        .isBetween(9_400L, 10_200L);
  }

  @Test
  void failsArrivalsBeyondTheInFlightLimitWithoutSendingThem() throws InterruptedException {
    RunRecorder recorder =
        new RunRecorder(
            new Schedule(0, List.of(new Schedule.Step(1_000, 1))),
            System.currentTimeMillis() - 1_000);
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    AtomicInteger sentCount = new AtomicInteger();
    OpenLoopGenerator generator =
        new OpenLoopGenerator(
            recorder,
            (random, arrivalNanos, unused) -> {
              sentCount.incrementAndGet();
              return reply;
            },
            100);

    generator.startArrivals(1, new SplittableRandom(1), second -> 1_000);
    while (recorder.getStep(1).getCount("failures.IN_FLIGHT_LIMIT") < 500) {
      assertThat(sentCount.get()).isLessThanOrEqualTo(100);
      Thread.sleep(1);
    }
    assertThat(generator.getInFlightCount()).isEqualTo(100);
    reply.complete(true);
    generator.awaitCompletion();
  }
}
