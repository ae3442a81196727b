package io.probekv.server.loop;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Netty's epoll transport on Linux, and its portable transport elsewhere. */
public final class Sockets {
  private static final boolean USE_EPOLL = Epoll.isAvailable();

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends Channel> getChannelType() {
    return USE_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerChannel> getListenerType() {
    return USE_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Returns a group of threads for work that must not run on a {@link ServerLoop}. */
  public static EventLoopGroup createAuxiliaryGroup(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), createIoHandlerFactory());
  }
}
