package io.probekv.core.clock;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogSummary;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The physical time of one loop's hybrid clocks: the monotonic clock plus an offset that only
 * rises. Servers exchange readings and adopt the highest, so they agree within a message delay.
 *
 * <p>A starting server takes the time of a running one. Wall clocks only set the time of a cluster
 * whose servers all start together, and never below a timestamp in any shard's log; see {@link
 * ShardCoverage}. Loop 0 does the exchanges. See journal/decisions/shard-time.md.
 */
public final class ClusterClock {
  private static final long TICK_MS = 100;

  /** Bounds the drift between monotonic clocks to about a message delay. */
  private static final long EXCHANGE_PERIOD_MS = 1000;

  /** A larger increase of the offset is sent to every peer at once. */
  private static final long MAX_UNANNOUNCED_INCREASE_MICROS = 5000;

  private static final long SAVE_INTERVAL_MICROS = 500_000;

  /** How far the time may have passed the saved one: an interval, a tick and a write. */
  private static final long MAX_UNSAVED_MICROS = 1_000_000;

  /** How far a commit's timestamp may exceed the logged ones: 1 for each of its dependencies. */
  private static final long MAX_UNLOGGED_MICROS = 20_000;

  private static final String WAIT_REMEDY =
      " (start them, or check the wall clocks and run 'probekv trust-disk')";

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
  private final StartupPoll poll;

  /** Whether this process creates the cluster, which then has no log to report or to wait for. */
  private boolean isNewCluster;

  /** False in a new cluster, or if an operator has ended the wait for silent servers. */
  private boolean requiresAllShards = true;

  /** The last saved time, or 0. Until the clock is set, it is that of the previous process. */
  private long savedMicros;

  /** The starting server whose wall clock has set this clock, until its own clock is set; or 0. */
  private int wallClockPeerId;

  private long offsetMicros = NO_OFFSET;
  private int exchangeCount;
  private long deferredBytes;

  /** This loop's logs at its last tick, or null while they are being read. */
  private volatile LogSummarizer.@Nullable Result loopLogs;

  /** The logs of all loops at the last tick, or null while this server cannot report them. */
  private @Nullable List<LogSummary> serverLogs;

  private long maxLoggedTimestamp;
  private volatile List<Integer> awaitedIds = List.of();

  public ClusterClock(
      Loop loop, ShardRouter router, ClockStore store, IntFunction<ClusterClock> getClockOfLoop) {
    this.store = store;
    savedMicros = store.getSavedMicros();
    startMonotonicMicros = loop.readMonotonicMicros();
    poll = new StartupPoll(loop.getServerId(), loop::getMonotonicMs);
    this.loop = loop;
    this.router = router;
    this.getClockOfLoop = getClockOfLoop;
    awaitedIds = new ShardCoverage().listAwaitedServers(router.getClusterMap());
  }

  public HybridClock createHybridClock() {
    // Not the turn's cached time: the turn can read requests that arrived after a pause inside it.
    HybridClock clock = new HybridClock(() -> loop.readMonotonicMicros() + offsetMicros);
    hybridClocks.add(clock);
    return clock;
  }

  public void startInNewCluster() {
    isNewCluster = true;
    ignoreUnresponsiveServers();
    tick();
  }

  /** The replicas of {@code summarizer} must be opened in the same turn. */
  public void start(LogSummarizer summarizer) {
    tick();
    // Until then a running peer has usually sent the time, so no log is read.
    loop.schedule(TICK_MS / 2, () -> summarizeLogs(summarizer));
  }

  private void summarizeLogs(LogSummarizer summarizer) {
    if (isSet()) {
      summarizer.stopScans();
    } else {
      loopLogs = summarizer.summarizeLogs();
      loop.schedule(TICK_MS, () -> summarizeLogs(summarizer));
    }
  }

  /** Returns whether the clock has a time. Until then, shards must choose no timestamps. */
  public boolean isSet() {
    return offsetMicros != NO_OFFSET;
  }

  /** Lets the servers that answer set the time, without those of the other shards. */
  public void ignoreUnresponsiveServers() {
    requiresAllShards = false;
    awaitedIds = List.of();
  }

  /** Returns which servers keep this server's clocks from being set, or the empty string. */
  public String describeWait() {
    if (isSet()) {
      return "";
    }
    List<Integer> serverIds = getClockOfLoop.apply(0).awaitedIds;
    return serverIds.isEmpty() ? "" : ReplicaStatus.CLOCK_WAIT_REASON + serverIds + WAIT_REMEDY;
  }

  /** Runs {@code delivery} once the clock is set. Beyond the queue's bound, its message is lost. */
  public void deferDelivery(long sizeBytes, Runnable delivery) {
    if (deferredDeliveries.size() < MAX_DEFERRED_MESSAGES && deferredBytes < MAX_DEFERRED_BYTES) {
      deferredBytes += sizeBytes;
      deferredDeliveries.add(delivery);
    }
  }

  public void handleReading(int senderId, ClockReading reading) {
    if (reading.isSet()) {
      wallClockPeerId = senderId == wallClockPeerId ? 0 : wallClockPeerId;
      publishTime(reading.timeMicros());
    } else if (!isSet() || senderId == wallClockPeerId) {
      poll.addReading(senderId, reading);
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
        isSet()
            || (isAfterPreviousProcess(wallClockMicros)
                && (!requiresAllShards || poll.isCovered()));
    if (isAfterAllProcesses) {
      long minTimeMicros = Math.max(isSet() ? 0 : computeMinTime(), poll.getMinTimeMicros());
      publishTime(Math.max(wallClockMicros, minTimeMicros));
    }
    return isAfterAllProcesses;
  }

  /** Shard time has run since the start, which a slow wall clock would omit from the timestamps. */
  private long computeMinTime() {
    long uptimeMicros = loop.getMonotonicMicros() - startMonotonicMicros;
    boolean isWallClockBehind = readWallClockMicros() < savedMicros + uptimeMicros;
    return Math.max(
        savedMicros + MAX_UNSAVED_MICROS + (isWallClockBehind ? uptimeMicros : 0),
        maxLoggedTimestamp + MAX_UNLOGGED_MICROS);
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
      pollServers();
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

  private void pollServers() {
    Collection<Integer> targetIds = isNewCluster ? listPeers() : startPollRound();
    ClockReading request = createReading(true);
    targetIds.forEach(serverId -> loop.send(serverId, request));
    if (isSoleVoter()) {
      tryPublishWallClock(readWallClockMicros());
    }
  }

  private Set<Integer> startPollRound() {
    serverLogs = isAfterPreviousProcess(readWallClockMicros()) ? collectLoopLogs() : null;
    Set<Integer> targetIds = poll.startRound(router.getClusterMap(), listPeers(), serverLogs);
    awaitedIds = requiresAllShards ? poll.getAwaitedIds() : List.of();
    return targetIds;
  }

  private @Nullable List<LogSummary> collectLoopLogs() {
    List<LogSummary> logs = new ArrayList<>();
    for (int index = 0; index < loop.getLoopCount(); index++) {
      LogSummarizer.Result result = getClockOfLoop.apply(index).loopLogs;
      if (result == null) {
        return null;
      }
      logs.addAll(result.logs());
      maxLoggedTimestamp = Math.max(maxLoggedTimestamp, result.maxTimestamp());
    }
    return logs;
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
    long minTimeMicros =
        serverLogs != null || isAfterPreviousProcess(wallClockMicros)
            ? computeMinTime()
            : savedMicros;
    return new ClockReading(
        wallClockMicros,
        false,
        requestsReply,
        Math.max(minTimeMicros, poll.getMinTimeMicros()),
        /* isWaiting= */ true,
        isNewCluster ? null : poll.createReport(serverLogs));
  }

  private boolean isSoleVoter() {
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
