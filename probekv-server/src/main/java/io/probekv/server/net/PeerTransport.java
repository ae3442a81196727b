package io.probekv.server.net;

import io.netty.channel.Channel;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.wire.Handshake;
import io.probekv.server.loop.ServerLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One loop's links to the other servers, created on demand. */
public final class PeerTransport {
  private static final long ACKNOWLEDGEMENT_MODE_PERIOD_MS = 50;

  private final ServerLoop loop;
  private final NetworkSettings settings;
  private final Supplier<ClusterMap> clusterMap;
  private final MessageCounters counters;
  private final RelayRouter relays;
  private final Int2ObjectOpenHashMap<PeerLink> linksByServerId = new Int2ObjectOpenHashMap<>();

  public PeerTransport(ServerLoop loop, NetworkSettings settings, Supplier<ClusterMap> clusterMap) {
    this.loop = loop;
    this.settings = settings;
    this.clusterMap = clusterMap;
    this.counters = new MessageCounters(loop);
    relays = new RelayRouter(loop, this::findZone, this::sendOnLink, loop::deliverMessage);
    loop.schedule(ACKNOWLEDGEMENT_MODE_PERIOD_MS, this::delayAcknowledgements);
  }

  /** Sends {@code message} at the end of the turn, or drops it if the peer is unreachable. */
  public void sendMessage(int serverId, PeerMessage message) {
    if (serverId > 0) {
      counters.countMessage(message);
      relays.sendMessage(serverId, message);
    }
  }

  /** Returns whether a link that was used before has failed to connect again. */
  public boolean checkUnreachable(int serverId) {
    PeerLink link = linksByServerId.get(serverId);
    return link != null && link.checkDisconnected();
  }

  /** Describes the refusal of this protocol version by {@code serverId}, or returns null. */
  public @Nullable String findVersionMismatch(int serverId) {
    PeerLink link = linksByServerId.get(serverId);
    return link == null ? null : link.findVersionMismatch();
  }

  public List<InspectReply.MessageCount> getMessageCounts() {
    return counters.getCounts();
  }

  /** Starts to use an accepted connection in both directions. */
  void acceptConnection(Channel channel, Handshake.Peer handshake) {
    getLink(handshake.serverId()).attachChannel(channel, handshake.zone(), handshake.serverId());
  }

  private void sendOnLink(int serverId, PeerMessage message) {
    PeerLink link = getLink(serverId);
    boolean isBroken = settings.blockedPeers().isBlocked(serverId) || link.checkUnreachable();
    boolean needsThirdServer =
        RelayRouter.isRelayable(message)
            && !(message instanceof RelayedMessage)
            && (isBroken || link.checkSilent(message));
    if (!(needsThirdServer && trySendThroughThirdServer(serverId, message)) && !isBroken) {
      link.sendMessage(message);
    }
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
      PeerLink link = linksByServerId.get(serverId);
      if (link != null
          && link.isOpen()
          && !settings.blockedPeers().isBlocked(serverId)
          && !link.checkSilent(message)) {
        link.sendMessage(relays.wrapMessage(targetId, message));
        return true;
      }
    }
    return false;
  }

  private String findZone(int serverId) {
    ServerInfo server = clusterMap.get().findServer(serverId);
    return server == null ? "" : server.zone();
  }

  private void delayAcknowledgements() {
    loop.schedule(ACKNOWLEDGEMENT_MODE_PERIOD_MS, this::delayAcknowledgements);
    // The kernel changes the mode when its 40 ms timer for an acknowledgement expires.
    long minInputMs = loop.getMonotonicMs() - 3 * ACKNOWLEDGEMENT_MODE_PERIOD_MS;
    linksByServerId.values().forEach(link -> link.delayAcknowledgements(minInputMs));
  }

  private PeerLink getLink(int serverId) {
    PeerLink link = linksByServerId.get(serverId);
    if (link == null) {
      link = new PeerLink(loop, settings, serverId, clusterMap, relays::receiveMessage);
      linksByServerId.put(serverId, link);
    }
    return link;
  }
}
