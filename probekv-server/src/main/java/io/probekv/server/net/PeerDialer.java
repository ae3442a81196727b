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
import io.probekv.core.auth.Role;
import io.probekv.protocol.Limits;
import io.probekv.server.loop.InputBudget;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.Sockets;
import io.probekv.transport.Addresses;
import io.probekv.transport.Dialer;
import io.probekv.transport.FrameDecoder;
import io.probekv.transport.HostResolver;
import io.probekv.transport.TlsHandler;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens one connection to another server: name lookup, TCP and TLS. */
final class PeerDialer {
  /** Below the kernel's first SYN retransmission, so that a healed partition is noticed sooner. */
  private static final int CONNECT_TIMEOUT_MS = 900;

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
    var unused =
        new Dialer(HostResolver.SYSTEM, loop, this::connectSocket)
            .dialHost(unresolved)
            .whenComplete(
                (channel, failure) ->
                    loop.execute(
                        failure == null ? () -> secureChannel(channel, unresolved) : onFailed));
  }

  private ChannelFuture connectSocket(InetSocketAddress address) {
    return new Bootstrap()
        .group(loop.getEventLoop())
        .channel(Sockets.getChannelType())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .option(ChannelOption.RECVBUF_ALLOCATOR, InputBudget.ALLOCATOR)
        .handler(new FrameDecoder(Limits.MAX_FRAME_BYTES))
        .connect(address);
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
