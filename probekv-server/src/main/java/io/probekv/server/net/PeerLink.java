package io.probekv.server.net;

import io.netty.channel.Channel;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.DropPolicy;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.Handshake;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.TurnLoop;
import io.probekv.transport.FrameDecoder;
import io.probekv.transport.FrameWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's path to one peer. It sends on the newest connection, whichever side opened it: TCP
 * acknowledgements then travel with replies, and a restarted peer replaces its dead connection at
 * once.
 *
 * <p>Other loops may call {@link #isOpen}, {@link #isUnresponsive}, {@link
 * #isReceivingSlowMessage}, {@link #hasDialFailed} and {@link #findVersionMismatch}.
 */
final class PeerLink {
  private static final long REDIAL_DELAY_MS = 100;
  private static final long SIMULTANEOUS_DIAL_MS = 500;
  private final ServerLoop loop;
  private final NetworkSettings settings;
  private final int peerId;
  private final TurnLoop.MessageHandler receiver;
  private final Supplier<ClusterMap> clusterMap;
  private final List<PeerMessage> waitingMessages = new ArrayList<>();
  private final List<PeerConnection> openConnections = new ArrayList<>();
  private volatile @Nullable PeerConnection connection;
  private final LinkMonitor monitor = new LinkMonitor();
  private final MemoryCharge waitingCharge;
  private int connectionDialerId;
  private long connectedAtMs;
  private boolean isDialing;
  private volatile boolean hasDialFailed;
  private long nextDialMs;
  private long waitingEpochId;

  /**
   * The mismatch of the connection that the current one replaced, until the current one delivers a
   * message.
   */
  private volatile @Nullable String previousVersionMismatch;

  PeerLink(
      ServerLoop loop,
      NetworkSettings settings,
      int peerId,
      Supplier<ClusterMap> clusterMap,
      TurnLoop.MessageHandler receiver) {
    this.receiver = receiver;
    this.loop = loop;
    this.settings = settings;
    this.peerId = peerId;
    this.clusterMap = clusterMap;
    waitingCharge = new MemoryCharge(loop.getMemory());
  }

  void sendMessage(PeerMessage message) {
    if (message instanceof RaftMessage.Fenced) {
      // If two processes have the peer's id, the replaced one is on an older connection.
      openConnections.stream()
          .filter(other -> !other.equals(connection))
          .forEach(other -> other.sendMessage(message));
    }
    if (connection != null && connection.isOpen()) {
      connection.sendMessage(message);
      return;
    }
    dropMessagesOfEarlierEpoch();
    if (!DropPolicy.shouldDrop(message, waitingCharge.getBytes(), loop.getMemory())) {
      waitingMessages.add(message);
      waitingCharge.addBytes(Costs.estimateMessage(message));
    }
    startDialing();
  }

  /** Returns whether the last attempt to connect failed, and if so starts another. */
  boolean checkUnreachable() {
    if (hasDialFailed) {
      startDialing();
    }
    return hasDialFailed;
  }

  /**
   * Returns whether the open connection has stopped answering, after sending any ping that {@code
   * message} calls for.
   */
  boolean checkUnresponsive(PeerMessage message) {
    long nowMs = loop.getMonotonicMs();
    if (isOpen() && monitor.tryStartPing(message, nowMs)) {
      sendMessage(new LinkPing(false));
    }
    if (connection != null) {
      connection.closeIfUnacknowledged(monitor.getUnansweredMs(nowMs));
    }
    if (monitor.isUnresponsive(nowMs) && !isOpen()) {
      startDialing();
    }
    return monitor.isUnresponsive(nowMs - loop.getTimeoutExtensionMs());
  }

  private void receiveMessage(int senderId, PeerMessage message) {
    monitor.recordInput(loop.getMonotonicMs());
    if (previousVersionMismatch != null) {
      previousVersionMismatch = null;
    }
    if (message instanceof LinkPing) {
      monitor.recordReply();
    } else {
      receiver.handleMessage(senderId, message);
    }
  }

  /** Loops of the peer that have dialed separately each read their own connection. */
  void sendLongTurnNotice() {
    // A failed write closes its connection, which removes it from the list.
    List.copyOf(openConnections).forEach(PeerConnection::sendLongTurnNotice);
  }

  boolean hasDialFailed() {
    return hasDialFailed;
  }

  boolean isUnresponsive(long nowMs) {
    return monitor.isUnresponsive(nowMs);
  }

  boolean isReceivingSlowMessage(long nowMs) {
    return monitor.isReceivingSlowMessage(nowMs);
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  /**
   * Describes the peer's refusal of this protocol version, or returns null. A redial does not hide
   * it.
   */
  @Nullable String findVersionMismatch() {
    if (connection == null || hasDialFailed) {
      return null;
    }
    String mismatch = connection.getVersionMismatch();
    return mismatch != null ? mismatch : previousVersionMismatch;
  }

  void startDialing() {
    if (!isDialing) {
      isDialing = true;
      loop.schedule(Math.max(0, nextDialMs - loop.getMonotonicMs()), this::dialPeer);
    }
  }

  void delayAcknowledgements(long minInputMs) {
    if (monitor.getLastInputMs() >= minInputMs && connection != null && connection.isOpen()) {
      connection.delayAcknowledgements();
    }
  }

  void attachChannel(Channel channel, String peerZone, int dialerId) {
    PeerConnection attached =
        new PeerConnection(
            loop,
            channel,
            peerId,
            peerZone.equals(settings.zone()) ? 0 : settings.zoneDelayNanos(),
            this::receiveMessage,
            () -> monitor.recordLongTurnNotice(loop.readMonotonicMicros() / 1000));
    monitor.recordReply();
    channel.pipeline().get(FrameDecoder.class).reuseBuffer();
    channel
        .pipeline()
        .addLast(new SlowFrameDetector(loop::getMonotonicMs, monitor::recordSlowRead), attached);
    openConnections.add(attached);
    channel.closeFuture().addListener(closed -> openConnections.remove(attached));
    // Two servers that dial at once must choose the same connection.
    if (!isOpen()
        || dialerId <= connectionDialerId
        || loop.getMonotonicMs() - connectedAtMs >= SIMULTANEOUS_DIAL_MS) {
      previousVersionMismatch = connection == null ? null : connection.getVersionMismatch();
      connection = attached;
      connectionDialerId = dialerId;
      connectedAtMs = loop.getMonotonicMs();
    }
    hasDialFailed = false;
    dropMessagesOfEarlierEpoch();
    waitingMessages.forEach(attached::sendMessage);
    clearWaitingMessages();
  }

  private void dropMessagesOfEarlierEpoch() {
    if (waitingEpochId != loop.getEpochId()) {
      waitingEpochId = loop.getEpochId();
      clearWaitingMessages();
    }
  }

  private void clearWaitingMessages() {
    waitingMessages.clear();
    waitingCharge.setBytes(0);
  }

  private void dialPeer() {
    nextDialMs = loop.getMonotonicMs() + REDIAL_DELAY_MS;
    ServerInfo peer = clusterMap.get().findServer(peerId);
    if (peer == null || isOpen()) {
      endDialing();
      return;
    }
    new PeerDialer(loop, settings, channel -> startConnection(channel, peer), this::endDialing)
        .dialAddress(peer.address());
  }

  private void startConnection(Channel channel, ServerInfo peer) {
    FrameWriter writer = new FrameWriter(channel);
    Handshake.write(
        writer.beginMessage(),
        new Handshake.Peer(
            clusterMap.get().clusterId(),
            loop.getServerId(),
            loop.getLoopIndex(),
            settings.zone(),
            peerId,
            settings.address()));
    writer.flush();
    // If the peer has reset the connection, the failed write has closed the channel.
    if (channel.isActive()) {
      attachChannel(channel, peer.zone(), loop.getServerId());
    }
    endDialing();
  }

  private void endDialing() {
    hasDialFailed = !isOpen();
    isDialing = false;
    clearWaitingMessages();
  }
}
