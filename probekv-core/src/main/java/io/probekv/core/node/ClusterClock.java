package io.probekv.core.node;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The physical time of one loop's hybrid clocks: the monotonic clock plus an offset that only
 * rises. Servers exchange readings and adopt the highest, so they agree within a message delay.
 *
 * <p>A starting server takes the time of a running one. Wall clocks only set the time of a cluster
 * whose servers all start together, and never below the time that a server has saved. Loop 0 does
 * the exchanges. See journal/shard-time.md.
 */
final class ClusterClock {
  private static final long TICK_MS = 100;

  /** Bounds the drift between monotonic clocks to about a message delay. */
  private static final long EXCHANGE_PERIOD_MS = 1000;

  /** A larger increase of the offset is sent to every peer at once. */
  private static final long MAX_UNANNOUNCED_INCREASE_MICROS = 5000;

  private static final long SAVE_INTERVAL_MICROS = 500_000;

  /** How far the time may have passed the saved one: an interval, a tick and a write. */
  private static final long MAX_UNSAVED_MICROS = 1_000_000;

  private static final int MAX_DEFERRED_MESSAGES = 1024;
  private static final long NO_OFFSET = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final ShardRouter router;
  private final IntFunction<ClusterClock> getClockOfLoop;
  private final List<HybridClock> hybridClocks = new ArrayList<>();
  private final Interval exchangeInterval = new Interval(EXCHANGE_PERIOD_MS);
  private final ArrayDeque<Runnable> deferredDeliveries = new ArrayDeque<>();
  private final ClockStore store;
  private final long startMonotonicMicros;

  /** The last saved time, or 0. Until the clock is set, it is that of the previous process. */
  private long savedMicros;

  /** The starting server whose wall clock has set this clock, until its own clock is set; or 0. */
  private int wallClockPeerId;

  private long offsetMicros = NO_OFFSET;
  private int exchangeCount;

  ClusterClock(
      Loop loop, ShardRouter router, ClockStore store, IntFunction<ClusterClock> getClockOfLoop) {
    this.store = store;
    savedMicros = store.getSavedMicros();
    startMonotonicMicros = loop.readMonotonicMicros();
    this.loop = loop;
    this.router = router;
    this.getClockOfLoop = getClockOfLoop;
  }

  HybridClock createHybridClock() {
    HybridClock clock = new HybridClock(() -> loop.getMonotonicMicros() + offsetMicros);
    hybridClocks.add(clock);
    return clock;
  }

  void start() {
    tick();
  }

  /** Returns whether the clock has a time. Until then, shards must choose no timestamps. */
  boolean isSet() {
    return offsetMicros != NO_OFFSET;
  }

  /** Runs {@code delivery} once the clock is set. Beyond the queue's bound, its message is lost. */
  void deferDelivery(Runnable delivery) {
    if (deferredDeliveries.size() < MAX_DEFERRED_MESSAGES) {
      deferredDeliveries.add(delivery);
    }
  }

  void handleReading(int senderId, ClockReading reading) {
    if (reading.isSet()) {
      wallClockPeerId = senderId == wallClockPeerId ? 0 : wallClockPeerId;
      publishTime(reading.timeMicros());
    } else if (!isSet() || senderId == wallClockPeerId) {
      // A time that is too high would stay. One that waited in a socket is raised by the next.
      if (tryPublishWallClock(Math.min(reading.timeMicros(), readWallClockMicros()))) {
        wallClockPeerId = senderId;
      }
    }
    if (reading.requestsReply()) {
      sendReading(senderId, false);
    }
  }

  /** Returns false while the previous process may have used a later time than it would publish. */
  private boolean tryPublishWallClock(long wallClockMicros) {
    boolean isAfterPreviousProcess =
        isSet()
            || wallClockMicros >= savedMicros + MAX_UNSAVED_MICROS
            || loop.getMonotonicMicros() - startMonotonicMicros >= MAX_UNSAVED_MICROS;
    if (isAfterPreviousProcess) {
      publishTime(wallClockMicros);
    }
    return isAfterPreviousProcess;
  }

  /** The loop's wall clock is cached for a turn, and a server's first turns are long. */
  private long readWallClockMicros() {
    return loop.getWallClockMicros() + loop.readMonotonicMicros() - loop.getMonotonicMicros();
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    if (isSet()) {
      followHybridClocks();
    }
    if (loop.getLoopIndex() != 0) {
      return;
    }
    if (!isSet()) {
      listPeers().forEach(peerId -> sendReading(peerId, true));
      if (isQuorumAlone()) {
        tryPublishWallClock(readWallClockMicros());
      }
      return;
    }
    long timeMicros = loop.getMonotonicMicros() + offsetMicros;
    if (timeMicros >= savedMicros + SAVE_INTERVAL_MICROS) {
      savedMicros = timeMicros;
      store.saveTime(timeMicros);
    }
    if (exchangeInterval.tryStart(loop.getMonotonicMs())) {
      exchangeReadings();
    }
  }

  /** The placement leader connects all servers. The other peers do while it is unreachable. */
  private void exchangeReadings() {
    List<Integer> peers = listPeers();
    int placementLeaderId = router.getLeader(ClusterMap.PLACEMENT_GROUP_ID);
    if (peers.contains(placementLeaderId)) {
      sendReading(placementLeaderId, true);
    }
    if (!peers.isEmpty()) {
      sendReading(peers.get(Math.floorMod(exchangeCount++, peers.size())), true);
    }
  }

  /** Stored timestamps are ahead if the whole cluster restarted with earlier wall clocks. */
  private void followHybridClocks() {
    for (HybridClock clock : hybridClocks) {
      long time = clock.getLatestTimestamp() - HybridClock.MAX_LEAD_MICROS;
      if (time > loop.readMonotonicMicros() + offsetMicros) {
        publishTime(time);
      }
    }
  }

  /** Raises the time of every loop of this server to {@code timeMicros}. */
  private void publishTime(long timeMicros) {
    long newOffsetMicros = timeMicros - loop.readMonotonicMicros();
    if (!isSet()) {
      newOffsetMicros = Math.max(newOffsetMicros, savedMicros - startMonotonicMicros);
    }
    publishOffset(newOffsetMicros);
  }

  private void publishOffset(long newOffsetMicros) {
    if (newOffsetMicros <= offsetMicros) {
      return;
    }
    for (int index = 0; index < loop.getLoopCount(); index++) {
      ClusterClock clock = getClockOfLoop.apply(index);
      if (clock != this) {
        loop.runOnLoop(index, () -> clock.raiseOffset(newOffsetMicros));
      }
    }
    raiseOffset(newOffsetMicros);
  }

  private void raiseOffset(long newOffsetMicros) {
    long increaseMicros = newOffsetMicros - offsetMicros;
    offsetMicros = Math.max(offsetMicros, newOffsetMicros);
    if (increaseMicros > MAX_UNANNOUNCED_INCREASE_MICROS) {
      if (loop.getLoopIndex() == 0) {
        listPeers().forEach(peerId -> sendReading(peerId, false));
      }
      followHybridClocks();
    }
    while (!deferredDeliveries.isEmpty()) {
      deferredDeliveries.remove().run();
    }
  }

  private void sendReading(int serverId, boolean requestsReply) {
    long timeMicros = isSet() ? loop.getMonotonicMicros() + offsetMicros : readWallClockMicros();
    loop.send(serverId, new ClockReading(timeMicros, isSet(), requestsReply));
  }

  private boolean isQuorumAlone() {
    List<Integer> alone = List.of(loop.getServerId());
    return router.getClusterMap().listGroups().stream()
        .anyMatch(group -> group.replicas().equals(alone));
  }

  /** Returns the servers that this one is connected to anyway. */
  private List<Integer> listPeers() {
    ClusterMap map = router.getClusterMap();
    int ownId = loop.getServerId();
    int placementLeaderId = router.getLeader(ClusterMap.PLACEMENT_GROUP_ID);
    Stream<Integer> serverIds =
        placementLeaderId == ownId
            ? map.servers().stream().map(ServerInfo::id)
            : Stream.concat(
                Stream.of(placementLeaderId),
                map.listGroups().stream()
                    .filter(group -> group.hasMember(ownId))
                    .map(ShardInfo::replicas)
                    .flatMap(List::stream));
    return serverIds.filter(id -> id != ownId && id != 0).distinct().toList();
  }
}
