package io.probekv.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Limits;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.Sockets;
import io.probekv.transport.Addresses;
import io.probekv.transport.FrameDecoder;
import io.probekv.transport.TlsHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Opens one connection to another server: name lookup, TCP and TLS. */
final class PeerDialer {
  /** Below the kernel's first SYN retransmission, so that a healed partition is noticed sooner. */
  private static final int CONNECT_TIMEOUT_MS = 900;

  /** It grows, so that one slow lookup delays no other. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("probekv-resolver", true));

  private final ServerLoop loop;
  private final NetworkSettings settings;
  private final Consumer<Channel> onConnected;
  private final Runnable onFailed;

  /** Exactly one of the callbacks runs, on {@code loop}. */
  PeerDialer(
      ServerLoop loop, NetworkSettings settings, Consumer<Channel> onConnected, Runnable onFailed) {
    this.loop = loop;
    this.settings = settings;
    this.onConnected = onConnected;
    this.onFailed = onFailed;
  }

  void dialAddress(String address) {
    InetSocketAddress unresolved = Addresses.parseAddress(address);
    // A name lookup blocks, and its result may change between attempts.
    RESOLVER.execute(
        () -> {
          InetSocketAddress resolved =
              new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
          loop.execute(resolved.isUnresolved() ? onFailed : () -> connectSocket(resolved));
        });
  }

  private void connectSocket(InetSocketAddress address) {
    ChannelFuture connection =
        new Bootstrap()
            .group(loop.getEventLoop())
            .channel(Sockets.getChannelType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(new FrameDecoder(Limits.MAX_FRAME_BYTES))
            .connect(address);
    connection.addListener(
        result ->
            loop.execute(
                result.isSuccess()
                    ? () -> secureChannel(connection.channel(), address)
                    : onFailed));
  }

  private void secureChannel(Channel channel, InetSocketAddress address) {
    SslContext sslContext = settings.authenticator().getDialContext();
    if (!channel.isActive()) {
      onFailed.run();
      return;
    }
    if (sslContext == null) {
      onConnected.accept(channel);
      return;
    }
    SslHandler tls =
        new TlsHandler(
            sslContext.newEngine(channel.alloc(), address.getHostString(), address.getPort()));
    ChannelHandler errorHandler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ChannelErrors.closeAfterError(channel, cause);
          }
        };
    channel.pipeline().addFirst(tls, errorHandler);
    tls.handshakeFuture()
        .addListener(
            result -> {
              if (result.isSuccess() && settings.authenticator().findRole(channel) == Role.SERVER) {
                onConnected.accept(channel);
              } else {
                ChannelErrors.closeWithWarning(
                    channel,
                    result.isSuccess()
                        ? "its certificate is not a server's"
                        : result.cause().toString());
                onFailed.run();
              }
            });
  }
}
