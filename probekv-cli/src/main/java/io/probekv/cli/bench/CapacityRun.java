package io.probekv.cli.bench;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.ProbeKvDataset;
import io.probekv.bench.driver.ProbeKvTarget;
import io.probekv.bench.driver.ProcessUsageSampler;
import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.payments.PaymentApi;
import io.probekv.bench.responder.Responder;
import io.probekv.bench.run.BenchSettings;
import io.probekv.bench.run.CapacityBenchmark;
import io.probekv.bench.run.Environment;
import io.probekv.bench.run.RateStep;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.FileTrees;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code --target responder}: starts a {@link Responder}, and measures the generator. */
final class CapacityRun {
  private static final int DEFAULT_LOOP_COUNT = 4;
  private static final int DEFAULT_HEAP_MB = 512;

  private CapacityRun() {}

  static CapacityBenchmark.Report measureCapacity(
      BenchSettings settings, TargetOptions targetOptions, ClusterSettings cluster)
      throws IOException {
    if (settings.steps().isEmpty() || settings.steps().stream().anyMatch(RateStep::percentOfPeak)) {
      throw new IllegalArgumentException("--target responder needs --rate, without percentages");
    }
    List<String> command = createCommand(cluster);
    ClientOptions clientOptions = ClientOptions.DEFAULT;
    Path directory = Files.createTempDirectory("probekv-");
    try {
      if (settings.mix().api() == PaymentApi.IDEMPOTENT) {
        LoopbackCertificates certificates =
            LoopbackCertificates.openOrCreate(directory.resolve("certs"));
        command.add(certificates.serverDirectory().toString());
        clientOptions = certificates.clientOptions();
      }
      ProcessBuilder builder =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      Process responder = builder.start();
      try {
        String address = responder.inputReader(StandardCharsets.UTF_8).readLine();
        if (address == null) {
          throw new IOException("the responder exited before it listened");
        }
        try (TargetResources resources =
            new TargetResources(targetOptions, address, clientOptions)) {
          return runBenchmark(settings, resources.connectClient(), responder.pid());
        }
      } finally {
        responder.destroyForcibly();
      }
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  private static CapacityBenchmark.Report runBenchmark(
      BenchSettings settings, ProbeKvClient client, long responderPid) {
    Accounts accounts = settings.mix().accounts();
    return CapacityBenchmark.runBenchmark(
        settings,
        new Environment(
            new ProbeKvTarget(client, accounts),
            new ProbeKvDataset(client, accounts, 1),
            new ProcessUsageSampler(List.of(responderPid)),
            Fleet.SINGLE_MACHINE,
            line -> {},
            line -> {}));
  }

  private static List<String> createCommand(ClusterSettings cluster) {
    List<String> command = new ArrayList<>();
    if (!cluster.cpuList().isEmpty()) {
      command.addAll(List.of("taskset", "--cpu-list", cluster.cpuList()));
    }
    int heapMb = cluster.heapMb() == 0 ? DEFAULT_HEAP_MB : cluster.heapMb();
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms" + heapMb + "m",
            "-Xmx" + heapMb + "m",
            Responder.class.getName(),
            Integer.toString(cluster.serverCount()),
            Integer.toString(cluster.loopCount() == 0 ? DEFAULT_LOOP_COUNT : cluster.loopCount())));
    return command;
  }
}
