package io.probekv.core.replication.raft;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogSender;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which followers a leader sends to at once.
 *
 * <p>The leader and one follower are a quorum of three, so the other follower is deferred: it gets
 * its entries in batches, with the heartbeats. That saves it an fsync and two packets per entry. It
 * is the slower one in the loop's {@code FollowerRanking}. Both are served at once from when a
 * request is overdue until the leader and the preferred follower have completed it. See
 * journal/decisions/deferred-follower.md.
 */
final class AppendScheduler {

  /** Bounds the work that one batch causes in a turn of the follower's loop. */
  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  /**
   * A request is overdue after 1.5 times the 90th percentile of latency, and at least this long.
   */
  private static final int MIN_TIMEOUT_MS = 3;

  /** The estimate of that percentile moves in steps of itself divided by this. */
  private static final int LATENCY_STEP_DIVISOR = 256;

  private static final int MIN_LATENCY_STEP_MICROS = 20;

  /** An entry, or a confirmation of leadership, that awaits a quorum. */
  private record Request(long index, long sequence, long sentAtMicros) {}

  private final HostContext context;
  private final RaftLog log;
  private final List<LogSender> senders;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private @Nullable LogSender deferredSender;
  private long deferredBytes;

  /** The request for which both followers are served at once. */
  private @Nullable Request overdueRequest;

  private long p90LatencyMicros;
  private boolean isTimerScheduled;

  AppendScheduler(ReplicaState state, List<LogSender> senders) {
    context = state.context();
    log = state.log();
    this.senders = senders;
  }

  void sendEntry(int payloadBytes) {
    senders.forEach(LogSender::sendEntries);
    deferredBytes += payloadBytes;
    if (deferredBytes >= MAX_DEFERRED_BYTES) {
      flushDeferredEntries();
    }
    addRequest(log.getLastIndex(), 0);
  }

  /** Makes a quorum answer a request after {@code sequence}. */
  void sendConfirmation(long sequence) {
    sendHeartbeatsAfter(sequence);
    addRequest(0, sequence);
  }

  /** Takes the quorum's progress after a reply or a local sync. */
  void recordProgress(long confirmedSequence) {
    while (!requests.isEmpty()
        && requests.getFirst().index() <= log.getCommitIndex()
        && requests.getFirst().sequence() <= confirmedSequence) {
      long latencyMicros =
          context.loop.getMonotonicMicros() - requests.removeFirst().sentAtMicros();
      // An estimate that rises by nine steps and falls by one settles at the 90th percentile.
      long stepMicros = Math.max(MIN_LATENCY_STEP_MICROS, p90LatencyMicros / LATENCY_STEP_DIVISOR);
      p90LatencyMicros += latencyMicros > p90LatencyMicros ? 9 * stepMicros : -stepMicros;
    }
    if (overdueRequest != null) {
      updateDeferredFollower();
    }
  }

  void tick() {
    updateDeferredFollower();
    if (context.isHeartbeatTick()) {
      flushDeferredEntries();
    }
  }

  /** Serves every follower at once, at most until the next tick finds one that can be deferred. */
  void serveAllFollowers() {
    if (deferredSender != null) {
      deferredSender.setDeferred(false);
      deferredSender = null;
      requests.forEach(request -> sendHeartbeatsAfter(request.sequence()));
    }
  }

  void close() {
    deferredSender = null;
    overdueRequest = null;
  }

  private void updateDeferredFollower() {
    if (!canDefer()) {
      serveAllFollowers();
      return;
    }
    int preferredId =
        context.followerRanking.chooseFollower(
            senders.get(0).peerId, senders.get(1).peerId, context.getNowMs());
    int preferredIndex = preferredId == senders.get(0).peerId ? 0 : 1;
    LogSender slowerSender = senders.get(1 - preferredIndex);
    if (slowerSender == deferredSender) {
      return;
    }
    serveAllFollowers();
    if (!isOverdue() && hasCompletedOverdueRequest(senders.get(preferredIndex))) {
      overdueRequest = null;
      deferredSender = slowerSender;
      deferredSender.setDeferred(true);
      scheduleTimer();
    }
  }

  /** Returns whether the leader and {@code sender} alone would have completed it by now. */
  private boolean hasCompletedOverdueRequest(LogSender sender) {
    return overdueRequest == null
        || (Math.min(log.getDurableIndex(), sender.getMatchIndex()) >= overdueRequest.index()
            && sender.getAcknowledgedSequence() >= overdueRequest.sequence());
  }

  private boolean canDefer() {
    return senders.size() == 2
        && context.canDeferFollowers()
        && log.getMembership().learners().isEmpty()
        && !log.getMembership().isJoint()
        && senders.get(0).isCaughtUp()
        && senders.get(1).isCaughtUp();
  }

  private void sendHeartbeatsAfter(long sequence) {
    for (LogSender sender : senders) {
      if (sender != deferredSender
          && !sender.isProbing()
          && sender.getLastSentSequence() < sequence) {
        sender.sendHeartbeat();
      }
    }
  }

  private void flushDeferredEntries() {
    deferredBytes = 0;
    if (deferredSender != null) {
      deferredSender.flushDeferredEntries();
    }
  }

  private void addRequest(long index, long sequence) {
    if (!senders.isEmpty()) {
      requests.addLast(new Request(index, sequence, context.loop.getMonotonicMicros()));
      scheduleTimer();
    }
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && deferredSender != null && !requests.isEmpty()) {
      isTimerScheduled = true;
      context.loop.schedule(
          Math.max(0, getRemainingMicros()) / 1000 + 1,
          () -> {
            isTimerScheduled = false;
            if (deferredSender != null && isOverdue()) {
              overdueRequest = requests.getFirst();
              serveAllFollowers();
            }
            scheduleTimer();
          });
    }
  }

  private boolean isOverdue() {
    return !requests.isEmpty() && getRemainingMicros() <= 0;
  }

  private long getRemainingMicros() {
    long timeoutMicros = Math.max(MIN_TIMEOUT_MS * 1000L, p90LatencyMicros * 3 / 2);
    return requests.getFirst().sentAtMicros() + timeoutMicros - context.loop.getMonotonicMicros();
  }
}
