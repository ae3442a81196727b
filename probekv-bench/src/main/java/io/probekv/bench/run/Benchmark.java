package io.probekv.bench.run;

import io.probekv.bench.driver.ChangeFeed;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.measure.StepResult;
import io.probekv.bench.measure.TimelineEntry;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.Payment;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.bench.scenario.Scenario;
import io.probekv.protocol.wire.Codec;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark: load, an optional search for the highest rate, the measured run, and the audit.
 */
public final class Benchmark {
  private static final Codec<SharedSettings> SETTINGS_CODEC = Codec.of(SharedSettings.class);
  private static final Codec<BenchReport.Load> LOAD_CODEC = Codec.of(BenchReport.Load.class);
  private static final int REPEATED_WARMUP_SECONDS = 1;
  private final BenchSettings settings;
  private final Environment environment;
  private final Ledger ledger;
  private final PaymentWorkload workload;
  private final List<Scenario> scenarios = new ArrayList<>();
  private final Map<Integer, Consumer<RunRecorder>> actionsBySecond = new HashMap<>();
  private final List<BenchReport.Trial> trials = new ArrayList<>();
  private final ScheduleRunner runner;
  private final ResultLog resultLog;
  private @Nullable RunRecorder lastRun;
  private @Nullable Supplier<List<ChangeFeed>> feedOpener;

  /** What a machine reports so that a mismatch is found before the load. */
  public record SharedSettings(String text) {}

  public Benchmark(BenchSettings settings, Environment environment) {
    this.settings = settings;
    this.environment = environment;
    ledger = new Ledger(settings.mix().accounts());
    // Not derived from the seed: a repeated seed must not find the records of an earlier run.
    long firstRecordNumber = new SecureRandom().nextLong(1L << 60, 1L << 62);
    workload =
        new PaymentWorkload(
            environment.target(),
            new PaymentFactory(settings.mix(), firstRecordNumber),
            ledger,
            settings.mix().locksInGlobalOrder());
    runner = new ScheduleRunner(settings, environment, workload, scenarios);
    resultLog = new ResultLog(environment.resultLines());
  }

  public PaymentWorkload getWorkload() {
    return workload;
  }

  public Ledger getLedger() {
    return ledger;
  }

  /**
   * Audits the partitions of the feed that {@code opener} returns after the load. Needs one
   * machine.
   */
  public void setFeedOpener(Supplier<List<ChangeFeed>> opener) {
    feedOpener = opener;
  }

  /** Runs {@code scenario} on machine 0 beside the workload, in search trials too. */
  public void addScenario(Scenario scenario) {
    if (environment.fleet().getMachineIndex() == 0) {
      scenarios.add(scenario);
    }
  }

  /** Runs {@code rate} arrivals a second beside the workload, divided among all machines. */
  public void addSharedArrivals(double rate, ArrivalHandler handler) {
    scenarios.add(Scenario.createOpenLoop(rate / environment.fleet().getMachineCount(), handler));
  }

  /**
   * Calls {@code action} on machine 0 after {@code second} seconds of the steps. Actions run in
   * order and may block.
   */
  public void scheduleAction(int second, Consumer<RunRecorder> action) {
    if (environment.fleet().getMachineIndex() == 0) {
      actionsBySecond.merge(second, action, Consumer::andThen);
    }
  }

  /**
   * After {@code second} seconds of the steps, one transfer holds five wallets for {@code stallMs}.
   */
  public void scheduleStall(int second, int stallMs) {
    Payment payment =
        workload
            .getFactory()
            .createStalledGroupTransfer(stallMs, new SplittableRandom(settings.seed()));
    scheduleAction(
        second,
        recorder -> {
          environment.progress().accept(">>> one holder stalls for " + stallMs + " ms");
          workload.runScenarioPayment(payment, System.nanoTime(), recorder).join();
          environment.progress().accept(">>> the stalled holder has ended");
        });
  }

  public BenchReport runBenchmark() {
    requireSameSettings();
    BenchReport.Load load = settings.skipLoad() ? new BenchReport.Load(0, 0) : loadDataset();
    scenarios.forEach(Scenario::prepareData);
    Audit audit = new Audit(environment, settings.mix().accounts(), !settings.skipLoad());
    if (feedOpener != null) {
      runner.setStartListener(audit.startFeedConsumer(feedOpener.get(), ledger)::setRecorder);
    }
    boolean needsPeak =
        settings.steps().isEmpty() || settings.steps().stream().anyMatch(RateStep::percentOfPeak);
    double peakRate = needsPeak ? searchPeakRate() : 0;
    if (!settings.steps().isEmpty()) {
      runSteps(
          settings.steps().stream().map(step -> step.resolveRate(peakRate)).toList(),
          actionsBySecond);
    }
    environment.progress().accept("Auditing every account");
    AuditResult auditResult = audit.checkLedger(ledger);
    resultLog.writeAudit(auditResult);
    RunRecorder run = Objects.requireNonNull(lastRun);
    List<StepResult> steps =
        IntStream.range(1, run.getSchedule().getStepCount())
            .mapToObj(i -> StepResult.of(run, i, i + 1))
            .toList();
    return new BenchReport(
        settings.workload(),
        settings.seed(),
        environment.fleet().getMachineCount(),
        settings.mix().accounts(),
        load,
        trials,
        run.getStartEpochMs() + 1000L * run.getSchedule().getStartSecond(1),
        TimelineEntry.listEntries(run),
        steps.size() > 1 ? steps : List.of(),
        auditResult,
        StepResult.of(run, 1, run.getSchedule().getStepCount()));
  }

  private void requireSameSettings() {
    SharedSettings own =
        new SharedSettings(
            settings.formatSharedSettings()
                + " on "
                + environment.fleet().getMachineCount()
                + " machines");
    for (SharedSettings other : environment.fleet().gatherValues(SETTINGS_CODEC, own)) {
      if (!other.equals(own)) {
        throw new IllegalArgumentException(
            "the machines' settings differ: " + own.text() + " and " + other.text());
      }
    }
  }

  private BenchReport.Load loadDataset() {
    BenchReport.Load local =
        new Loader(environment)
            .loadPartition(settings.mix().accounts(), settings.oldRecordsPerCustomer());
    resultLog.writeLoad(local);
    return environment.fleet().gatherValues(LOAD_CODEC, local).stream()
        .reduce(
            (left, right) ->
                new BenchReport.Load(
                    left.keys() + right.keys(), Math.max(left.durationMs(), right.durationMs())))
        .orElseThrow();
  }

  private double searchPeakRate() {
    environment.progress().accept("Searching for the highest rate within the SLO");
    return RateSearch.confirmRate(
        RateSearch.findCandidateRate(settings.firstTrialRate(), this::runTrial),
        rate -> {
          runSteps(List.of(new Schedule.Step(rate, settings.seconds())), Map.of());
          return recordTrial();
        });
  }

  private boolean runTrial(double rate) {
    // A backlog of half a second of arrivals has missed the SLO, and would only take longer to
    // drain.
    double maxInFlight = 100 + rate / environment.fleet().getMachineCount() / 2;
    Schedule schedule = createSchedule(List.of(new Schedule.Step(rate, settings.trialSeconds())));
    lastRun =
        runner.runSchedule(
            schedule,
            (recorder, runSecond, inFlightCount) ->
                runSecond + 1 < schedule.getStartSecond(1) || inFlightCount <= maxInFlight);
    return recordTrial();
  }

  /** Adds the last run to the report's trials, and returns whether it met the SLO. */
  private boolean recordTrial() {
    StepResult result = StepResult.of(Objects.requireNonNull(lastRun), 1, 2);
    trials.add(
        new BenchReport.Trial(
            result.rate(),
            result.seconds(),
            result.committedPerS(),
            result.p50Ms(),
            result.p99Ms(),
            result.p999Ms(),
            result.failed(),
            result.serverCpuUsPerTxn(),
            result.generatorLimited(),
            result.sloMet()));
    environment.progress().accept("  " + ReportFormatter.formatStep(result));
    return result.sloMet();
  }

  private void runSteps(List<Schedule.Step> steps, Map<Integer, Consumer<RunRecorder>> actions) {
    StepObserver observer = new StepObserver(settings, environment, resultLog, actions);
    lastRun = runner.runSchedule(createSchedule(steps), observer);
    observer.awaitActions();
  }

  private Schedule createSchedule(List<Schedule.Step> steps) {
    return new Schedule(
        lastRun == null ? settings.warmupSeconds() : REPEATED_WARMUP_SECONDS, steps);
  }
}
