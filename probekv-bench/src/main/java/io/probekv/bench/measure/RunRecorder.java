package io.probekv.bench.measure;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The measurements of one run of a {@link Schedule}. Thread-safe.
 *
 * <p>An event belongs to the step in which its transaction was scheduled to arrive, so a slow
 * transaction cannot leave the measured interval, and to the timeline second in which it happened.
 */
public final class RunRecorder {
  /** The timeline continues this long after the schedule; its last second takes any later event. */
  private static final int DRAIN_SECONDS = 60;

  private final Schedule schedule;
  private final long startNanos;
  private final long startEpochMs;
  private final List<Measurements> steps;
  private final List<Measurements> timeline;
  private volatile boolean cancelled;
  private volatile int endSecond;

  /**
   * The form in which a run's measurements are sent between machines. Arrivals ended {@code
   * endSecond} seconds after the start.
   */
  public record Snapshot(
      List<Measurements.Snapshot> steps, List<Measurements.Snapshot> timeline, int endSecond) {}

  /** Creates an empty recorder for a run that starts at the Unix time {@code startEpochMs}. */
  public RunRecorder(Schedule schedule, long startEpochMs) {
    this.schedule = schedule;
    this.startEpochMs = startEpochMs;
    endSecond = schedule.getTotalSeconds();
    startNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(startEpochMs - System.currentTimeMillis());
    steps = Stream.generate(() -> new Measurements(3)).limit(schedule.getStepCount()).toList();
    timeline =
        Stream.generate(() -> new Measurements(2))
            .limit((long) schedule.getTotalSeconds() + DRAIN_SECONDS)
            .toList();
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getEndNanos() {
    return startNanos + TimeUnit.SECONDS.toNanos(schedule.getTotalSeconds());
  }

  public long getStartEpochMs() {
    return startEpochMs;
  }

  public Measurements getStep(int stepIndex) {
    return steps.get(stepIndex);
  }

  public List<Measurements> getTimeline() {
    return timeline;
  }

  /**
   * Ends the run after {@code runSecond}, whose step has then missed the SLO. Unfinished payments
   * roll back at their next lock.
   */
  public void cancelRun(int runSecond) {
    cancelled = true;
    endSecond = runSecond + 1;
    steps.get(Math.max(1, schedule.findStepIndex(runSecond))).addCount(Metrics.STOPPED_EARLY, 1);
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Counts one event of the transaction that was scheduled at {@code arrivalNanos}. */
  public void countEvent(String name, long arrivalNanos) {
    findStep(arrivalNanos).addCount(name, 1);
    findSecond(System.nanoTime()).addCount(name, 1);
  }

  /** Adds {@code delta} to a counter of the step that contains {@code timeNanos}. */
  public void addStepCount(String name, long timeNanos, long delta) {
    findStep(timeNanos).addCount(name, delta);
  }

  /** Records the time since {@code arrivalNanos} in the step's histogram {@code name}. */
  public void recordLatency(String name, long arrivalNanos) {
    recordDuration(name, arrivalNanos, System.nanoTime() - arrivalNanos);
  }

  /** Records {@code durationNanos} in the step that contains {@code arrivalNanos}. */
  public void recordDuration(String name, long arrivalNanos, long durationNanos) {
    findStep(arrivalNanos).recordLatency(name, durationNanos);
  }

  /**
   * Counts a payment of type {@code typeName} that ended now with {@code outcome}, and records its
   * latency.
   */
  public void recordPayment(String typeName, String outcome, long arrivalNanos) {
    long nowNanos = System.nanoTime();
    Measurements step = findStep(arrivalNanos);
    step.addCount(outcome, 1);
    step.recordLatency(typeName, nowNanos - arrivalNanos);
    step.recordLatency(Metrics.PAYMENT_LATENCY, nowNanos - arrivalNanos);
    Measurements second = findSecond(nowNanos);
    second.addCount(outcome, 1);
    second.recordLatency(Metrics.PAYMENT_LATENCY, nowNanos - arrivalNanos);
  }

  /** Counts a transaction of type {@code typeName} that failed now, after its retries. */
  public void recordFailure(String typeName, String cause, long arrivalNanos) {
    countEvent(Metrics.FAILED_TYPE_PREFIX + typeName, arrivalNanos);
    countEvent(Metrics.FAILED, arrivalNanos);
    countEvent(Metrics.FAILURES_PREFIX + cause, arrivalNanos);
    recordLatency(Metrics.FAILED, arrivalNanos);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        steps.stream().map(Measurements::createSnapshot).toList(),
        timeline.stream().map(Measurements::createSnapshot).toList(),
        endSecond);
  }

  /** Adds the measurements of a machine whose schedule starts with this one. */
  public void mergeSnapshot(Snapshot snapshot) {
    for (int i = 0; i < steps.size(); i++) {
      steps.get(i).mergeSnapshot(snapshot.steps().get(i));
    }
    for (int i = 0; i < timeline.size(); i++) {
      timeline.get(i).mergeSnapshot(snapshot.timeline().get(i));
    }
  }

  private Measurements findStep(long timeNanos) {
    return steps.get(schedule.findStepIndex(toSecond(timeNanos)));
  }

  private Measurements findSecond(long timeNanos) {
    return timeline.get(Math.min(toSecond(timeNanos), timeline.size() - 1));
  }

  private int toSecond(long timeNanos) {
    return (int) Math.max(0, (timeNanos - startNanos) / 1_000_000_000);
  }
}
