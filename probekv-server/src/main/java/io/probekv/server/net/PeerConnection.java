package io.probekv.server.net;

import io.micrometer.core.instrument.Counter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.probekv.core.flow.DropPolicy;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.TurnLoop;
import io.probekv.transport.FrameWriter;
import java.util.ArrayList;
import java.util.List;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * An established connection between two servers, which carries peer messages in both directions.
 * Each direction starts in cluster epoch 0, and a {@code SenderEpoch} precedes those of another.
 */
final class PeerConnection extends ChannelInboundHandlerAdapter {
  static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /** Above the high mark of unsent bytes, bulk messages wait in the {@link BulkBacklog}. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  /**
   * Data unacknowledged for this long ends the connection. Otherwise TCP's exponential backoff
   * would keep it silent long after a partition has healed.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MS = 3000;

  /** Outcome collection waits this long for another packet. Two such waits fit in its timeout. */
  private static final long BACKGROUND_DELAY_MICROS = 400_000;

  private static final ChannelOption<Boolean> PORTABLE_QUICKACK =
      NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

  private static final int KEEPALIVE_IDLE_SECONDS = 120;

  private final ServerLoop loop;
  private final Channel channel;
  private final int peerId;
  private final TurnLoop.MessageHandler receiver;
  private final Runnable onLongTurnNotice;
  private final long delayNanos;
  private final FrameWriter writer;
  private final Counter droppedMessages;
  private final FlushScheduler flusher;
  private List<PeerMessage> pendingMessages = new ArrayList<>();
  private final BulkBacklog backlog = new BulkBacklog();
  private final MemoryCharge charge;
  private final boolean hasKernelTimeout;
  private boolean hasReadFrame;
  private long sentEpochId;
  private long receivedEpochId;
  private volatile @Nullable String versionMismatch;

  PeerConnection(
      ServerLoop loop,
      Channel channel,
      int peerId,
      long delayNanos,
      TurnLoop.MessageHandler receiver,
      Runnable onLongTurnNotice) {
    this.receiver = receiver;
    this.onLongTurnNotice = onLongTurnNotice;
    this.loop = loop;
    this.channel = channel;
    this.peerId = peerId;
    this.delayNanos = delayNanos;
    writer = new FrameWriter(channel);
    flusher = new FlushScheduler(loop, this::flushMessages);
    charge = new MemoryCharge(loop.getMemory());
    droppedMessages = loop.getMeters().counter("probekv.messages.dropped");
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
    // Nothing can pass the bytes in the kernel's buffer.
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) UNSENT_BYTES.low());
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    hasKernelTimeout =
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS);
  }

  /** Describes the peer's refusal of this protocol version, or returns null if there was none. */
  @Nullable String getVersionMismatch() {
    return versionMismatch;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  /**
   * Lets TCP acknowledgements wait for a reply to carry them. Linux stops doing so whenever one has
   * waited in vain.
   */
  void delayAcknowledgements() {
    if (!channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false)) {
      channel.config().setOption(PORTABLE_QUICKACK, false);
    }
  }

  /** Only the epoll transport can give the kernel a timeout, so the others use their pings. */
  void closeIfUnacknowledged(long unansweredMs) {
    if (!hasKernelTimeout && unansweredMs >= UNACKNOWLEDGED_TIMEOUT_MS && isOpen()) {
      // A reset discards the unsent data, which the kernel would otherwise keep retransmitting.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      ChannelErrors.closeChannel(channel);
    }
  }

  void sendMessage(PeerMessage message) {
    if (sentEpochId != loop.getEpochId()) {
      if (sentEpochId == 0) {
        // It stops a server of an earlier release, which could serve a lost log indefinitely.
        CODEC.write(
            writer.beginMessage(), new PlacementMessage.KnownClusterVersion(ClusterVersions.THIRD));
      }
      // The unwritten messages are from the previous epoch.
      sentEpochId = loop.getEpochId();
      pendingMessages.clear();
      backlog.clear();
      CODEC.write(writer.beginMessage(), new EpochMessage.SenderEpoch(sentEpochId));
    }
    if (loop.isUrgent() && UrgencyMarker.appliesTo(message) && loop.canMarkUrgency()) {
      pendingMessages.add(UrgencyMarker.INSTANCE);
    }
    pendingMessages.add(message);
    if (message instanceof ShardMessage.QueryUnresolved
        || message instanceof ShardMessage.UnresolvedReport) {
      flusher.flushWithin(BACKGROUND_DELAY_MICROS);
    } else if (message instanceof DetectorMessage || message instanceof LinkPing) {
      flusher.flushAtTurnEnd();
    } else {
      flusher.flushAfterGap();
    }
  }

  /** The notice is an empty frame, which earlier releases ignore. */
  void sendLongTurnNotice() {
    if (isOpen()) {
      writer.sendEmptyFrame();
    }
  }

  private void flushMessages() {
    if (delayNanos == 0) {
      writeMessages(pendingMessages);
      pendingMessages.clear();
    } else {
      List<PeerMessage> delayed = pendingMessages;
      pendingMessages = new ArrayList<>();
      long epochId = sentEpochId;
      var unused =
          loop.scheduleNanos(
              delayNanos, () -> writeMessages(epochId == sentEpochId ? delayed : List.of()));
    }
  }

  private void writeMessages(List<PeerMessage> messages) {
    for (PeerMessage message : messages) {
      if (backlog.isEmpty() && channel.isWritable()) {
        CODEC.write(writer.beginMessage(), message);
      } else if (!(message instanceof UrgencyMarker)) {
        writeOrQueueMessage(message);
      }
    }
    while (!backlog.isEmpty() && channel.isWritable()) {
      CODEC.write(writer.beginMessage(), backlog.removeMessage());
    }
    writer.flush();
    chargeUnsentBytes();
  }

  private void writeOrQueueMessage(PeerMessage message) {
    boolean mustWait = backlog.mustWait(message);
    long queuedBytes = mustWait ? backlog.getSizeBytes() : channel.bytesBeforeWritable();
    if (!isOpen() || DropPolicy.shouldDrop(message, queuedBytes, loop.getMemory())) {
      droppedMessages.increment();
    } else if (mustWait) {
      backlog.addMessage(message);
    } else {
      CODEC.write(writer.beginMessage(), message);
    }
  }

  private void chargeUnsentBytes() {
    charge.setBytes(isOpen() ? backlog.getSizeBytes() + channel.bytesBeforeWritable() : 0);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.runAtFlush(() -> writeMessages(List.of()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    backlog.clear();
    chargeUnsentBytes();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    loop.beginTurn();
    WireReader input = (WireReader) frame;
    if (!input.hasRemaining()) {
      onLongTurnNotice.run();
      return;
    }
    String refusal = hasReadFrame ? null : findVersionRefusal(input);
    hasReadFrame = true;
    if (refusal != null) {
      versionMismatch = "server " + peerId + " runs another release and replied: " + refusal;
      ChannelErrors.closeWithWarning(channel, versionMismatch);
      return;
    }
    boolean isMarked = false;
    while (input.hasRemaining()) {
      PeerMessage message = CODEC.read(input);
      if (message instanceof EpochMessage.SenderEpoch sender) {
        receivedEpochId = sender.epochId();
      }
      long senderEpochId = receivedEpochId;
      if (isMarked && UrgencyMarker.appliesTo(message)) {
        loop.runUrgently(() -> receiveMessage(message, senderEpochId));
      } else if (!(message instanceof UrgencyMarker)) {
        receiveMessage(message, senderEpochId);
      }
      isMarked = message instanceof UrgencyMarker;
    }
  }

  private void receiveMessage(PeerMessage message, long senderEpochId) {
    if (!(message instanceof LinkPing ping)) {
      PeerMessage notice = EpochMessage.checkEpochs(message, senderEpochId, loop.getEpochId());
      receiver.handleMessage(peerId, notice == null ? message : notice);
    } else if (ping.isReply()) {
      receiver.handleMessage(peerId, message);
    } else {
      sendMessage(new LinkPing(true));
    }
  }

  /**
   * Returns the reason if {@code frame}, the first from a dialed server, refuses this protocol
   * version, and otherwise null. It consumes nothing.
   */
  private static @Nullable String findVersionRefusal(WireReader frame) {
    WireReader input = frame.duplicate();
    try {
      return input.readVarLong() == Handshake.REFUSAL_REQUEST_ID
              && Reply.CODEC.read(input) instanceof Reply.Failure failure
              && failure.getReason() == FailureReason.UNSUPPORTED_VERSION
          ? failure.message()
          : null;
    } catch (MalformedMessageException notAReply) {
      return null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ChannelErrors.closeAfterError(channel, cause);
  }
}
