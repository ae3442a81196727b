package io.probekv.cli.check;

import io.probekv.bench.history.HistoryLoad;
import io.probekv.cli.cluster.ClusterOptions;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.common.TlsOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Printable;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv check}. */
@Command(
    name = "check",
    description = {
      "Record transactions under faults and check them against the guarantees.",
      "Without --connect it starts a local cluster and injects the faults itself. With --connect it injects none, and writes only keys that start with '_check:'."
    })
public final class CheckCommand implements Callable<Integer> {
  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT[,...]",
      description = "Servers of an existing cluster.")
  @Nullable String addresses;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Duration of the load (default: 60).")
  int durationSeconds = 60;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Most attempts per second (default: 2000).")
  int attemptsPerSecond = 2000;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Concurrent clients, half of them on RESP (default: 32).")
  int clientCount = 32;

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seed of the workload and the fault schedule (default: random).")
  long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--faults",
      paramLabel = "NAME",
      split = ",",
      description = "Faults for a local cluster (default: all): ${COMPLETION-CANDIDATES}.")
  List<LocalFaults.Fault> faults = new ArrayList<>();

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write every attempt's reads, writes and result to this new file.")
  @Nullable Path historyFile;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keep the local cluster's data and logs in this new directory.")
  @Nullable Path directory;

  @Option(
      names = "--no-feed",
      description = "On a local cluster, do not check the change feed and point-in-time restores.")
  boolean skipsFeed;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin TlsOptions tls = new TlsOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    printLine("seed " + seed);
    try (Writer history =
            historyFile == null
                ? null
                : Files.newBufferedWriter(historyFile, StandardOpenOption.CREATE_NEW);
        LocalCluster cluster = addresses == null ? startCluster() : null;
        ProbeKvClient client =
            ProbeKvClient.connect(
                cluster != null ? cluster.getConnectString() : Objects.requireNonNull(addresses),
                tls.createClientOptions());
        FeedCheck feed =
            cluster == null || skipsFeed
                ? null
                : new FeedCheck(client, cluster.getConnectString(), tls, seed, this::printLine);
        HistoryLoad load = new HistoryLoad(client, seed)) {
      load.startClients(clientCount, attemptsPerSecond, tls.createClientOptions());
      List<String> violations = new ArrayList<>(runLoad(load, cluster));
      printLine("Reading the final state and checking the history...");
      violations.addAll(load.checkHistories());
      if (feed != null) {
        violations.addAll(load.checkFeed(feed.awaitCommits()));
        violations.addAll(feed.checkRestores());
      }
      if (history != null) {
        load.writeAttempts(history);
      }
      load.getResultCounts()
          .forEach((name, count) -> printLine(String.format(Locale.ROOT, "%-24s %d", name, count)));
      violations.forEach(this::printLine);
      printLine(violations.isEmpty() ? "PASS" : "FAIL");
      return violations.isEmpty() ? 0 : 1;
    }
  }

  private void checkOptions() {
    OptionChecks.requireRange("--seconds", durationSeconds, 1, 86_400);
    OptionChecks.requireRange("--rate", attemptsPerSecond, 1, 1_000_000);
    OptionChecks.requireRange("--clients", clientCount, 2, 1024);
    long maxAttempts = Runtime.getRuntime().maxMemory() / HistoryLoad.BYTES_PER_ATTEMPT;
    if ((long) durationSeconds * attemptsPerSecond > maxAttempts) {
      throw new IllegalArgumentException(
          "--seconds "
              + durationSeconds
              + " times --rate "
              + attemptsPerSecond
              + " exceeds the "
              + maxAttempts
              + " attempts that fit the Java heap");
    }
    if (addresses != null && (directory != null || !faults.isEmpty())) {
      throw new IllegalArgumentException("--faults and --dir cannot be used with --connect");
    }
    if (directory != null && Files.exists(directory)) {
      throw new IllegalArgumentException(
          "--dir " + directory + " exists, and the faults would delete data in it");
    }
    // With fewer servers, an emptied disk is not a minority.
    OptionChecks.requireRange("--servers", clusterOptions.toSettings().serverCount(), 3, 200);
  }

  private LocalCluster startCluster() throws IOException {
    return directory == null
        ? LocalCluster.startTemporary(clusterOptions.toSettings())
        : LocalCluster.start(directory, clusterOptions.toSettings());
  }

  /**
   * Prints progress until the duration and the last fault have ended. Returns why fault injection
   * failed, if it did.
   */
  private List<String> runLoad(HistoryLoad load, @Nullable LocalCluster cluster)
      throws InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
    BooleanSupplier isDone = () -> System.nanoTime() - endNanos >= 0;
    CompletableFuture<Void> injection =
        CompletableFuture.runAsync(
            () -> {
              if (cluster != null) {
                new LocalFaults(cluster, seed, this::printLine)
                    .injectFaults(
                        faults.isEmpty() ? List.of(LocalFaults.Fault.values()) : faults, isDone);
              }
            },
            task -> new Thread(task, "fault-injection").start());
    Map<String, Long> previous = Map.of();
    for (int second = 1;
        !(isDone.getAsBoolean() && injection.isDone()) && !injection.isCompletedExceptionally();
        second++) {
      Thread.sleep(1000);
      Map<String, Long> current = load.getResultCounts();
      printLine(String.format(Locale.ROOT, "%4d s %s", second, computeIncrease(previous, current)));
      previous = current;
    }
    try {
      injection.join();
      return List.of();
    } catch (CompletionException e) {
      return List.of("server failure: " + e.getCause());
    }
  }

  private static Map<String, Long> computeIncrease(
      Map<String, Long> previous, Map<String, Long> current) {
    Map<String, Long> increase = new TreeMap<>();
    current.forEach(
        (name, count) ->
            increase.merge(
                name.substring(name.indexOf(' ') + 1),
                count - previous.getOrDefault(name, 0L),
                Long::sum));
    increase.values().removeIf(count -> count == 0);
    return increase;
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(Printable.escapeText(line));
  }
}
