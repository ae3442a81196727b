package io.probekv.core.node;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a wall clock that is ahead of the other servers' out of this loop's hybrid clocks. Those
 * never go back and follow each other, so one such reading would expire keys on every server, and
 * then stop expiry until real time caught up. See journal/wall-clock.md.
 *
 * <p>At start, and after a step forward, another server must confirm the wall clock. Until one
 * does, the time advances with the monotonic clock from the last confirmed or reported time.
 */
final class WallClockGuard {
  private static final Logger LOG = LoggerFactory.getLogger(WallClockGuard.class);

  private static final long TICK_MS = 100;
  private static final long RECHECK_PERIOD_MS = 1000;
  private static final int PEERS_PER_QUERY = 2;
  private static final int MAX_DEFERRED_MESSAGES = 1024;

  private static final long NO_OFFSET = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final ShardRouter router;
  private final long maxLeadMs;
  private final Counter rejectionCounter;
  private final Interval queryInterval = new Interval(TICK_MS / 2);
  private final Interval recheckInterval = new Interval(RECHECK_PERIOD_MS);
  private final Interval warningInterval = new Interval(60_000);
  private final ArrayDeque<Runnable> deferredDeliveries = new ArrayDeque<>();

  /** Identifies the replies to this process. */
  private final long nonce;

  private int nextPeerIndex;

  // An offset is a Unix time less the monotonic time.
  private long trustedOffsetMicros = NO_OFFSET;
  private long lastCheckedOffsetMicros = NO_OFFSET;

  WallClockGuard(Loop loop, ShardRouter router, long maxLeadMs) {
    this.loop = loop;
    this.router = router;
    this.maxLeadMs = maxLeadMs;
    this.nonce = loop.getRandom().nextLong();
    this.rejectionCounter = loop.getMeters().counter("probekv.clock.rejections");
  }

  void start() {

    nextPeerIndex = loop.getServerId();
    tick();
  }

  /** Returns the Unix time, or a negative number before any server has replied. */
  long getTimeMicros() {
    return leadsOffset(trustedOffsetMicros)
        ? loop.getMonotonicMicros() + trustedOffsetMicros
        : loop.getWallClockMicros();
  }

  /**
   * Returns whether no server has replied since the start or a step. The wall clock may then be
   * right, as after a suspension, and a key that is written at the earlier time would expire early.
   */
  boolean isCheckPending() {
    return leadsOffset(trustedOffsetMicros) && leadsOffset(lastCheckedOffsetMicros);
  }

  /**
   * Runs {@code delivery} once the pending check ends. Beyond the queue's bound, its message is
   * lost.
   */
  void deferDelivery(Runnable delivery) {
    if (deferredDeliveries.size() < MAX_DEFERRED_MESSAGES) {
      deferredDeliveries.add(delivery);
    }
    checkClock();
  }

  /** Returns whether {@code message} was a query or its reply. */
  boolean tryHandleMessage(int senderId, PeerMessage message) {
    if (message instanceof PlacementMessage.ClockQuery query) {
      loop.send(senderId, new PlacementMessage.ClockReply(query, loop.getWallClockMicros()));
      return true;
    }
    if (message instanceof PlacementMessage.ClockReply reply) {
      handleReply(senderId, reply);
      return true;
    }
    return false;
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    checkClock();
  }

  private void checkClock() {
    // A clock that was corrected must be checked again if it returns to the rejected time.
    lastCheckedOffsetMicros = Math.min(lastCheckedOffsetMicros, getWallOffsetMicros());
    if (leadsOffset(trustedOffsetMicros)
        && (isCheckPending() ? queryInterval : recheckInterval).tryStart(loop.getMonotonicMs())) {
      sendQueries();
    }
    while (!deferredDeliveries.isEmpty() && !isCheckPending()) {
      deferredDeliveries.remove().run();
    }
  }

  private void sendQueries() {
    List<Integer> peers = listPeers();
    if (peers.isEmpty()) {
      trustedOffsetMicros = getWallOffsetMicros();
    }

    for (int i = 0; i < Math.min(PEERS_PER_QUERY, peers.size()); i++) {
      nextPeerIndex = (nextPeerIndex + 1) % peers.size();
      loop.send(
          peers.get(nextPeerIndex),
          new PlacementMessage.ClockQuery(loop.getLoopIndex(), nonce, loop.getMonotonicMicros()));
    }
  }

  private void handleReply(int senderId, PlacementMessage.ClockReply reply) {
    if (reply.query().nonce() != nonce) {
      return;
    }
    long maxReplyAgeMicros = loop.getMonotonicMicros() - reply.query().sentAtMicros();
    long leadMs = (loop.getWallClockMicros() - reply.wallClockMicros() - maxReplyAgeMicros) / 1000;
    if (leadMs <= maxLeadMs) {
      trustedOffsetMicros = Math.max(trustedOffsetMicros, getWallOffsetMicros());
    } else if (leadsOffset(trustedOffsetMicros)) {
      trustedOffsetMicros =
          Math.max(trustedOffsetMicros, reply.wallClockMicros() - loop.getMonotonicMicros());
      rejectionCounter.increment();
      if (loop.getLoopIndex() == 0 && warningInterval.tryStart(loop.getMonotonicMs())) {
        LOG.warn(
            "The wall clock is {} ms ahead of server {}, and is ignored until a server confirms it",
            leadMs,
            senderId);
      }
    }
    lastCheckedOffsetMicros = getWallOffsetMicros();
    checkClock();
  }

  /**
   * Returns the servers that may confirm the clock. A zone may share a faulty time source, so they
   * are in other zones if every quorum needs one of those anyway. A server that is a quorum by
   * itself needs none.
   */
  private List<Integer> listPeers() {
    ClusterMap map = router.getClusterMap();
    int ownId = loop.getServerId();
    List<ShardInfo> ownGroups =
        map.listGroups().stream().filter(group -> group.hasMember(ownId)).toList();
    if (ownGroups.stream().anyMatch(group -> group.replicas().equals(List.of(ownId)))) {
      return List.of();
    }
    boolean spansZones =
        map.listGroups().stream()
            .allMatch(
                group ->
                    group.replicas().stream().map(id -> findZone(map, id)).distinct().count()
                        >= ClusterMap.REPLICATION_FACTOR);
    String ownZone = findZone(map, ownId);
    // Asking only these opens no further connections in a large cluster.
    List<Integer> serverIds =
        ownGroups.isEmpty()
            ? map.placementReplicas()
            : ownGroups.stream().flatMap(group -> group.replicas().stream()).distinct().toList();
    return serverIds.stream()
        .filter(id -> id != ownId && !(spansZones && findZone(map, id).equals(ownZone)))
        .toList();
  }

  private static String findZone(ClusterMap map, int serverId) {
    ServerInfo server = map.findServer(serverId);
    return server == null ? "" : server.zone();
  }

  private boolean leadsOffset(long offsetMicros) {
    return (getWallOffsetMicros() - offsetMicros) / 1000 > maxLeadMs;
  }

  private long getWallOffsetMicros() {
    return loop.getWallClockMicros() - loop.getMonotonicMicros();
  }
}
