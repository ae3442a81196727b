package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.protocol.peer.Shortcut.Step;
import io.probekv.protocol.peer.WaitEdge;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins the shortcuts that end at a lock of this shard with those that start there. A shortcut goes
 * to its lower-ranked end, and each join removes that end, so a cycle of any length closes in a
 * logarithmic number of hops.
 *
 * <p>Of the shortcuts between two locks, one is stored and joined with every partner: that of the
 * latest round whose youngest member is oldest. This finds a cycle if there is one. Each of the
 * others is joined with one partner, so that parallel cycles are broken in the same round.
 */
final class ShortcutJoiner {
  /** A stored shortcut outlasts two lost rounds. */
  private static final long TTL_MS = 3 * DetectorLimits.REFRESH_INTERVAL_MS;

  /**
   * Locks with many holders have the most shortcuts, so they are removed last. Ranking by server
   * next keeps most joins off the network.
   */
  private static final Comparator<LockId> BY_RANK =
      Comparator.comparing(LockId::hasManyHolders)
          .thenComparingInt(lock -> HashCommon.murmurHash3(lock.serverId()))
          .thenComparingLong(LockId::epoch)
          .thenComparingLong(lock -> HashCommon.murmurHash3(lock.serial()));

  /** Hard paths are kept apart, so that a path with a soft edge never replaces one. */
  private record Route(LockId otherEnd, boolean isHard) {}

  /**
   * A shortcut at its lower-ranked end {@code lock}.
   *
   * @param age that of the member that {@link CycleResolver} would select
   */
  private record Arrival(
      Shortcut shortcut, LockId lock, boolean isOutgoing, Route route, long age, long timeMs) {}

  /** The stored shortcuts that leave one lock, or those that reach it. */
  private static final class Side {
    final List<Arrival> arrivals = new ArrayList<>(1);
    final Map<Route, Integer> indexByRoute = new HashMap<>(2);

    @Nullable Arrival findArrival(Route route) {
      Integer index = indexByRoute.get(route);
      return index == null ? null : arrivals.get(index);
    }

    void storeArrival(Arrival arrival) {
      Integer index = indexByRoute.putIfAbsent(arrival.route(), arrivals.size());
      if (index == null) {
        arrivals.add(arrival);
      } else {
        arrivals.set(index, arrival);
      }
    }

    /**
     * Removes the shortcuts that arrived before {@code timeMs}, and returns whether none remain.
     */
    boolean removeBefore(long timeMs) {
      if (arrivals.removeIf(arrival -> arrival.timeMs() < timeMs)) {
        indexByRoute.clear();
        arrivals.forEach(arrival -> indexByRoute.put(arrival.route(), indexByRoute.size()));
      }
      return arrivals.isEmpty();
    }
  }

  private record Junction(Side incoming, Side outgoing) {}

  private final Loop loop;
  private final long epoch;
  private final MessageBudget budget;
  private final Map<LockId, Junction> junctions = new HashMap<>();
  private final PriorityQueue<Arrival> pendingArrivals =
      new PriorityQueue<>(
          Comparator.comparing(Arrival::lock, BY_RANK).thenComparingLong(Arrival::age));
  private final Map<Long, List<Shortcut>> outputByEpoch = new LinkedHashMap<>();
  private boolean isFlushScheduled;

  ShortcutJoiner(Loop loop, long epoch, MessageBudget budget) {
    this.loop = loop;
    this.epoch = epoch;
    this.budget = budget;
  }

  private static LockId getLowerEnd(Shortcut shortcut) {
    LockId target = shortcut.getTarget();
    return BY_RANK.compare(shortcut.source(), target) < 0 ? shortcut.source() : target;
  }

  /** Joins {@code shortcut} at the end of the turn, or sends it to the shard that can. */
  void addShortcut(Shortcut shortcut) {
    LockId lock = getLowerEnd(shortcut);
    if (lock.epoch() == epoch) {
      pendingArrivals.add(createArrival(shortcut, lock));
    } else {
      outputByEpoch.computeIfAbsent(lock.epoch(), unused -> new ArrayList<>()).add(shortcut);
    }
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.runAtTurnEnd(this::flushShortcuts);
    }
  }

  /** Takes a shortcut from another shard, unless it was meant for an earlier leader. */
  void receiveShortcut(Shortcut shortcut) {
    if (getLowerEnd(shortcut).epoch() == epoch) {
      addShortcut(shortcut);
    }
  }

  void removeExpiredShortcuts() {
    long minTimeMs = loop.getMonotonicMs() - TTL_MS;
    junctions
        .values()
        .removeIf(
            junction -> {
              boolean hasNoIncoming = junction.incoming().removeBefore(minTimeMs);
              return junction.outgoing().removeBefore(minTimeMs) && hasNoIncoming;
            });
  }

  private Arrival createArrival(Shortcut shortcut, LockId lock) {
    long maxAge = Long.MIN_VALUE;
    long maxSoftAge = Long.MIN_VALUE;
    for (Step step : shortcut.steps()) {
      maxAge = Math.max(maxAge, step.age());
      maxSoftAge = step.isHard() ? maxSoftAge : Math.max(maxSoftAge, step.age());
    }
    boolean isHard = maxSoftAge == Long.MIN_VALUE;
    boolean isOutgoing = lock.equals(shortcut.source());
    Route route = new Route(isOutgoing ? shortcut.getTarget() : shortcut.source(), isHard);
    return new Arrival(
        shortcut, lock, isOutgoing, route, isHard ? maxAge : maxSoftAge, loop.getMonotonicMs());
  }

  private void flushShortcuts() {
    for (Arrival next = pendingArrivals.poll(); next != null; next = pendingArrivals.poll()) {
      joinArrival(next);
    }
    for (List<Shortcut> shortcuts : outputByEpoch.values()) {
      LockId lock = getLowerEnd(shortcuts.get(0));
      budget.recordSent(shortcuts.size());
      loop.send(lock.serverId(), new DetectorMessage.Shortcuts(lock.shardId(), shortcuts));
    }
    outputByEpoch.clear();
    isFlushScheduled = false;
  }

  private void joinArrival(Arrival arrival) {
    Junction junction =
        junctions.computeIfAbsent(arrival.lock(), unused -> new Junction(new Side(), new Side()));
    Side own = arrival.isOutgoing() ? junction.outgoing() : junction.incoming();
    Side opposite = arrival.isOutgoing() ? junction.incoming() : junction.outgoing();
    Arrival stored = own.findArrival(arrival.route());
    long round = arrival.shortcut().round();
    long storedRound = stored == null ? Long.MIN_VALUE : stored.shortcut().round();
    if (stored != null
        && (round < storedRound || (round == storedRound && arrival.age() >= stored.age()))) {
      joinWithOnePartner(arrival, opposite);
      return;
    }
    own.storeArrival(arrival);
    int partnerCount = opposite.arrivals.size();
    if (Math.min(own.arrivals.size(), partnerCount) > DetectorLimits.MAX_LINEAR_FACTOR
        && !budget.tryAcquire(partnerCount, arrival.shortcut().steps().size())) {
      joinWithOnePartner(arrival, opposite);
      return;
    }
    for (Arrival partner : opposite.arrivals) {
      // Each pair is joined once in a round, when the later of the two arrives.
      if (round == storedRound || partner.shortcut().round() > storedRound) {
        joinPair(arrival, partner);
      }
    }
  }

  /** Prefers a partner that closes a cycle. */
  private void joinWithOnePartner(Arrival arrival, Side opposite) {
    Arrival partner = opposite.findArrival(new Route(arrival.route().otherEnd(), true));
    if (partner == null) {
      partner = opposite.findArrival(new Route(arrival.route().otherEnd(), false));
    }
    if (partner == null && !opposite.arrivals.isEmpty()) {
      partner = opposite.arrivals.get(loop.getRandom().nextInt(opposite.arrivals.size()));
    }
    if (partner != null) {
      joinPair(arrival, partner);
    }
  }

  private void joinPair(Arrival arrival, Arrival partner) {
    Shortcut first = (arrival.isOutgoing() ? partner : arrival).shortcut();
    Shortcut second = (arrival.isOutgoing() ? arrival : partner).shortcut();
    // A path that visits a transaction twice is a shorter path and a cycle, which are found anyway.
    if (haveCommonMember(first.steps(), second.steps())) {
      return;
    }
    List<Step> steps = WaitPaths.concatenatePaths(first.steps(), second.steps());
    if (first.source().equals(second.getTarget())) {
      CycleResolver.resolveCycle(loop, listEdges(steps));
    } else {
      addShortcut(new Shortcut(Math.min(first.round(), second.round()), first.source(), steps));
    }
  }

  private static boolean haveCommonMember(List<Step> first, List<Step> second) {
    if (first.size() > second.size()) {
      return haveCommonMember(second, first);
    }
    Set<TxnId> members = new HashSet<>();
    first.forEach(step -> members.add(step.hold().txnId()));
    return second.stream().anyMatch(step -> members.contains(step.hold().txnId()));
  }

  private static List<WaitEdge> listEdges(List<Step> cycle) {
    List<WaitEdge> edges = new ArrayList<>(cycle.size());
    for (int i = 0; i < cycle.size(); i++) {
      Step step = cycle.get(i);
      Shortcut.StalledHold blocker = cycle.get((i + 1) % cycle.size()).hold();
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
    return edges;
  }
}
