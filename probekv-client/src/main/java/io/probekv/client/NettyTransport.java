package io.probekv.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.probekv.client.transport.FrameDecoder;
import io.probekv.client.transport.FrameWriter;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} over TCP, with optional TLS. */
final class NettyTransport extends SimpleChannelInboundHandler<WireReader> implements Transport {
  private final NettyRuntime runtime;
  private final InetSocketAddress address;
  private final Handshake handshake;
  private final Listener listener;
  private @Nullable Channel channel;
  private @Nullable FrameWriter writer;
  private boolean flushScheduled;
  private boolean hasReceivedReply;

  NettyTransport(
      NettyRuntime runtime, InetSocketAddress address, Handshake handshake, Listener listener) {
    this.runtime = runtime;
    this.address = address;
    this.handshake = handshake;
    this.listener = listener;
  }

  @Override
  public void connect() {
    ChannelFuture connecting =
        new Bootstrap()
            .group(runtime.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(this)
            .connect(address);
    channel = connecting.channel();
    connecting.addListener(
        result -> {
          if (!result.isSuccess()) {
            reportError(result.cause());
          }
        });
  }

  @Override
  public void writeRequest(long requestId, Request request) {
    FrameWriter frames = Objects.requireNonNull(writer);
    WireWriter output = frames.beginMessage();
    output.writeVarLong(requestId);
    Request.CODEC.write(output, request);
    if (!flushScheduled) {
      flushScheduled = true;
      runtime.execute(
          () -> {
            flushScheduled = false;
            frames.flush();
          });
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the socket's release.
  public void close() {
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(new FrameDecoder(Handshake.MAX_FRAME_BYTES));
    SslContext sslContext = runtime.sslContext();
    if (sslContext != null) {
      context
          .pipeline()
          .addFirst(
              sslContext.newHandler(context.alloc(), address.getHostString(), address.getPort()));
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
    while (frame.hasRemaining()) {
      listener.onReply(frame.readVarLong(), Reply.CODEC.read(frame));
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
    listener.onClosed(Objects.toString(cause.getMessage(), cause.toString()));
  }
}
