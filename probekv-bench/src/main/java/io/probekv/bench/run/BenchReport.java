package io.probekv.bench.run;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.measure.StepResult;
import io.probekv.bench.measure.TimelineEntry;
import java.util.List;

/**
 * The result of a benchmark over all of its machines.
 *
 * @param trials every run of the search, in order, the failed ones included
 * @param startEpochMs the Unix time at which second 0 of the timeline began
 * @param steps the result of each step if there are several, otherwise empty
 * @param total the result of all measured steps together
 */
public record BenchReport(
    String workload,
    long seed,
    int machines,
    Accounts accounts,
    Load load,
    List<Trial> trials,
    long startEpochMs,
    List<TimelineEntry> timeline,
    List<StepResult> steps,
    AuditResult auditDetails,
    StepResult total) {
  /** The size and duration of the bulk load. */
  public record Load(long keys, long durationMs) {}

  /** One point of the latency-against-load curve. */
  public record Trial(
      double rate,
      int seconds,
      double committedPerS,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      long failed,
      double serverCpuUsPerTxn,
      boolean generatorLimited,
      boolean sloMet) {}
}
