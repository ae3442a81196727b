package io.probekv.bench.run;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.measure.Slo;
import io.probekv.bench.measure.TimelineEntry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reports the progress of a measured run on one machine, and starts its scheduled actions. */
final class StepObserver implements ScheduleRunner.Observer {
  private static final int LEADER_INTERVAL_SECONDS = 5;
  private final BenchSettings settings;
  private final Environment environment;
  private final ResultLog resultLog;
  private final Map<Integer, Consumer<RunRecorder>> actionsBySecond;
  private CompletableFuture<?> lastAction = CompletableFuture.completedFuture(true);
  private volatile String lastLeader = "";

  StepObserver(
      BenchSettings settings,
      Environment environment,
      ResultLog resultLog,
      Map<Integer, Consumer<RunRecorder>> actionsBySecond) {
    this.settings = settings;
    this.environment = environment;
    this.resultLog = resultLog;
    this.actionsBySecond = actionsBySecond;
  }

  @Override
  public void observeStart(RunRecorder recorder) {
    resultLog.writeStart(recorder, environment.fleet());
    Schedule schedule = recorder.getSchedule();
    for (int i = 1; i < schedule.getStepCount(); i++) {
      environment
          .progress()
          .accept(
              String.format(
                  Locale.ROOT,
                  "Running %s at %s payments/s for %d s: step %d starts at Unix time %.1f",
                  settings.workload(),
                  schedule.getStep(i).formatRate(),
                  schedule.getStep(i).seconds(),
                  i,
                  recorder.getStartEpochMs() / 1e3 + schedule.getStartSecond(i)));
    }
  }

  @Override
  public boolean observeSecond(RunRecorder recorder, int runSecond, int inFlightCount) {
    TimelineEntry entry = TimelineEntry.of(recorder, runSecond);
    environment.progress().accept(entry.formatLine());
    // Another thread may still be adding to the second that has just ended.
    resultLog.writeSeconds(recorder, runSecond);
    if (environment.fleet().getMachineIndex() == 0 && runSecond % LEADER_INTERVAL_SECONDS == 0) {
      reportLeader();
    }
    Consumer<RunRecorder> action = actionsBySecond.get(entry.second() + 1);
    if (action != null) {
      lastAction = lastAction.thenRunAsync(() -> action.accept(recorder));
    }
    return !(settings.stopsOnMiss() && hasMissedSlo(recorder, runSecond));
  }

  /** The previous step counts too, because its slowest payments end after it. */
  private static boolean hasMissedSlo(RunRecorder recorder, int runSecond) {
    Schedule schedule = recorder.getSchedule();
    int stepIndex = schedule.findStepIndex(runSecond);
    return IntStream.rangeClosed(Math.max(1, stepIndex - 1), stepIndex)
        .anyMatch(i -> Slo.isAlreadyViolated(recorder.getStep(i), schedule.getStep(i)));
  }

  @Override
  public void observeEnd(RunRecorder recorder) {
    resultLog.writeEnd(recorder);
  }

  void awaitActions() {
    lastAction.join();
  }

  private void reportLeader() {
    Accounts accounts = settings.mix().accounts();
    var unused =
        environment
            .usageSampler()
            .findLeader(accounts.getBalanceKey(accounts.getId(AccountKind.MERCHANT, 0)))
            .thenAccept(
                leader -> {
                  if (leader.isPresent() && !leader.get().equals(lastLeader)) {
                    lastLeader = leader.get();
                    environment.progress().accept("The top merchant's leader is " + leader.get());
                  }
                });
  }
}
