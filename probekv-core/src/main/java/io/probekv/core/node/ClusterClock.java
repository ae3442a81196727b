package io.probekv.core.node;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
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
 * whose servers all start together, and never below the times in {@link StartupReadings}. Loop 0
 * does the exchanges. See journal/decisions/shard-time.md.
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
  private static final long MAX_DEFERRED_BYTES = 16 << 20;
  private static final long NO_OFFSET = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final ShardRouter router;
  private final IntFunction<ClusterClock> getClockOfLoop;
  private final List<HybridClock> hybridClocks = new ArrayList<>();
  private final Interval exchangeInterval = new Interval(EXCHANGE_PERIOD_MS);
  private final ArrayDeque<Runnable> deferredDeliveries = new ArrayDeque<>();
  private final ClockStore store;
  private final long startMonotonicMicros;
  private final StartupReadings startupReadings;

  /** False if no silent server can have used a later time, or if an operator has declared that. */
  private boolean requiresAllShards = true;

  /** The last saved time, or 0. Until the clock is set, it is that of the previous process. */
  private long savedMicros;

  /** The starting server whose wall clock has set this clock, until its own clock is set; or 0. */
  private int wallClockPeerId;

  private long offsetMicros = NO_OFFSET;
  private int exchangeCount;
  private long deferredBytes;

  // The state of startupReadings at the last tick. A scan of the map for each reading is too slow.
  private volatile List<Integer> silentIds = List.of();
  private volatile List<Integer> awaitedIds = List.of();

  ClusterClock(
      Loop loop,
      ShardRouter router,
      ClockStore store,
      DiskProof diskProof,
      IntFunction<ClusterClock> getClockOfLoop) {
    this.store = store;
    savedMicros = store.getSavedMicros();
    startMonotonicMicros = loop.readMonotonicMicros();
    startupReadings =
        new StartupReadings(
            loop.getServerId(),
            () -> savedMicros > 0 && diskProof.isProven(loop.getLoopCount()),
            loop::getMonotonicMs);
    this.loop = loop;
    this.router = router;
    this.getClockOfLoop = getClockOfLoop;
    checkStartupReadings();
  }

  HybridClock createHybridClock() {
    // Not the turn's cached time: the turn can read requests that arrived after a pause inside it.
    HybridClock clock = new HybridClock(() -> loop.readMonotonicMicros() + offsetMicros);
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

  /** Lets the servers that answer set the time, without those of the other shards. */
  void ignoreSilentServers() {
    requiresAllShards = false;
    checkStartupReadings();
  }

  /** Returns which servers keep this server's clocks from being set, or the empty string. */
  String describeWait() {
    if (isSet()) {
      return "";
    }
    ClusterClock first = getClockOfLoop.apply(0);
    List<Integer> serverIds = first.silentIds.isEmpty() ? first.awaitedIds : first.silentIds;
    return serverIds.isEmpty() ? "" : ReplicaStatus.CLOCK_WAIT_REASON + serverIds;
  }

  /** Runs {@code delivery} once the clock is set. Beyond the queue's bound, its message is lost. */
  void deferDelivery(long sizeBytes, Runnable delivery) {
    if (deferredDeliveries.size() < MAX_DEFERRED_MESSAGES && deferredBytes < MAX_DEFERRED_BYTES) {
      deferredBytes += sizeBytes;
      deferredDeliveries.add(delivery);
    }
  }

  void handleReading(int senderId, ClockReading reading) {
    if (reading.isSet()) {
      wallClockPeerId = senderId == wallClockPeerId ? 0 : wallClockPeerId;
      publishTime(reading.timeMicros());
    } else if (!isSet() || senderId == wallClockPeerId) {
      startupReadings.addReading(senderId, reading);
      // A time that is too high would stay. One that waited in a socket is raised by the next.
      if (tryPublishWallClock(Math.min(reading.timeMicros(), readWallClockMicros()))) {
        wallClockPeerId = senderId;
      }
    }
    if (reading.requestsReply()) {
      sendReading(senderId, false);
    }
  }

  /** Returns false while a server may have used a later time than it would publish. */
  private boolean tryPublishWallClock(long wallClockMicros) {
    boolean isAfterAllProcesses =
        isSet() || (isAfterPreviousProcess(wallClockMicros) && awaitedIds.isEmpty());
    if (isAfterAllProcesses) {
      long minTimeMicros =
          Math.max(isSet() ? 0 : computeMinTime(), startupReadings.getMinTimeMicros());
      publishTime(Math.max(wallClockMicros, minTimeMicros));
    }
    return isAfterAllProcesses;
  }

  /** Shard time has run since the start, which a slow wall clock would omit from the timestamps. */
  private long computeMinTime() {
    long uptimeMicros = loop.getMonotonicMicros() - startMonotonicMicros;
    boolean isWallClockBehind = readWallClockMicros() < savedMicros + uptimeMicros;
    return savedMicros + MAX_UNSAVED_MICROS + (isWallClockBehind ? uptimeMicros : 0);
  }

  private boolean isAfterPreviousProcess(long wallClockMicros) {
    return wallClockMicros >= savedMicros + MAX_UNSAVED_MICROS
        || loop.getMonotonicMicros() - startMonotonicMicros >= MAX_UNSAVED_MICROS;
  }

  /** The loop's wall clock is cached for a turn, and a server's first turns are long. */
  private long readWallClockMicros() {
    return loop.getWallClockMicros() + loop.measureTurnMicros();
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
      checkStartupReadings();
      ClockReading request = createReading(true);
      listStartupPeers().forEach(peerId -> loop.send(peerId, request));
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

  private void checkStartupReadings() {
    ClusterMap map = router.getClusterMap();
    silentIds = requiresAllShards ? startupReadings.listSilentServers(map) : List.of();
    awaitedIds = requiresAllShards ? startupReadings.listAwaitedServers(map) : List.of();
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
    loop.send(serverId, createReading(requestsReply));
  }

  private ClockReading createReading(boolean requestsReply) {
    if (isSet()) {
      return new ClockReading(loop.getMonotonicMicros() + offsetMicros, true, requestsReply);
    }
    long wallClockMicros = readWallClockMicros();
    boolean isAfterPreviousProcess = isAfterPreviousProcess(wallClockMicros);
    return new ClockReading(
        wallClockMicros,
        false,
        requestsReply,
        isAfterPreviousProcess ? computeMinTime() : savedMicros,
        !isAfterPreviousProcess || !silentIds.isEmpty());
  }

  /** A server asks beyond its peers only if those cannot give it the time. */
  private Stream<Integer> listStartupPeers() {
    if (!requiresAllShards || (startupReadings.isEmpty() && !isQuorumAlone())) {
      return listPeers().stream();
    }
    Stream<Integer> others =
        router.getClusterMap().servers().stream()
            .map(ServerInfo::id)
            .filter(id -> id != loop.getServerId() && !startupReadings.isCurrent(id));
    return Stream.concat(listPeers().stream(), others).distinct();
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
