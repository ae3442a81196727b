package io.probekv.core.runtime;

import io.probekv.protocol.peer.LivenessProbe;
import io.probekv.protocol.retry.FailureDetector;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * One loop's verdict on whether each other server has failed. Elections, leader searches and the
 * release of a coordinator's locks all follow it at once. Their own timeouts remain for whatever it
 * cannot see: a failure of one group or loop, or of a server that sends little. Safety never
 * depends on it.
 */
public final class PeerMonitor {
  /** A peer is steady if three quarters of the ticks have input, which heartbeats alone are not. */
  public static final FailureDetector.Settings DEFAULT_SETTINGS =
      new FailureDetector.Settings(25, 175, 10_000, 300);

  /** By then every fixed timeout has passed, and a peer without traffic need not be probed. */
  private static final long MAX_SUSPECTED_GAP_MS = 2000;

  private static final long PROBE_INTERVAL_MS = 50;

  private static final class Peer {
    final int serverId;
    final FailureDetector detector;
    long inputAtMs;
    long nextProbeMs;
    int roundTripMs;
    boolean wasUnresponsive;

    Peer(int serverId, FailureDetector detector, long inputAtMs) {
      this.serverId = serverId;
      this.detector = detector;
      this.inputAtMs = inputAtMs;
    }

    boolean isUnresponsive() {
      return detector.isSuspected() && detector.getInputGapMs() < MAX_SUSPECTED_GAP_MS;
    }
  }

  private final Loop loop;
  private final FailureDetector.Settings settings;
  private final Int2ObjectOpenHashMap<Peer> peersById = new Int2ObjectOpenHashMap<>();
  private final List<Peer> peers = new ArrayList<>();
  private int unresponsiveCount;

  /** The peers that have sent a message within the minimum timeout. */
  private int activeCount;

  private boolean hasLearnedPeers;

  public PeerMonitor(Loop loop, FailureDetector.Settings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  /** Takes every message that reaches the loop. */
  public void recordMessage(int senderId) {
    if (senderId == loop.getServerId()) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    Peer peer = peersById.get(senderId);
    if (peer == null) {
      peer = new Peer(senderId, new FailureDetector(settings), nowMs);
      peersById.put(senderId, peer);
      peers.add(peer);
    }
    peer.detector.recordInput(nowMs - peer.inputAtMs);
    peer.inputAtMs = nowMs;
  }

  public void recordRoundTrip(int serverId, int roundTripMs) {
    Peer peer = peersById.get(serverId);
    if (peer != null) {
      peer.roundTripMs = roundTripMs;
    }
  }

  /**
   * Records that {@code serverId} has lost a leadership while it did not answer this loop. That
   * election lends the replicas' verdict to a loop that hears too little from the server.
   */
  public void recordDeposedLeader(int serverId) {
    Peer peer = peersById.get(serverId);
    if (peer != null && hasLearnedPeers && !loop.isReceivingSlowMessage(serverId)) {
      peer.detector.recordSuspicion();
    }
  }

  public void handleProbe(int senderId, LivenessProbe probe) {
    if (!probe.isReply()) {
      loop.send(senderId, new LivenessProbe(probe.loopIndex(), true));
    }
  }

  /** Returns whether {@code serverId} refuses connections, or {@link #isUnresponsive}. */
  public boolean isSuspected(int serverId) {
    return loop.isUnreachable(serverId) || isUnresponsive(serverId);
  }

  /** Returns whether {@code serverId} has sent nothing for its timeout, although it was probed. */
  public boolean isUnresponsive(int serverId) {
    Peer peer = hasUnresponsivePeers() ? peersById.get(serverId) : null;
    return peer != null && peer.isUnresponsive();
  }

  /** Returns false if no server {@link #isUnresponsive}. */
  public boolean hasUnresponsivePeers() {
    return unresponsiveCount > 0;
  }

  /**
   * Returns whether so many peers are silent that this server is probably the one that is cut off.
   */
  public boolean isIsolated() {
    return unresponsiveCount > 2 * activeCount;
  }

  /** Must not be called before every server knows {@link LivenessProbe}. */
  public void tick() {
    long extensionMs = loop.getTimeoutExtensionMs();
    unresponsiveCount = 0;
    activeCount = 0;
    hasLearnedPeers = false;
    for (int i = 0; i < peers.size(); i++) {
      tickPeer(peers.get(i), extensionMs);
    }
  }

  private void tickPeer(Peer peer, long extensionMs) {
    FailureDetector detector = peer.detector;
    boolean isDelayed = detector.needsProbe() && loop.isReceivingSlowMessage(peer.serverId);
    detector.tick(!isDelayed, 2L * peer.roundTripMs + extensionMs);
    unresponsiveCount += peer.isUnresponsive() ? 1 : 0;
    activeCount += detector.getInputGapMs() < settings.minTimeoutMs() ? 1 : 0;
    hasLearnedPeers |= detector.getTimeoutMs() != FailureDetector.NO_TIMEOUT;
    boolean wasUnresponsive = peer.wasUnresponsive;
    peer.wasUnresponsive = peer.isUnresponsive();
    if (peer.isUnresponsive() && !wasUnresponsive) {
      loop.getMeters().counter("probekv.peer.suspicions").increment();
    }
    if (detector.needsProbe()
        && detector.getInputGapMs() < MAX_SUSPECTED_GAP_MS
        && loop.getMonotonicMs() >= peer.nextProbeMs) {
      peer.nextProbeMs = loop.getMonotonicMs() + PROBE_INTERVAL_MS;
      loop.send(peer.serverId, new LivenessProbe(loop.getLoopIndex(), false));
    }
  }
}
