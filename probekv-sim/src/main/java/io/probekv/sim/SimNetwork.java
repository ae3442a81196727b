package io.probekv.sim;

import io.probekv.core.flow.Costs;
import io.probekv.core.runtime.LongTurnMonitor;
import io.probekv.protocol.Limits;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.wire.Codec;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects simulated processes, with delay, loss, duplication, reordering and partitions. */
public final class SimNetwork {
  private static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /** One remote message in this many is encoded and decoded; all of them would slow every seed. */
  private static final int CODEC_SAMPLE_INTERVAL = 7;

  private static final class Link {
    long lastArrivalMicros;
    int blockCount;
    long busyUntilMicros;
    long noticeExpiryMicros;
    @Nullable SimProcess receiver;
  }

  private final Simulator simulator;
  private final Int2ObjectOpenHashMap<SimProcess> processes = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Link> links = new Long2ObjectOpenHashMap<>();
  private List<Predicate<Envelope>> filters = List.of();
  private NetworkConditions conditions = NetworkConditions.DEFAULT;
  private long clientDelayMicros = 150;
  private long remoteMessageCount;
  private final IntOpenHashSet refusingServerIds = new IntOpenHashSet();

  public SimNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /**
   * Starts a new incarnation of a server. It also receives what is in flight to its predecessor.
   */
  public SimProcess startProcess(int serverId, int loopCount) {
    SimProcess previous = processes.get(serverId);
    if (previous != null && previous.isRunning()) {
      throw new IllegalStateException("server " + serverId + " is already running");
    }
    return startDuplicateProcess(serverId, loopCount);
  }

  /** Starts a process whether or not another one runs with {@code serverId}. */
  public SimProcess startDuplicateProcess(int serverId, int loopCount) {
    SimProcess process = new SimProcess(simulator, this, serverId, loopCount);
    processes.put(serverId, process);
    refusingServerIds.remove(serverId);
    simulator.traceEvent(() -> "start server " + serverId + " with " + loopCount + " loops");
    return process;
  }

  /** While {@code receiver} runs, it gets what {@code from} sends to its server id. */
  public void routeLink(int from, SimProcess receiver) {
    getLink(from, receiver.getServerId()).receiver = receiver;
  }

  /**
   * Until the next start, the machine refuses connections, as it does after its process is killed.
   */
  public void refuseConnections(int serverId) {
    refusingServerIds.add(serverId);
  }

  /**
   * In a quarter of the seeds a blocked link refuses connections too, as a firewall may while the
   * server runs.
   */
  boolean isRefusingConnections(int from, int to) {
    return refusingServerIds.contains(to)
        || (SeedRange.REFUSED_CONNECTIONS.containsSeed(simulator.getSeed())
            && getLink(from, to).blockCount > 0);
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  /** Sets the one-way delay of the client connections that are opened from now on. */
  public void setClientDelayMicros(long delayMicros) {
    clientDelayMicros = delayMicros;
  }

  public long getClientDelayMicros() {
    return clientDelayMicros;
  }

  /** Drops what {@code from} sends to {@code to}, until a matching {@link #unblockLink}. */
  public void blockLink(int from, int to) {
    getLink(from, to).blockCount++;
  }

  /**
   * Delays what {@code from} sends to {@code to}, as behind a message that takes {@code
   * durationMs}.
   */
  public void occupyLink(int from, int to, long durationMs) {
    Link link = getLink(from, to);
    link.busyUntilMicros = simulator.getNowMicros() + 1000 * durationMs;
    link.lastArrivalMicros = Math.max(link.lastArrivalMicros, link.busyUntilMicros);
  }

  public boolean isBlocked(int from, int to) {
    return getLink(from, to).blockCount > 0;
  }

  boolean isLinkOccupied(int from, int to) {
    return simulator.getNowMicros() < getLink(from, to).busyUntilMicros;
  }

  /** The notice arrives without delay, on each link that is not blocked. */
  void sendLongTurnNotice(int from) {
    for (int to : processes.keySet()) {
      Link link = getLink(from, to);
      if (to != from && link.blockCount == 0) {
        link.noticeExpiryMicros = simulator.getNowMicros() + LongTurnMonitor.NOTICE_TTL_MS * 1000;
      }
    }
  }

  boolean hasLongTurnNotice(int from, int to) {
    return simulator.getNowMicros() < getLink(from, to).noticeExpiryMicros;
  }

  public void unblockLink(int from, int to) {
    Link link = getLink(from, to);
    link.blockCount = Math.max(0, link.blockCount - 1);
  }

  /** Blocks both directions between the two sets of servers. */
  public void partitionServers(Collection<Integer> left, Collection<Integer> right) {
    for (int first : left) {
      for (int second : right) {
        blockLink(first, second);
        blockLink(second, first);
      }
    }
  }

  /** Blocks both directions between {@code serverId} and every other server started so far. */
  public void isolateServer(int serverId) {
    partitionServers(List.of(serverId), processes.keySet());
  }

  public void healPartitions() {
    links.values().forEach(link -> link.blockCount = 0);
  }

  /**
   * Shows {@code filter} every message, local ones included, after the sender's turn, and drops
   * those for which it returns false. A filter may crash or pause servers, or keep a message for
   * {@link #deliverMessage}.
   *
   * @return a task that removes the filter
   */
  public Runnable addFilter(Predicate<Envelope> filter) {
    filters = new ArrayList<>(filters);
    filters.add(filter);
    return () -> {
      filters = new ArrayList<>(filters);
      filters.remove(filter);
    };
  }

  /** Returns a list that collects the future messages that match {@code selector}. */
  public List<Envelope> recordMessages(Predicate<Envelope> selector) {
    List<Envelope> recorded = new ArrayList<>();
    addFilter(envelope -> !selector.test(envelope) || recorded.add(envelope));
    return recorded;
  }

  /** Moves matching messages into {@code withheld} until the returned task runs. */
  public Runnable withholdMessages(List<Envelope> withheld, Predicate<Envelope> selector) {
    return addFilter(envelope -> !(selector.test(envelope) && withheld.add(envelope)));
  }

  /** Hands a message to its receiver now, regardless of filters and partitions. */
  public void deliverMessage(Envelope envelope) {
    SimProcess routed = getLink(envelope.from(), envelope.to()).receiver;
    SimProcess receiver =
        routed != null && routed.isRunning() ? routed : processes.get(envelope.to());
    if (receiver != null) {
      receiver
          .getLoop(envelope.message().getRoutingKey() % receiver.getLoops().size())
          .receiveMessage(envelope);
    }
  }

  void sendMessage(Envelope envelope) {
    for (Predicate<Envelope> filter : filters) {
      if (!filter.test(envelope)) {
        return;
      }
    }
    if (envelope.from() == envelope.to()) {
      deliverMessage(envelope);
      return;
    }
    checkFrameLimit(envelope.message());
    Envelope sent =
        ++remoteMessageCount % CODEC_SAMPLE_INTERVAL != 0
            ? envelope
            : new Envelope(
                envelope.from(),
                envelope.to(),
                CODEC.decode(CODEC.encode(envelope.message())),
                envelope.epochId());
    Link link = getLink(sent.from(), sent.to());
    if (link.blockCount > 0 || simulator.drawBoolean(conditions.lossProbability())) {
      simulator.traceEvent(() -> "drop " + sent);
      return;
    }
    long delayMicros =
        conditions.delayMicros() + simulator.getRandom().nextLong(conditions.jitterMicros() + 1);
    if (simulator.drawBoolean(conditions.duplicateProbability())) {
      simulator.scheduleMicros(delayMicros + drawLateMicros(), () -> deliverMessage(sent));
    }
    if (simulator.drawBoolean(conditions.lateProbability())) {
      delayMicros += drawLateMicros();
    } else {
      link.lastArrivalMicros =
          Math.max(link.lastArrivalMicros, simulator.getNowMicros() + delayMicros);
      delayMicros = link.lastArrivalMicros - simulator.getNowMicros();
    }
    simulator.scheduleMicros(delayMicros, () -> deliverMessage(sent));
  }

  /** A real receiver would close the connection at each attempt. */
  private static void checkFrameLimit(PeerMessage message) {
    if (Costs.estimateMessage(message) > Limits.MAX_FRAME_BYTES / 2) {
      int length = CODEC.encode(message).length;
      if (length > Limits.MAX_FRAME_BYTES) {
        throw new AssertionError(
            Limits.describeExcess(
                message.getClass().getSimpleName() + " length", length, Limits.MAX_FRAME_BYTES));
      }
    }
  }

  /** Draws log-uniformly, so that short and long reorderings are both common. */
  private long drawLateMicros() {
    return (long)
        (1000 * (Math.pow(conditions.maxLateMs() + 1.0, simulator.getRandom().nextDouble()) - 1));
  }

  private Link getLink(int from, int to) {
    return links.computeIfAbsent(((long) from << 32) | to, unused -> new Link());
  }
}
