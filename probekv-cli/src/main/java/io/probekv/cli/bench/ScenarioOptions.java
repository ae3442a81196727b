package io.probekv.cli.bench;

import io.probekv.bench.interference.Interference;
import io.probekv.bench.interference.InterferenceScenarios;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.bench.run.BenchSettings;
import io.probekv.bench.run.Benchmark;
import io.probekv.bench.scenario.CycleScenario;
import io.probekv.bench.scenario.DenseCycleScenario;
import io.probekv.bench.scenario.HotCounterScenarios;
import io.probekv.bench.scenario.HotKeyScenario;
import io.probekv.bench.scenario.Scenario;
import io.probekv.bench.scenario.UpgradeStormScenario;
import io.probekv.server.command.OptionChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Traffic beside the main workload. The options combine with any payment workload. */
final class ScenarioOptions {
  @Option(
      names = "--cycle-rate",
      paramLabel = "N",
      description = "Constructed wait cycles a second (cycles: 100; otherwise 0).")
  @Nullable Double cycleRate;

  @Option(
      names = "--near-cycle-rate",
      paramLabel = "N",
      description = "Near-cycles a second (default: a quarter of --cycle-rate).")
  @Nullable Double nearCycleRate;

  @Option(
      names = "--cycle-length",
      paramLabel = "MIN[-MAX]",
      split = "-",
      hideParamSyntax = true,
      description = "Members of a cycle (default: 2-5).")
  List<Integer> cycleLengths = new ArrayList<>(List.of(2, 5));

  @Option(
      names = "--cycle-settle-ms",
      paramLabel = "MS",
      description = "Delay before a cycle's closing request (default: 20). Raise it on slow links.")
  int cycleSettleMs = 20;

  @Option(
      names = "--dense-cycle-rate",
      paramLabel = "N",
      description =
          "Graphs of overlapping cycles a second, timed until their last victim (default: 0).")
  double denseCycleRate;

  @Option(
      names = "--dense-cycle-members",
      paramLabel = "N",
      description = "Members of such a graph, with three waits each (default: 30).")
  int denseCycleMemberCount = 30;

  @Option(
      names = "--closed-loop-clients",
      paramLabel = "N",
      description =
          "Clients that run the workload's transactions back to back, in addition to --rate (default: 0).")
  int closedLoopClientCount;

  @Option(
      names = "--hot-key-waiters",
      paramLabel = "N",
      description = "Transactions kept queued for one key (hot-key: 500; otherwise 0).")
  @Nullable Integer hotKeyWaiters;

  @Option(
      names = "--hot-keys",
      paramLabel = "N",
      description = "Hot keys that each waiter requests at once (default: 1).")
  int hotKeyCount = 1;

  @Option(
      names = "--hot-key-blockers",
      description = "Each waiter also blocks another transaction.")
  boolean hotKeyBlockers;

  @Option(
      names = "--hot-key-stall-ms",
      paramLabel = "MS",
      description = "The hot key's holder stalls this long, with 4 s between stalls (default: 0).")
  int hotKeyStallMs;

  @Option(names = "--hot-key-cycles", description = "Close one cycle a second through the hot key.")
  boolean hotKeyCycles;

  @Option(
      names = "--upgrade-storm-clients",
      paramLabel = "N",
      description =
          "Clients that read 4 of 20 keys with shared locks and then write them (upgrade-storm: 500; otherwise 0).")
  @Nullable Integer upgradeStormClients;

  @Option(
      names = "--stall-ms",
      paramLabel = "MS",
      description =
          "After a third of the run, one transfer holds five wallets this long (thrash: 1000; otherwise 0).")
  @Nullable Integer stallMs;

  @Option(
      names = "--interference",
      paramLabel = "NAME[=SCALE]",
      split = ",",
      hideParamSyntax = true,
      mapFallbackValue = "1",
      description =
          "Loads of another client: large_puts, bulk_puts, large_locks, large_gets, random_gets, scans_after_deletes, ttl_after_deletes, ttl_writes, floor_account or unread_replies. SCALE multiplies its size (default: 1).")
  Map<Interference, Double> interferenceScales = new EnumMap<>(Interference.class);

  /** Validates the options and returns what adds the scenarios to a benchmark. */
  BiConsumer<Benchmark, TargetResources> createInstaller(
      Workload workload, BenchSettings settings, boolean targetsProbeKv) {
    double cycles =
        Objects.requireNonNullElse(cycleRate, workload == Workload.CYCLES ? 100.0 : 0.0);
    double nearCycles = Objects.requireNonNullElse(nearCycleRate, cycles / 4);
    OptionChecks.requireRange("--cycle-rate", cycles, 0, 100_000);
    OptionChecks.requireRange("--near-cycle-rate", nearCycles, 0, 100_000);
    OptionChecks.requireRange("--dense-cycle-rate", denseCycleRate, 0, 10_000);
    OptionChecks.requireRange("--dense-cycle-members", denseCycleMemberCount, 2, 1_000);
    OptionChecks.requireRange("--closed-loop-clients", closedLoopClientCount, 0, 50_000);
    interferenceScales.forEach(
        (kind, scale) ->
            OptionChecks.requireRange("--interference " + kind.getLabel(), scale, 0, 100));
    interferenceScales.values().removeIf(scale -> scale == 0);
    CycleScenario.Settings cycleSettings = createCycleSettings();
    HotKeyScenario.Settings hotKey = createHotKeySettings(workload);
    int upgraderCount =
        DataOptions.resolveCount(
            "--upgrade-storm-clients",
            upgradeStormClients,
            workload == Workload.UPGRADE_STORM ? 500 : 0,
            0,
            50_000);
    int holdMs =
        DataOptions.resolveCount(
            "--stall-ms", stallMs, workload == Workload.THRASH ? 1_000 : 0, 0, 60_000);
    int stallSecond = Math.max(1, settings.sumStepSeconds() / 3);
    if (holdMs > 0) {
      RateOptions.requireWithinSteps("--stall-ms", stallSecond, settings);
    }
    if (!targetsProbeKv
        && (cycles + nearCycles + denseCycleRate > 0
            || hotKey.waiterCount() + upgraderCount > 0
            || !interferenceScales.isEmpty()
            || workload == Workload.PAYMENTS_ONE_SHOT
            || workload == Workload.HOT_COUNTER
            || workload == Workload.INTERFACES)) {
      throw new IllegalArgumentException(
          "--target postgres does not run payments-one-shot, cycles, hot-key, upgrade-storm, hot-counter, interfaces or --interference");
    }
    return (benchmark, resources) -> {
      PaymentWorkload payments = benchmark.getWorkload();
      if (cycles > 0) {
        benchmark.addSharedArrivals(
            cycles,
            new CycleScenario(resources.getClient(), benchmark.getLedger(), cycleSettings, false));
      }
      if (nearCycles > 0) {
        benchmark.addSharedArrivals(
            nearCycles,
            new CycleScenario(resources.getClient(), benchmark.getLedger(), cycleSettings, true));
      }
      if (denseCycleRate > 0) {
        benchmark.addScenario(
            Scenario.createOpenLoop(
                denseCycleRate,
                new DenseCycleScenario(
                    resources.getClient(), benchmark.getLedger(), denseCycleMemberCount)));
      }
      if (closedLoopClientCount > 0) {
        benchmark.addScenario(Scenario.createClosedLoop(closedLoopClientCount, payments));
      }
      if (hotKey.waiterCount() > 0) {
        benchmark.addScenario(
            new HotKeyScenario(resources.getClient(), benchmark.getLedger(), hotKey));
      }
      if (upgraderCount > 0) {
        benchmark.addScenario(
            new UpgradeStormScenario(resources.getClient(), benchmark.getLedger(), upgraderCount));
      }
      if (workload == Workload.HOT_COUNTER) {
        new HotCounterScenarios(
                payments, settings.mix().accounts(), resources::openServerConnection)
            .createScenarios()
            .forEach(benchmark::addScenario);
      }
      if (!interferenceScales.isEmpty()) {
        InterferenceScenarios scenarios =
            new InterferenceScenarios(
                resources.connectClient(), settings.mix().accounts(), benchmark.getLedger());
        interferenceScales.forEach(
            (kind, scale) -> benchmark.addScenario(scenarios.createScenario(kind, scale)));
      }
      if (holdMs > 0) {
        benchmark.scheduleStall(stallSecond, holdMs);
      }
    };
  }

  private CycleScenario.Settings createCycleSettings() {
    OptionChecks.requireRange("--cycle-length value count", cycleLengths.size(), 1, 2);
    cycleLengths.forEach(length -> OptionChecks.requireRange("--cycle-length", length, 2, 30_000));
    OptionChecks.requireRange("--cycle-settle-ms", cycleSettleMs, 0, 5_000);
    return new CycleScenario.Settings(
        Collections.min(cycleLengths), Collections.max(cycleLengths), cycleSettleMs);
  }

  private HotKeyScenario.Settings createHotKeySettings(Workload workload) {
    OptionChecks.requireRange("--hot-keys", hotKeyCount, 1, 16);
    OptionChecks.requireRange("--hot-key-stall-ms", hotKeyStallMs, 0, 60_000);
    return new HotKeyScenario.Settings(
        DataOptions.resolveCount(
            "--hot-key-waiters", hotKeyWaiters, workload == Workload.HOT_KEY ? 500 : 0, 0, 50_000),
        hotKeyCount,
        hotKeyBlockers,
        hotKeyStallMs,
        hotKeyCycles);
  }
}
