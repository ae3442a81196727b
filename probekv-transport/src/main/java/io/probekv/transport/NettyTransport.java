package io.probekv.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketOption;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} over TCP, with optional TLS. */
@ChannelHandler.Sharable // Each address gets a channel, of which at most one connects.
final class NettyTransport extends SimpleChannelInboundHandler<WireReader> implements Transport {
  /** Allows for one retransmission of the SYN, after which the next address is tried. */
  private static final int ADDRESS_TIMEOUT_MS = 1500;

  private static final long ACKNOWLEDGEMENT_DELAY_MICROS = 40_000;
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(2 << 20, 4 << 20);

  private final NettyRuntime runtime;
  private final InetSocketAddress address;
  private final Handshake handshake;
  private final Listener listener;
  private final RequestFlusher flusher;
  private @Nullable Channel channel;
  private @Nullable FrameWriter writer;
  private @Nullable ChannelOption<Boolean> quickAcknowledgements;
  private @Nullable SslHandler sslHandler;
  private long lastFlushMicros;
  private boolean closed;
  private boolean hasReceivedReply;

  NettyTransport(
      NettyRuntime runtime, InetSocketAddress address, Handshake handshake, Listener listener) {
    this.runtime = runtime;
    this.address = address;
    this.handshake = handshake;
    this.listener = listener;
    flusher = new RequestFlusher(runtime, this::flushRequests);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to the listener.
  public void connect() {
    new Dialer(runtime.resolver(), runtime.eventLoop(), this::connectResolved)
        .dialHost(address)
        .whenCompleteAsync(
            (unused, failure) -> {
              if (failure == null || closed) {
                return;
              }
              Throwable cause = ClientThreads.unwrapFailure(failure);
              if (cause instanceof ConnectTimeoutException) {
                // The name may have another address by now. The listener has the overall timeout.
                connect();
              } else {
                reportError(cause);
              }
            },
            runtime.eventLoop());
  }

  /** Takes the option from the socket, because its constant is in the optional module jdk.net. */
  @SuppressWarnings("unchecked") // TCP_QUICKACK is a SocketOption<Boolean>.
  private Channel openChannel() {
    try {
      SocketChannel socket = SocketChannel.open();
      for (SocketOption<?> option : socket.supportedOptions()) {
        if (option.name().equals("TCP_QUICKACK")) {
          quickAcknowledgements = NioChannelOption.of((SocketOption<Boolean>) option);
        }
      }
      return new NioSocketChannel(socket);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable ChannelFuture connectResolved(InetSocketAddress resolved) {
    if (closed || runtime.eventLoop().isShuttingDown()) {
      return null;
    }
    // In handlerAdded, Netty would only log an error and leave the connection silent.
    SSLContext sslContext = runtime.sslContext();
    sslHandler = sslContext == null ? null : ClientTls.createHandler(sslContext, address);
    ChannelFuture connecting =
        new Bootstrap()
            .group(runtime.eventLoop())
            .channelFactory((ChannelFactory<Channel>) this::openChannel)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, ADDRESS_TIMEOUT_MS)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .handler(this)
            .connect(resolved);
    channel = connecting.channel();
    return connecting;
  }

  @Override
  public void writeRequest(long requestId, Request request) {
    encodeRequest(Objects.requireNonNull(writer).beginMessage(), requestId, request);
    flusher.recordRequest(classifyRequest(request));
  }

  private static RequestFlusher.Kind classifyRequest(Request request) {
    if (request instanceof TxnRequest.TryLock) {
      // A transaction holds its locks while it takes the next.
      return RequestFlusher.Kind.IMMEDIATE;
    }
    boolean isFirst =
        (request instanceof TxnRequest.Read read && read.begin() != null)
            || (request instanceof TxnRequest.Commit commit && commit.begin() != null)
            || request instanceof TxnRequest.Execute
            || request instanceof TxnRequest.Get;
    return isFirst ? RequestFlusher.Kind.FIRST : RequestFlusher.Kind.LATER;
  }

  @Override
  public void writeUrgentRequest(long requestId, Request request) {
    FrameWriter frames = Objects.requireNonNull(writer);
    frames.endFrame();
    encodeRequest(frames.beginMessage(), requestId, request);
    // If the encoding had failed after this marker, it would mark other requests.
    frames.writeEmptyFrame();
    frames.endFrame();
    flusher.recordUrgentRequest();
  }

  private void flushRequests() {
    try {
      delayAcknowledgements();
      Objects.requireNonNull(writer).flush();
    } catch (Throwable e) {
      reportError(e);
    }
  }

  @Override
  public boolean isWritable() {
    return channel != null && channel.isWritable();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (isWritable()) {
      // Deferred, because Netty fires this event inside a flush.
      runtime.execute(
          () -> {
            try {
              listener.onWritable();
            } catch (Throwable e) {
              reportError(e);
            }
          });
    }
  }

  /**
   * Linux acknowledges a reply in a packet of its own once an earlier acknowledgement has waited in
   * vain for a request to carry it. That is after every transaction on a seldom used connection.
   */
  private void delayAcknowledgements() {
    long nowMicros = runtime.getMonotonicMicros();
    if (channel != null
        && quickAcknowledgements != null
        && channel.isActive()
        && nowMicros - lastFlushMicros >= ACKNOWLEDGEMENT_DELAY_MICROS) {
      channel.config().setOption(quickAcknowledgements, false);
    }
    lastFlushMicros = nowMicros;
  }

  /** Appends a whole request or nothing, so that a bad one cannot corrupt its batch. */
  private static void encodeRequest(WireWriter output, long requestId, Request request) {
    int startSize = output.size();
    try {
      output.writeVarLong(requestId);
      Request.CODEC.write(output, request);
      RequestException.requireWithinLimit(
          Limits.checkRange("frame length", output.size(), 0, Limits.MAX_FRAME_BYTES));
    } catch (RuntimeException e) {
      output.truncate(startSize);
      throw new RequestException(ErrorCode.ERR, "cannot encode the request: " + e.getMessage());
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the socket's release.
  public void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    FrameDecoder decoder = new FrameDecoder(Handshake.MAX_FRAME_BYTES);
    decoder.reuseBuffer();
    context.pipeline().addFirst(decoder);
    if (sslHandler != null) {
      context.pipeline().addFirst(sslHandler);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer = new FrameWriter(context.channel());
    Handshake.write(writer.beginMessage(), handshake);
    // The handshake must be alone in the first frame.
    writer.flush();
    listener.onConnected();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WireReader frame) {
    hasReceivedReply = true;
    flusher.recordInput();
    while (frame.hasRemaining()) {
      long requestId = frame.readVarLong();
      Reply reply = Reply.CODEC.read(frame);
      if (reply instanceof TxnReply.Pong pong) {
        flusher.setGapMs(pong.packetGapMs());
      }
      flusher.recordReply();
      listener.onReply(requestId, reply);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    listener.onInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    boolean mayNeedTls = !hasReceivedReply && runtime.sslContext() == null;
    listener.onClosed(
        mayNeedTls
            ? "connection closed before the first reply; the server may require TLS"
            : "connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    reportError(cause);
  }

  private void reportError(Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      runtime.reportError(cause);
    }
    listener.onClosed(
        cause instanceof Error || cause.getMessage() == null
            ? cause.toString()
            : cause.getMessage());
  }
}
