package io.probekv.server.net;

import io.micrometer.core.instrument.Counter;
import io.netty.channel.Channel;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.wire.Handshake;
import io.probekv.server.loop.ServerLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's links to the other servers, created on demand.
 *
 * <p>In a large cluster, all loops of two servers share one connection, so that their messages and
 * TCP acknowledgements share packets. In a small one, each loop has its own, which saves a hand-off
 * between threads and lets all loops share the work.
 */
public final class PeerTransport {
  private static final long PACKET_SETTINGS_PERIOD_MS = 50;
  private static final int MAX_SMALL_CLUSTER_SERVERS = 6;

  private final ServerLoop loop;
  private final NetworkSettings settings;
  private final PeerDirectory directory;
  private final Supplier<ClusterMap> clusterMap;
  private final MessageCounters counters;
  private final Counter relayedMessages;
  private final Int2ObjectOpenHashMap<PeerLink> linksByServerId = new Int2ObjectOpenHashMap<>();

  public PeerTransport(ServerLoop loop, NetworkSettings settings, Supplier<ClusterMap> clusterMap) {
    this.loop = loop;
    this.settings = settings;
    this.directory = settings.directory();
    this.clusterMap = clusterMap;
    this.counters = new MessageCounters(loop);
    relayedMessages = loop.getMeters().counter("probekv.messages.relayed");
    loop.schedule(PACKET_SETTINGS_PERIOD_MS, this::refreshPacketSettings);
  }

  /** Sends {@code message} soon, or drops it if the peer is unreachable. */
  public void sendMessage(int serverId, PeerMessage message) {
    if (serverId <= 0) {
      return;
    }
    int linkLoopIndex = getLinkLoopIndex(serverId);
    if (linkLoopIndex != loop.getLoopIndex()) {
      loop.sendFromLoop(linkLoopIndex, serverId, message);
    } else {
      sendOnLink(serverId, message);
    }
  }

  /** Returns whether a link that was used before has failed to connect again. */
  public boolean checkUnreachable(int serverId) {
    int linkLoopIndex = getLinkLoopIndex(serverId);
    PeerLink link = findLink(serverId);
    if (link != null && !link.isOpen()) {
      loop.runOnLoop(linkLoopIndex, link::startDialing);
    }
    return link != null && link.hasDialFailed();
  }

  public boolean isReceivingSlowMessage(int serverId) {
    PeerLink link = findLink(serverId);
    return link != null && link.isReceivingSlowMessage(loop.getMonotonicMs());
  }

  public void sendLongTurnNotices() {
    linksByServerId.forEach(
        (serverId, link) -> {
          if (!settings.blockedPeers().isBlocked(serverId)) {
            link.sendLongTurnNotice();
          }
        });
  }

  /** Describes the refusal of this protocol version by {@code serverId}, or returns null. */
  public @Nullable String findVersionMismatch(int serverId) {
    PeerLink link = findLink(serverId);
    return link == null ? null : link.findVersionMismatch();
  }

  public List<InspectReply.MessageCount> getMessageCounts() {
    return counters.getCounts();
  }

  /** Starts to use an accepted connection in both directions. */
  void acceptConnection(Channel channel, Handshake.Peer handshake) {
    getLink(handshake.serverId()).attachChannel(channel, handshake.zone(), handshake.serverId());
  }

  /** Returns whether connections join processes instead of loops. Any thread may call it. */
  boolean isClusterLarge() {
    return clusterMap.get().servers().size() > MAX_SMALL_CLUSTER_SERVERS;
  }

  private int getLinkLoopIndex(int serverId) {
    return isClusterLarge()
        ? (loop.getServerId() + serverId) % loop.getLoopCount()
        : loop.getLoopIndex();
  }

  /** Returns the link that this loop's messages take, which may belong to another loop. */
  private @Nullable PeerLink findLink(int serverId) {
    return directory.findLink(getLinkLoopIndex(serverId), serverId);
  }

  private void sendOnLink(int serverId, PeerMessage message) {
    counters.countMessage(message);
    PeerLink link = getLink(serverId);
    boolean isBroken = settings.blockedPeers().isBlocked(serverId) || link.checkUnreachable();
    boolean isUnresponsive = !isBroken && link.checkUnresponsive(message);
    // A silent peer may be only congested. If it is cut off, its connection soon breaks.
    boolean needsThirdServer =
        (isBroken
                || (isUnresponsive
                    && !loop.getRepairBudget().isExhausted(loop.getMonotonicMicros())))
            && isRelayable(message);
    if (!(needsThirdServer && trySendThroughThirdServer(serverId, message)) && !isBroken) {
      link.sendMessage(message);
    }
  }

  /** Elections, clocks and epochs never depend on a third server, and no message takes two. */
  private static boolean isRelayable(PeerMessage message) {
    return !(message instanceof RaftMessage
        || message instanceof PlacementMessage.ClockReading
        || message instanceof EpochMessage
        || message instanceof RelayedMessage);
  }

  /**
   * Without this, one broken link between two shard leaders could leave a transaction in doubt for
   * good.
   */
  private boolean trySendThroughThirdServer(int targetId, PeerMessage message) {
    List<ServerInfo> servers = clusterMap.get().servers();
    int offset = loop.getRandom().nextInt(servers.size());
    for (int i = 0; i < servers.size(); i++) {
      int serverId = servers.get((offset + i) % servers.size()).id();
      PeerLink link =
          serverId == targetId || serverId == loop.getServerId() ? null : findLink(serverId);
      if (link != null
          && link.isOpen()
          && !settings.blockedPeers().isBlocked(serverId)
          && !link.isUnresponsive(loop.getMonotonicMs())) {
        byte[] payload = PeerConnection.CODEC.encode(message);
        loop.send(serverId, new RelayedMessage(loop.getServerId(), targetId, payload));
        return true;
      }
    }
    return false;
  }

  private void receiveMessage(int peerId, PeerMessage message) {
    if (!(message instanceof RelayedMessage relayed)) {
      loop.deliverMessage(peerId, message);
    } else if (relayed.targetId() == loop.getServerId()) {
      loop.deliverMessage(relayed.sourceId(), PeerConnection.CODEC.decode(relayed.payload()));
    } else {
      relayedMessages.increment();
      sendMessage(relayed.targetId(), relayed);
    }
  }

  private void refreshPacketSettings() {
    loop.schedule(PACKET_SETTINGS_PERIOD_MS, this::refreshPacketSettings);
    if (loop.getLoopIndex() == 0) {
      loop.getPacketPacer().updateGap(clusterMap.get().servers().size(), loop.getMonotonicMicros());
    }
    // The kernel changes the mode when its 40 ms timer for an acknowledgement expires.
    long minInputMs = loop.getMonotonicMs() - 3 * PACKET_SETTINGS_PERIOD_MS;
    linksByServerId.values().forEach(link -> link.delayAcknowledgements(minInputMs));
  }

  private PeerLink getLink(int serverId) {
    PeerLink link = linksByServerId.get(serverId);
    if (link == null) {
      link = new PeerLink(loop, settings, serverId, clusterMap, this::receiveMessage);
      directory.addLink(loop.getLoopIndex(), serverId, link);
      linksByServerId.put(serverId, link);
    }
    return link;
  }
}
