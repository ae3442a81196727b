package io.probekv.cli.bench;

import io.probekv.bench.measure.Schedule;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentType;
import io.probekv.bench.run.BenchSettings;
import io.probekv.bench.run.RateStep;
import io.probekv.server.command.OptionChecks;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The offered rate over time. */
final class RateOptions {
  private static final String NUMBER = "(\\d{1,9}(?:\\.\\d+)?)";
  private static final Pattern STEP =
      Pattern.compile("(?:" + NUMBER + "-)?" + NUMBER + "(%?)(?::(\\d{1,9}))?");
  private static final int MAX_RATE = 10_000_000;
  private static final int MAX_STEPS = 100;

  /** About a third of a core. See journal/measurements/generator-capacity.md. */
  private static final int RATE_PER_THREAD = 150_000;

  @Option(
      names = "--rate",
      paramLabel = "[M-]N[%][:S]",
      split = ",",
      description =
          "Payments a second over all machines, or a percentage of the highest rate within the SLO. A list such as 70%%:10,200%%:10 gives steps of S seconds; M-N is a linear ramp, and 0 is idle. Default: search for the highest rate; thrash: 70%%.")
  List<String> rates = new ArrayList<>();

  @Option(
      names = "--stop-on-miss",
      description = "End the steps of --rate as soon as one cannot meet the SLO any more.")
  boolean stopsOnMiss;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Measured duration (default: 20; interfaces: 2 per operation).")
  @Nullable Integer seconds;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "S",
      description = "Unmeasured time before the first run (default: 10).")
  int warmupSeconds = 10;

  @Option(
      names = "--search-from",
      paramLabel = "N",
      description = "First rate of the search (default: 4000; 250 if every account is locked).")
  @Nullable Integer firstTrialRate;

  @Option(
      names = "--trial-seconds",
      paramLabel = "S",
      description = "Duration of one search trial (default: 3).")
  int trialSeconds = 3;

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seed of arrival times and transactions (default: random).")
  long seed = new SecureRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--generator-threads",
      paramLabel = "N",
      description = "Threads that generate arrivals (default: one per 150000 payments a second).")
  @Nullable Integer generatorThreads;

  BenchSettings createSettings(Workload workload, DataOptions data, int machineCount) {
    PaymentMix mix = data.createMix(workload);
    int stepSeconds =
        DataOptions.resolveCount(
            "--seconds",
            seconds,
            workload == Workload.INTERFACES ? 2 : 20,
            1,
            Schedule.MAX_SECONDS);
    boolean lockBound = mix.locksAllAccounts() || mix.getShare(PaymentType.CHECKOUT) == 0;
    int firstRate =
        DataOptions.resolveCount(
            "--search-from", firstTrialRate, lockBound ? 250 : 4_000, 10, MAX_RATE);
    OptionChecks.requireRange("--warmup-seconds", warmupSeconds, 0, 600);
    OptionChecks.requireRange("--trial-seconds", trialSeconds, 1, 600);
    List<RateStep> steps =
        (rates.isEmpty() && workload == Workload.THRASH ? List.of("70%") : rates)
            .stream().map(text -> parseStep(text, stepSeconds)).toList();
    steps.stream()
        .mapToDouble(step -> Math.max(step.startRate(), step.endRate()))
        .max()
        .ifPresent(maxRate -> OptionChecks.requireRange("--rate", maxRate, 1, MAX_RATE));
    if (stopsOnMiss && steps.isEmpty()) {
      throw new IllegalArgumentException("--stop-on-miss needs --rate");
    }
    OptionChecks.requireRange("--rate step count", steps.size(), 0, MAX_STEPS);
    OptionChecks.requireRange(
        "--rate total seconds",
        steps.stream().mapToInt(RateStep::seconds).sum(),
        0,
        Schedule.MAX_SECONDS);
    double ownRate = BenchSettings.findMaxAbsoluteRate(steps) / Math.max(1, machineCount);
    int defaultThreadCount = (int) Math.max(1, Math.min(8, Math.ceil(ownRate / RATE_PER_THREAD)));
    return new BenchSettings(
        workload.toString(),
        mix,
        seed,
        DataOptions.resolveCount(
            "--generator-threads", generatorThreads, defaultThreadCount, 1, 64),
        warmupSeconds,
        stepSeconds,
        steps,
        stopsOnMiss,
        firstRate,
        trialSeconds,
        data.skipLoad,
        data.oldRecordsPerCustomer);
  }

  private static RateStep parseStep(String text, int defaultSeconds) {
    Matcher matcher = STEP.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--rate '" + text + "' is not of the form 5000, 70%, 5000:10 or 0-5000:10");
    }
    RateStep step =
        new RateStep(
            Double.parseDouble(matcher.group(matcher.group(1) == null ? 2 : 1)),
            Double.parseDouble(matcher.group(2)),
            !matcher.group(3).isEmpty(),
            matcher.group(4) == null ? defaultSeconds : Integer.parseInt(matcher.group(4)));
    if (step.percentOfPeak()) {
      OptionChecks.requireRange("--rate", Math.max(step.startRate(), step.endRate()), 0, 1_000);
    }
    OptionChecks.requireRange("--rate seconds", step.seconds(), 1, Schedule.MAX_SECONDS);
    return step;
  }

  /** Throws unless {@code second} lies within the steps that {@code --rate} gave. */
  static void requireWithinSteps(String option, int second, BenchSettings settings) {
    if (settings.steps().isEmpty()) {
      throw new IllegalArgumentException(option + " needs --rate");
    }
    OptionChecks.requireRange(option + " second", second, 1, settings.sumStepSeconds());
  }
}
