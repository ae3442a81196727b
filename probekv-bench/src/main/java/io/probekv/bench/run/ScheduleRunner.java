package io.probekv.bench.run;

import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.generator.OpenLoopGenerator;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.scenario.Scenario;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs schedules on every machine of the fleet from a common start time, and merges their
 * measurements.
 */
final class ScheduleRunner {
  private static final Codec<Ready> READY_CODEC = Codec.of(Ready.class);
  private static final Codec<RunRecorder.Snapshot> SNAPSHOT_CODEC =
      Codec.of(RunRecorder.Snapshot.class);
  private static final int FLEET_START_DELAY_MS = 2_000;

  /** A machine learns the start time after it has read every other machine's value. */
  private static final int START_DELAY_MS_PER_MACHINE = 50;

  private static final int LOCAL_START_DELAY_MS = 100;
  private final BenchSettings settings;
  private final Environment environment;
  private final ArrivalHandler workload;
  private final List<Scenario> scenarios;
  private final SplittableRandom random;
  private Consumer<RunRecorder> startListener = recorder -> {};

  /** The Unix time at which a machine was ready to start. */
  public record Ready(long epochMs) {}

  /** Follows this machine's part of a run. */
  interface Observer {
    /**
     * Called after each second. Returns false to stop arrivals early. {@code runSecond} counts from
     * the start of the warm-up.
     */
    boolean observeSecond(RunRecorder recorder, int runSecond, int inFlightCount);

    /** Called before the first arrival. */
    default void observeStart(RunRecorder recorder) {}

    /** Called before the machines' measurements are merged, and also if the run has failed. */
    default void observeEnd(RunRecorder recorder) {}
  }

  ScheduleRunner(
      BenchSettings settings,
      Environment environment,
      ArrivalHandler workload,
      List<Scenario> scenarios) {
    this.settings = settings;
    this.environment = environment;
    this.workload = new DelaySampler(workload, environment.target());
    this.scenarios = scenarios;
    random =
        new SplittableRandom(
            settings.seed() + ((long) environment.fleet().getMachineIndex() << 48));
  }

  /** Calls {@code listener} with this machine's recorder before each run. */
  void setStartListener(Consumer<RunRecorder> listener) {
    startListener = listener;
  }

  RunRecorder runSchedule(Schedule schedule, Observer observer) {
    Fleet fleet = environment.fleet();
    long readyEpochMs =
        fleet.gatherValues(READY_CODEC, new Ready(System.currentTimeMillis())).stream()
            .mapToLong(Ready::epochMs)
            .max()
            .orElseThrow();
    long startEpochMs =
        readyEpochMs
            + (fleet.getMachineCount() > 1
                ? FLEET_START_DELAY_MS + (long) START_DELAY_MS_PER_MACHINE * fleet.getMachineCount()
                : LOCAL_START_DELAY_MS);
    RunRecorder local = new RunRecorder(schedule, startEpochMs);
    try {
      startListener.accept(local);
      observer.observeStart(local);
      generateTraffic(local, observer);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the benchmark was interrupted", e);
    } finally {
      observer.observeEnd(local);
    }
    List<RunRecorder.Snapshot> snapshots =
        fleet.gatherValues(SNAPSHOT_CODEC, local.createSnapshot());
    int endSecond =
        snapshots.stream().mapToInt(RunRecorder.Snapshot::endSecond).max().orElseThrow();
    RunRecorder merged = new RunRecorder(schedule.truncateAt(endSecond), startEpochMs);
    snapshots.forEach(merged::mergeSnapshot);
    return merged;
  }

  private void generateTraffic(RunRecorder recorder, Observer observer)
      throws InterruptedException {
    double arrivalsPerFleetPayment =
        settings.mix().computeArrivalsPerPayment() / environment.fleet().getMachineCount();
    OpenLoopGenerator generator =
        new OpenLoopGenerator(
            recorder,
            workload,
            OpenLoopGenerator.computeMaxInFlight(
                recorder.getSchedule().getMaxRate() * arrivalsPerFleetPayment));
    List<TrafficSource> sources = new ArrayList<>(List.of(generator));
    UsageMeter meter = new UsageMeter(environment);
    try {
      generator.startArrivals(
          settings.generatorThreads(),
          random,
          second -> recorder.getSchedule().getRate(second) * arrivalsPerFleetPayment);
      scenarios.forEach(scenario -> sources.add(scenario.startTraffic(recorder, random.split())));
      observeRun(recorder, observer, generator, meter);
      if (recorder.isCancelled()) {
        sources.forEach(TrafficSource::stopArrivals);
      }
      for (TrafficSource source : sources) {
        source.awaitCompletion();
      }
    } finally {
      sources.forEach(TrafficSource::stopArrivals);
      meter.addUsage(recorder);
    }
  }

  private static void observeRun(
      RunRecorder recorder, Observer observer, OpenLoopGenerator generator, UsageMeter meter)
      throws InterruptedException {
    int runSecond = 0;
    for (int stepIndex = 0; stepIndex < recorder.getSchedule().getStepCount(); stepIndex++) {
      for (int i = 0; i < recorder.getSchedule().getStep(stepIndex).seconds(); i++, runSecond++) {
        TimeUnit.NANOSECONDS.sleep(
            recorder.getStartNanos()
                + TimeUnit.SECONDS.toNanos(runSecond + 1L)
                - System.nanoTime());
        if (!observer.observeSecond(recorder, runSecond, generator.getInFlightCount())) {
          recorder.cancelRun(runSecond);
          meter.markStepEnd();
          return;
        }
      }
      meter.markStepEnd();
    }
  }
}
