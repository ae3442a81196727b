package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.protocol.peer.Shortcut.Step;
import io.probekv.protocol.peer.WaitEdge;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The ranks of locks, and operations on shortcuts. */
final class Shortcuts {
  /** Ranking by server first keeps most joins off the network. */
  static final Comparator<LockId> BY_TABLE_RANK =
      Comparator.comparingInt((LockId lock) -> HashCommon.murmurHash3(lock.serverId()))
          .thenComparingLong(LockId::epoch);

  /** The vertices with the most shortcuts are removed last. */
  static final Comparator<LockId> BY_RANK =
      Comparator.comparing(LockId::isTransactionVertex)
          .thenComparing(LockId::hasManyHolders)
          .thenComparing(BY_TABLE_RANK)
          .thenComparingLong(lock -> HashCommon.murmurHash3(lock.serial()));

  /** Equal for the observations of one path in different rounds. */
  record PathKey(
      long sourceEpoch, long holdSerial, long targetEpoch, long waiterSerial, boolean isHard) {}

  private Shortcuts() {}

  static Counter getSentCounter(Loop loop) {
    return loop.getMeters().counter("probekv.deadlock.shortcuts", "result", "sent");
  }

  static PathKey getKey(Shortcut shortcut) {
    List<Step> steps = shortcut.steps();
    Step last = steps.get(steps.size() - 1);
    return new PathKey(
        shortcut.source().epoch(),
        steps.get(0).hold().serial(),
        last.lock().epoch(),
        last.waiterSerial(),
        steps.stream().allMatch(Step::isHard));
  }

  static LockId getLowerEnd(Shortcut shortcut) {
    LockId target = shortcut.getTarget();
    return BY_RANK.compare(shortcut.source(), target) < 0 ? shortcut.source() : target;
  }

  static LockId getHigherEnd(Shortcut shortcut) {
    return getLowerEnd(shortcut).equals(shortcut.source())
        ? shortcut.getTarget()
        : shortcut.source();
  }

  /** Returns the edges between the successive transactions of a closed path. */
  static List<WaitEdge> listEdges(List<Step> cycle) {
    List<WaitEdge> edges = new ArrayList<>(cycle.size());
    for (int i = 0; i < cycle.size(); i++) {
      Step step = cycle.get(i);
      Shortcut.StalledHold blocker = cycle.get((i + 1) % cycle.size()).hold();
      // An upgrade, or a transaction's vertex, both ends one step and starts the next.
      if (!blocker.txnId().equals(step.hold().txnId())) {
        edges.add(
            new WaitEdge(
                WaitEdge.Kind.compareModes(step.mode(), blocker.mode()),
                step.hold().txnId(),
                step.age(),
                step.waitId(),
                blocker.txnId(),
                step.lock().shardId(),
                step.lock().serverId(),
                step.lock().epoch(),
                step.waiterSerial(),
                blocker.serial()));
      }
    }
    return edges;
  }
}
