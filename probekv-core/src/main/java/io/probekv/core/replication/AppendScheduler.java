package io.probekv.core.replication;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which followers a leader sends to at once.
 *
 * <p>The leader and one follower are a quorum of three, so the other follower is deferred: it gets
 * its entries in batches, with the heartbeats. That saves it an fsync and two packets per entry.
 * Both followers are served at once during a trial, which starts periodically and whenever a
 * request is overdue. The one that completes fewer requests in the trial is deferred next. See
 * journal/deferred-follower.md.
 */
final class AppendScheduler {

  private static final int TRIAL_PERIOD_MS = 3000;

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
  private long phaseEndMs;

  /** The requests that the first sender completed in this trial, less those of the second. */
  private int firstSenderLead;

  private long p90LatencyMicros;
  private boolean isTimerScheduled;

  AppendScheduler(Replica replica, List<LogSender> senders) {
    context = replica.context;
    log = replica.log;
    this.senders = senders;
    startTrial();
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

  /**
   * Takes the quorum's progress after a reply to {@code sender}, or after a local sync if it is
   * null.
   */
  void recordProgress(@Nullable LogSender sender, long confirmedSequence) {
    while (!requests.isEmpty()
        && requests.getFirst().index() <= log.getCommitIndex()
        && requests.getFirst().sequence() <= confirmedSequence) {
      long latencyMicros =
          context.loop.getMonotonicMicros() - requests.removeFirst().sentAtMicros();
      // An estimate that rises by nine steps and falls by one settles at the 90th percentile.
      long stepMicros = Math.max(MIN_LATENCY_STEP_MICROS, p90LatencyMicros / LATENCY_STEP_DIVISOR);
      p90LatencyMicros += latencyMicros > p90LatencyMicros ? 9 * stepMicros : -stepMicros;
      if (sender != null) {
        firstSenderLead += sender == senders.get(0) ? 1 : -1;
      }
    }
  }

  void tick() {
    if (deferredSender != null && (context.nowMs >= phaseEndMs || !canDefer())) {
      startTrial();
    } else if (context.nowMs >= phaseEndMs && firstSenderLead != 0 && canDefer() && !isOverdue()) {
      deferredSender = senders.get(firstSenderLead > 0 ? 1 : 0);
      deferredSender.setDeferred(true);
      phaseEndMs = context.nowMs + TRIAL_PERIOD_MS;
      scheduleTimer();
    }
    if (context.isHeartbeatTick()) {
      flushDeferredEntries();
    }
  }

  /** Serves every follower at once, at least until the next tick. */
  void startTrial() {
    phaseEndMs = context.nowMs + Timeouts.TICK_MS;
    firstSenderLead = 0;
    if (deferredSender != null) {
      deferredSender.setDeferred(false);
      deferredSender = null;
      requests.forEach(request -> sendHeartbeatsAfter(request.sequence()));
    }
  }

  void close() {
    deferredSender = null;
  }

  private boolean canDefer() {
    return senders.size() == 2
        && context.allowsDeferredFollowers.getAsBoolean()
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
            if (isOverdue()) {
              startTrial();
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
