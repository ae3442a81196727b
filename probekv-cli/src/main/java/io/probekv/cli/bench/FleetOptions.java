package io.probekv.cli.bench;

import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.fleet.StoreFleet;
import io.probekv.server.command.OptionChecks;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of a run from several machines. */
final class FleetOptions {
  @Option(
      names = "--machines",
      paramLabel = "N",
      description = "Bench processes that share the accounts, the rate and the audit (default: 1).")
  int machineCount = 1;

  @Option(
      names = "--machine-index",
      paramLabel = "I",
      description = "This process, from 0 to N - 1.")
  int machineIndex;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A new name for the run, the same on every machine.")
  String runId = "";

  @Option(
      names = "--machine-timeout-seconds",
      paramLabel = "S",
      description = "Limit of a wait for another machine (default: 1800).")
  int timeoutSeconds = 1_800;

  void validateOptions(boolean connectsToCluster) {
    OptionChecks.requireRange("--machines", machineCount, 1, 1_000);
    OptionChecks.requireRange("--machine-index", machineIndex, 0, machineCount - 1);
    OptionChecks.requireRange("--machine-timeout-seconds", timeoutSeconds, 1, 86_400);
    if (machineCount > 1 && !(connectsToCluster && runId.matches("[\\w.-]{1,64}"))) {
      throw new IllegalArgumentException(
          "--machines needs --connect and a --run-id of 1 to 64 letters, digits, '.', '_' or '-'");
    }
  }

  Fleet createFleet(TargetResources resources) {
    return machineCount == 1
        ? Fleet.SINGLE_MACHINE
        : new StoreFleet(
            resources.getClient(),
            new StoreFleet.Settings(
                runId, machineIndex, machineCount, Duration.ofSeconds(timeoutSeconds)));
  }
}
