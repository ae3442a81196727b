package io.probekv.transport;

/**
 * Decides when a client's connection writes its next packet.
 *
 * <p>While its server keeps a gap between packets, the client sends one packet after each of the
 * server's. So it needs no limit of its own, its packets carry the TCP acknowledgements, and a
 * request that follows from a reply does not wait. Without input it keeps the server's gap.
 *
 * <p>On a busy connection, the first request of a transaction waits in the same way even without a
 * gap, since it holds no lock. See journal/decisions/client-packets.md.
 */
final class RequestFlusher {
  /** About three times the cost of a packet. Requests that follow more closely share one. */
  private static final long MIN_INTERVAL_MICROS = 40;

  /** With this many unanswered requests, the server's next packet is probably near. */
  static final int BUSY_REQUEST_COUNT = 8;

  /** When a request may wait for a later packet. */
  enum Kind {
    /** It starts a transaction, and waits during a gap or on a busy connection. */
    FIRST,
    /** It waits only during a gap. */
    LATER,
    IMMEDIATE
  }

  private final ClientRuntime runtime;
  private final Runnable flush;
  private final Runnable flushTask = this::runQueuedFlush;
  private final Runnable timerTask = this::handleTimer;
  private long gapMicros;
  private long lastFlushMicros;
  private int unansweredCount;
  private boolean hasInputSinceFlush;
  private boolean hasRequests;
  private boolean isFlushQueued;
  private boolean isTimerScheduled;

  RequestFlusher(ClientRuntime runtime, Runnable flush) {
    this.runtime = runtime;
    this.flush = flush;
  }

  void setGapMs(int gapMs) {
    gapMicros = gapMs * 1000L;
  }

  /** Follows each request. */
  void recordRequest(Kind kind) {
    hasRequests = true;
    boolean isBusy = unansweredCount++ >= BUSY_REQUEST_COUNT;
    boolean mayWait = gapMicros > 0 ? kind != Kind.IMMEDIATE : kind == Kind.FIRST && isBusy;
    if (!mayWait || hasInputSinceFlush) {
      queueFlush();
    } else if (!isFlushQueued && !isTimerScheduled) {
      flushAfterGap();
    }
  }

  /** Flushes inside this call, unless the previous flush has just ended. */
  void recordUrgentRequest() {
    if (runtime.getMonotonicMicros() - lastFlushMicros < MIN_INTERVAL_MICROS) {
      recordRequest(Kind.IMMEDIATE);
    } else {
      unansweredCount++;
      runFlush();
    }
  }

  /** Follows each reply, and each notice, which answers no request. */
  void recordReply() {
    unansweredCount = Math.max(0, unansweredCount - 1);
  }

  void recordInput() {
    hasInputSinceFlush = true;
    if (hasRequests) {
      queueFlush();
    }
  }

  private void flushAfterGap() {
    // The margin lets the server's next packet come first. Its gap is rounded down.
    long delayMicros = lastFlushMicros + gapMicros + 1000 - runtime.getMonotonicMicros();
    if (delayMicros <= 0) {
      queueFlush();
    } else {
      isTimerScheduled = true;
      runtime.schedule(delayMicros, timerTask);
    }
  }

  private void handleTimer() {
    isTimerScheduled = false;
    if (hasRequests) {
      flushAfterGap();
    }
  }

  /** The task follows the input and the tasks at hand, whose requests then share its packet. */
  private void queueFlush() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      runtime.execute(flushTask);
    }
  }

  private void runQueuedFlush() {
    isFlushQueued = false;
    runFlush();
  }

  private void runFlush() {
    hasRequests = false;
    hasInputSinceFlush = false;
    lastFlushMicros = runtime.getMonotonicMicros();
    flush.run();
  }
}
