package io.probekv.core.replication.stream;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.PeerLoops.PeerLoop;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.TermLeaders;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.Condition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams the local log to one peer, for a leader or for {@link CatchUpStreams}.
 *
 * <p>It pipelines appends within a window. After a rejection or a reply timeout it probes with
 * empty appends until one is accepted. If the peer needs deleted entries, it sends a snapshot and
 * then probes again.
 */
public final class LogSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSender.class);
  private static final int BATCH_BYTES = 256 << 10;
  private static final long WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_APPENDS = 4096;

  /**
   * A smaller window for entries read from disk, so that they do not delay other groups on the same
   * connection.
   */
  private static final long CATCH_UP_WINDOW_BYTES = 1 << 20;

  private static final int SNAPSHOT_RETRY_MS = 250;

  private record SentAppend(long lastIndex, long bytes, long sentAtMs, long sentAtMicros) {}

  public final int peerId;
  final long catchUpId;
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final IncarnationFencing fencing;
  private final TermLeaders termLeaders;
  private final StreamSource source;
  private final RoundTripEstimator roundTrip;
  private final ArrayDeque<SentAppend> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long nextIndex;
  private long matchIndex;

  private boolean requiresLeaderSync;

  /** Replies to earlier requests may come from a disk that the peer has since lost. */
  private long firstValidSequence;

  /** Replies to earlier requests say nothing about {@code nextIndex}. */
  private long rewindSequence;

  private long lastSentSequence;
  private long acknowledgedSequence;

  /** Also advances while a large message from the peer delays its replies. */
  private long lastReplyAtMs;

  private long lastDeliveredReplyAtMs;
  private long snapshotAllowedAtMs;

  /** Snapshots that were sent in full since the peer last kept up with the log. */
  private int outdatedSnapshotCount;

  /** The records that the appends from {@code incarnationsSequence} on have carried. */
  private List<Incarnation> sentIncarnations = List.of();

  private long incarnationsSequence;
  private long recoveryNonce;
  private Condition condition = Condition.IMPAIRED;
  private boolean isDeferred;

  /** While deferred, entries after this index wait for the next flush. */
  private long flushedIndex;

  private boolean isProbing;
  private boolean isReading;
  private boolean isClosed;
  private @Nullable SnapshotSender snapshot;
  private @Nullable LogPin logPin;
  private @Nullable PeerLoop peerLoop;

  public LogSender(StreamSource source, int peerId, long catchUpId) {
    context = source.state.context();
    groupId = source.state.groupId();
    log = source.state.log();
    hardStateStore = source.state.hardStateStore();
    fencing = source.state.fencing();
    termLeaders = source.state.termLeaders();
    this.source = source;
    this.peerId = peerId;
    this.catchUpId = catchUpId;
    roundTrip = new RoundTripEstimator(context, peerId);
    nextIndex = log.getLastIndex() + 1;
    firstValidSequence = source.allocateSequence();
    lastReplyAtMs = context.getNowMs();
    lastDeliveredReplyAtMs = lastReplyAtMs;
  }

  public boolean isRecovering() {
    return condition == Condition.RECOVERING;
  }

  public long getMatchIndex() {
    return matchIndex;
  }

  /** Returns the index up to which the peer counts toward a commit. */
  public long getCountedIndex() {
    return requiresLeaderSync ? Math.min(matchIndex, log.getDurableIndex()) : matchIndex;
  }

  public long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  public long getLastSentSequence() {
    return lastSentSequence;
  }

  public long getLastReplyAtMs() {
    return peerLoop == null ? lastReplyAtMs : Math.max(lastReplyAtMs, peerLoop.getHeardAtMs());
  }

  long getReplyAgeMs() {
    return context.getNowMs() - getLastReplyAtMs();
  }

  public boolean isUnresponsive() {
    return snapshot == null && getReplyAgeMs() > Timeouts.UNRESPONSIVE_MS;
  }

  /** Takes the heartbeats of the peer's loop {@code loopId} for replies. */
  public void subscribeToPeerLoop(long loopId) {
    unsubscribeFromPeerLoop();
    peerLoop = context.peerLoops.subscribe(groupId, peerId, loopId);
  }

  public void unsubscribeFromPeerLoop() {
    if (peerLoop != null) {
      lastReplyAtMs = getLastReplyAtMs();
      lastDeliveredReplyAtMs = Math.max(lastDeliveredReplyAtMs, peerLoop.getHeardAtMs());
      context.peerLoops.unsubscribe(groupId, peerLoop);
      peerLoop = null;
    }
  }

  public boolean hasLivePeerLoop() {
    return peerLoop != null && !peerLoop.isUnresponsive();
  }

  public boolean isSendingSnapshot() {
    return snapshot != null;
  }

  public boolean isProbing() {
    return isProbing;
  }

  /** Returns whether the peer could vote or lead without delaying the group. */
  public boolean isCaughtUp() {
    long limitMs =
        2L * Timeouts.HEARTBEAT_MS + Math.min(roundTrip.getEstimateMs(), Timeouts.HEARTBEAT_MS);
    return condition == Condition.HEALTHY
        && !isProbing
        && nextIndex > getLastDueIndex()
        && matchIndex >= log.getMembership().index()
        && getReplyAgeMs() <= limitMs
        && (inFlight.isEmpty() || context.getNowMs() - inFlight.getFirst().sentAtMs() <= limitMs);
  }

  /**
   * Returns whether new entries reach the peer. Unlike {@link #isCaughtUp}, it tolerates a busy
   * one.
   */
  public boolean isStreaming() {
    return !isProbing
        && nextIndex > getLastDueIndex()
        && getReplyAgeMs() <= Timeouts.LEADER_CONTACT_MS
        && !context.loop.isUnreachable(peerId)
        && (inFlight.isEmpty()
            || context.getNowMs() - inFlight.getFirst().sentAtMs() <= Timeouts.UNRESPONSIVE_MS);
  }

  public ReplicaStatus.Follower getStatus() {
    return new ReplicaStatus.Follower(
        peerId,
        Math.max(0, log.getCommitIndex() - matchIndex),
        getReplyAgeMs(),
        isRecovering(),
        snapshot != null,
        isCaughtUp());
  }

  public void tick() {
    if (snapshot != null && snapshot.isStalled()) {
      LOGGER.warn(
          "Server {} abandons a snapshot of group {} because server {} makes no progress",
          context.serverId,
          groupId,
          peerId);
      closeSnapshot();
    }
    if (snapshot != null) {
      snapshot.tick();
    }
    if (logPin != null
        && (outdatedSnapshotCount == 0 || !logPin.tryRenew(snapshot != null, matchIndex))) {
      closeLogPin();
    }
    if (peerLoop != null) {
      lastDeliveredReplyAtMs = Math.max(lastDeliveredReplyAtMs, peerLoop.getHeardAtMs());
    }
    if (context.isDelayedBySlowMessage(peerId, context.getNowMs() - lastDeliveredReplyAtMs)) {
      lastReplyAtMs = context.getNowMs();
    }
    if (!isProbing && getReplyAgeMs() > Timeouts.UNRESPONSIVE_MS) {
      rewindTo(nextIndex);
    }

    // Recent entries and replies do the work of a heartbeat. Stalled ones need it to reveal a loss.
    boolean isStreaming =
        (isDeferred || getReplyAgeMs() <= Timeouts.TICK_MS)
            && !inFlight.isEmpty()
            && context.getNowMs() - inFlight.getLast().sentAtMs() <= Timeouts.TICK_MS;
    if (context.isHeartbeatTick() && !isStreaming) {
      sendHeartbeat();
    }
  }

  public void sendHeartbeat() {
    sendAppend(List.of());
  }

  public void setDeferred(boolean isDeferred) {
    this.isDeferred = isDeferred;
    flushDeferredEntries();
  }

  public void flushDeferredEntries() {
    flushedIndex = log.getLastIndex();
    sendEntries();
  }

  private long getLastDueIndex() {
    return isDeferred ? flushedIndex : log.getLastIndex();
  }

  public void sendEntries() {
    while (!isProbing
        && !isReading
        && !isClosed
        && nextIndex <= getLastDueIndex()
        && inFlightBytes < WINDOW_BYTES
        && inFlight.size() < WINDOW_APPENDS) {
      List<LogEntry> entries = collectCachedEntries();
      if (entries.isEmpty()) {
        readStoredEntries();
        return;
      }
      sendAppend(entries);
    }
  }

  private List<LogEntry> collectCachedEntries() {
    List<LogEntry> entries = new ArrayList<>(1);
    long bytes = 0;
    while (bytes < BATCH_BYTES) {
      LogEntry entry = log.findCachedEntry(nextIndex + entries.size());
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += RaftLog.getSizeBytes(entry);
    }
    return entries;
  }

  private void readStoredEntries() {
    if (inFlightBytes >= CATCH_UP_WINDOW_BYTES) {
      return;
    }
    isReading = true;
    long firstIndex = nextIndex;
    Consumer<List<LogEntry>> onRead =
        entries -> {
          isReading = false;
          if (isClosed || isProbing) {
            return;
          }
          if (nextIndex == firstIndex && entries.isEmpty()) {
            startSnapshot();
          } else if (nextIndex == firstIndex) {
            sendAppend(entries);
          }
          sendEntries();
        };
    if (logPin != null && logPin.getSpool().hasEntry(firstIndex)) {
      logPin.getSpool().readEntries(firstIndex, onRead);
    } else {
      log.readEntriesPaced(firstIndex, log.getLastIndex(), BATCH_BYTES, onRead);
    }
  }

  private void sendAppend(List<LogEntry> entries) {
    if (log.isCompacted(nextIndex - 1)) {
      probeFrom(log.getLastIndex() + 1);
      return;
    }
    RaftMessage.Header header = createHeader();
    lastSentSequence = header.sequence();
    roundTrip.onRequestSent(lastSentSequence);
    context.loop.send(
        peerId,
        new RaftMessage.Append(
            groupId,
            fencing.getOwnIncarnation(),
            header,
            catchUpId == 0 ? log.getMembership().index() : 0,
            log.getPosition(nextIndex - 1),
            entries,
            log.getCommitIndex(),
            roundTrip.getEstimateMs(),
            selectIncarnations(header.sequence()),
            acknowledgedSequence == 0 ? termLeaders.listLeaders() : List.of()));
    if (!entries.isEmpty()) {
      long bytes = 0;
      for (LogEntry entry : entries) {
        bytes += RaftLog.getSizeBytes(entry);
      }
      nextIndex += entries.size();
      inFlight.addLast(
          new SentAppend(
              nextIndex - 1, bytes, context.getNowMs(), context.loop.getMonotonicMicros()));
      inFlightBytes += bytes;
    }
  }

  /**
   * Returns the incarnations for the append {@code sequence}. A voter may have missed another's
   * recovery, so they are repeated until it reports {@code HEALTHY}, which implies that it has
   * synced them.
   */
  private List<Incarnation> selectIncarnations(long sequence) {
    List<Incarnation> incarnations = fencing.getIncarnations();
    if (log.getMembership().isLearner(peerId)) {
      return incarnations;
    }
    if (!incarnations.equals(sentIncarnations)) {
      sentIncarnations = incarnations;
      incarnationsSequence = sequence;
    }
    boolean areSynced =
        acknowledgedSequence >= incarnationsSequence && condition == Condition.HEALTHY;
    return areSynced
        ? List.of()
        : incarnations.stream().filter(other -> other.serverId() != peerId).toList();
  }

  private RaftMessage.Header createHeader() {
    return new RaftMessage.Header(hardStateStore.getTerm(), catchUpId, source.allocateSequence());
  }

  public void handleReply(RaftMessage.StreamReply reply) {
    long sequence = reply.header().sequence();
    if (sequence < firstValidSequence) {
      return;
    }
    if (reply instanceof RaftMessage.AppendAccepted accepted) {
      recordContact(sequence, accepted.condition());
      requiresLeaderSync = accepted.requiresLeaderSync();
      if (accepted.isRefusingEntries() && sequence > rewindSequence && snapshot == null) {
        // Heartbeats continue as probes until the peer has room.
        rewindTo(accepted.matchIndex() + 1);
      }
      handleAcceptance(sequence, accepted.matchIndex());
    } else if (reply instanceof RaftMessage.AppendRejected rejected) {
      recordContact(sequence, rejected.condition());
      if (sequence > rewindSequence && snapshot == null) {
        handleRejection(rejected.hint());
      }
    } else if (reply instanceof RaftMessage.SnapshotReply progress
        && snapshot != null
        && snapshot.header.equals(progress.header())) {
      if (catchUpId != 0) {
        // On a slow link, the heartbeats that keep this stream open wait behind the chunks.
        lastReplyAtMs = context.getNowMs();
      }
      if (progress.hasEnded()) {
        closeSnapshot();
        probeFrom(log.getLastIndex() + 1);
      } else {
        snapshot.handleProgress(progress);
      }
    }
  }

  private void recordContact(long sequence, Condition reported) {
    lastReplyAtMs = context.getNowMs();
    lastDeliveredReplyAtMs = lastReplyAtMs;
    roundTrip.onReplyReceived(sequence);
    if (sequence >= acknowledgedSequence) {
      acknowledgedSequence = sequence;
      condition = reported;
    }
  }

  private void handleAcceptance(long sequence, long reportedMatchIndex) {
    matchIndex = Math.max(matchIndex, reportedMatchIndex);
    nextIndex = Math.max(nextIndex, reportedMatchIndex + 1);
    while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= reportedMatchIndex) {
      SentAppend append = inFlight.removeFirst();
      inFlightBytes -= append.bytes();
      long latencyMicros = context.loop.getMonotonicMicros() - append.sentAtMicros();
      context.followerRanking.recordLatency(peerId, append.sentAtMicros(), latencyMicros);
      context.listener.onAppendAcknowledged(peerId, latencyMicros);
    }
    if (sequence > rewindSequence && snapshot == null) {
      isProbing = false;
    }
    if (outdatedSnapshotCount > 0 && isCaughtUp()) {
      outdatedSnapshotCount = 0;
    }
    sendEntries();
  }

  private void handleRejection(LogPosition hint) {
    matchIndex = Math.min(matchIndex, hint.index());
    LogPosition candidate = log.findLastPossibleMatch(hint);
    if (candidate.equals(LogPosition.EMPTY)) {
      startSnapshot();
    } else if (candidate.equals(hint)) {
      rewindTo(hint.index() + 1);
      isProbing = false;
      sendEntries();
    } else {
      probeFrom(candidate.index() + 1);
    }
  }

  /**
   * Forgets everything that the peer acknowledged before it started the recovery named {@code
   * nonce}.
   */
  public void discardAcknowledgements(long nonce) {
    if (nonce == recoveryNonce) {
      return;
    }
    recoveryNonce = nonce;
    firstValidSequence = source.allocateSequence();
    matchIndex = 0;
    acknowledgedSequence = 0;
    condition = Condition.RECOVERING;
    closeSnapshot();
    probeFrom(log.getLastIndex() + 1);
  }

  private void probeFrom(long index) {
    rewindTo(index);
    sendHeartbeat();
  }

  private void rewindTo(long index) {
    nextIndex = index;
    isProbing = true;
    rewindSequence = source.allocateSequence();
    inFlight.clear();
    inFlightBytes = 0;
  }

  private void startSnapshot() {
    rewindTo(log.getLastIndex() + 1);
    if (context.getNowMs() >= snapshotAllowedAtMs
        && context.getOutgoingSnapshotCount() < SnapshotSender.MAX_PER_LOOP) {
      snapshot =
          new SnapshotSender(
              source.state, source.appliedState, peerId, createHeader(), outdatedSnapshotCount);
      closeLogPin();
      if (outdatedSnapshotCount >= SnapshotSender.MAX_CHUNK_DOUBLINGS) {
        logPin = new LogPin(source.state);
      }
      snapshot.start();
    }
  }

  private void closeLogPin() {
    if (logPin != null) {
      logPin.close();
      logPin = null;
    }
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      outdatedSnapshotCount += snapshot.isFullySent() ? 1 : 0;
      snapshot.close();
      snapshot = null;
      // The delay is random, so that refused offers cannot always take the loop's turns first.
      snapshotAllowedAtMs =
          context.getNowMs()
              + context.loop.getRandom().nextInt(SNAPSHOT_RETRY_MS, 4 * SNAPSHOT_RETRY_MS);
    }
  }

  public void close() {
    isClosed = true;
    unsubscribeFromPeerLoop();
    closeLogPin();
    closeSnapshot();
  }
}
