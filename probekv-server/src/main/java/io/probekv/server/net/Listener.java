package io.probekv.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.probekv.server.loop.InputBudget;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Accepts connections on one port. */
public final class Listener {
  /** Below the idle timeouts of load balancers and NAT. It also finds dead clients. */
  private static final int KEEPALIVE_IDLE_SECONDS = 120;

  private static final String OWN_HOST_ADDRESS = "127.0.1.1";

  private Listener() {}

  /**
   * Returns the wildcard address if {@code address} is a name that maps to 127.0.1.1. Debian maps a
   * machine's own name there, while other machines resolve it to one of its interfaces.
   */
  public static InetSocketAddress widenOwnHostName(InetSocketAddress address) {
    return address.getAddress().getHostAddress().equals(OWN_HOST_ADDRESS)
            && !address.getHostString().equals(OWN_HOST_ADDRESS)
        ? new InetSocketAddress(address.getPort())
        : address;
  }

  /**
   * Listens on {@code address} until {@code acceptor} shuts down, and returns the bound address.
   * {@code onAccepted} runs on the acceptor's thread for each channel that {@code admission}
   * accepts, and the channel reads nothing until auto-read is turned on.
   */
  public static InetSocketAddress bindPort(
      EventLoopGroup acceptor,
      InetSocketAddress address,
      Predicate<Channel> admission,
      Consumer<Channel> onAccepted)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptor)
            .channel(Sockets.getListenerType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, InputBudget.ALLOCATOR)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .config()
                        .setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
                    if (admission.test(channel)) {
                      channel.eventLoop().execute(() -> onAccepted.accept(channel));
                    }
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /**
   * Moves {@code channel} to {@code loop}, runs {@code onMoved} there, and then resumes reading.
   */
  public static void moveChannel(Channel channel, ServerLoop loop, Runnable onMoved) {
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            deregistration ->
                loop.getEventLoop()
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess() && channel.isActive()) {
                            onMoved.run();
                            channel.config().setAutoRead(true);
                          }
                        }));
  }
}
