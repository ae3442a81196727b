package io.probekv.bench.run;

import io.probekv.bench.payments.PaymentMix;
import java.util.List;
import java.util.TreeMap;

/**
 * What one benchmark does.
 *
 * @param steps the measured intervals; if empty, the result is the highest rate within the SLO
 * @param stopsOnMiss ends the steps as soon as one cannot meet the SLO any more
 * @param seconds the duration of the run that confirms a search's rate
 * @param firstTrialRate the rate at which a search starts
 */
public record BenchSettings(
    String workload,
    PaymentMix mix,
    long seed,
    int generatorThreads,
    int warmupSeconds,
    int seconds,
    List<RateStep> steps,
    boolean stopsOnMiss,
    double firstTrialRate,
    int trialSeconds,
    boolean skipLoad,
    int oldRecordsPerCustomer) {
  public int sumStepSeconds() {
    return steps.stream().mapToInt(RateStep::seconds).sum();
  }

  /** Returns the highest rate that the steps give in payments a second, or 0. */
  public static double findMaxAbsoluteRate(List<RateStep> steps) {
    return steps.stream()
        .filter(step -> !step.percentOfPeak())
        .mapToDouble(step -> Math.max(step.startRate(), step.endRate()))
        .max()
        .orElse(0);
  }

  /** Returns the settings on which all machines of a fleet must agree. */
  String formatSharedSettings() {
    return List.of(
            workload,
            mix.accounts(),
            new TreeMap<>(mix.shares()),
            warmupSeconds,
            seconds,
            steps,
            firstTrialRate,
            trialSeconds,
            skipLoad,
            oldRecordsPerCustomer)
        .toString();
  }
}
