package io.probekv.sim.fleet;

import static java.util.Objects.requireNonNull;

import io.probekv.core.flow.DropPolicy;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.server.loop.NetworkDelayFilter;
import io.probekv.server.loop.PacketPacer;
import io.probekv.server.loop.RecentTurns;
import io.probekv.server.loop.TurnLoop;
import io.probekv.sim.CpuModel;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A simulated machine with its own clock, one loop thread and one first-in, first-out packet
 * processor. The costs imitate two-core virtual machines whose packets go through user-space
 * tunnels. See journal/measurements/fleet-simulation.md.
 */
final class Machine implements CpuModel {
  private static final double TURN_MICROS = 30;
  private static final double TASK_MICROS = 18;
  private static final double DECODE_MICROS = 1.5;
  private static final double VISIT_MICROS = 0.3;
  private static final double SOCKET_WRITE_MICROS = 30;
  private static final double MEAN_JITTER_MICROS = 700;

  // The host stops the whole machine, and the collector stops the loop.
  private static final double MEAN_STEAL_INTERVAL_MICROS = 40_000;
  private static final double MEAN_COLLECTION_INTERVAL_MICROS = 2_000_000;
  private static final double MEAN_COLLECTION_MICROS = 10_000;

  // TCP resends a lost packet two round trips after the next one reveals the loss, or on a timeout.
  private static final long FAST_RETRANSMISSION_MICROS = 8_000;
  private static final long RETRANSMISSION_TIMEOUT_MICROS = 200_000;

  /** One packet. Its payloads run on the receiver; an acknowledgement has none. */
  static final class Packet {
    final Machine sender;
    final Machine receiver;
    final Class<?> type;
    final List<Runnable> payloads = new ArrayList<>(2);
    long processingStartMicros = Long.MAX_VALUE;
    long arrivalMicros;

    /** The time since the previous packet to {@code receiver}, as an estimate of the next gap. */
    long gapMicros = Long.MAX_VALUE;

    Packet(Machine sender, Machine receiver, Class<?> type) {
      this.type = type;
      this.sender = sender;
      this.receiver = receiver;
    }
  }

  final int index;
  final String zone;
  final Simulator simulator;

  /** The value of {@link #slowdown} without a fault. */
  final double normalSlowdown;

  /** Multiplies every cost; 1 for a machine of the reference speed. */
  double slowdown;

  /** Also multiplies the cost of turns, but not of packets or pauses. */
  double loopSlowdown = 1;

  /** Delays every packet that this machine sends. */
  long sendDelayMicros;

  /** The share of sent packets that need a retransmission, which later packets wait for. */
  double lossProbability;

  /** Replaces the mean pause of the whole machine, if it is longer. */
  double faultStealMicros;

  private final FleetOptions options;
  private final double meanStealMicros;
  private final AckModel acks = new AckModel(this);
  private final SplittableRandom random;
  private final SplittableRandom pauseRandom;

  private final RecentTurns recentTurns = new RecentTurns();
  private final PacketPacer packetPacer = new PacketPacer();
  private final NetworkDelayFilter networkDelay = new NetworkDelayFilter();
  private final Int2ObjectOpenHashMap<MachineSocket> socketsByPeer = new Int2ObjectOpenHashMap<>();
  private final List<Packet> turnPackets = new ArrayList<>();
  private final List<Packet> sentPackets = new ArrayList<>();
  private TrafficCounts traffic = new TrafficCounts();
  private @Nullable SimLoop loop;
  private double turnWorkMicros;
  private int turnMessageCount;
  private long loopBusyUntilMicros;
  private long packetsBusyUntilMicros;
  private long loopBusyMicros;
  private long packetBusyMicros;
  private long stealMicros;

  Machine(int index, String zone, long seed, double slowdown, FleetOptions options) {
    this.options = options;
    this.index = index;
    this.zone = zone;
    this.slowdown = slowdown;
    normalSlowdown = slowdown;
    simulator = new Simulator(seed);
    random = simulator.getRandom().split();
    pauseRandom = options.hasFixedPauses ? new SplittableRandom(~seed) : random;
    meanStealMicros =
        1000
            * options.meanStealMs
            * (isServer()
                ? StrictMath.exp(options.stealSigma * new SplittableRandom(seed).nextGaussian())
                : 1);
    schedulePause(MEAN_STEAL_INTERVAL_MICROS, true);
    schedulePause(MEAN_COLLECTION_INTERVAL_MICROS, false);
  }

  /** Makes {@code newLoop} the process of this machine. */
  void attachLoop(SimLoop newLoop) {
    loop = newLoop;
    loop.setCpuModel(this);
    socketsByPeer.values().forEach(MachineSocket::reset);
  }

  void submitTask(Runnable task) {
    requireNonNull(loop).submitTask(task);
  }

  boolean isServer() {
    return !zone.equals(SimFleet.CLIENT_ZONE);
  }

  MachineSocket getSocket(Machine peer) {
    return socketsByPeer.computeIfAbsent(peer.index, unused -> new MachineSocket(this, peer));
  }

  TrafficCounts getTraffic() {
    return traffic;
  }

  /** Returns the traffic since the previous call. */
  TrafficCounts takeTraffic() {
    TrafficCounts taken = traffic;
    traffic = new TrafficCounts();
    return taken;
  }

  long getPacketGapMicros() {
    return packetPacer.getGapMicros();
  }

  void countFlush() {
    packetPacer.countPacket();
    packetPacer.updateGap(options.serverCount, simulator.getNowMicros());
  }

  /**
   * Runs {@code payloads} on the peer of {@code socket}. As in TCP, they join a packet that still
   * waits on this machine.
   */
  void sendPayloads(MachineSocket socket, Class<?> type, List<Runnable> payloads) {
    Packet previous = socket.lastPacket;
    if (previous == null || previous.processingStartMicros <= simulator.getNowMicros()) {
      Packet packet = new Packet(this, socket.peer, type);
      if (previous != null) {
        packet.arrivalMicros = previous.arrivalMicros;
        packet.gapMicros = simulator.getNowMicros() - previous.processingStartMicros;
      }
      socket.lastPacket = packet;
      turnPackets.add(packet);
      traffic.getRow(type).dataPacketCount++;
    }
    requireNonNull(socket.lastPacket).payloads.addAll(payloads);
  }

  void sendAck(Machine receiver, Class<?> acknowledgedType) {
    traffic.getRow(acknowledgedType).ackPacketCount++;
    sendPacket(new Packet(this, receiver, acknowledgedType));
  }

  /** Returns false if the turn is so long that it drops {@code message}, after decoding it. */
  boolean tryAcceptMessage(PeerMessage message) {
    double workMicros =
        slowdown * loopSlowdown * (turnWorkMicros + turnMessageCount++ * TASK_MICROS);
    boolean isDropped = DropPolicy.shouldShed(message, (long) workMicros / 1000);
    turnWorkMicros += isDropped ? DECODE_MICROS - TASK_MICROS : 0;
    return !isDropped;
  }

  /** Lengthens the current turn. */
  void addWork(double micros) {
    turnWorkMicros += micros;
  }

  @Override
  public void recordVisits(int itemCount) {
    addWork(itemCount * VISIT_MICROS);
  }

  @Override
  public void finishTurn(int taskCount) {
    acks.acknowledgeReadData();
    long startMicros = simulator.getNowMicros();
    long durationMicros =
        (long)
            (slowdown
                * loopSlowdown
                * (turnWorkMicros
                    + TURN_MICROS
                    + taskCount * TASK_MICROS
                    + turnPackets.size() * SOCKET_WRITE_MICROS));
    turnWorkMicros = 0;
    turnMessageCount = 0;
    loopBusyMicros += durationMicros;
    loopBusyUntilMicros = startMicros + durationMicros;
    recentTurns.recordTurn(loopBusyUntilMicros - startMicros);
    if (!turnPackets.isEmpty()) {
      List<Packet> packets = List.copyOf(turnPackets);
      turnPackets.clear();
      simulator.scheduleMicros(durationMicros, () -> packets.forEach(this::sendDataPacket));
    }
  }

  /** Passes on, and forgets, the packets sent since the previous call. */
  void drainSentPackets(Consumer<Packet> consumer) {
    sentPackets.forEach(consumer);
    sentPackets.clear();
  }

  void scheduleArrival(Packet packet) {
    simulator.scheduleMicros(
        packet.arrivalMicros - simulator.getNowMicros(),
        () -> {
          reservePacketProcessor();
          if (!packet.payloads.isEmpty()) {
            simulator.scheduleMicros(
                packetsBusyUntilMicros - simulator.getNowMicros(), () -> deliverPacket(packet));
          }
        });
  }

  long getPacketBusyMs() {
    return packetBusyMicros / 1000;
  }

  long getPacketQueueMs() {
    return Math.max(0, packetsBusyUntilMicros - simulator.getNowMicros()) / 1000;
  }

  @Override
  public long getBusyUntilMicros() {
    return loopBusyUntilMicros;
  }

  @Override
  public int getMaxRoundsPerTurn() {
    return TurnLoop.MAX_ROUNDS_PER_TURN;
  }

  @Override
  public int getQueueingDelayMicros() {
    return (int)
        Math.max(
            recentTurns.getShortestMicros(), networkDelay.getDelayMicros(simulator.getNowMicros()));
  }

  @Override
  public void recordNetworkDelay(long delayMicros) {
    networkDelay.recordSample(delayMicros, simulator.getNowMicros());
  }

  @Override
  public long getBusyMs() {
    return loopBusyMicros / 1000;
  }

  @Override
  public long getStealMs() {
    return stealMicros / 1000;
  }

  private void deliverPacket(Packet packet) {
    MachineSocket socket = getSocket(packet.sender);
    socket.recordInput();
    acks.recordReceivedData(socket.ackState, packet.type);
    packet.payloads.forEach(Runnable::run);
    packet.payloads.clear();
  }

  private void sendDataPacket(Packet packet) {
    acks.recordSentData(getSocket(packet.receiver).ackState);
    sendPacket(packet);
  }

  private void sendPacket(Packet packet) {
    packet.processingStartMicros = reservePacketProcessor();
    packet.arrivalMicros =
        Math.max(
            packet.arrivalMicros,
            packetsBusyUntilMicros
                + MachineNetwork.MIN_DELAY_MICROS
                + sendDelayMicros
                + drawLinkDelayMicros(packet.receiver)
                + drawRetransmissionMicros(packet)
                + drawMicros(random, MEAN_JITTER_MICROS));
    sentPackets.add(packet);
  }

  private long drawLinkDelayMicros(Machine receiver) {
    if (!isServer()) {
      return 0;
    }
    boolean crossesZones = receiver.isServer() && !receiver.zone.equals(zone);
    double delayMs =
        options.delayMs
            + options.jitterMs * random.nextDouble()
            + (crossesZones ? options.zoneRoundTripMs / 2 : 0);
    return (long) (1000 * delayMs);
  }

  private long drawRetransmissionMicros(Packet packet) {
    long delayMicros = 0;
    long gapMicros = Math.min(packet.gapMicros, RETRANSMISSION_TIMEOUT_MICROS);
    while (lossProbability > 0 && random.nextDouble() < lossProbability) {
      delayMicros += gapMicros + FAST_RETRANSMISSION_MICROS;
      gapMicros = RETRANSMISSION_TIMEOUT_MICROS;
    }
    return delayMicros;
  }

  /** Queues one packet, and returns when its processing starts. */
  private long reservePacketProcessor() {
    long startMicros = Math.max(packetsBusyUntilMicros, simulator.getNowMicros());
    long costMicros = (long) (slowdown * options.packetMicros);
    packetsBusyUntilMicros = startMicros + costMicros;
    packetBusyMicros += costMicros;
    return startMicros;
  }

  private void schedulePause(double meanIntervalMicros, boolean stopsPackets) {
    simulator.scheduleMicros(
        drawMicros(pauseRandom, meanIntervalMicros),
        () -> {
          double meanMicros =
              stopsPackets ? Math.max(meanStealMicros, faultStealMicros) : MEAN_COLLECTION_MICROS;
          long pauseMicros = drawMicros(pauseRandom, meanMicros * slowdown);
          // As on a real loop, a pause during a turn counts as busy time.
          if (loopBusyUntilMicros > simulator.getNowMicros()) {
            loopBusyMicros += pauseMicros;
          }
          loopBusyUntilMicros =
              Math.max(loopBusyUntilMicros, simulator.getNowMicros()) + pauseMicros;
          if (stopsPackets) {
            stealMicros += pauseMicros;
            packetsBusyUntilMicros =
                Math.max(packetsBusyUntilMicros, simulator.getNowMicros()) + pauseMicros;
          }
          schedulePause(meanIntervalMicros, stopsPackets);
        });
  }

  private static long drawMicros(SplittableRandom random, double meanMicros) {
    return (long) (random.nextExponential() * meanMicros);
  }
}
