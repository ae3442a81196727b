package io.probekv.sim.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.history.FeedAudit;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.Write;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates, reads and deletes named snapshots during the faults, beside writes that cross their
 * timestamps. Every read must equal the feed's replay, and no snapshot may be lost.
 */
final class NamedSnapshotLoad {
  private static final Key PREFIX = Key.of("named:");
  private static final String EXPIRING_PREFIX = PREFIX + "expiring:";
  private static final int KEY_COUNT = 12;
  private static final int MAX_KEPT_COUNT = 5;
  private static final int WRITER_COUNT = 3;

  private static final class Snapshot {
    final SnapshotInfo info;
    final List<List<ScanEntry>> scans = new ArrayList<>();
    final List<Map<Key, byte[]>> reads = new ArrayList<>();
    boolean isDeleted;

    Snapshot(SnapshotInfo info) {
      this.info = info;
    }
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimClusterClients clients;
  private final ProbeKvClient client;
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<String> unexpectedFailures = new ArrayList<>();
  private final Map<String, Long> timestampsByValue = new HashMap<>();
  private long maxAcknowledgedTimestamp;
  private int writeCount;
  private int nameCount;
  private int runningCount;
  private boolean isStopped;

  NamedSnapshotLoad(SimCluster cluster, SimClusterClients clients, ProbeKvClient client) {
    this.cluster = cluster;
    this.clients = clients;
    this.client = client;
    simulator = cluster.getSimulator();
    for (int i = 0; i < WRITER_COUNT; i++) {
      repeatStep(this::writeKeys, 100);
    }
    repeatStep(this::changeSnapshots, 3000);
    repeatStep(this::readSnapshot, 1000);
  }

  void stopLoad() {
    isStopped = true;
    simulator.runUntil("the end of the snapshots' load", 120_000, () -> runningCount == 0);
  }

  private void repeatStep(Supplier<CompletableFuture<?>> step, long maxPauseMs) {
    runningCount++;
    simulator.scheduleMs(
        simulator.getRandom().nextLong(maxPauseMs),
        () -> {
          CompletableFuture<?> result =
              isStopped ? CompletableFuture.completedFuture(true) : step.get();
          var unused =
              result.whenComplete(
                  (value, error) -> {
                    runningCount--;
                    if (error != null && !(getCause(error) instanceof ProbeKvException)) {
                      unexpectedFailures.add(error.toString());
                    }
                    if (!isStopped) {
                      repeatStep(step, maxPauseMs);
                    }
                  });
        });
  }

  /** Adds on several shards commit out of the order of their timestamps. */
  private CompletableFuture<?> writeKeys() {
    String value = "value " + writeCount++;
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    List<Write> writes =
        List.of(
            new Write.Add(drawKey(PREFIX + "debit:", 2), -1, Write.NO_FLOOR),
            new Write.Add(drawKey(PREFIX + "credit:", 2), 1, Write.NO_FLOOR),
            new Write.Put(drawKey(PREFIX + "put:", KEY_COUNT), bytes, 0),
            simulator.drawBoolean(0.2)
                ? new Write.Delete(drawKey(EXPIRING_PREFIX, 4 * KEY_COUNT))
                : new Write.Put(
                    drawKey(EXPIRING_PREFIX, 4 * KEY_COUNT),
                    bytes,
                    simulator.drawElement(List.of(0, 500, 3000, 15_000))),
            new Write.Put(Key.of(EXPIRING_PREFIX + value), bytes, 2000));
    return client.runTransactionAsync(
        TransactionOptions.DEFAULT.withCommitListener(
            timestamp -> {
              timestampsByValue.put(value, timestamp);
              maxAcknowledgedTimestamp = Math.max(maxAcknowledgedTimestamp, timestamp);
            }),
        transaction -> {
          writes.forEach(transaction::write);
          return CompletableFuture.completedFuture(true);
        });
  }

  private Key drawKey(String prefix, int keyCount) {
    return Key.of(prefix + simulator.getRandom().nextInt(keyCount));
  }

  private CompletableFuture<?> changeSnapshots() {
    List<Snapshot> kept = listKept();
    if (simulator.getRandom().nextInt(MAX_KEPT_COUNT) < kept.size() - 1) {
      Snapshot deleted = simulator.drawElement(kept);
      deleted.isDeleted = true;
      return client.getSnapshotAdmin().deleteAsync(deleted.info.name());
    }
    long minTimestamp = maxAcknowledgedTimestamp;
    Instant time =
        minTimestamp != 0 && simulator.drawBoolean(0.3)
            ? SnapshotInfo.toInstant(minTimestamp).plusMillis(simulator.getRandom().nextLong(4000))
            : null;
    return client
        .getSnapshotAdmin()
        .createAsync("snapshot-" + nameCount++, time, Duration.ofDays(1))
        .thenAccept(
            info -> {
              assertThat(info.timestamp())
                  .as("timestamp of %s", info)
                  .isGreaterThanOrEqualTo(minTimestamp);
              snapshots.add(new Snapshot(info));
            });
  }

  private List<Snapshot> listKept() {
    return snapshots.stream().filter(snapshot -> !snapshot.isDeleted).toList();
  }

  private CompletableFuture<?> readSnapshot() {
    List<Snapshot> kept = listKept();
    if (kept.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    Snapshot snapshot = simulator.drawElement(kept);
    return (simulator.drawBoolean(0.5) ? scanSnapshot(snapshot) : readKeys(snapshot))
        .whenComplete(
            (value, error) -> {
              if (error != null
                  && getCause(error) instanceof ProbeKvException failure
                  && failure.getCode() == ErrorCode.ERR
                  && !snapshot.isDeleted
                  && !String.valueOf(failure.getMessage()).contains("only at")) {
                unexpectedFailures.add(snapshot.info + ": " + failure.getMessage());
              }
            });
  }

  private TransactionOptions drawOptions(Snapshot snapshot) {
    return TransactionOptions.READ_ONLY.withSnapshot(
        snapshot.info.name(), simulator.drawBoolean(0.5) ? snapshot.info.timestamp() : 0);
  }

  private CompletableFuture<?> readKeys(Snapshot snapshot) {
    List<Key> keys =
        List.of(
            drawKey(PREFIX + "credit:", 2),
            drawKey(PREFIX + "put:", KEY_COUNT),
            drawKey(EXPIRING_PREFIX, 4 * KEY_COUNT));
    return client
        .getAllAsync(drawOptions(snapshot), keys)
        .thenAccept(
            values -> {
              Map<Key, byte[]> read = new HashMap<>();
              IntStream.range(0, keys.size()).forEach(i -> read.put(keys.get(i), values.get(i)));
              snapshot.reads.add(read);
            });
  }

  /** Divides the scan among workers, each of which reads every page in a new transaction. */
  private CompletableFuture<?> scanSnapshot(Snapshot snapshot) {
    List<ScanEntry> entries = new ArrayList<>();
    return CompletableFuture.allOf(
            SlotCursor.divideSlots(simulator.getRandom().nextInt(1, 4)).stream()
                .map(cursor -> scanPages(snapshot, cursor, entries))
                .toArray(CompletableFuture[]::new))
        .thenRun(
            () ->
                snapshot.scans.add(
                    entries.stream().sorted(Comparator.comparing(ScanEntry::key)).toList()));
  }

  private CompletableFuture<Boolean> scanPages(
      Snapshot snapshot, byte[] cursor, List<ScanEntry> entries) {
    int limit = simulator.drawElement(List.of(20, 300, Limits.MAX_SCAN_PAGE_KEYS));
    return client
        .runTransactionAsync(
            drawOptions(snapshot), transaction -> transaction.scanPage(Key.of(""), cursor, limit))
        .thenCompose(
            page -> {
              assertThat(page.snapshotTimestamp()).isEqualTo(snapshot.info.timestamp());
              entries.addAll(page.entries());
              return page.nextCursor() == null
                  ? CompletableFuture.completedFuture(true)
                  : scanPages(snapshot, requireNonNull(page.nextCursor()), entries);
            });
  }

  /** Reads the remaining snapshots from other leaders too, and then compares every read. */
  void checkSnapshots(List<FeedCommit> commits, Key loadPrefix, Coverage coverage) {
    assertThat(unexpectedFailures).as("failures of named snapshots").isEmpty();
    // Every expiry partition is then gone, and every scheduled time has come.
    simulator.runForMs(40_000);
    for (SimServer server : cluster.getServers()) {
      if (server.isRunning() && cluster.getMap().hasReplicaOn(server.getId())) {
        server.kill();
        listKept().forEach(snapshot -> clients.awaitResult(scanSnapshot(snapshot)));
        server.start();
        cluster.waitUntilHealthy();
      }
    }
    for (Snapshot snapshot : snapshots) {
      checkReads(snapshot, commits, loadPrefix);
      coverage.addCount("scans of named snapshots", snapshot.scans.size());
    }
    coverage.addCount("named snapshots", snapshots.size());
    for (FeedCommit commit : commits) {
      for (Write write : commit.writes()) {
        if (write instanceof Write.Put put && put.key().startsWith(PREFIX)) {
          assertThat(timestampsByValue.get(new String(put.value(), StandardCharsets.UTF_8)))
              .as("the timestamp that the commit of %s returned", put)
              .isIn(null, commit.timestamp());
        }
      }
    }
  }

  private static void checkReads(Snapshot snapshot, List<FeedCommit> commits, Key loadPrefix) {
    long timestamp = snapshot.info.timestamp();
    for (List<ScanEntry> scan : snapshot.scans) {
      assertThat(scan).extracting(ScanEntry::key).doesNotHaveDuplicates();
      assertThat(describeEntries(scan))
          .as("a repeated scan of %s", snapshot.info)
          .isEqualTo(describeEntries(snapshot.scans.get(0)));
      Map<Key, byte[]> scanned =
          scan.stream().collect(Collectors.toMap(ScanEntry::key, ScanEntry::value));
      snapshot.reads.forEach(
          read ->
              read.forEach(
                  (key, value) ->
                      assertThat(value)
                          .as("%s in %s", key, snapshot.info)
                          .isEqualTo(scanned.get(key))));
      Map<Key, byte[]> expected = FeedAudit.replayCommits(commits, PREFIX, timestamp);
      expected.putAll(FeedAudit.replayCommits(commits, loadPrefix, timestamp));
      listPossiblyExpiredKeys(commits, timestamp).stream()
          .filter(key -> !scanned.containsKey(key))
          .forEach(expected::remove);
      scanned.keySet().removeIf(key -> !key.startsWith(PREFIX) && !key.startsWith(loadPrefix));
      assertThat(FeedAudit.findDifference(expected, scanned))
          .as("a differing key in %s", snapshot.info)
          .isNull();
    }
  }

  /** A TTL may have started before its commit, and a clock may lead the shard's time. */
  private static Set<Key> listPossiblyExpiredKeys(List<FeedCommit> commits, long timestamp) {
    Set<Key> keys = new HashSet<>();
    for (FeedCommit commit : commits) {
      for (Write write : commit.timestamp() <= timestamp ? commit.writes() : List.<Write>of()) {
        if (write instanceof Write.Put put
            && put.ttlMs() != 0
            && commit.timestamp() + (put.ttlMs() - 6000) * 1000 <= timestamp) {
          keys.add(write.key());
        } else {
          keys.remove(write.key());
        }
      }
    }
    return keys;
  }

  private static List<String> describeEntries(List<ScanEntry> entries) {
    return entries.stream()
        .map(entry -> entry.key() + "=" + Arrays.toString(entry.value()) + " for " + entry.ttlMs())
        .toList();
  }

  private static Throwable getCause(Throwable error) {
    return error instanceof CompletionException ? requireNonNull(error.getCause()) : error;
  }
}
