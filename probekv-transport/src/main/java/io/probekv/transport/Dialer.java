package io.probekv.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens a TCP connection to a host: looks its name up, and tries each address in turn. */
public final class Dialer {
  private final HostResolver resolver;
  private final Executor loop;
  private final Function<InetSocketAddress, @Nullable ChannelFuture> connector;

  /**
   * Creates a dialer whose {@code connector} runs on {@code loop}. It starts one attempt, or
   * returns null if the connection is no longer needed.
   */
  public Dialer(
      HostResolver resolver,
      Executor loop,
      Function<InetSocketAddress, @Nullable ChannelFuture> connector) {
    this.resolver = resolver;
    this.loop = loop;
    this.connector = connector;
  }

  /**
   * Returns the connected channel, or fails with the cause of the lookup or the last attempt. The
   * result may complete on any thread.
   */
  public CompletableFuture<Channel> dialHost(InetSocketAddress unresolved) {
    return resolver
        .resolveHost(unresolved.getHostString())
        .thenComposeAsync(
            addresses -> tryAddress(addresses.iterator(), unresolved.getPort()), loop);
  }

  private CompletableFuture<Channel> tryAddress(Iterator<InetAddress> addresses, int port) {
    InetAddress address = addresses.next();
    CompletableFuture<Channel> result = new CompletableFuture<>();
    ChannelFuture attempt = connector.apply(new InetSocketAddress(address, port));
    if (attempt == null) {
      return result;
    }
    attempt.addListener(
        unused -> {
          resolver.recordAttempt(address, attempt.isSuccess());
          if (attempt.isSuccess()) {
            result.complete(attempt.channel());
          } else {
            result.completeExceptionally(attempt.cause());
          }
        });
    return addresses.hasNext()
        ? result.exceptionallyComposeAsync(failure -> tryAddress(addresses, port), loop)
        : result;
  }
}
