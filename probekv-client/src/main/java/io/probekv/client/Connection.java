package io.probekv.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.probekv.client.transport.Addresses;
import io.probekv.client.transport.FrameDecoder;
import io.probekv.client.transport.FrameWriter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One multiplexed connection, used only on its event loop. Every request gets exactly one callback.
 *
 * <p>A lock wait and a paused server both look like silence, so a silent connection sends pings.
 * Requests are written only after the first ping is answered; until then a failure is definite.
 */
final class Connection {
  static final long TICK_MS = 50;
  private static final long PING_AFTER_MS = 150;

  private static final Request PING = new TxnRequest.Ping();

  private record PendingRequest(Request request, boolean abandonable, Consumer<Reply> callback) {}

  private final EventLoop loop;
  private final String address;
  private final ClientOptions options;
  private final Channel channel;
  private final FrameWriter writer;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private long lastRequestId;

  /** 0 until the server has started and reported it. */
  private int serverLoopCount;

  // Counted in ticks, so that a pause of this process is not attributed to the server.
  private long silentMs;
  private boolean established;
  private boolean responsive;
  private boolean pingPending;
  private boolean flushScheduled;
  private Reply.@Nullable Failure closeCause;

  /**
   * Starts to connect. Unless {@code presumedResponsive}, the server counts as unresponsive until
   * its first reply.
   */
  Connection(
      EventLoop loop,
      String address,
      ClientOptions options,
      Handshake.Client handshake,
      boolean presumedResponsive) {
    this.loop = loop;
    this.address = address;
    this.options = options;
    this.responsive = presumedResponsive;
    InetSocketAddress socketAddress = Addresses.parseAddress(address);
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(new InboundHandler(socketAddress, handshake))
            .connect(socketAddress);
    this.channel = connecting.channel();
    this.writer = new FrameWriter(channel);
    connecting.addListener(
        result -> {
          if (!result.isSuccess()) {
            close(result.cause());
          }
        });
  }

  int getServerLoopCount() {
    return Math.max(1, serverLoopCount);
  }

  String getAddress() {
    return address;
  }

  boolean isResponsive() {
    return responsive;
  }

  /** Returns why the connection closed, or null while it is open. */
  Reply.@Nullable Failure getCloseCause() {
    return closeCause;
  }

  /**
   * Sends {@code request} with the current batch. If {@code abandonable}, it fails at the failover
   * timeout instead of the connection timeout.
   */
  void send(Request request, boolean abandonable, Consumer<Reply> callback) {
    if (closeCause != null) {
      callback.accept(closeCause);
      return;
    }
    pendingRequests.put(++lastRequestId, new PendingRequest(request, abandonable, callback));
    if (established) {
      writeRequest(lastRequestId, request);
    }
  }

  /** Advances failure detection by {@link #TICK_MS}. */
  void tick() {
    if (closeCause != null || (established && pendingRequests.isEmpty())) {
      return;
    }
    silentMs += TICK_MS;
    if (established && !pingPending && (silentMs >= PING_AFTER_MS || serverLoopCount == 0)) {
      sendPing();
    }
    if (silentMs >= options.connectionTimeout().toMillis()) {
      close(createUnavailable("no reply for " + silentMs + " ms"));
    } else if (silentMs >= options.failoverTimeout().toMillis()) {
      responsive = false;
      failRequests(this::canAbandon, createUnavailable("no reply for " + silentMs + " ms"));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the socket's release.
  void close(Reply.Failure cause) {
    if (closeCause == null) {
      closeCause = cause;
      responsive = false;
      channel.close();
      failRequests(request -> true, cause);
    }
  }

  private void close(Throwable cause) {
    close(createUnavailable(Objects.toString(cause.getMessage(), cause.toString())));
  }

  private Reply.Failure createUnavailable(String reason) {
    return Reply.Failure.of(ErrorCode.UNAVAILABLE, "server " + address + ": " + reason);
  }

  /** A commit that was never written is safe to retry on another server. */
  private boolean canAbandon(PendingRequest pending) {
    return pending.abandonable()
        || (!established && pending.request() instanceof TxnRequest.Commit);
  }

  private void failRequests(Predicate<PendingRequest> filter, Reply.Failure cause) {
    List<PendingRequest> failed = pendingRequests.values().stream().filter(filter).toList();
    pendingRequests.values().removeIf(filter);
    Reply unknown =
        Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the commit was sent; " + cause.message());
    for (PendingRequest pending : failed) {
      boolean mayHaveCommitted =
          established
              && pending.request() instanceof TxnRequest.Commit commit
              && !commit.writes().isEmpty();
      pending.callback().accept(mayHaveCommitted ? unknown : cause);
    }
  }

  private void sendPing() {
    pingPending = true;
    pendingRequests.put(++lastRequestId, new PendingRequest(PING, false, this::handlePingReply));
    writeRequest(lastRequestId, PING);
  }

  private void handlePingReply(Reply reply) {
    if (closeCause != null) {
      return;
    }
    if (reply instanceof TxnReply.Pong pong) {
      serverLoopCount = Math.max(1, pong.loopCount());
    }
    pingPending = false;
    responsive = true;
    if (!established) {
      established = true;
      pendingRequests.forEach((requestId, pending) -> writeRequest(requestId, pending.request()));
    }
  }

  private void writeRequest(long requestId, Request request) {
    WireWriter output = writer.beginMessage();
    output.writeVarLong(requestId);
    Request.CODEC.write(output, request);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(
          () -> {
            flushScheduled = false;
            writer.flush();
          });
    }
  }

  private void handleReply(long requestId, Reply reply) {
    if (requestId == Handshake.REFUSAL_REQUEST_ID && reply instanceof Reply.Failure refusal) {
      close(
          Reply.Failure.of(
              refusal.code(),
              "server " + address + " refused the connection: " + refusal.message()));
      return;
    }
    PendingRequest pending = pendingRequests.remove(requestId);
    if (pending != null) {
      pending.callback().accept(reply);
    }
  }

  private final class InboundHandler extends SimpleChannelInboundHandler<WireReader> {
    private final InetSocketAddress socketAddress;
    private final Handshake handshake;

    InboundHandler(InetSocketAddress socketAddress, Handshake handshake) {
      this.socketAddress = socketAddress;
      this.handshake = handshake;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context.pipeline().addFirst(new FrameDecoder(Handshake.MAX_FRAME_BYTES));
      SslContext sslContext = options.sslContext();
      if (sslContext != null) {
        context
            .pipeline()
            .addFirst(
                sslContext.newHandler(
                    context.alloc(), socketAddress.getHostString(), socketAddress.getPort()));
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Handshake.write(writer.beginMessage(), handshake);
      // The handshake must be alone in the first frame.
      writer.flush();
      sendPing();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WireReader frame) {
      while (frame.hasRemaining()) {
        handleReply(frame.readVarLong(), Reply.CODEC.read(frame));
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      silentMs = 0;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      boolean mayNeedTls = !established && options.sslContext() == null;
      close(
          createUnavailable(
              mayNeedTls
                  ? "connection closed before the first reply; the server may require TLS"
                  : "connection closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(cause);
    }
  }
}
