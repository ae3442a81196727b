package io.probekv.cli.check;

import io.probekv.backup.RestorableRange;
import io.probekv.bench.driver.Namespace;
import io.probekv.bench.history.FeedAudit;
import io.probekv.cli.backup.RestoreCommand;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.FileTrees;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.common.Subcommands;
import io.probekv.cli.common.TlsOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import picocli.CommandLine;

/**
 * Consumes the change feed and runs a continuous backup during the faults, and kills and resumes
 * both. It then restores the backup to random times, and compares each result with the feed.
 */
final class FeedCheck implements AutoCloseable {
  private static final int RESTORE_COUNT = 3;
  private static final long MAX_RUN_MS = 15_000;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final Key CHECKED_PREFIX = Namespace.CHECK.createKey("");

  private final ProbeKvClient client;
  private final String addresses;
  private final TlsOptions tls;
  private final Random random;
  private final Consumer<String> log;
  private final Path directory = Files.createTempDirectory("probekv-check-");
  private final Path backupDirectory = directory.resolve("backup");
  private final List<FeedCommit> commits = new ArrayList<>();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Future<Boolean> consumer;
  private volatile long endTimestamp = Long.MAX_VALUE;
  private volatile Process backup;

  FeedCheck(ProbeKvClient client, String addresses, TlsOptions tls, long seed, Consumer<String> log)
      throws IOException {
    this.client = client;
    this.addresses = addresses;
    this.tls = tls;
    this.random = new Random(seed);
    this.log = log;
    FeedSummary summary = client.getFeedAdmin().setRetention(Duration.ofDays(2));
    backup = startBackup();
    String cursor =
        new FeedCursor(client.getClusterMap().clusterId(), summary.startTimestamp()).toString();
    consumer = thread.submit(() -> consumeFeed(cursor));
  }

  /** Returns every commit so far. The load must have ended. */
  List<FeedCommit> awaitCommits() throws InterruptedException {
    endTimestamp =
        client.runTransaction(
            TransactionOptions.READ_ONLY,
            transaction -> transaction.scanPage(Key.of(""), new byte[0], 1).snapshotTimestamp());
    try {
      consumer.get(CATCH_UP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("the feed or the backup failed: " + e, e);
    }
    log.accept("The feed delivered " + commits.size() + " commits.");
    return commits;
  }

  /** Returns one line for each restore that differs from the feed's replay. */
  List<String> checkRestores() throws IOException, InterruptedException {
    RestorableRange range = awaitBackup();
    List<Long> timestamps = new ArrayList<>(List.of(endTimestamp));
    List<FeedCommit> covered =
        commits.stream().filter(commit -> commit.timestamp() >= range.earliestTimestamp()).toList();
    if (covered.isEmpty()) {
      timestamps.set(0, range.latestTimestamp());
    }
    while (!covered.isEmpty() && timestamps.size() < RESTORE_COUNT) {
      timestamps.add(covered.get(random.nextInt(covered.size())).timestamp());
    }
    List<String> violations = new ArrayList<>();
    for (long timestamp : timestamps) {
      Map<Key, byte[]> expected = FeedAudit.replayCommits(commits, CHECKED_PREFIX, timestamp);
      Map<Key, byte[]> restored = restoreBackup(timestamp);
      log.accept("Restored " + restored.size() + " keys to " + FeedCursor.toInstant(timestamp));
      Key key = FeedAudit.findDifference(expected, restored);
      if (key != null) {
        violations.add("the restore to " + timestamp + " differs at " + key);
      }
    }
    return violations;
  }

  private boolean consumeFeed(String firstCursor) throws IOException, InterruptedException {
    for (String cursor = firstCursor; ; ) {
      long restartNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(random.nextLong(MAX_RUN_MS));
      try (Subscription subscription = client.subscribe(FeedOptions.DEFAULT.withCursor(cursor))) {
        while (System.nanoTime() - restartNanos < 0) {
          FeedBatch batch = subscription.poll(Duration.ofSeconds(1));
          commits.addAll(batch.listCommits());
          cursor = batch.getCursor();
          if (batch.getResolvedTimestamp() >= endTimestamp) {
            return true;
          }
        }
      }
      restartBackup();
    }
  }

  /** A backup also exits by itself if it starts while no server answers. */
  private void restartBackup() throws IOException, InterruptedException {
    log.accept("Killing and resuming the consumer and the continuous backup");
    backup.destroyForcibly().waitFor();
    backup = startBackup();
  }

  private RestorableRange awaitBackup() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      RestorableRange range = RestorableRange.findInManifest(backupDirectory);
      if (range != null && range.latestTimestamp() >= endTimestamp) {
        backup.destroyForcibly().waitFor();
        return range;
      }
      if (backup.waitFor(200, TimeUnit.MILLISECONDS)) {
        restartBackup();
      }
    }
    throw new IllegalStateException(
        "the continuous backup did not catch up: " + Files.readString(directory.resolve("log")));
  }

  private Process startBackup() throws IOException {
    Process process =
        tls.passCredentials(
                Subcommands.createProcess(
                    List.of("-Xmx512m"),
                    "backup",
                    "--connect=" + addresses,
                    "--continuous",
                    backupDirectory.toString()))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process;
  }

  private Map<Key, byte[]> restoreBackup(long timestamp) throws IOException {
    try (LocalCluster target = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
        ProbeKvClient reader = ProbeKvClient.connect(target.getConnectString())) {
      StringWriter output = new StringWriter();
      int exitCode =
          new CommandLine(new RestoreCommand())
              .setOut(new PrintWriter(output))
              .setErr(new PrintWriter(output))
              .execute(
                  "--connect=" + target.getConnectString(),
                  "--time=" + timestamp,
                  backupDirectory.toString());
      if (exitCode != 0) {
        throw new IllegalStateException("the restore failed: " + output);
      }
      return reader.runTransaction(
          TransactionOptions.READ_ONLY,
          transaction -> {
            Map<Key, byte[]> values = new HashMap<>();
            transaction.scan(
                CHECKED_PREFIX.toString(), entry -> values.put(entry.key(), entry.value()));
            return values;
          });
    }
  }

  @Override
  public void close() throws IOException {
    thread.shutdownNow();
    backup.destroyForcibly().onExit().join();
    FileTrees.deleteTree(directory);
  }
}
