package io.probekv.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.backup.SimBackup;
import io.probekv.bench.history.Attempt;
import io.probekv.bench.history.FeedAudit;
import io.probekv.bench.history.History;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consumers that divide the change feed among themselves during the faults. They pause, and restart
 * from their saved cursors. Together they must receive exactly the recorded history.
 */
public final class FeedLoad {

  private static final double RESTART_PROBABILITY = 0.02;
  private static final double PAUSE_PROBABILITY = 0.03;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimClusterClients clients;
  private final ProbeKvClient client;
  private final List<Reader> readers = new ArrayList<>();
  private final FeedCursor startCursor;
  private final SimBackup backup;
  private final SlowScans scans;
  private final @Nullable NamedSnapshotLoad snapshots;
  private final ReadTimestamps readTimestamps = new ReadTimestamps();

  private final class Reader {
    final List<FeedCommit> commits = new ArrayList<>();
    FeedOptions options;
    Subscription subscription;
    long resolvedTimestamp;
    @Nullable Throwable failure;

    Reader(FeedOptions options) {
      this.options = options.withCursor(startCursor.toString());
      subscribe();
    }

    void subscribe() {
      subscription = client.subscribeAsync(options).join();
      poll();
    }

    void poll() {
      var unused =
          subscription
              .pollAsync(Duration.ofSeconds(1))
              .whenComplete(
                  (batch, error) -> {
                    failure = error;
                    if (error == null) {
                      saveBatch(batch);
                    }
                  });
    }

    void saveBatch(FeedBatch batch) {
      commits.addAll(batch.listCommits());
      options = options.withCursor(batch.getCursor());
      resolvedTimestamp = batch.getResolvedTimestamp();
      long pauseMs =
          simulator.drawBoolean(PAUSE_PROBABILITY) ? simulator.getRandom().nextLong(8000) : 0;
      if (simulator.drawBoolean(RESTART_PROBABILITY)) {
        subscription.close();
        simulator.scheduleMs(pauseMs, this::subscribe);
      } else {
        simulator.scheduleMs(pauseMs, this::poll);
      }
    }
  }

  public FeedLoad(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    cluster.getNetwork().addFilter(readTimestamps);
    clients = new SimClusterClients(cluster);
    client = clients.createClient(cluster.getMap());
    FeedSummary summary =
        clients.awaitResult(client.getFeedAdmin().setRetentionAsync(Duration.ofDays(1), false));
    startCursor = new FeedCursor(cluster.getMap().clusterId(), summary.startTimestamp());
    backup = new SimBackup(cluster, client, startCursor);
    scans = new SlowScans(simulator, client);
    snapshots =
        SeedRange.NAMED_SNAPSHOTS.containsSeed(simulator.getSeed()) && cluster.isFinalized()
            ? new NamedSnapshotLoad(cluster, clients, client)
            : null;
    int partitionCount = simulator.getRandom().nextInt(1, 4);
    for (int index = 0; index < partitionCount; index++) {
      readers.add(new Reader(FeedOptions.DEFAULT.withPartition(index, partitionCount)));
    }
  }

  /** Checks what the consumers received, what a new one reads from the stores, and the backup. */
  public void checkFeed(SimLoad load, Attempt finalRead, Coverage coverage) {
    simulator.runUntil("the end of the slow scans", 60_000, scans::tryStop);
    if (snapshots != null) {
      snapshots.stopLoad();
    }
    long endTimestamp = readTimestamp();
    Reader lateReader = new Reader(FeedOptions.DEFAULT);
    List<FeedCommit> commits = new ArrayList<>();
    for (Reader reader : readers) {
      commits.addAll(awaitCommits(reader, endTimestamp));
    }
    commits.sort(Comparator.comparingLong(FeedCommit::timestamp));
    History history = load.getHistory();
    long finalTimestamp = readTimestamps.getTimestamp(finalRead);
    int lateCommitCount =
        FeedAudit.checkFeed(history, finalRead, finalTimestamp, commits)
            + FeedAudit.checkFeed(
                history, finalRead, finalTimestamp, awaitCommits(lateReader, endTimestamp));
    if (lateCommitCount > 0) {
      // Only another read proves that the shards have applied those commits.
      coverage.addCount("final reads repeated after a late commit", 1);
      checkFeed(load, load.checkHistory(), coverage);
      return;
    }
    coverage.addCount("commits in the feed", commits.size());
    scans.checkScans(commits, history.getKeySpace().getPrefix(), coverage);
    if (snapshots != null) {
      snapshots.checkSnapshots(commits, history.getKeySpace().getPrefix(), coverage);
    }
    coverage.addCount(
        "restores to a time during the load",
        backup.checkRestores(commits, history.getKeySpace().getPrefix(), endTimestamp));
  }

  public void close() {
    client.close();
  }

  /** Returns a timestamp at or after every commit. */
  private long readTimestamp() {
    return clients
        .awaitResult(
            client.runTransactionAsync(
                TransactionOptions.READ_ONLY,
                transaction -> transaction.scanPage(Key.of(""), new byte[0], 1)))
        .snapshotTimestamp();
  }

  private List<FeedCommit> awaitCommits(Reader reader, long timestamp) {
    cluster.waitUntilResolved(
        "stalled feed",
        60_000,
        () ->
            reader.failure != null || reader.resolvedTimestamp >= timestamp
                ? null
                : "a consumer is at "
                    + reader.resolvedTimestamp
                    + ": "
                    + reader.subscription.findDelayReason());
    assertThat(reader.failure).isNull();
    return reader.commits;
  }
}
