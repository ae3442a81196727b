package io.probekv.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.probekv.client.transport.Addresses;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.wire.Handshake;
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
  private final Connection connection;
  private final Future<?> timer;

  private ServerConnection(String address, ClientOptions options) {
    Handshake.Client handshake = new Handshake.Client(options.clusterId(), 0);
    connection =
        CompletableFuture.supplyAsync(
                () ->
                    new Connection(
                        new NettyRuntime(loop, options.sslContext()),
                        address,
                        options,
                        handshake,
                        true),
                loop)
            .join();
    timer =
        loop.scheduleWithFixedDelay(
            ClientThreads.logErrors(connection::tick),
            Connection.TICK_MS,
            Connection.TICK_MS,
            TimeUnit.MILLISECONDS);
  }

  public static ServerConnection open(String address) {
    return open(address, ClientOptions.DEFAULT);
  }

  /** Starts to connect to {@code HOST:PORT}. If that fails, requests get {@code UNAVAILABLE}. */
  public static ServerConnection open(String address, ClientOptions options) {
    Addresses.parseAddress(address);
    return new ServerConnection(address, options);
  }

  /** Sends {@code request}. The future never fails: errors arrive as {@link Reply.Failure}. */
  public CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    try {
      loop.execute(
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

  /** Sends {@code request} and waits for its reply. A failure throws {@link ProbeKvException}. */
  public <R extends Reply> R call(Request request, Class<R> replyType) {
    Reply reply = ClientThreads.awaitResult(() -> send(request));
    if (reply instanceof Reply.Failure failure) {
      throw new ProbeKvException(failure, null, true);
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
