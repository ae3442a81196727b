package io.probekv.server.loop;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.DropPolicy;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One thread that drives a Netty event loop in turns.
 *
 * <p>A turn reads all ready sockets, within the {@link InputBudget}, runs the tasks, forwards the
 * messages for other loops, delivers its own, runs the due timers and the turn-end tasks, and then
 * flushes once per socket and once per other loop. Only {@link #execute} may be called from other
 * threads.
 *
 * <p>A turn of a busy loop lasts a millisecond or more, and a transaction would hold its locks for
 * several at each step. So reading only queues the input, and {@linkplain #runUrgently urgent work}
 * interrupts the turn between two items. See journal/decisions/urgent-work.md.
 *
 * <p>A poll only queues the timers too. Each therefore runs at most once in a turn, after the
 * replies that it would otherwise find missing. See journal/decisions/bounded-backlog.md.
 */
public abstract class TurnLoop implements Loop, Executor {
  /** Receives a message from, or sends a message to, the server {@code serverId}. */
  public interface MessageHandler {
    void handleMessage(int serverId, PeerMessage message);
  }

  /** Bounds the local message exchanges of one turn, so that they cannot starve the sockets. */
  public static final int MAX_ROUNDS_PER_TURN = 16;

  /** One turn takes messages of this cost from other loops: up to 32,768, or a larger batch. */
  static final long RECEIVED_BYTES_PER_TURN = 16 << 20;

  private static final long START_NANOS = System.nanoTime();

  private final List<? extends TurnLoop> allLoops;
  private final int loopIndex;
  private final Thread thread;
  private final ManualIoEventLoop eventLoop;
  private final MemoryBudget memory;
  private final InputBudget inputBudget = new InputBudget();

  /** Indexed by the target loop; this loop's own element is its local queue. */
  private final MessageBatch[] batches;

  private final MessageBatch[] urgentBatches;

  /** The messages of other servers. Those that arrive during a turn must not prolong it. */
  private final MessageBatch networkMessages = new MessageBatch();

  private final PollTimer pollTimer = new PollTimer();
  private final WorkTimer workTimer = new WorkTimer();

  /** The cost of the messages that other loops have passed to this one. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private final ArrayDeque<MessageBatch> receivedBatches = new ArrayDeque<>();
  private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> inputTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> urgentFlushTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  private final Counter droppedMessages;
  private MessageHandler receiver = (senderId, message) -> {};
  private MessageHandler network = (targetId, message) -> {};
  private Consumer<List<?>> prefetcher = items -> {};
  private volatile Consumer<RuntimeException> failureHandler = FatalErrors::haltProcess;
  private long epochId;
  private boolean isTurnOpen;
  private boolean isPolling;
  private boolean isUrgent;
  private long turnStartNanos;
  private long cachedNanos;
  private long wallClockMicros;

  TurnLoop(
      int loopIndex,
      int loopCount,
      List<? extends TurnLoop> allLoops,
      MemoryBudget memory,
      MeterRegistry meters) {
    this.loopIndex = loopIndex;
    this.allLoops = allLoops;
    this.memory = memory;
    batches = new MessageBatch[loopCount];
    Arrays.setAll(batches, index -> new MessageBatch());
    urgentBatches = new MessageBatch[loopCount];
    Arrays.setAll(urgentBatches, index -> new MessageBatch());
    thread =
        new FastThreadLocalThread(() -> FatalErrors.runOrHalt(this::runTurns), "loop-" + loopIndex);
    thread.setDaemon(true);
    eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    droppedMessages = meters.counter("probekv.messages.dropped");
  }

  /** Is called after each turn, with readings of {@link System#nanoTime}. */
  abstract void recordTurn(long startNanos, long endNanos);

  final void startThread() {
    thread.start();
  }

  final void setNetwork(MessageHandler network) {
    this.network = network;
  }

  /**
   * Passes {@code message} to its loop if {@code targetId} is this server, or else to the network.
   */
  final void routeMessage(int serverId, int targetId, PeerMessage message) {
    if (targetId == serverId) {
      enqueueMessage(getTargetLoopIndex(message), serverId, message);
    } else {
      network.handleMessage(targetId, message);
    }
  }

  /**
   * Passes exceptions to {@code handler} instead of halting. Only for a loop without real state.
   */
  public void setFailureHandler(Consumer<RuntimeException> handler) {
    failureHandler = handler;
  }

  /** Sets the destination of messages to this loop. Earlier messages are dropped. */
  public void attachReceiver(MessageHandler receiver) {
    this.receiver = receiver;
  }

  /** Sets the function that sees each group of messages and tasks just before its delivery. */
  public void attachPrefetcher(Consumer<List<?>> prefetcher) {
    this.prefetcher = prefetcher;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Closes the loop's sockets and ends its thread. Returns false after {@code timeoutMs}. */
  public boolean stopLoop(long timeoutMs) {
    return eventLoop
        .shutdownGracefully(0, 0, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly(timeoutMs);
  }

  @Override
  public long getEpochId() {
    return epochId;
  }

  @Override
  public void setEpochId(long epochId) {
    this.epochId = epochId;
  }

  @Override
  public int getLoopIndex() {
    return loopIndex;
  }

  @Override
  public int getLoopCount() {
    return batches.length;
  }

  @Override
  public long getMonotonicMicros() {
    beginTurn();
    return toMonotonicMicros(cachedNanos);
  }

  @Override
  public long getTurnStartMicros() {
    beginTurn();
    return toMonotonicMicros(turnStartNanos);
  }

  @Override
  public long readMonotonicMicros() {
    return toMonotonicMicros(System.nanoTime());
  }

  static long toMonotonicMicros(long nanoTime) {
    return (nanoTime - START_NANOS) / 1000 + TimeUnit.DAYS.toMicros(1);
  }

  @Override
  public long getWallClockMicros() {
    beginTurn();
    return wallClockMicros;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    var unused = scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), () -> dueTimers.add(task));
  }

  /** Runs {@code task} inside a poll, so it may only queue work or write to a socket. */
  public Future<?> scheduleNanos(long delayNanos, Runnable task) {
    return eventLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void runAtTurnEnd(Runnable task) {
    turnEndTasks.add(task);
  }

  @Override
  public void runOnLoop(int targetIndex, Runnable task) {
    batches[targetIndex].addTask(task);
  }

  @Override
  public void forwardToLoop(int targetIndex, Runnable task) {
    (isUrgent ? urgentBatches : batches)[targetIndex].addTask(task);
  }

  @Override
  public void runUrgently(Runnable task) {
    urgentBatches[loopIndex].addTask(task);
  }

  /** Returns whether the current work is urgent. */
  public boolean isUrgent() {
    return isUrgent;
  }

  /** Runs {@code task}, which handles what a socket has read, before the turn's messages. */
  public void runAsInput(Runnable task) {
    inputTasks.add(task);
  }

  /** Runs {@code task} on this loop, unless the loop has stopped. Any thread may call it. */
  @Override
  public void execute(Runnable task) {
    runAtNextPoll(
        () -> {
          inputTasks.add(task);
          if (eventLoop.isShuttingDown()) {
            runQueuedTasks(inputTasks);
          }
        });
  }

  private void runAtNextPoll(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      if (!eventLoop.isShuttingDown()) {
        throw e;
      }
    }
  }

  /** Runs {@code task} once, after the turn-end tasks. Sockets are written here. */
  public void runAtFlush(Runnable task) {
    flushTasks.add(task);
  }

  /** Runs {@code task} once, after the urgent work at hand. Sockets are written here too. */
  public void runAtUrgentFlush(Runnable task) {
    urgentFlushTasks.add(task);
  }

  /**
   * Runs the urgent work, after a poll of the sockets if one is due. The caller must be between two
   * requests or messages, since any handler may run.
   */
  public void yieldToUrgentWork() {
    if (isUrgent || isPolling) {
      return;
    }
    if (pollTimer.isActive() && !inputBudget.isSpent()) {
      long startNanos = System.nanoTime();
      if (pollTimer.isDue(startNanos)) {
        pollInput(false);
        pollTimer.recordPoll(startNanos, cachedNanos);
      }
    }
    if (hasUrgentWork()) {
      runUrgentWork();
    }
  }

  private boolean hasUrgentWork() {
    return !urgentBatches[loopIndex].isEmpty() || !urgentFlushTasks.isEmpty();
  }

  private void runUrgentWork() {
    long startNanos = System.nanoTime();
    MessageBatch localMessages = urgentBatches[loopIndex];
    isUrgent = true;
    try {
      for (int round = 0; round < MAX_ROUNDS_PER_TURN && !localMessages.isEmpty(); round++) {
        deliverBatch(localMessages);
      }
      flushBatches(urgentBatches);
      runQueuedTasks(urgentFlushTasks);
    } finally {
      isUrgent = false;
    }
    pollTimer.recordUrgentWork(startNanos, System.nanoTime());
  }

  /** Reads the clocks, unless this turn already has. Socket handlers call it first. */
  public void beginTurn() {
    if (!isTurnOpen) {
      refreshClocks();
    }
  }

  /**
   * Reads the clocks. It must run between the read of any input and its handling, because a timeout
   * would otherwise start before its request has arrived. Every poll ends with it.
   */
  public void refreshClocks() {
    cachedNanos = System.nanoTime();
    Instant now = Instant.now();
    wallClockMicros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    if (!isTurnOpen) {
      isTurnOpen = true;
      turnStartNanos = cachedNanos;
    }
  }

  /** Charges the turn with a read of a socket that does not use {@link InputBudget#ALLOCATOR}. */
  public void recordRead(int byteCount) {
    inputBudget.chargeBytes(byteCount);
  }

  /** Passes a message from the network to the loop that it belongs to. */
  public void deliverMessage(int senderId, PeerMessage message) {
    int targetIndex = getTargetLoopIndex(message);
    if (targetIndex == loopIndex && !isUrgent) {
      networkMessages.addMessage(senderId, epochId, message);
    } else {
      enqueueMessage(targetIndex, senderId, message);
    }
  }

  /** Passes {@code message} to the loop that has the connection to {@code targetId}. */
  public void sendFromLoop(int targetIndex, int targetId, PeerMessage message) {
    enqueueMessage(targetIndex, -targetId, message);
  }

  private int getTargetLoopIndex(PeerMessage message) {
    return Math.floorMod(message.getRoutingKey(), batches.length);
  }

  private void enqueueMessage(int targetIndex, int senderId, PeerMessage message) {
    MessageBatch batch =
        (isUrgent && UrgencyMarker.appliesTo(message) ? urgentBatches : batches)[targetIndex];
    // This loop's own queue holds only the input of one turn.
    if (targetIndex != loopIndex) {
      long targetBytes = getLoop(targetIndex).queuedBytes.get() + batch.sizeBytes;
      if (DropPolicy.shouldDrop(message, targetBytes, memory)) {
        droppedMessages.increment();
        return;
      }
      batch.sizeBytes += Costs.estimateMessage(message);
    }
    batch.addMessage(senderId, epochId, message);
  }

  private void runTask(Runnable task) {
    beginTurn();
    try {
      task.run();
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    } catch (Error e) {
      FatalErrors.haltProcess(e);
    }
  }

  private void runTurns() {
    inputBudget.bindToCurrentThread();
    while (!eventLoop.isShuttingDown()) {
      pollInput(!hasQueuedWork());
      runTask(this::finishTurn);
    }
    runQueuedTasks(inputTasks);
    while (!eventLoop.isTerminated()) {
      pollInput(false);
    }
  }

  private boolean hasQueuedWork() {
    return hasUrgentWork()
        || !inputTasks.isEmpty()
        || !networkMessages.isEmpty()
        || !receivedBatches.isEmpty()
        || !dueTimers.isEmpty()
        || !batches[loopIndex].isEmpty()
        || !turnEndTasks.isEmpty()
        || !flushTasks.isEmpty();
  }

  /** Queues the input of the sockets and of other threads, and the timers that are due. */
  private void pollInput(boolean mayBlock) {
    isPolling = true;
    if (mayBlock) {
      eventLoop.run(TimeUnit.SECONDS.toNanos(1));
    } else {
      eventLoop.runNow();
    }
    isPolling = false;
    refreshClocks();
  }

  private void finishTurn() {
    pollTimer.beginTurn(turnStartNanos);
    yieldToUrgentWork();
    runQueuedTasks(inputTasks);
    // Input for other loops does not wait for the messages of this one.
    flushBatches(batches);
    workTimer.startTimer(System.nanoTime());
    deliverReceivedBatches();
    deliverBatch(networkMessages);
    workTimer.stopTimer();
    runQueuedTasks(dueTimers);
    MessageBatch localMessages = batches[loopIndex];
    for (int round = 1; round <= MAX_ROUNDS_PER_TURN; round++) {
      // Local messages go first, so that their effects share the turn's one log entry.
      if (!localMessages.isEmpty() && round < MAX_ROUNDS_PER_TURN) {
        deliverBatch(localMessages);
      } else if (!turnEndTasks.isEmpty()) {
        runQueuedTasks(turnEndTasks);
      } else {
        break;
      }
    }
    runQueuedTasks(flushTasks);
    flushBatches(batches);
    long endNanos = System.nanoTime();
    isTurnOpen = false;
    inputBudget.endTurn();
    recordTurn(turnStartNanos, endNanos);
  }

  private void deliverReceivedBatches() {
    long remainingBytes = RECEIVED_BYTES_PER_TURN;
    for (int count = receivedBatches.size(); count > 0 && remainingBytes > 0; count--) {
      MessageBatch batch = receivedBatches.remove();
      remainingBytes -= batch.sizeBytes;
      runTask(() -> deliverReceivedBatch(batch));
    }
  }

  private void deliverReceivedBatch(MessageBatch batch) {
    queuedBytes.addAndGet(-batch.sizeBytes);
    memory.releaseBytes(batch.sizeBytes);
    deliverBatch(batch);
  }

  private void deliverBatch(MessageBatch batch) {
    int droppedCount = batch.deliverTo(this, receiver, network, prefetcher);
    if (droppedCount > 0) {
      droppedMessages.increment(droppedCount);
    }
  }

  /** Returns the work that {@link DropPolicy#shouldShed} takes. */
  long measureWorkMs() {
    return workTimer.measureWorkMs();
  }

  private void runQueuedTasks(ArrayDeque<Runnable> tasks) {
    for (int remaining = tasks.size(); remaining > 0 && !tasks.isEmpty(); remaining--) {
      runTask(tasks.remove());
      yieldToUrgentWork();
    }
  }

  private void flushBatches(MessageBatch[] outgoing) {
    for (int index = 0; index < outgoing.length; index++) {
      if (index != loopIndex && !outgoing[index].isEmpty()) {
        memory.chargeBytes(outgoing[index].sizeBytes);
        getLoop(index).acceptBatch(outgoing[index], isUrgent);
        outgoing[index] = new MessageBatch();
      }
    }
  }

  private void acceptBatch(MessageBatch batch, boolean isUrgentBatch) {
    queuedBytes.addAndGet(batch.sizeBytes);
    runAtNextPoll(
        isUrgentBatch
            ? () -> runUrgently(() -> deliverReceivedBatch(batch))
            : () -> receivedBatches.add(batch));
  }

  private TurnLoop getLoop(int index) {
    return allLoops.get(index);
  }
}
