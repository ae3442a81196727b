package io.probekv.sim.load;

import io.probekv.bench.history.FeedAudit;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a standby throughout its faults, with scans, gets and named snapshots. Each result must be
 * the primary's state at a timestamp between the standby's statuses before and after it.
 */
public final class StandbyReads {
  private static final int MAX_GET_KEYS = 6;

  /** {@code keys} is null for a scan of all keys. */
  private record Observation(@Nullable List<Key> keys, Map<Key, byte[]> values) {}

  private record TimedObservation(long minTimestamp, long maxTimestamp, Observation observation) {}

  private final Simulator simulator;
  private final ProbeKvClient client;
  private final StandbyAdmin admin;
  private final Key prefix;
  private final List<TimedObservation> observations = new ArrayList<>();
  private List<Key> knownKeys = List.of();
  private int snapshotCount;
  private boolean isStopped;

  /** The keys with {@code prefix} must have no TTL. */
  public StandbyReads(Simulator simulator, ProbeKvClient client, Key prefix) {
    this.simulator = simulator;
    this.client = client;
    this.prefix = prefix;
    admin = new StandbyAdmin(client, status -> {});
  }

  /** Starts a reader. The cluster must have started to copy. */
  public void startReader() {
    if (isStopped) {
      return;
    }
    var unused =
        fetchTimestamp()
            .thenCompose(
                before ->
                    observeState()
                        .thenCompose(
                            observation ->
                                fetchTimestamp()
                                    .thenApply(
                                        after -> new TimedObservation(before, after, observation))))
            .whenComplete(
                (observation, error) -> {
                  if (error == null && !isStopped) {
                    observations.add(observation);
                  }
                  simulator.scheduleMs(simulator.getRandom().nextLong(300), this::startReader);
                });
  }

  public void stop() {
    isStopped = true;
  }

  /** Returns all keys with the prefix, at one snapshot. */
  public CompletableFuture<Map<Key, byte[]>> scanKeys(TransactionOptions options) {
    return client.runTransactionAsync(
        options, transaction -> scanPages(transaction, new byte[0], new TreeMap<>()));
  }

  /** {@code commits} are those of the primary, in order. */
  public void checkReads(List<FeedCommit> commits, Coverage coverage) {
    for (TimedObservation timed : observations) {
      LongStream timestamps =
          LongStream.concat(
              LongStream.of(timed.minTimestamp()).filter(timestamp -> timestamp != 0),
              LongStream.concat(
                  LongStream.of(timed.maxTimestamp()).filter(timestamp -> timestamp != 0),
                  commits.stream()
                      .mapToLong(FeedCommit::timestamp)
                      .filter(time -> time > timed.minTimestamp() && time < timed.maxTimestamp())));
      if (timestamps.noneMatch(timestamp -> isStateAt(commits, timestamp, timed.observation()))) {
        throw new AssertionError(
            "a read of the standby is no state of the primary from timestamp "
                + timed.minTimestamp()
                + " to "
                + timed.maxTimestamp());
      }
    }
    coverage.addCount("reads of the standby", observations.size());
  }

  private boolean isStateAt(List<FeedCommit> commits, long timestamp, Observation observation) {
    Map<Key, byte[]> expected = FeedAudit.replayCommits(commits, prefix, timestamp);
    if (observation.keys() != null) {
      expected.keySet().retainAll(observation.keys());
    }
    return FeedAudit.findDifference(expected, observation.values()) == null;
  }

  private CompletableFuture<Long> fetchTimestamp() {
    return admin
        .fetchStatus()
        .thenApply(status -> Objects.requireNonNullElse(status.timestamp(), 0L));
  }

  private CompletableFuture<Observation> observeState() {
    if (!knownKeys.isEmpty() && simulator.drawBoolean(0.7)) {
      return getKeys(
          Stream.generate(() -> simulator.drawElement(knownKeys)).limit(MAX_GET_KEYS).toList());
    }
    return (simulator.drawBoolean(0.2)
            ? scanNamedSnapshot()
            : scanKeys(TransactionOptions.READ_ONLY))
        .thenApply(
            values -> {
              knownKeys = List.copyOf(values.keySet());
              return new Observation(null, values);
            });
  }

  private CompletableFuture<Map<Key, byte[]>> scanNamedSnapshot() {
    return client
        .getSnapshotAdmin()
        .createAsync("read-" + snapshotCount++, null, Duration.ofSeconds(10))
        .thenCompose(
            snapshot -> scanKeys(TransactionOptions.READ_ONLY.withSnapshot(snapshot.name())));
  }

  private CompletableFuture<Observation> getKeys(List<Key> keys) {
    return client
        .getAllAsync(keys)
        .thenApply(
            values -> {
              Map<Key, byte[]> valuesByKey = new TreeMap<>();
              for (int i = 0; i < keys.size(); i++) {
                if (values.get(i) != null) {
                  valuesByKey.put(keys.get(i), values.get(i));
                }
              }
              return new Observation(keys, valuesByKey);
            });
  }

  private CompletableFuture<Map<Key, byte[]>> scanPages(
      AsyncTransaction transaction, byte[] cursor, Map<Key, byte[]> values) {
    return transaction
        .scanPage(prefix, cursor, Limits.MAX_SCAN_PAGE_KEYS)
        .thenCompose(
            page -> {
              page.entries().forEach(entry -> values.put(entry.key(), entry.value()));
              return page.nextCursor() == null
                  ? CompletableFuture.completedFuture(values)
                  : scanPages(transaction, page.nextCursor(), values);
            });
  }
}
