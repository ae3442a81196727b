package io.probekv.server.net;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the servers through which a loop with very many senders receives its commit traffic. */
final class RelaySelector {
  /** With fewer senders, direct frames batch well enough. */
  private static final int MIN_SENDER_COUNT = 24;

  // Relays add latency and packets, so a loop that keeps up uses them only at a higher rate.
  private static final int START_MESSAGES_PER_SECOND = 5400;
  private static final int STOP_MESSAGES_PER_SECOND = 4800;
  private static final int SATURATED_MESSAGES_PER_SECOND = 2400;

  private static final double SATURATED_UTILIZATION = 0.85;

  /** Relays end the saturation, so the direct path is tried again only after this long. */
  private static final long SATURATION_HOLD_MS = 60_000;

  private static final int MESSAGES_PER_SECOND_PER_RELAY = 2000;
  private static final int MESSAGES_PER_PREPARE = 2;
  private static final int MAX_RELAYS_PER_ZONE = 5;

  /** A relay forwards many frames in this time, so one that forwards none has failed. */
  private static final long RELAY_TIMEOUT_MS = 300;

  /** Unless this many messages arrived otherwise meanwhile, it is this server that has stalled. */
  private static final long RELAY_TIMEOUT_MESSAGES = 600;

  private static final long PATH_LIFETIME_MS = 1500;
  private static final long SENDER_TIMEOUT_MS = 10_000;
  private static final long FAILED_RELAY_PAUSE_MS = 10_000;

  private static final class Peer {
    final int id;
    final String zone;
    long lastMessageMs;
    long lastForwardMs;
    long receivedCountAtLastForward;
    int lastHopId;
    long eligibleFromMs;
    long sentCount;
    @Nullable Peer relay;

    Peer(int id, String zone) {
      this.id = id;
      this.zone = zone;
    }
  }

  private final IntFunction<String> zoneLookup;
  private final Int2ObjectOpenHashMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final RandomGenerator random;
  private long receivedCount;
  private long totalReceivedCount;
  private double messagesPerSecond;
  private double utilization;
  private long saturatedUntilMs;
  private boolean active;

  RelaySelector(IntFunction<String> zoneLookup, RandomGenerator random) {
    this.random = random;
    this.zoneLookup = zoneLookup;
  }

  void countCommitMessage() {
    receivedCount++;
    totalReceivedCount++;
  }

  void recordReceived(int senderId, int lastHopId, long nowMs) {
    Peer sender = getPeer(senderId);
    sender.lastMessageMs = nowMs;
    sender.lastHopId = lastHopId;
    if (lastHopId != senderId) {
      recordForward(getPeer(lastHopId), nowMs);
    }
  }

  void recordSent(
      int targetId) { // Only the excess over what this loop sends counts: relays cannot help when
    // all servers are equally busy.
    receivedCount -= MESSAGES_PER_PREPARE;
    getPeer(targetId).sentCount++;
  }

  /**
   * Returns the relay of {@code peerId} if its last message has just proved that path, and
   * otherwise {@code peerId}.
   */
  int getReplyHopId(int peerId, long nowMs) {
    Peer peer = active ? peers.get(peerId) : null;
    boolean isRelayed =
        peer != null
            && peer.relay != null
            && peer.lastHopId == peer.relay.id
            && nowMs - peer.lastMessageMs < PATH_LIFETIME_MS;
    return isRelayed ? Objects.requireNonNull(peer).lastHopId : peerId;
  }

  private void recordForward(Peer relay, long nowMs) {
    relay.lastForwardMs = nowMs;
    relay.receivedCountAtLastForward = totalReceivedCount;
  }

  /** Returns the relay assigned to {@code peerId}, or 0 if it sends directly. */
  int getRelayId(int peerId) {
    Peer peer = active ? peers.get(peerId) : null;
    return peer == null || peer.relay == null || peer.relay == peer ? 0 : peer.relay.id;
  }

  /** Takes the share of one tick that the loop was busy. */
  void recordUtilization(double sample, long nowMs) {
    utilization += (Math.min(1, sample) - utilization) / 10;
    if (utilization >= SATURATED_UTILIZATION) {
      saturatedUntilMs = nowMs + SATURATION_HOLD_MS;
    }
  }

  private int getThreshold(long nowMs) {
    if (nowMs < saturatedUntilMs) {
      return SATURATED_MESSAGES_PER_SECOND;
    }
    return active ? STOP_MESSAGES_PER_SECOND : START_MESSAGES_PER_SECOND;
  }

  boolean isActive() {
    return active;
  }

  int[] listPeerIds() {
    return active ? peers.keySet().toIntArray() : new int[0];
  }

  /**
   * Revises the assignments, {@code elapsedMs} after the last call. Returns whether the set of
   * relays changed.
   */
  boolean updateRelays(long nowMs, long elapsedMs) {
    double change = receivedCount * 1000.0 / elapsedMs - messagesPerSecond;
    // The estimate falls slowly, so that the relays are still there when traffic resumes after a
    // stall.
    messagesPerSecond += change / (change > 0 ? 10 : 100);
    receivedCount = 0;
    boolean wasActive = active;
    active = messagesPerSecond >= getThreshold(nowMs);
    if (!active) {
      return false;
    }
    Map<String, List<Peer>> sendersByZone = new TreeMap<>();
    for (Peer peer : peers.values()) {
      boolean isSender = nowMs - peer.lastMessageMs < SENDER_TIMEOUT_MS;
      if (isSender) {
        sendersByZone.computeIfAbsent(peer.zone, unused -> new ArrayList<>()).add(peer);
      }
      if (!isSender || !wasActive) {
        peer.relay = null;
      }
    }
    active = sendersByZone.values().stream().mapToInt(List::size).sum() >= MIN_SENDER_COUNT;
    boolean changed = false;
    for (List<Peer> senders : sendersByZone.values()) {
      int relayCount =
          (int) Math.ceil(messagesPerSecond / sendersByZone.size() / MESSAGES_PER_SECOND_PER_RELAY);
      changed |=
          assignRelays(
              senders,
              Math.min(Math.min(relayCount, MAX_RELAYS_PER_ZONE), senders.size() / 4),
              nowMs);
    }
    return changed;
  }

  /** Relays are in their senders' zone, so they add no hop between zones and fail only with it. */
  private boolean assignRelays(List<Peer> senders, int relayCount, long nowMs) {
    List<Peer> relays = new ArrayList<>();
    for (Peer peer : senders) {
      if (peer.relay == peer
          && (nowMs - peer.lastForwardMs < RELAY_TIMEOUT_MS
              || totalReceivedCount - peer.receivedCountAtLastForward < RELAY_TIMEOUT_MESSAGES)) {
        relays.add(peer);
      } else if (peer.relay == peer) {
        peer.eligibleFromMs = nowMs + FAILED_RELAY_PAUSE_MS;
      }
    }
    int keptCount = relays.size();
    if (keptCount < relayCount) {
      // This loop coordinates payments too, so the peers that it sends few prepares to have no hot
      // key. A random choice among them keeps hot servers from sharing relays.
      List<Peer> candidates =
          new ArrayList<>(
              senders.stream()
                  .filter(peer -> peer.eligibleFromMs <= nowMs && peer.relay != peer)
                  .sorted(Comparator.comparingLong(peer -> peer.sentCount))
                  .limit(senders.size() / 2)
                  .toList());
      while (relays.size() < relayCount && !candidates.isEmpty()) {
        Peer relay = candidates.remove(random.nextInt(candidates.size()));
        recordForward(relay, nowMs);
        relays.add(relay);
      }
    }
    relays.sort(Comparator.comparingInt(relay -> relay.id));
    for (int i = 0; i < senders.size(); i++) {
      senders.get(i).relay = relays.isEmpty() ? null : relays.get(i % relays.size());
    }
    relays.forEach(relay -> relay.relay = relay);
    return relays.size() > keptCount;
  }

  private Peer getPeer(int serverId) {
    Peer peer = peers.get(serverId);
    if (peer == null) {
      peer = new Peer(serverId, zoneLookup.apply(serverId));
      peers.put(serverId, peer);
    }
    return peer;
  }
}
