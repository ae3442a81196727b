package io.probekv.client;

import io.probekv.protocol.client.Reply;
import io.probekv.transport.ClientThreads;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The asynchronous calls that other threads have submitted to one loop. They wait here, before
 * their first lock, so that replies and the requests of lock holders never queue behind them.
 *
 * <p>A backlog alone refuses nothing, since it may be one large batch. Its wait is limited only in
 * <em>overload</em>: while calls fail for lack of capacity anyway, or when it does not stop
 * growing. See journal/decisions/call-queue.md.
 */
final class CallQueue {
  /** A queued call. The loop invokes exactly one of the two actions. */
  interface Entry {
    long getSubmittedMicros();

    void start();

    void refuse(Reply.Failure cause);
  }

  /** The loop reads its sockets after this many starts. A shorter queue is no backlog. */
  static final int STARTS_PER_TURN = 256;

  static final int OVERLOAD_WAIT_MS = 50;

  /** A backlog with this wait that still grows is overload. */
  static final int BURST_WAIT_MS = 2_000;

  /** Overload ends this long after the last refusal. */
  static final int OVERLOAD_TIMEOUT_MS = 1_000;

  /** A longer turn is a pause of the process, and adds only this much to a backlog's duration. */
  private static final long MAX_TURN_MICROS = 250_000;

  static final Reply.Failure REFUSAL =
      Reply.Failure.ofOverload(
          "calls arrive faster than the client can start them", 0, OVERLOAD_WAIT_MS);

  /**
   * One in this many arrivals is queued regardless, so that a caller that starts a call from each
   * completion does not recurse without bound.
   */
  private static final int QUEUED_ARRIVAL_INTERVAL = 16;

  private final ClientLoop loop;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();

  /** {@link #startCalls} is running or scheduled exactly while this is positive. */
  private final AtomicInteger entryCount = new AtomicInteger();

  private volatile boolean refusesArrivals;
  private int turnStartCount;
  private long overloadedUntilMicros = Long.MIN_VALUE;
  private long lastTurnMicros;
  private long backlogDurationMicros;
  private int peakBacklogCount;

  CallQueue(ClientLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a new call is to get {@link #REFUSAL} at once. Any thread may call this. */
  boolean refusesArrival() {
    return refusesArrivals && loop.getRuntime().getRandom().nextInt(QUEUED_ARRIVAL_INTERVAL) != 0;
  }

  /** Queues {@code entry}. Any thread may call this. */
  void addEntry(Entry entry) {
    entries.add(entry);
    if (entryCount.getAndIncrement() == 0) {
      loop.execute(this::startCalls);
    }
  }

  /** Records that a call has failed, after its retries, because it could not be started. */
  void recordOverload() {
    overloadedUntilMicros = loop.getNowMicros() + OVERLOAD_TIMEOUT_MS * 1000L;
  }

  private void startCalls() {
    boolean hasEntries = true;
    while (hasEntries) {
      // The count spans runs, since a steady stream of short runs would starve the sockets too.
      if (turnStartCount++ == STARTS_PER_TURN && !loop.isClosed()) {
        turnStartCount = 0;
        limitBacklog();
        // Unlike a submitted task, a scheduled one runs only after the next poll of the sockets.
        loop.schedule(0, this::startCalls);
        return;
      }
      ClientThreads.logErrors(entries.remove()::start).run();
      if (entryCount.get() < STARTS_PER_TURN) {
        endBacklog();
      }
      hasEntries = entryCount.decrementAndGet() > 0;
    }
  }

  private void endBacklog() {
    if (peakBacklogCount > 0) {
      peakBacklogCount = 0;
      backlogDurationMicros = 0;
      refusesArrivals = false;
    }
  }

  private void limitBacklog() {
    int backlogCount = entryCount.get();
    if (backlogCount < STARTS_PER_TURN) {
      return;
    }
    long nowMicros = loop.getNowMicros();
    if (peakBacklogCount > 0) {
      backlogDurationMicros += Math.min(MAX_TURN_MICROS, nowMicros - lastTurnMicros);
    }
    lastTurnMicros = nowMicros;
    if (backlogCount > peakBacklogCount) {
      peakBacklogCount = backlogCount;
      if (Math.min(backlogDurationMicros, getWaitMicros(nowMicros)) >= BURST_WAIT_MS * 1000L) {
        recordOverload();
      }
    }
    boolean isOverloaded = nowMicros < overloadedUntilMicros;
    refusesArrivals = isOverloaded && isLate(nowMicros);
    if (refusesArrivals) {
      recordOverload();
      while (entryCount.get() > STARTS_PER_TURN && isLate(nowMicros)) {
        entries.remove().refuse(REFUSAL);
        entryCount.decrementAndGet();
      }
    }
  }

  private boolean isLate(long nowMicros) {
    return getWaitMicros(nowMicros) > OVERLOAD_WAIT_MS * 1000L;
  }

  private long getWaitMicros(long nowMicros) {
    return nowMicros - entries.element().getSubmittedMicros();
  }
}
