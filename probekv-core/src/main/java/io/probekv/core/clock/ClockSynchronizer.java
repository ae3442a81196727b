package io.probekv.core.clock;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogSummary;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.TimeValidity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges one server's clock readings, on loop 0. Servers adopt the highest time, so they agree
 * within a message delay.
 *
 * <p>A server without the time takes that of a running one, unless it knows a later {@link
 * Generation}. Wall clocks only set the time in a cold start, and never below a timestamp in any
 * shard's log; see {@link ShardCoverage}. A running server whose time may be behind waits like a
 * starting one. See journal/decisions/cold-start-time.md.
 */
final class ClockSynchronizer {
  /** Bounds the drift between monotonic clocks to about a message delay. */
  private static final long EXCHANGE_PERIOD_MS = 1000;

  private static final long SAVE_INTERVAL_MICROS = 500_000;

  /** How far the time may have passed the saved one: an interval, a tick and a write. */
  private static final long MAX_UNSAVED_MICROS = 1_000_000;

  /** How far a commit's timestamp may exceed the logged ones: 1 for each of its dependencies. */
  private static final long MAX_UNLOGGED_MICROS = 20_000;

  /** After a longer gap between polls, the readings in the sockets are too old. */
  private static final long MAX_POLL_GAP_MS = 2000;

  private enum State {
    /** This process creates the cluster, so there is no log to report or to wait for. */
    CREATING,
    /** The server has never had the time, or only that of an earlier generation. */
    WAITING,
    /** The server has a time of its generation, but may have been suspended. */
    UNCONFIRMED,
    SET
  }

  private final Loop loop;
  private final ShardRouter router;
  private final ClockStore store;
  private final ClusterClock clock;
  private final Generation generation;
  private final Interval exchangeInterval = new Interval(EXCHANGE_PERIOD_MS);
  private final long startMonotonicMicros;
  private StartupPoll poll;
  private State state = State.WAITING;

  /** False in a new cluster, or if an operator has ended the wait for silent servers. */
  private boolean requiresAllShards = true;

  /** The last saved time, or 0. Until the clock is first set, it is the previous process's. */
  private long savedMicros;

  /** The starting server whose wall clock has set this clock, until its own clock is set; or 0. */
  private int wallClockPeerId;

  /**
   * How often this process has lost the time, or was paused without it. Only a reply that repeats
   * the count is more recent.
   */
  private int interruptionCount;

  /** Whether the wall clock has jumped since this process first had the time. */
  private boolean hasWallClockJumped;

  private long lastPollMs;
  private int exchangeCount;

  /** The logs of all loops at the last tick, or null while this server cannot report them. */
  private @Nullable List<LogSummary> serverLogs;

  private long maxLoggedTimestamp;
  private volatile List<Integer> awaitedIds;
  private volatile boolean hasColdStart;

  ClockSynchronizer(Loop loop, ShardRouter router, ClockStore store, ClusterClock clock) {
    this.loop = loop;
    this.router = router;
    this.store = store;
    this.clock = clock;
    savedMicros = store.getSavedMicros();
    startMonotonicMicros = loop.readMonotonicMicros();
    lastPollMs = startMonotonicMicros / 1000;
    generation =
        new Generation(loop.getServerId(), store.getSavedGeneration(), loop::getMonotonicMs);
    hasColdStart = generation.getValue() > Generation.FIRST;
    poll = new StartupPoll(loop.getServerId(), loop::getMonotonicMs);
    awaitedIds = new ShardCoverage().listAwaitedServers(router.getClusterMap());
  }

  void startInNewCluster() {
    state = State.CREATING;
    ignoreUnresponsiveServers();
  }

  void ignoreUnresponsiveServers() {
    requiresAllShards = false;
    awaitedIds = List.of();
  }

  /** Any thread may call it. */
  List<Integer> getAwaitedIds() {
    return awaitedIds;
  }

  /**
   * Returns whether a server can have the time of an earlier generation. Any thread may call it.
   */
  boolean hasColdStart() {
    return hasColdStart;
  }

  void handleReading(int senderId, ClockReading reading) {
    detectPause();
    TimeValidity validity = reading.validity();
    if (validity != null && validity.generation() > generation.getValue()) {
      generation.adoptValue(validity.generation());
      saveGeneration();
      if (state == State.SET && !reading.isSet()) {
        loseTime(State.WAITING);
      } else if (state == State.UNCONFIRMED) {
        state = State.WAITING;
      }
    }
    boolean requestsConfirmation = false;
    if (reading.isSet()) {
      wallClockPeerId = senderId == wallClockPeerId ? 0 : wallClockPeerId;
      if (state == State.SET || validity == null || isCurrent(validity)) {
        adoptTime(reading.timeMicros());
      }
    } else if (validity != null && canConfirmTime(validity)) {
      requestsConfirmation = !isCurrent(validity);
      if (!requestsConfirmation) {
        adoptTime(validity.unconfirmedMicros());
      }
    } else if (state != State.SET) {
      poll.addReading(senderId, reading);
      wallClockPeerId = tryStartTime() ? senderId : 0;
    } else if (senderId == wallClockPeerId) {
      // A time that is too high would stay. One that waited in a socket is raised by the next.
      adoptTime(Math.min(reading.timeMicros(), readWallClockMicros()));
    }
    if (reading.requestsReply()) {
      loop.send(
          senderId,
          createReading(requestsConfirmation, validity == null ? 0 : validity.interruptionCount()));
    }
  }

  /** A reading that has waited in a socket may be from before a pause or a suspension. */
  private boolean isCurrent(TimeValidity validity) {
    return validity.generation() == generation.getValue()
        && (interruptionCount == 0 || validity.requesterInterruptionCount() == interruptionCount);
  }

  /**
   * A step of all wall clocks must stop nothing, so two servers confirm each other. Neither counts
   * the other's report toward a cold start, which would take those wall clocks.
   */
  private boolean canConfirmTime(TimeValidity validity) {
    return state == State.UNCONFIRMED
        && validity.unconfirmedMicros() != 0
        && validity.generation() == generation.getValue();
  }

  /** Stops using the time until another server has confirmed it. */
  void confirmTime() {
    hasWallClockJumped |= clock.hasOffset();
    if (state != State.SET) {
      interruptionCount++;
    } else if (isSoleVoter()) {
      clock.setAllClocks(clock.getOffsetMicros());
    } else {
      loseTime(State.UNCONFIRMED);
    }
  }

  private void loseTime(State newState) {
    state = newState;
    interruptionCount++;
    requiresAllShards = true;
    wallClockPeerId = 0;
    poll = new StartupPoll(loop.getServerId(), loop::getMonotonicMs);
    clock.unsetAllClocks();
    pollServers();
  }

  /** Sets the time of every loop, or raises it to {@code timeMicros}. */
  private void adoptTime(long timeMicros) {
    long offsetMicros = timeMicros - loop.readMonotonicMicros();
    if (state == State.SET) {
      clock.raiseAllClocks(offsetMicros);
      return;
    }
    state = State.SET;
    generation.endProposals();
    clock.setAllClocks(
        clock.hasOffset()
            ? offsetMicros
            : Math.max(offsetMicros, savedMicros - startMonotonicMicros));
  }

  /** Sets the time from the wall clocks, unless a server may have used a later one. */
  private boolean tryStartTime() {
    if (requiresAllShards && !(generation.isOwnProposal() && poll.isCovered())) {
      return false;
    }
    long wallClockMicros = poll.computeMedianWallClock(readWallClockMicros());
    if (!isAfterPreviousProcess(wallClockMicros)) {
      return false;
    }
    if (state != State.CREATING && !generation.isOwnProposal()) {
      proposeGeneration();
    }
    adoptTime(Math.max(wallClockMicros, Math.max(computeMinTime(), poll.getMinTimeMicros())));
    return true;
  }

  private void proposeGeneration() {
    generation.proposeNext();
    state = State.WAITING;
    saveGeneration();
  }

  /** The logs are reported only with a saved generation, which makes the report a promise. */
  private void saveGeneration() {
    hasColdStart = true;
    serverLogs = null;
    poll.resetCoverage();
    store.saveTime(savedMicros, generation.getValue());
  }

  /** Shard time has run since the start, which a slow wall clock would omit from the timestamps. */
  private long computeMinTime() {
    long uptimeMicros = loop.getMonotonicMicros() - startMonotonicMicros;
    boolean isWallClockBehind = readWallClockMicros() < savedMicros + uptimeMicros;
    long lastTimeMicros =
        clock.hasOffset()
            ? getTimeMicros()
            : savedMicros + MAX_UNSAVED_MICROS + (isWallClockBehind ? uptimeMicros : 0);
    return Math.max(lastTimeMicros, maxLoggedTimestamp + MAX_UNLOGGED_MICROS);
  }

  private boolean isAfterPreviousProcess(long wallClockMicros) {
    return clock.hasOffset()
        || wallClockMicros >= savedMicros + MAX_UNSAVED_MICROS
        || loop.getMonotonicMicros() - startMonotonicMicros >= MAX_UNSAVED_MICROS;
  }

  /**
   * Returns this server's vote on the time of a cold start. After a jump that is its own time,
   * since a time that is too high would stay. The loop's clocks are cached for a turn, and a
   * server's first turns are long.
   */
  private long readWallClockMicros() {
    return (hasWallClockJumped ? getTimeMicros() : loop.getWallClockMicros())
        + loop.measureTurnMicros();
  }

  private long getTimeMicros() {
    return loop.getMonotonicMicros() + clock.getOffsetMicros();
  }

  void tick() {
    if (state != State.SET) {
      pollServers();
      return;
    }
    if (getTimeMicros() >= savedMicros + SAVE_INTERVAL_MICROS) {
      savedMicros = getTimeMicros();
      store.saveTime(savedMicros, generation.getValue());
    }
    if (exchangeInterval.tryStart(loop.getMonotonicMs())) {
      exchangeReadings();
    }
  }

  private void detectPause() {
    if (state != State.SET && loop.getMonotonicMs() - lastPollMs > MAX_POLL_GAP_MS) {
      interruptionCount++;
      lastPollMs = loop.getMonotonicMs();
    }
  }

  private void pollServers() {
    detectPause();
    lastPollMs = loop.getMonotonicMs();
    Collection<Integer> targetIds = state == State.CREATING ? listPeers() : startPollRound();
    ClockReading request = createReading(true, 0);
    targetIds.forEach(serverId -> loop.send(serverId, request));
    if (isSoleVoter()) {
      tryStartTime();
    }
  }

  private Set<Integer> startPollRound() {
    boolean isGenerationSaved = !hasColdStart || store.hasWritten(generation.getValue());
    serverLogs =
        isGenerationSaved && isAfterPreviousProcess(readWallClockMicros()) ? collectLogs() : null;
    Set<Integer> targetIds =
        poll.startRound(router.getClusterMap(), listPeers(), serverLogs, generation.getValue());
    awaitedIds = requiresAllShards ? poll.getAwaitedIds() : List.of();
    if (poll.isCovered() && poll.isCollector() && poll.isAnswered() && generation.canPropose()) {
      proposeGeneration();
    }
    return targetIds;
  }

  private @Nullable List<LogSummary> collectLogs() {
    List<LogSummary> logs = new ArrayList<>();
    for (int index = 0; index < loop.getLoopCount(); index++) {
      LogSummarizer.Result result = clock.findLogs(index);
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
      loop.send(placementLeaderId, createReading(true, 0));
    }
    if (!peers.isEmpty()) {
      loop.send(peers.get(Math.floorMod(exchangeCount++, peers.size())), createReading(true, 0));
    }
  }

  void announceTime() {
    listPeers().forEach(this::sendReading);
  }

  void sendReading(int serverId) {
    clock.detectSuspension();
    loop.send(serverId, createReading(false, 0));
  }

  private ClockReading createReading(boolean requestsReply, int requesterInterruptionCount) {
    TimeValidity validity =
        new TimeValidity(
            generation.getValue(),
            state == State.UNCONFIRMED ? getTimeMicros() : 0,
            interruptionCount,
            requesterInterruptionCount);
    if (state == State.SET) {
      return new ClockReading(getTimeMicros(), true, requestsReply, 0, false, null, validity);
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
        state == State.CREATING ? null : poll.createReport(serverLogs),
        validity);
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
