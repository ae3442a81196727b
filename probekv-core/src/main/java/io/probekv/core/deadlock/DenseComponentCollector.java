package io.probekv.core.deadlock;

import io.probekv.core.deadlock.Shortcuts.PathKey;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the shortcuts of a dense component to the highest-ranked shard in it, where joins would
 * have delivered every product of them, and searches them there.
 *
 * <p>The shards agree on that one as in a union-find structure: each points to the highest that it
 * has heard of, and tells a lower one about it. The pointers expire, and a collector that does not
 * reply is ignored for a while.
 */
final class DenseComponentCollector {
  /**
   * Every second search takes only the shortcuts that have lasted this long. Cycles through
   * transactions that soon end fail their validation, and could hide a persistent one indefinitely.
   */
  private static final long MIN_SHORTCUT_AGE_MS = DetectorLimits.REFRESH_INTERVAL_MS * 3 / 2;

  private static final long SEARCH_INTERVAL_MS = 50;
  private static final long REPLY_TIMEOUT_MS = 250;

  /** Longer than the shortcuts that name a failed table remain. */
  private static final long EXCLUSION_MS = 2L * DetectorLimits.SHORTCUT_TTL_MS;

  /** {@code intervalMs} is the longest between two arrivals. It grows when a loop is saturated. */
  private record Collected(Shortcut shortcut, long firstTimeMs, long lastTimeMs, long intervalMs) {
    /** An overdue shortcut would base nominations on transactions that have ended. */
    boolean isCurrent(long nowMs) {
      return nowMs - lastTimeMs <= intervalMs * 3 / 2;
    }
  }

  private record Output(LockId receiver, Set<LockId> locks, List<Shortcut> shortcuts) {}

  private final Loop loop;
  private final LockId tableId;
  private final Map<PathKey, Collected> shortcuts = new LinkedHashMap<>();
  private final Map<Long, Output> outputByEpoch = new LinkedHashMap<>();
  private LockId collector;
  private long collectorUntilMs;
  private long replyDeadlineMs = Long.MAX_VALUE;
  private long excludedEpoch;
  private long excludedUntilMs;

  /** A reported exclusion is not reported again, or two shards could renew each other's. */
  private boolean isOwnTimeout;

  private @Nullable DenseComponentSearch search;
  private long nextSearchMs;
  private boolean searchesOnlyOldShortcuts;

  DenseComponentCollector(Loop loop, LockId tableId) {
    this.loop = loop;
    this.tableId = tableId;
    this.collector = tableId;
  }

  /** Tells the shard of {@code lock} that the lock is part of the dense component. */
  void announceLock(LockId lock) {
    getOutput(lock).locks().add(lock);
  }

  void addShortcut(Shortcut shortcut) {
    raiseCollector(shortcut.source(), DetectorLimits.SHORTCUT_TTL_MS);
    raiseCollector(shortcut.getTarget(), DetectorLimits.SHORTCUT_TTL_MS);
    long nowMs = loop.getMonotonicMs();
    shortcuts.merge(
        Shortcuts.getKey(shortcut),
        new Collected(shortcut, nowMs, nowMs, DetectorLimits.REFRESH_INTERVAL_MS),
        (previous, next) ->
            new Collected(
                shortcut,
                previous.firstTimeMs(),
                nowMs,
                Math.max(previous.intervalMs(), nowMs - previous.lastTimeMs())));
  }

  void handlePart(DetectorMessage.DenseComponentPart part) {
    if (part.sender().epoch() == collector.epoch()) {
      replyDeadlineMs = Long.MAX_VALUE;
    } else if (part.sender().epoch() == excludedEpoch) {
      excludedUntilMs = 0;
    }
    if (!part.shortcuts().isEmpty()) {
      adoptExclusion(part.timedOutEpoch());
      notifyTable(part.sender());
    }
    // Time in transit is not counted, so without halving two shards could renew each other's TTL.
    raiseCollector(part.collector(), part.collectorTtlMs() / 2);
    part.shortcuts().forEach(this::addShortcut);
    if (Shortcuts.BY_TABLE_RANK.compare(part.collector(), collector) < 0) {
      notifyTable(part.collector());
    }
  }

  void flushParts() {
    long nowMs = loop.getMonotonicMs();
    expireCollector();
    if (collector.epoch() != tableId.epoch() && !shortcuts.isEmpty()) {
      shortcuts.values().forEach(next -> getOutput(collector).shortcuts().add(next.shortcut()));
      shortcuts.clear();
      replyDeadlineMs = Math.min(replyDeadlineMs, nowMs + REPLY_TIMEOUT_MS);
    }
    for (Output output : outputByEpoch.values()) {
      loop.send(
          output.receiver().serverId(),
          new DetectorMessage.DenseComponentPart(
              tableId,
              output.receiver(),
              collector,
              (int) (collectorUntilMs - nowMs),
              isOwnTimeout && nowMs < excludedUntilMs ? excludedEpoch : 0,
              List.copyOf(output.locks()),
              output.shortcuts()));
    }
    outputByEpoch.clear();
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    if (search == null && !shortcuts.isEmpty() && nowMs >= nextSearchMs) {
      nextSearchMs = nowMs + SEARCH_INTERVAL_MS;
      search = createSearch(nowMs);
    }
    if (search != null
        && search.advanceSearch(
            cycle -> CycleResolver.resolveCycle(loop, Shortcuts.listEdges(cycle)))) {
      search = null;
    }
  }

  private DenseComponentSearch createSearch(long nowMs) {
    shortcuts.values().removeIf(next -> nowMs - next.lastTimeMs() > DetectorLimits.SHORTCUT_TTL_MS);
    long minDurationMs = searchesOnlyOldShortcuts ? MIN_SHORTCUT_AGE_MS : 0;
    searchesOnlyOldShortcuts = !searchesOnlyOldShortcuts;
    return new DenseComponentSearch(
        shortcuts.values().stream()
            .filter(next -> next.isCurrent(nowMs))
            .filter(next -> next.lastTimeMs() - next.firstTimeMs() >= minDurationMs)
            .map(Collected::shortcut)
            .toList());
  }

  /** Spares this shard a reply timeout of its own, which would add to that of the sender. */
  private void adoptExclusion(long epoch) {
    long nowMs = loop.getMonotonicMs();
    if (epoch != 0 && epoch != tableId.epoch() && nowMs >= excludedUntilMs) {
      excludedEpoch = epoch;
      excludedUntilMs = nowMs + DetectorLimits.SHORTCUT_TTL_MS;
      isOwnTimeout = false;
      if (collector.epoch() == epoch) {
        resetCollector();
      }
    }
  }

  /** A collector does not expire while its reply is due, or it would never time out. */
  private void expireCollector() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= replyDeadlineMs) {
      excludedEpoch = collector.epoch();
      excludedUntilMs = nowMs + EXCLUSION_MS;
      isOwnTimeout = true;
      resetCollector();
    } else if (collector.epoch() == tableId.epoch()
        || (nowMs >= collectorUntilMs && replyDeadlineMs == Long.MAX_VALUE)) {
      resetCollector();
    }
  }

  private void resetCollector() {
    replyDeadlineMs = Long.MAX_VALUE;
    collector = tableId;
    collectorUntilMs = loop.getMonotonicMs() + DetectorLimits.SHORTCUT_TTL_MS;
  }

  private void raiseCollector(LockId candidate, int ttlMs) {
    long nowMs = loop.getMonotonicMs();
    expireCollector();
    if (candidate.epoch() == excludedEpoch && nowMs < excludedUntilMs) {
      return;
    }
    int order = Shortcuts.BY_TABLE_RANK.compare(candidate, collector);
    if (order > 0 && ttlMs > 0) {
      notifyTable(collector);
      collector = candidate;
      replyDeadlineMs = Long.MAX_VALUE;
      collectorUntilMs = nowMs + ttlMs;
    } else if (order == 0) {
      collectorUntilMs = Math.max(collectorUntilMs, nowMs + ttlMs);
    }
  }

  /** Sends this shard's collector to {@code table} at the next flush. */
  private void notifyTable(LockId table) {
    if (table.epoch() != tableId.epoch()) {
      outputByEpoch.computeIfAbsent(table.epoch(), unused -> createOutput(table));
    }
  }

  private Output getOutput(LockId table) {
    return outputByEpoch.computeIfAbsent(table.epoch(), unused -> createOutput(table));
  }

  private static Output createOutput(LockId table) {
    return new Output(table, new LinkedHashSet<>(), new ArrayList<>());
  }
}
