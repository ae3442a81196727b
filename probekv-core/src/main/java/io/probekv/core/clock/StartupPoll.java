package io.probekv.core.clock;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.LogSummary;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.StartupReport;
import io.probekv.protocol.peer.TimeValidity;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent readings of the other servers that wait for the cluster's time, and the choice of whom
 * to ask.
 *
 * <p>Each server reports to the <em>collectors</em>, which are the lowest ids that answer. A wrong
 * choice of collectors costs only time, because coverage is checked by whoever decides.
 */
final class StartupPoll {
  /** More than one, so that a collector that reaches only some servers delays nothing. */
  private static final int COLLECTOR_COUNT = 3;

  private static final int MAX_REPORTED_AWAITED_IDS = 64;

  /** The sender of an older reading may have started to commit behind a partition. */
  private static final long MAX_AGE_MS = 1000;

  private record Entry(ClockReading reading, long receivedMs) {}

  private final int ownId;
  private final LongSupplier getMonotonicMs;
  private final TreeMap<Integer, Entry> entriesByServerId = new TreeMap<>();

  /** The collectors that other servers have named since the last round. */
  private final NavigableSet<Integer> suggestedIds = new TreeSet<>();

  private List<Integer> collectorIds = List.of();
  private List<Integer> awaitedIds = List.of();
  private boolean isCovered;
  private long minTimeMicros;
  private int roundCount;
  private long replyExpiryMs = Long.MIN_VALUE;

  StartupPoll(int ownId, LongSupplier getMonotonicMs) {
    this.ownId = ownId;
    this.getMonotonicMs = getMonotonicMs;
  }

  void addReading(int serverId, ClockReading reading) {
    entriesByServerId.put(serverId, new Entry(reading, getMonotonicMs.getAsLong()));
    minTimeMicros = Math.max(minTimeMicros, reading.minTimeMicros());
    if (!reading.requestsReply()) {
      replyExpiryMs = getMonotonicMs.getAsLong() + MAX_AGE_MS;
    }
    if (reading.report() != null) {
      suggestedIds.addAll(reading.report().collectorIds());
    }
  }

  /** Returns the highest lower bound that any server has reported, or 0. */
  long getMinTimeMicros() {
    return minTimeMicros;
  }

  /** Returns whether the reports covered every shard at the start of the current round. */
  boolean isCovered() {
    return isCovered;
  }

  /** Discards the result of the current round, whose reports are of an earlier generation. */
  void resetCoverage() {
    isCovered = false;
  }

  /**
   * Returns whether the reporting servers, if any, also hear this one. A proposal that nobody hears
   * would unset the time that they start without it.
   */
  boolean isAnswered() {
    return entriesByServerId.isEmpty() || getMonotonicMs.getAsLong() <= replyExpiryMs;
  }

  boolean isCollector() {
    return collectorIds.contains(ownId);
  }

  /**
   * Returns the lower median of the waiting servers' wall clocks, so no single one sets it ahead.
   */
  long computeMedianWallClock(long ownMicros) {
    long nowMs = getMonotonicMs.getAsLong();
    LongStream otherMicros =
        entriesByServerId.values().stream()
            .mapToLong(entry -> entry.reading().timeMicros() + (nowMs - entry.receivedMs()) * 1000);
    long[] sortedMicros =
        LongStream.concat(LongStream.of(ownMicros), otherMicros).sorted().toArray();
    return sortedMicros[(sortedMicros.length - 1) / 2];
  }

  /** Returns the servers that the first collector waits for. */
  List<Integer> getAwaitedIds() {
    return awaitedIds;
  }

  StartupReport createReport(@Nullable List<LogSummary> ownLogs) {
    return new StartupReport(ownLogs, collectorIds, isCollector() ? awaitedIds : List.of());
  }

  /**
   * Evaluates {@code ownLogs} and the reports of {@code generation}, and returns whom to ask next.
   */
  Set<Integer> startRound(
      ClusterMap map, List<Integer> peerIds, @Nullable List<LogSummary> ownLogs, long generation) {
    long nowMs = getMonotonicMs.getAsLong();
    entriesByServerId.values().removeIf(entry -> nowMs - entry.receivedMs() > MAX_AGE_MS);
    collectorIds =
        Stream.concat(
                Stream.of(ownId),
                entriesByServerId.keySet().stream().filter(id -> findReport(id) != null))
            .sorted()
            .limit(COLLECTOR_COUNT)
            .toList();
    checkCoverage(map, ownLogs, generation);
    return chooseTargets(map, peerIds);
  }

  private void checkCoverage(ClusterMap map, @Nullable List<LogSummary> ownLogs, long generation) {
    ShardCoverage coverage = new ShardCoverage();
    if (ownLogs != null) {
      coverage.addReport(ownId, ownLogs);
    }
    entriesByServerId.forEach(
        (serverId, entry) -> {
          List<LogSummary> logs = findLogs(map, serverId, entry.reading());
          TimeValidity validity = entry.reading().validity();
          if (logs != null && (validity == null || validity.generation() == generation)) {
            coverage.addReport(serverId, logs);
          }
        });
    List<Integer> ownAwaitedIds = coverage.listAwaitedServers(map);
    isCovered = ownAwaitedIds.isEmpty();
    StartupReport firstReport = findReport(collectorIds.get(0));
    awaitedIds =
        firstReport == null || firstReport.awaitedIds().isEmpty()
            ? ownAwaitedIds.stream().limit(MAX_REPORTED_AWAITED_IDS).toList()
            : firstReport.awaitedIds();
  }

  /**
   * A server of release 1.1.0 sends no report. Unless it is waiting, its saved time bounds its
   * logs, and its own map shows no quorum of silent servers and unproven disks.
   */
  private static @Nullable List<LogSummary> findLogs(
      ClusterMap map, int serverId, ClockReading reading) {
    if (reading.report() != null) {
      return reading.report().logs();
    }
    return reading.isWaiting()
        ? null
        : map.shards().stream()
            .filter(shard -> shard.hasMember(serverId))
            .map(shard -> LogSummary.createEmpty(shard, /* isProven= */ true))
            .toList();
  }

  /** A running peer would answer with the time, so all are asked until a waiting server answers. */
  private Set<Integer> chooseTargets(ClusterMap map, List<Integer> peerIds) {
    Set<Integer> targetIds = new TreeSet<>(collectorIds);
    if (entriesByServerId.isEmpty()) {
      targetIds.addAll(peerIds);
    } else if (!peerIds.isEmpty()) {
      targetIds.add(peerIds.get(roundCount % peerIds.size()));
    }
    suggestedIds.stream()
        .filter(id -> map.findServer(id) != null)
        .limit(COLLECTOR_COUNT)
        .forEach(targetIds::add);
    suggestedIds.clear();
    // One probe per round connects groups of servers that share no shard.
    int maxCollectorId =
        collectorIds.size() < COLLECTOR_COUNT
            ? Integer.MAX_VALUE
            : collectorIds.get(COLLECTOR_COUNT - 1);
    List<Integer> candidateIds =
        map.servers().stream().map(ServerInfo::id).filter(id -> id < maxCollectorId).toList();
    if (roundCount > 0 && !candidateIds.isEmpty()) {
      targetIds.add(candidateIds.get((roundCount - 1) % candidateIds.size()));
    }
    roundCount++;
    targetIds.remove(ownId);
    return targetIds;
  }

  private @Nullable StartupReport findReport(int serverId) {
    Entry entry = entriesByServerId.get(serverId);
    return entry == null ? null : entry.reading().report();
  }
}
