package io.probekv.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.wire.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * A thread-safe connection to one server, for administrative requests. It neither routes, retries
 * nor reconnects.
 */
public final class ServerConnection implements AutoCloseable {
  private final EventLoopGroup loops = ClientThreads.createLoops(1);
  private final EventLoop loop = loops.next();
  private final ClientRuntime runtime = new NettyRuntime(loop, null);
  private final Connection connection;
  private final Future<?> timer;

  private ServerConnection(String address, ConnectionOptions options) {
    connection = CompletableFuture.supplyAsync(() -> connect(loop, address, options), loop).join();
    timer =
        loop.scheduleWithFixedDelay(
            ClientThreads.logErrors(connection::tick),
            Connection.TICK_MS,
            Connection.TICK_MS,
            TimeUnit.MILLISECONDS);
  }

  public static ServerConnection open(String address) {
    return open(address, ConnectionOptions.DEFAULT);
  }

  /** Starts to connect to {@code HOST:PORT}. If that fails, requests get {@code UNAVAILABLE}. */
  public static ServerConnection open(String address, ConnectionOptions options) {
    Addresses.parseAddress(address);
    return new ServerConnection(address, options);
  }

  /**
   * Sends {@code request} to all {@code addresses} at once, and returns their replies in that
   * order. A server that has not replied after {@code timeout} gets {@code UNAVAILABLE}.
   */
  public static List<Reply> sendToAll(
      List<String> addresses, ConnectionOptions options, Request request, Duration timeout) {
    ClientThreads.requireBlockingAllowed();
    addresses.forEach(Addresses::parseAddress);
    Reply timeoutFailure =
        Reply.Failure.of(ErrorCode.UNAVAILABLE, "no reply within " + timeout.toMillis() + " ms");
    EventLoopGroup loops = ClientThreads.createLoops(Runtime.getRuntime().availableProcessors());
    try {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (String address : addresses) {
        EventLoop loop = loops.next();
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> connect(loop, address, options).send(request, false, reply::complete));
        replies.add(
            reply.completeOnTimeout(timeoutFailure, timeout.toMillis(), TimeUnit.MILLISECONDS));
      }
      return replies.stream().map(CompletableFuture::join).toList();
    } finally {
      // This closes the connections. A loop may still be decoding late replies.
      var unused = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static Connection connect(EventLoop loop, String address, ConnectionOptions options) {
    return new Connection(
        new NettyRuntime(loop, options.sslContext()),
        address,
        options,
        new Handshake.Client(options.clusterId(), 0),
        true);
  }

  /** Sends {@code request}. The future never fails: errors arrive as {@link Reply.Failure}. */
  public CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    try {
      runtime.execute(
          () -> {
            try {
              connection.send(request, false, reply::complete);
            } catch (Throwable e) {
              ClientThreads.logError(e);
              reply.complete(Reply.Failure.of(ErrorCode.ERR, "the client failed: " + e));
            }
          });
    } catch (RejectedExecutionException e) {
      reply.complete(ClientThreads.CLIENT_CLOSED);
    }
    return reply;
  }

  /**
   * Sends {@code request} and waits for its reply. A failure throws {@link RequestFailedException}.
   */
  public <R extends Reply> R call(Request request, Class<R> replyType) {
    ClientThreads.requireBlockingAllowed();
    Reply reply = send(request).join();
    if (reply instanceof Reply.Failure failure) {
      throw new RequestFailedException(failure);
    }
    return replyType.cast(reply);
  }

  @Override
  public void close() {
    if (timer.cancel(false)) {
      loop.execute(() -> connection.close(ClientThreads.CLIENT_CLOSED));
      ClientThreads.stopLoops(loops);
    }
  }
}
