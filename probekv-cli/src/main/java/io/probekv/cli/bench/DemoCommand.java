package io.probekv.cli.bench;

import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.measure.StepResult;
import io.probekv.bench.run.BenchReport;
import io.probekv.bench.run.BenchSettings;
import io.probekv.bench.run.Benchmark;
import io.probekv.bench.run.ReportFormatter;
import io.probekv.cli.cluster.ClusterOptions;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ClientOptions;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv demo}. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, break a deadlock, run payments through the loss of a server, and audit every balance.")
public final class DemoCommand implements Callable<Integer> {
  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Payments a second (default: 500 per CPU, at most 15000).")
  int rate = Math.min(15_000, 500 * Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Duration of the payments, after a warm-up of a third of it (default: 24).")
  int seconds = 24;

  @Override
  public Integer call() throws IOException {
    OptionChecks.requireRange("--rate", rate, 1, 1_000_000);
    OptionChecks.requireRange("--seconds", seconds, 3, 3_600);
    ClusterSettings clusterSettings = clusterOptions.toSettings();
    OptionChecks.requireRange("--servers", clusterSettings.serverCount(), 3, 200);
    System.out.println("Starting " + clusterSettings.serverCount() + " servers in three zones");
    try (LocalCluster cluster = LocalCluster.startTemporary(clusterSettings);
        TargetResources resources =
            new TargetResources(
                new TargetOptions(), cluster.getConnectString(), ClientOptions.DEFAULT)) {
      boolean hasOneVictim = DemoDeadlock.showDeadlock(resources.getClient(), System.out::println);
      BenchReport report = runPayments(cluster, resources);
      StepResult total = report.total();
      System.out.printf(
          Locale.ROOT,
          "%n%,d payments committed in %d s through the loss of a server: p50 %.1f ms, slowest %.0f ms, %d failed, %d deadlocks broken%n",
          total.committed(),
          total.seconds(),
          total.p50Ms(),
          total.maxMs(),
          total.failed(),
          total.deadlocks());
      System.out.println(ReportFormatter.formatAudit(report.auditDetails()));
      return hasOneVictim && total.committed() > 0 && report.auditDetails().hasPassed() ? 0 : 1;
    }
  }

  private BenchReport runPayments(LocalCluster cluster, TargetResources resources) {
    DataOptions data = new DataOptions();
    data.customerCount = 100_000;
    RateOptions rates = new RateOptions();
    rates.rates.add(rate + ":" + seconds);
    rates.warmupSeconds = seconds / 3;
    BenchSettings settings = rates.createSettings(Workload.PAYMENTS, data, 1);
    Benchmark benchmark =
        new Benchmark(
            settings,
            resources.createEnvironment(
                settings.mix().accounts(), Fleet.SINGLE_MACHINE, System.out::println, line -> {}));
    int leaderId = resources.getClient().getClusterMap().shards().get(0).leaderHint();
    new Fault(seconds / 3, Fault.Action.KILL, leaderId)
        .scheduleOn(benchmark, cluster, System.out::println);
    new Fault(2 * seconds / 3, Fault.Action.START, leaderId)
        .scheduleOn(benchmark, cluster, System.out::println);
    return benchmark.runBenchmark();
  }
}
