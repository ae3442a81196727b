package io.probekv.cli.bench;

import io.probekv.bench.run.BenchReport;
import io.probekv.bench.run.BenchSettings;
import io.probekv.bench.run.Benchmark;
import io.probekv.bench.run.CapacityBenchmark;
import io.probekv.bench.run.InterfaceBenchmark;
import io.probekv.bench.run.ReportFormatter;
import io.probekv.cli.cluster.ClusterOptions;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.common.TlsOptions;
import io.probekv.client.ClientOptions;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Loads, runs and audits a workload. Progress goes to standard error and the report to standard
 * output.
 */
@Command(
    name = "bench",
    abbreviateSynopsis = true,
    description =
        "Load, run and audit a workload. It writes only keys that start with '_bench:'. Exits with 1 if the audit fails.")
public final class BenchCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init")
  @Spec
  CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "W",
      description = "One of ${COMPLETION-CANDIDATES} (default: payments).")
  Workload workload = Workload.PAYMENTS;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      description =
          "Servers of an existing cluster, separated by commas. Default: start a local cluster.")
  String addresses = "";

  @Option(names = "--json", description = "Print the report as one line of JSON.")
  boolean json;

  @Option(
      names = "--result-file",
      paramLabel = "FILE",
      description =
          "Write this machine's measurements to FILE during the run, for bin/bench-summary.")
  @Nullable Path resultFile;

  @Mixin RateOptions rateOptions = new RateOptions();
  @Mixin DataOptions dataOptions = new DataOptions();
  @Mixin ScenarioOptions scenarioOptions = new ScenarioOptions();
  @Mixin TargetOptions targetOptions = new TargetOptions();
  @Mixin FleetOptions fleetOptions = new FleetOptions();
  @Mixin TlsOptions tlsOptions = new TlsOptions();
  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Directory of the local cluster, kept afterwards (default: temporary).")
  @Nullable Path directory;

  @Option(
      names = "--server-launcher",
      paramLabel = "FILE",
      description =
          "The bin/probekv of another build, whose servers form the local cluster (default: this build).")
  @Nullable Path serverLauncher;

  @Option(
      names = "--fault",
      paramLabel = "SECOND:ACTION:SERVER",
      split = ",",
      description =
          "Apply kill, stop, wipe, start, pause, resume, isolate or heal to a server id, or 'all', of the local cluster, such as 10:kill:2,20:start:2.")
  List<String> faultTexts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    boolean targetsProbeKv = targetOptions.kind != TargetOptions.Kind.POSTGRES;
    boolean ownsCluster = targetsProbeKv && addresses.isEmpty();
    BenchSettings settings =
        rateOptions.createSettings(workload, dataOptions, fleetOptions.machineCount);
    BiConsumer<Benchmark, TargetResources> scenarioInstaller =
        scenarioOptions.createInstaller(workload, settings, targetsProbeKv);
    targetOptions.validateOptions();
    fleetOptions.validateOptions(targetsProbeKv && !ownsCluster);
    targetOptions.ownRate =
        BenchSettings.findMaxAbsoluteRate(settings.steps()) / fleetOptions.machineCount;
    if (!ownsCluster) {
      rejectClusterOptions();
    }
    validateCombinations(ownsCluster);
    List<Fault> faults = parseFaults(settings);
    ClusterSettings clusterSettings = clusterOptions.toSettings();
    if (targetOptions.kind == TargetOptions.Kind.RESPONDER) {
      CapacityBenchmark.Report report =
          CapacityRun.measureCapacity(settings, targetOptions, clusterSettings);
      printReport(report.formatText(), ReportFormatter.convertToJson(report).toString());
      return 0;
    }
    ClientOptions clientOptions = tlsOptions.createClientOptions();
    try (PrintWriter results =
            new PrintWriter(
                resultFile == null ? Writer.nullWriter() : Files.newBufferedWriter(resultFile),
                true);
        BenchCluster cluster = ownsCluster ? new BenchCluster(directory, clientOptions) : null;
        TargetResources resources =
            cluster == null
                ? new TargetResources(targetOptions, addresses, clientOptions)
                : startCluster(cluster, clusterSettings)) {
      if (workload == Workload.INTERFACES) {
        return runInterfaces(settings, resources);
      }
      Benchmark benchmark =
          new Benchmark(
              settings,
              resources.createEnvironment(
                  settings.mix().accounts(),
                  fleetOptions.createFleet(resources),
                  this::printProgress,
                  results::println));
      scenarioInstaller.accept(benchmark, resources);
      if (workload == Workload.PAYMENTS_PRODUCTION) {
        benchmark.setFeedOpener(resources::openChangeFeed);
      }
      for (Fault fault : faults) {
        fault.scheduleOn(
            benchmark, Objects.requireNonNull(cluster).getServers(), this::printProgress);
      }
      BenchReport report = benchmark.runBenchmark();
      printReport(ReportFormatter.formatText(report), ReportFormatter.formatJson(report));
      if (results.checkError()) {
        throw new IOException("a write to --result-file " + resultFile + " failed");
      }
      return report.auditDetails().hasPassed() ? 0 : 1;
    }
  }

  private int runInterfaces(BenchSettings settings, TargetResources resources) {
    if (targetOptions.kind == TargetOptions.Kind.POSTGRES) {
      throw new IllegalArgumentException("--workload interfaces needs --target probekv or resp");
    }
    InterfaceBenchmark.Report report =
        new InterfaceBenchmark(
                resources.createKeyValueTarget(),
                settings.seed(),
                settings.seconds(),
                this::printProgress)
            .runBenchmark();
    printReport(
        "Audit: " + report.audit() + " (" + report.wrongValues() + " wrong values)",
        ReportFormatter.convertToJson(report).toString());
    return report.wrongValues() == 0 ? 0 : 1;
  }

  private List<Fault> parseFaults(BenchSettings settings) {
    List<Fault> faults = faultTexts.stream().map(Fault::parseFault).toList();
    for (Fault fault : faults) {
      RateOptions.requireWithinSteps("--fault", fault.second(), settings);
      OptionChecks.requireRange(
          "--fault server", fault.serverId(), 0, clusterOptions.toSettings().serverCount());
    }
    return faults;
  }

  private void rejectClusterOptions() {
    List<String> names = new ArrayList<>(List.of("--dir", "--fault", "--server-launcher"));
    CommandSpec.forAnnotatedObject(new ClusterOptions())
        .options()
        .forEach(option -> names.add(option.longestName()));
    for (String name : names) {
      if (spec.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new IllegalArgumentException(
            name + " applies to a local cluster, not to --connect or --target postgres");
      }
    }
  }

  private void validateCombinations(boolean ownsCluster) {
    if (serverLauncher != null && (directory != null || !faultTexts.isEmpty())) {
      throw new IllegalArgumentException("--server-launcher excludes --dir and --fault");
    }
    if (rateOptions.stopsOnMiss && fleetOptions.machineCount > 1) {
      throw new IllegalArgumentException("--stop-on-miss excludes --machines");
    }
    if (targetOptions.kind == TargetOptions.Kind.RESPONDER) {
      if (!ownsCluster || !workload.toString().startsWith("payments")) {
        throw new IllegalArgumentException(
            "--target responder runs only the payments workloads, without --connect");
      }
      return;
    }
    if (workload != Workload.PAYMENTS_PRODUCTION) {
      return;
    }
    if (targetOptions.kind != TargetOptions.Kind.PROBEKV || fleetOptions.machineCount > 1) {
      throw new IllegalArgumentException(
          "--workload payments-production needs --target probekv and --machines 1");
    }
    if (!ownsCluster && !tlsOptions.hasCredentials()) {
      throw new IllegalArgumentException(
          "--workload payments-production with --connect needs --tls-dir");
    }
  }

  private TargetResources startCluster(BenchCluster cluster, ClusterSettings settings)
      throws IOException {
    printProgress("Starting " + settings.serverCount() + " servers");
    cluster.startServers(settings, serverLauncher, workload == Workload.PAYMENTS_PRODUCTION);
    return new TargetResources(
        targetOptions, cluster.getServers().getConnectString(), cluster.getClientOptions());
  }

  private void printReport(String text, String jsonLine) {
    if (json) {
      printProgress(text);
    }
    spec.commandLine().getOut().println(json ? jsonLine : text);
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
