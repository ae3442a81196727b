package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Steady payments on a small fleet, interrupted by one random disturbance. As on a large fleet, the
 * hops are slow and the hot merchants are settled often, which is what lock chains need.
 */
final class RecoveryRun {
  private static final int PAYMENTS_PER_SECOND = 2500;
  private static final Accounts ACCOUNTS = new Accounts(600_000, 200, 2, 5000);
  private static final int WARMUP_MS = 10_000;
  private static final int MEASUREMENT_MS = 15_000;
  private static final int RECOVERY_MS = 5_000;
  private static final double MAX_P99_RATIO = 1.25;

  /**
   * The causes of {@code ABORTED} that are neither a commit's adds nor striping. Any other message
   * is a violation, so that a new cause must be classified here.
   */
  private static final List<String> EXCUSED_ABORT_REASONS =
      List.of(
          "the previous writer of a key aborted",
          "its holder is in doubt",
          "cannot decline a transaction");

  enum Disturbance {
    SPIKE,
    PAUSE,
    CUT,
    IDLE
  }

  private final SplittableRandom random;
  private final Disturbance disturbance;
  private final SimFleet fleet;
  private String description = "";

  /** Consecutive seeds have different kinds of disturbance. */
  RecoveryRun(long seed) {
    random = new SplittableRandom(seed).split();
    disturbance = Disturbance.values()[Math.floorMod(seed, Disturbance.values().length)];
    FleetOptions options = new FleetOptions(6);
    options.seed = seed;
    options.clientCount = 2;
    options.minSlowdown = 2;
    options.zoneRoundTripMs = 50;
    fleet = new SimFleet(options, ACCOUNTS, Map.of());
  }

  /** {@code violations} is empty if the fleet recovered. */
  record Result(String summary, List<String> violations) {}

  /** Throws an {@link AssertionError} if the audit fails. */
  Result runScenario() {
    fleet.setPaymentRate(PAYMENTS_PER_SECOND);
    Supplier<ClientResults> warmup = runPeriod(WARMUP_MS);
    Supplier<ClientResults> before = runPeriod(MEASUREMENT_MS);
    // The last payments before the disturbance suffer from it, so they are no reference.
    Supplier<ClientResults> during = runPeriod(1000);
    runDisturbance();
    fleet.setPaymentRate(PAYMENTS_PER_SECOND);
    fleet.runForMs(RECOVERY_MS);
    Supplier<ClientResults> after = runPeriod(MEASUREMENT_MS);
    FleetAudit.stopAndAudit(fleet);
    ClientResults all = new ClientResults();
    List.of(warmup, before, during, after).forEach(period -> all.addResults(period.get()));
    return judgeResults(before.get(), after.get(), all);
  }

  private Supplier<ClientResults> runPeriod(int durationMs) {
    Supplier<ClientResults> period = fleet.startPeriod();
    fleet.runForMs(durationMs);
    return period;
  }

  private void runDisturbance() {
    List<FleetServer> targets =
        List.of(fleet.getServer(random.nextInt(1, fleet.servers.size() + 1)));
    int durationMs =
        switch (disturbance) {
          case SPIKE -> {
            fleet.setPaymentRate(PAYMENTS_PER_SECOND * random.nextDouble(4, 8));
            yield random.nextInt(3_000, 6_000);
          }
          case PAUSE -> {
            FleetFault.PAUSE.applyTo(fleet, targets);
            yield random.nextInt(500, 6_000);
          }
          case CUT -> {
            (random.nextBoolean() ? FleetFault.CUT_HOT_ZONE : FleetFault.CUT_PEERS).applyTo(fleet);
            yield random.nextInt(1_000, 8_000);
          }
          case IDLE -> {
            fleet.setPaymentRate(0);
            yield random.nextInt(60_000, 180_000);
          }
        };
    description = disturbance + " of " + durationMs + " ms";
    fleet.runForMs(durationMs);
    FleetFault.HEAL.applyTo(fleet);
    FleetFault.RECOVER.applyTo(fleet, targets);
  }

  private Result judgeResults(ClientResults before, ClientResults after, ClientResults all) {
    double beforeMs = before.getPercentileMs(ClientResults.PAYMENT, 99);
    double afterMs = after.getPercentileMs(ClientResults.PAYMENT, 99);
    List<String> violations = new ArrayList<>();
    if (afterMs > MAX_P99_RATIO * beforeMs) {
      violations.add("p99 is over " + MAX_P99_RATIO + " times its earlier value");
    }
    for (ClientResults steady : List.of(before, after)) {
      if (steady.getCounts().containsKey(ClientResults.FAILED)) {
        violations.add("payments failed under steady load: " + steady.getCounts());
      }
    }
    all.getAbortedCountsByReason()
        .forEach(
            (reason, count) -> {
              if (EXCUSED_ABORT_REASONS.stream().noneMatch(reason::contains)) {
                violations.add(count + " attempts got " + reason);
              }
            });
    String summary =
        String.format(
            Locale.ROOT, "%s: p99 %.0f ms before, %.0f ms after", description, beforeMs, afterMs);
    return new Result(summary, violations);
  }
}
