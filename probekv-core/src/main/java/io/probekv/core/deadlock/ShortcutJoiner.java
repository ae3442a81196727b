package io.probekv.core.deadlock;

import io.probekv.core.deadlock.Shortcuts.PathKey;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.protocol.peer.Shortcut.Step;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Joins the shortcuts that end at a lock of this shard with those that start there. A shortcut goes
 * to its lower-ranked end, and each join removes that end, so a cycle of any length closes in a
 * logarithmic number of hops.
 *
 * <p>Joins never multiply the shortcuts. A lock where they would is part of a dense component, and
 * passes its shortcuts on unjoined, to the {@link DenseComponentCollector}. So do the locks at
 * their other ends.
 */
final class ShortcutJoiner {
  private record Received(Shortcut shortcut, long timeMs) {}

  /** The shortcuts whose lower-ranked end is one lock. */
  private static final class Vertex {
    final Map<PathKey, Received> incoming = new LinkedHashMap<>(2);
    final Map<PathKey, Received> outgoing = new LinkedHashMap<>(2);
    long denseUntilMs;
  }

  private final Loop loop;
  private final long epoch;
  private final DenseComponentCollector collector;
  private final Map<LockId, Vertex> vertices = new HashMap<>();
  private final ArrayDeque<Shortcut> pendingShortcuts = new ArrayDeque<>();
  private final ArrayDeque<LockId> pendingDenseLocks = new ArrayDeque<>();
  private final ShortcutOutbox outbox;
  private boolean isFlushScheduled;
  private long nextExpiryMs;

  ShortcutJoiner(Loop loop, LockId tableId) {
    this.loop = loop;
    this.epoch = tableId.epoch();
    this.outbox = new ShortcutOutbox(loop);
    this.collector = new DenseComponentCollector(loop, tableId);
  }

  /** Joins {@code shortcut} at the end of the turn, or sends it to the shard that can. */
  void addShortcut(Shortcut shortcut) {
    if (Shortcuts.getLowerEnd(shortcut).epoch() == epoch) {
      pendingShortcuts.add(shortcut);
    } else {
      outbox.addShortcut(shortcut);
    }
    scheduleFlush();
  }

  void handleShortcuts(DetectorMessage.Shortcuts message) {
    if (Shortcuts.getLowerEnd(message.shortcuts().get(0)).epoch() == epoch) {
      message.shortcuts().forEach(this::addShortcut);
    }
  }

  void handleDenseComponentPart(DetectorMessage.DenseComponentPart part) {
    if (part.receiver().epoch() == epoch) {
      collector.handlePart(part);
      pendingDenseLocks.addAll(part.locks());
      scheduleFlush();
    }
  }

  void tick() {
    collector.tick();
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= nextExpiryMs) {
      nextExpiryMs = nowMs + DetectorLimits.REFRESH_INTERVAL_MS;
      long minTimeMs = nowMs - DetectorLimits.SHORTCUT_TTL_MS;
      for (Vertex vertex : vertices.values()) {
        vertex.incoming.values().removeIf(received -> received.timeMs() < minTimeMs);
        vertex.outgoing.values().removeIf(received -> received.timeMs() < minTimeMs);
      }
      vertices
          .values()
          .removeIf(
              next ->
                  next.incoming.isEmpty() && next.outgoing.isEmpty() && next.denseUntilMs < nowMs);
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.runAtTurnEnd(this::flushShortcuts);
    }
  }

  private void flushShortcuts() {
    while (!pendingDenseLocks.isEmpty() || !pendingShortcuts.isEmpty()) {
      if (pendingDenseLocks.isEmpty()) {
        joinShortcut(pendingShortcuts.remove());
      } else {
        markDenseVertex(
            vertices.computeIfAbsent(pendingDenseLocks.remove(), unused -> new Vertex()));
      }
    }
    outbox.flushShortcuts();
    collector.flushParts();
    isFlushScheduled = false;
  }

  private void joinShortcut(Shortcut shortcut) {
    LockId lock = Shortcuts.getLowerEnd(shortcut);
    Vertex vertex = vertices.computeIfAbsent(lock, unused -> new Vertex());
    boolean isOutgoing = lock.equals(shortcut.source());
    Map<PathKey, Received> own = isOutgoing ? vertex.outgoing : vertex.incoming;
    Map<PathKey, Received> opposite = isOutgoing ? vertex.incoming : vertex.outgoing;
    PathKey key = Shortcuts.getKey(shortcut);
    Received previous = own.get(key);
    long previousRound = previous == null ? Long.MIN_VALUE : previous.shortcut().round();
    if (shortcut.round() <= previousRound) {
      return;
    }
    if ((long) own.size() * opposite.size() > own.size() + opposite.size()) {
      markDenseVertex(vertex);
    }
    own.put(key, new Received(shortcut, loop.getMonotonicMs()));
    if (vertex.denseUntilMs > loop.getMonotonicMs()) {
      passToCollector(shortcut);
      return;
    }
    for (Received adjacent : opposite.values()) {
      // Each pair is joined once in a round, when the later of the two arrives.
      if (adjacent.shortcut().round() > previousRound) {
        joinPair(
            isOutgoing ? adjacent.shortcut() : shortcut,
            isOutgoing ? shortcut : adjacent.shortcut());
      }
    }
  }

  private void markDenseVertex(Vertex vertex) {
    long nowMs = loop.getMonotonicMs();
    if (vertex.denseUntilMs <= nowMs) {
      Stream.concat(vertex.incoming.values().stream(), vertex.outgoing.values().stream())
          .filter(received -> nowMs - received.timeMs() <= DetectorLimits.REFRESH_INTERVAL_MS)
          .forEach(received -> passToCollector(received.shortcut()));
    }
    vertex.denseUntilMs = nowMs + DetectorLimits.SHORTCUT_TTL_MS;
  }

  private void passToCollector(Shortcut shortcut) {
    LockId higherEnd = Shortcuts.getHigherEnd(shortcut);
    if (higherEnd.epoch() == epoch) {
      pendingDenseLocks.add(higherEnd);
    } else {
      collector.announceLock(higherEnd);
    }
    collector.addShortcut(shortcut);
  }

  private void joinPair(Shortcut first, Shortcut second) {
    // A path that visits a transaction twice is a shorter path and a cycle, which are found anyway.
    if (haveCommonMember(first.steps(), second.steps())) {
      return;
    }
    List<Step> steps = WaitPaths.concatenatePaths(first.steps(), second.steps());
    if (first.source().equals(second.getTarget())) {
      CycleResolver.resolveCycle(loop, Shortcuts.listEdges(steps));
    } else {
      addShortcut(new Shortcut(Math.min(first.round(), second.round()), first.source(), steps));
    }
  }

  private static boolean haveCommonMember(List<Step> first, List<Step> second) {
    if (first.size() > second.size()) {
      return haveCommonMember(second, first);
    }
    Set<TxnId> members = streamMembers(first).collect(Collectors.toSet());
    return streamMembers(second).anyMatch(members::contains);
  }

  /** A transaction with a vertex has two steps, and counts for the one that leaves the vertex. */
  private static Stream<TxnId> streamMembers(List<Step> steps) {
    return steps.stream()
        .filter(step -> !step.lock().isTransactionVertex())
        .map(step -> step.hold().txnId());
  }
}
