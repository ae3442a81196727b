package io.probekv.server.loop;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.DropPolicy;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.RepairBudget;
import io.probekv.core.runtime.LongTurnMonitor;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.PeerMonitor;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import io.probekv.protocol.wire.ClusterVersions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * The production {@link Loop}: one thread that drives a Netty event loop in turns.
 *
 * <p>A turn reads all ready sockets, within the {@link InputBudget}, runs due timers and tasks,
 * forwards the messages for other loops, delivers its own, runs the turn-end tasks, and then
 * flushes once per socket and once per other loop. Only {@link #execute} may be called from other
 * threads.
 *
 * <p>A turn of a busy loop lasts a millisecond or more, and a transaction would hold its locks for
 * several at each step. So reading only queues the input, and {@linkplain #runUrgently urgent work}
 * interrupts the turn between two items. See journal/decisions/urgent-work.md.
 */
public final class ServerLoop implements Loop, Executor {
  /** Receives a message from, or sends a message to, the server {@code serverId}. */
  public interface MessageHandler {
    void handleMessage(int serverId, PeerMessage message);
  }

  /** Bounds the local message exchanges of one turn, so that they cannot starve the sockets. */
  public static final int MAX_ROUNDS_PER_TURN = 16;

  /**
   * The cache takes up to half of the heap, and the young generation a quarter. The minimum fits
   * the largest transaction at its coordinator and its shard.
   */
  private static final long MEMORY_BUDGET_BYTES =
      Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 6);

  private static final long START_NANOS = System.nanoTime();

  private final int loopIndex;
  private final List<ServerLoop> allLoops;
  private final MeterRegistry meters;
  private final Thread thread;
  private final ManualIoEventLoop eventLoop;
  private final MemoryBudget memory;
  private final PacketPacer packetPacer;
  private final InputBudget inputBudget = new InputBudget();
  private final RepairBudget repairBudget = new RepairBudget();
  private final PeerMonitor peerMonitor = new PeerMonitor(this, PeerMonitor.DEFAULT_SETTINGS);
  private final LongTurnMonitor longTurns = new LongTurnMonitor(this, this::sendLongTurnNotices);
  private final RecentTurns recentTurns = new RecentTurns();
  private final NetworkDelayFilter networkDelay = new NetworkDelayFilter();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  /** Indexed by the target loop; this loop's own element is its local queue. */
  private final MessageBatch[] batches;

  private final MessageBatch[] urgentBatches;

  /** The messages of other servers. Those that arrive during a turn must not prolong it. */
  private final MessageBatch networkMessages = new MessageBatch();

  private final PollTimer pollTimer = new PollTimer();

  /** The cost of the messages that other loops have passed to this one. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private final ArrayDeque<Runnable> receivedBatches = new ArrayDeque<>();
  private final ArrayDeque<Runnable> inputTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> urgentFlushTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  private final Counter droppedMessages;
  private final StallReporter stalls;
  private MessageHandler receiver = (senderId, message) -> {};
  private MessageHandler network = (targetId, message) -> {};
  private Consumer<List<?>> prefetcher = items -> {};
  private IntPredicate unreachablePeers = peerId -> false;
  private IntPredicate slowSenders = peerId -> false;
  private Runnable noticeSender = () -> {};
  private IntSupplier clusterVersion = () -> 0;
  private volatile Consumer<RuntimeException> failureHandler = FatalErrors::haltProcess;
  private int serverId;
  private long epochId;
  private boolean isTurnOpen;
  private boolean isPolling;
  private boolean isUrgent;
  private long turnStartNanos;
  private long wallClockMicros;
  private long turnCount;
  private long busyNanos;

  private ServerLoop(
      int loopIndex,
      int loopCount,
      List<ServerLoop> allLoops,
      MemoryBudget memory,
      PacketPacer packetPacer,
      MeterRegistry meters) {
    this.loopIndex = loopIndex;
    this.allLoops = allLoops;
    this.meters = meters;
    this.memory = memory;
    this.packetPacer = packetPacer;
    batches = new MessageBatch[loopCount];
    Arrays.setAll(batches, index -> new MessageBatch());
    urgentBatches = new MessageBatch[loopCount];
    Arrays.setAll(urgentBatches, index -> new MessageBatch());
    thread =
        new FastThreadLocalThread(() -> FatalErrors.runOrHalt(this::runTurns), "loop-" + loopIndex);
    thread.setDaemon(true);
    eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    stalls = new StallReporter(meters, "turn", "A turn of event loop " + loopIndex);
    droppedMessages = meters.counter("probekv.messages.dropped");
    Tags tags = Tags.of("loop", Integer.toString(loopIndex));
    FunctionCounter.builder("probekv.loop.turns", this, loop -> (double) loop.turnCount)
        .tags(tags)
        .register(meters);
    FunctionCounter.builder("probekv.loop.busy.seconds", this, loop -> loop.busyNanos / 1e9)
        .tags(tags)
        .register(meters);
  }

  /** Starts the loops of one server. */
  public static List<ServerLoop> startLoops(int loopCount, MeterRegistry meters) {
    List<MemoryBudget> views = MemoryBudget.createViews(MEMORY_BUDGET_BYTES, loopCount);
    Gauge.builder("probekv.memory.budget.bytes", () -> MEMORY_BUDGET_BYTES).register(meters);
    Gauge.builder("probekv.memory.used.bytes", () -> Math.max(0, views.get(0).getUsedBytes()))
        .register(meters);
    PacketPacer pacer = new PacketPacer();
    FunctionCounter.builder("probekv.packets.sent", pacer, PacketPacer::getPacketCount)
        .register(meters);
    Gauge.builder("probekv.packet.gap.seconds", () -> pacer.getGapMicros() / 1e6).register(meters);
    List<ServerLoop> loops = new ArrayList<>();
    for (int index = 0; index < loopCount; index++) {
      loops.add(new ServerLoop(index, loopCount, loops, views.get(index), pacer, meters));
    }
    loops.forEach(loop -> loop.thread.start());
    return List.copyOf(loops);
  }

  /** Sets the server's id and the destination of messages to other servers. */
  public void attachNetwork(int serverId, MessageHandler network, IntPredicate unreachablePeers) {
    this.unreachablePeers = unreachablePeers;
    this.serverId = serverId;
    this.network = network;
  }

  public void attachClusterVersion(IntSupplier clusterVersion) {
    this.clusterVersion = clusterVersion;
  }

  /** Returns whether all peers can read an {@link UrgencyMarker}. */
  public boolean canMarkUrgency() {
    return clusterVersion.getAsInt() >= ClusterVersions.THIRD;
  }

  /** Sets the source of {@link #isReceivingSlowMessage}. */
  public void attachSlowSenders(IntPredicate slowSenders) {
    this.slowSenders = slowSenders;
  }

  /** Sets the function that writes a long-turn notice to each of this loop's connections. */
  public void attachNoticeSender(Runnable noticeSender) {
    this.noticeSender = noticeSender;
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
  public int getServerId() {
    return serverId;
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
    return toMonotonicMicros(turnStartNanos);
  }

  @Override
  public long readMonotonicMicros() {
    return toMonotonicMicros(System.nanoTime());
  }

  private static long toMonotonicMicros(long nanoTime) {
    return (nanoTime - START_NANOS) / 1000 + TimeUnit.DAYS.toMicros(1);
  }

  @Override
  public long getWallClockMicros() {
    beginTurn();
    return wallClockMicros;
  }

  @Override
  public int getQueueingDelayMicros() {
    return (int)
        Math.max(
            recentTurns.getShortestMicros(), networkDelay.getDelayMicros(getMonotonicMicros()));
  }

  /** Returns the pacer that all loops of the server share. */
  public PacketPacer getPacketPacer() {
    return packetPacer;
  }

  @Override
  public void recordNetworkDelay(long delayMicros) {
    networkDelay.recordSample(delayMicros, getMonotonicMicros());
  }

  @Override
  public long getBusyMs() {
    return busyNanos / 1_000_000;
  }

  @Override
  public long readStealMs() {
    return StealTime.readTotalMs(StealTime.KERNEL_STATISTICS);
  }

  @Override
  public PeerMonitor getPeerMonitor() {
    return peerMonitor;
  }

  @Override
  public RepairBudget getRepairBudget() {
    return repairBudget;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MeterRegistry getMeters() {
    return meters;
  }

  @Override
  public void send(int targetId, PeerMessage message) {
    if (RepairBudget.isRepair(message)) {
      chargeRepair(targetId);
    }
    if (targetId == serverId) {
      enqueueMessage(getTargetLoopIndex(message), serverId, message);
    } else {
      network.handleMessage(targetId, message);
    }
  }

  @Override
  public boolean isUnreachable(int peerId) {
    return unreachablePeers.test(peerId);
  }

  @Override
  public boolean isReceivingSlowMessage(int peerId) {
    return slowSenders.test(peerId);
  }

  @Override
  public void recordKeyWork(int keyCount) {
    longTurns.recordKeyWork(keyCount);
  }

  /** A peer may read this loop's messages from the connection of any loop. */
  private void sendLongTurnNotices() {
    noticeSender.run();
    for (ServerLoop other : allLoops) {
      if (other.loopIndex != loopIndex) {
        other.execute(() -> other.noticeSender.run());
      }
    }
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    var unused = scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }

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
    if (pollTimer.isActive() && pollTimer.isDue(System.nanoTime())) {
      pollInput(false);
      pollTimer.recordPoll(System.nanoTime());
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
      isTurnOpen = true;
      turnStartNanos = System.nanoTime();
      Instant now = Instant.now();
      wallClockMicros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }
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
      long targetBytes = allLoops.get(targetIndex).queuedBytes.get() + batch.sizeBytes;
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
        || !batches[loopIndex].isEmpty()
        || !turnEndTasks.isEmpty()
        || !flushTasks.isEmpty();
  }

  /** Queues the input of the sockets and of other threads, and runs the timers that are due. */
  private void pollInput(boolean mayBlock) {
    isPolling = true;
    if (mayBlock) {
      eventLoop.run(TimeUnit.SECONDS.toNanos(1));
    } else {
      eventLoop.runNow();
    }
    isPolling = false;
  }

  private void finishTurn() {
    beginTurn();
    pollTimer.beginTurn(turnStartNanos);
    yieldToUrgentWork();
    runQueuedTasks(inputTasks);
    // Input for other loops does not wait for the messages of this one.
    flushBatches(batches);
    runQueuedTasks(receivedBatches);
    deliverBatch(networkMessages);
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
    longTurns.endTurn();
    inputBudget.endTurn();
    turnCount++;
    busyNanos += endNanos - turnStartNanos;
    stalls.recordOperation(turnStartNanos, endNanos);
    recentTurns.recordTurn((endNanos - turnStartNanos) / 1000);
  }

  private void deliverBatch(MessageBatch batch) {
    batch.deliverTo(this, receiver, network, prefetcher);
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
        allLoops.get(index).acceptBatch(outgoing[index], isUrgent);
        outgoing[index] = new MessageBatch();
      }
    }
  }

  private void acceptBatch(MessageBatch batch, boolean isUrgentBatch) {
    queuedBytes.addAndGet(batch.sizeBytes);
    Runnable delivery =
        () -> {
          queuedBytes.addAndGet(-batch.sizeBytes);
          memory.releaseBytes(batch.sizeBytes);
          deliverBatch(batch);
        };
    runAtNextPoll(
        isUrgentBatch ? () -> runUrgently(delivery) : () -> receivedBatches.add(delivery));
  }
}
