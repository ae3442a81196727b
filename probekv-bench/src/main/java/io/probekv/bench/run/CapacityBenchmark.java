package io.probekv.bench.run;

import io.probekv.bench.measure.LatencySummary;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.measure.StepResult;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentWorkload;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Measures the load generator itself: the whole path of a payment, the client and the ledger
 * included, against a target that answers without doing work. Its report shares no rate or latency
 * field with a {@link BenchReport}, because no payment is committed.
 */
public final class CapacityBenchmark {
  /** Has the length of a real run's record numbers. */
  private static final long FIRST_RECORD_NUMBER = 1L << 61;

  private CapacityBenchmark() {}

  /**
   * The result of all steps.
   *
   * @param generatorCapacityPerS the highest rate that was offered without delay, or 0
   * @param liveHeapMb the generator's heap after the run and a full collection
   */
  public record Report(List<Step> generatorSteps, double generatorCapacityPerS, long liveHeapMb) {
    public String formatText() {
      Formatter text = new Formatter(Locale.ROOT);
      generatorSteps.forEach(step -> text.format("%s%n", step.formatLine()));
      text.format("Live heap: %d MiB%n", liveHeapMb);
      text.format(
          "Generator capacity: %.0f/s. Nothing was stored, so this is not a payment rate.",
          generatorCapacityPerS);
      return text.toString();
    }
  }

  /** One offered rate. The CPU times are per answered payment. */
  public record Step(
      double offeredPerS,
      double answeredPerS,
      long unansweredCount,
      double answerP99Ms,
      double delayP99Ms,
      double generatorCpuUs,
      double responderCpuUs,
      boolean withinCapacity) {
    static Step of(StepResult result) {
      return new Step(
          result.rate(),
          result.committedPerS(),
          result.failed(),
          result.p99Ms(),
          result.latency().getOrDefault(Metrics.GENERATOR_DELAY, LatencySummary.EMPTY).p99Ms(),
          result.clientCpuUsPerTxn(),
          result.serverCpuUsPerTxn(),
          result.sloMet() && !result.generatorLimited());
    }

    String formatLine() {
      return String.format(
          Locale.ROOT,
          "%.0f/s %s: %.0f/s answered, %d not; p99 %.1f ms, own delay %.1f ms;"
              + " %.1f us, %.1f cores; responder %.1f cores",
          offeredPerS,
          withinCapacity ? "ok" : "LIMITED",
          answeredPerS,
          unansweredCount,
          answerP99Ms,
          delayP99Ms,
          generatorCpuUs,
          generatorCpuUs * answeredPerS / 1e6,
          responderCpuUs * answeredPerS / 1e6);
    }
  }

  /** Runs the steps of {@code settings}, whose rates must be absolute. */
  public static Report runBenchmark(BenchSettings settings, Environment environment) {
    Ledger ledger = new Ledger(settings.mix().accounts());
    PaymentWorkload workload =
        new PaymentWorkload(
            environment.target(),
            new PaymentFactory(settings.mix(), FIRST_RECORD_NUMBER),
            ledger,
            false);
    Schedule schedule =
        new Schedule(
            settings.warmupSeconds(),
            settings.steps().stream().map(step -> step.resolveRate(0)).toList());
    RunRecorder run =
        new ScheduleRunner(settings, environment, workload, List.of())
            .runSchedule(schedule, (recorder, runSecond, inFlightCount) -> true);
    List<Step> steps =
        IntStream.range(1, schedule.getStepCount())
            .mapToObj(i -> Step.of(StepResult.of(run, i, i + 1)))
            .toList();
    long liveHeapBytes;
    try {
      ManagementFactory.getMemoryMXBean().gc();
      liveHeapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    } finally {
      Reference.reachabilityFence(List.of(ledger, run));
    }
    return new Report(
        steps,
        steps.stream().filter(Step::withinCapacity).mapToDouble(Step::offeredPerS).max().orElse(0),
        liveHeapBytes >> 20);
  }
}
