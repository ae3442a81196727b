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
import java.util.random.RandomGenerator;

/**
 * The production {@link Loop}: one thread that drives a Netty event loop in turns.
 *
 * <p>A turn reads all ready sockets, within the {@link InputBudget}, runs due timers and tasks,
 * forwards the messages for other loops, delivers its own, runs the turn-end tasks, and then
 * flushes once per socket and once per other loop. Only {@link #execute} may be called from other
 * threads.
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

  /** The cost of the messages that other loops have passed to this one. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private final ArrayDeque<MessageBatch> receivedBatches = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  private final Counter droppedMessages;
  private MessageHandler receiver = (senderId, message) -> {};
  private MessageHandler network = (targetId, message) -> {};
  private Consumer<List<?>> prefetcher = items -> {};
  private IntPredicate unreachablePeers = peerId -> false;
  private IntPredicate slowSenders = peerId -> false;
  private Runnable noticeSender = () -> {};
  private volatile Consumer<RuntimeException> failureHandler = FatalErrors::haltProcess;
  private int serverId;
  private long epochId;
  private boolean isTurnOpen;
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
    thread =
        new FastThreadLocalThread(() -> FatalErrors.runOrHalt(this::runTurns), "loop-" + loopIndex);
    thread.setDaemon(true);
    eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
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

  /** Runs {@code task} on this loop, unless the loop has stopped. Any thread may call it. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runTask(task));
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
    enqueueMessage(getTargetLoopIndex(message), senderId, message);
  }

  /** Passes {@code message} to the loop that has the connection to {@code targetId}. */
  public void sendFromLoop(int targetIndex, int targetId, PeerMessage message) {
    enqueueMessage(targetIndex, -targetId, message);
  }

  private int getTargetLoopIndex(PeerMessage message) {
    return Math.floorMod(message.getRoutingKey(), batches.length);
  }

  private void enqueueMessage(int targetIndex, int senderId, PeerMessage message) {
    MessageBatch batch = batches[targetIndex];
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
      if (batches[loopIndex].isEmpty() && turnEndTasks.isEmpty() && flushTasks.isEmpty()) {
        eventLoop.run(TimeUnit.SECONDS.toNanos(1));
      } else {
        eventLoop.runNow();
      }
      runTask(this::finishTurn);
    }
    while (!eventLoop.isTerminated()) {
      eventLoop.runNow();
    }
  }

  private void finishTurn() {
    beginTurn();
    // Input for other loops does not wait for this loop's own work.
    flushBatches();
    for (MessageBatch batch = receivedBatches.poll();
        batch != null;
        batch = receivedBatches.poll()) {
      queuedBytes.addAndGet(-batch.sizeBytes);
      memory.releaseBytes(batch.sizeBytes);
      deliverBatch(batch);
    }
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
    flushBatches();
    long endNanos = System.nanoTime();
    isTurnOpen = false;
    longTurns.endTurn();
    inputBudget.endTurn();
    turnCount++;
    busyNanos += endNanos - turnStartNanos;
    recentTurns.recordTurn((endNanos - turnStartNanos) / 1000);
  }

  private void deliverBatch(MessageBatch batch) {
    batch.deliverTo(this, receiver, network, prefetcher);
  }

  private static void runQueuedTasks(ArrayDeque<Runnable> tasks) {
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      tasks.remove().run();
    }
  }

  private void flushBatches() {
    for (int index = 0; index < batches.length; index++) {
      if (index != loopIndex && !batches[index].isEmpty()) {
        memory.chargeBytes(batches[index].sizeBytes);
        allLoops.get(index).acceptBatch(batches[index]);
        batches[index] = new MessageBatch();
      }
    }
  }

  private void acceptBatch(MessageBatch batch) {
    queuedBytes.addAndGet(batch.sizeBytes);
    execute(() -> receivedBatches.add(batch));
  }
}
