package io.probekv.server.loop;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.RepairBudget;
import io.probekv.core.runtime.LongTurnMonitor;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.PeerMonitor;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import io.probekv.protocol.wire.ClusterVersions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * The production {@link Loop}: a {@link TurnLoop} with its server's network, budgets and monitors.
 */
public final class ServerLoop extends TurnLoop {
  /**
   * The cache takes up to half of the heap, and the young generation a quarter. The minimum fits
   * the largest transaction at its coordinator and its shard.
   */
  private static final long MEMORY_BUDGET_BYTES =
      Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 6);

  private final List<ServerLoop> allLoops;
  private final MeterRegistry meters;
  private final PacketPacer packetPacer;
  private final RepairBudget repairBudget = new RepairBudget();
  private final PeerMonitor peerMonitor = new PeerMonitor(this, PeerMonitor.DEFAULT_SETTINGS);
  private final LongTurnMonitor longTurns = new LongTurnMonitor(this, this::sendLongTurnNotices);
  private final RecentTurns recentTurns = new RecentTurns();
  private final NetworkDelayFilter networkDelay = new NetworkDelayFilter();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  private final StallReporter stalls;
  private IntPredicate unreachablePeers = peerId -> false;
  private IntPredicate slowSenders = peerId -> false;
  private Runnable noticeSender = () -> {};
  private IntSupplier clusterVersion = () -> 0;
  private int serverId;
  private long turnCount;
  private long busyNanos;

  private ServerLoop(
      int loopIndex,
      int loopCount,
      List<ServerLoop> allLoops,
      MemoryBudget memory,
      PacketPacer packetPacer,
      MeterRegistry meters) {
    super(loopIndex, loopCount, allLoops, memory, meters);
    this.allLoops = allLoops;
    this.meters = meters;
    this.packetPacer = packetPacer;
    stalls = new StallReporter(meters, "turn", "A turn of event loop " + loopIndex);
    Tags tags = Tags.of("loop", Integer.toString(loopIndex));
    FunctionCounter.builder("probekv.loop.turns", this, loop -> (double) loop.turnCount)
        .tags(tags)
        .register(meters);
    FunctionCounter.builder("probekv.loop.busy.seconds", this, loop -> loop.busyNanos / 1e9)
        .tags(tags)
        .register(meters);
    Gauge.builder("probekv.loop.queueing.delay.seconds", () -> sampleQueueingDelayMicros() / 1e6)
        .tags(tags)
        .register(meters);
    Gauge.builder(
            "probekv.loop.repair.backoff.seconds",
            () -> repairBudget.getBackoffMs(toMonotonicMicros(System.nanoTime())) / 1e3)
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
    loops.forEach(TurnLoop::startThread);
    return List.copyOf(loops);
  }

  /** Sets the server's id and the destination of messages to other servers. */
  public void attachNetwork(int serverId, MessageHandler network, IntPredicate unreachablePeers) {
    this.unreachablePeers = unreachablePeers;
    this.serverId = serverId;
    setNetwork(network);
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

  @Override
  public int getServerId() {
    return serverId;
  }

  @Override
  public int getQueueingDelayMicros() {
    return computeQueueingDelayMicros(getMonotonicMicros());
  }

  /** Like {@link #getQueueingDelayMicros}, for any thread. */
  public int sampleQueueingDelayMicros() {
    return computeQueueingDelayMicros(toMonotonicMicros(System.nanoTime()));
  }

  private int computeQueueingDelayMicros(long nowMicros) {
    return (int) Math.max(recentTurns.getShortestMicros(), networkDelay.getDelayMicros(nowMicros));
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
    routeMessage(serverId, targetId, message);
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
      if (other.getLoopIndex() != getLoopIndex()) {
        other.execute(() -> other.noticeSender.run());
      }
    }
  }

  @Override
  void recordTurn(long startNanos, long endNanos) {
    longTurns.endTurn();
    turnCount++;
    busyNanos += endNanos - startNanos;
    stalls.recordOperation(startNanos, endNanos);
    recentTurns.recordTurn((endNanos - startNanos) / 1000);
  }
}
