package io.probekv.bench.measure;

import io.probekv.protocol.ErrorCode;
import java.util.Map;

/**
 * The result of consecutive steps of a schedule, with the field names of the JSON report.
 *
 * @param rate the mean of the offered payments a second
 * @param committedPerS payments acknowledged during the step, a second
 * @param committed payments scheduled during the step that were acknowledged at any time
 * @param aborts failed attempts by error code
 * @param failures transactions that failed after retries, by their last error code
 * @param failedByType the same transactions by their type, as {@code latency} names it
 * @param serverCpuUsPerTxn CPU time of all servers per payment acknowledged during the step
 * @param generatorLimited the load generator delayed arrivals, or its feed consumer was saturated
 */
public record StepResult(
    Map<String, LatencySummary> latency,
    Map<String, Long> counters,
    double rate,
    int seconds,
    long committed,
    long declined,
    long failed,
    long deadlocks,
    Map<String, Long> aborts,
    Map<String, Long> failures,
    Map<String, Long> failedByType,
    double committedPerS,
    double p50Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    double serverCpuUsPerTxn,
    double clientCpuUsPerTxn,
    double messagesPerTxn,
    boolean generatorLimited,
    boolean sloMet) {
  /** A fifth of the SLO's p99. */
  private static final double MAX_DELAY_P99_MS = 10;

  private static final double MAX_FEED_BUSY_FRACTION = 0.9;

  /**
   * Returns the combined result of the steps from {@code firstStep} to {@code endStep} (exclusive).
   */
  public static StepResult of(RunRecorder recorder, int firstStep, int endStep) {
    Schedule schedule = recorder.getSchedule();
    int seconds = schedule.getStartSecond(endStep) - schedule.getStartSecond(firstStep);
    Measurements measured = new Measurements(3);
    double offered = 0;
    for (int i = firstStep; i < endStep; i++) {
      measured.mergeSnapshot(recorder.getStep(i).createSnapshot());
      offered += schedule.getStep(i).getMeanRate() * schedule.getStep(i).seconds();
    }
    long acknowledged =
        recorder.getTimeline().stream()
            .skip(schedule.getStartSecond(firstStep))
            .limit(seconds)
            .mapToLong(second -> second.getCount(Metrics.COMMITTED))
            .sum();
    LatencySummary latency = measured.getLatency(Metrics.PAYMENT_LATENCY);
    Map<String, Long> aborts = measured.getCounts(Metrics.ABORTS_PREFIX);
    long messageCount =
        measured.getCounts(Metrics.MESSAGES_PREFIX).values().stream()
            .mapToLong(Long::longValue)
            .sum();
    return new StepResult(
        measured.getLatencies(),
        measured.getCounts(""),
        offered / seconds,
        seconds,
        measured.getCount(Metrics.COMMITTED),
        measured.getCount(Metrics.DECLINED),
        measured.getCount(Metrics.FAILED),
        aborts.getOrDefault(ErrorCode.DEADLOCK.name(), 0L),
        aborts,
        measured.getCounts(Metrics.FAILURES_PREFIX),
        measured.getCounts(Metrics.FAILED_TYPE_PREFIX),
        divideRounded(acknowledged, seconds),
        latency.p50Ms(),
        latency.p99Ms(),
        latency.p999Ms(),
        latency.maxMs(),
        divideRounded(measured.getCount(Metrics.SERVER_CPU_MICROS), acknowledged),
        divideRounded(measured.getCount(Metrics.CLIENT_CPU_MICROS), acknowledged),
        divideRounded(messageCount, acknowledged),
        measured.getLatency(Metrics.GENERATOR_DELAY).p99Ms() > MAX_DELAY_P99_MS
            || measured.getCount(Metrics.FEED_BUSY_MICROS) > MAX_FEED_BUSY_FRACTION * 1e6 * seconds,
        Slo.isMet(measured));
  }

  private static double divideRounded(long dividend, long divisor) {
    return divisor == 0 ? 0 : Math.round(100.0 * dividend / divisor) / 100.0;
  }
}
