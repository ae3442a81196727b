package io.probekv.client;

import io.probekv.client.internal.FeedTransport;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends feed requests over the connections of one client loop. */
final class LoopFeedTransport implements FeedTransport {
  private static final long RETRY_DELAY_MICROS = 50_000;

  private final ClientLoop loop;
  private final Queue<CompletableFuture<?>> pendingResults = new ConcurrentLinkedQueue<>();
  private volatile @Nullable ProbeKvException internalFailure;

  LoopFeedTransport(ClientLoop loop) {
    this.loop = loop;
  }

  @Override
  public ClusterMap getClusterMap() {
    return loop.getRoutingTable().getMap();
  }

  @Override
  public long getNowMicros() {
    return loop.getNowMicros();
  }

  @Override
  public <T> CompletableFuture<T> createResult() {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingResults.add(result);
    ClientThreads.runOnCompletion(
        result, (value, failure) -> pendingResults.removeIf(CompletableFuture::isDone));
    if (internalFailure != null) {
      result.completeExceptionally(internalFailure);
    }
    return result;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(guardTask(task));
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    loop.schedule(delayMicros, guardTask(task));
  }

  @Override
  public boolean isClosed() {
    return loop.isClosed();
  }

  @Override
  public <T> T awaitResult(Supplier<CompletableFuture<T>> operation, Runnable onInterrupt) {
    return BlockingCalls.awaitResult(operation, onInterrupt);
  }

  @Override
  public void sendRequest(int firstSlot, FeedRequest request, Listener listener) {
    sendRequest(new ClusterRequest.Feed(firstSlot, request), listener, true);
  }

  private void sendRequest(ClusterRequest.Feed request, Listener listener, boolean followsAtOnce) {
    Connection connection = loop.selectConnection(request.firstSlot());
    if (connection == null) {
      listener.onFailure(ClientThreads.CLIENT_CLOSED);
      return;
    }
    sendRequest(
        connection,
        request,
        reply -> handleReply(request, listener, followsAtOnce, connection, reply));
  }

  @Override
  public void sendRequest(Connection connection, Request request, Consumer<Reply> onReply) {
    connection.send(request, true, reply -> guardTask(() -> onReply.accept(reply)).run());
  }

  private Runnable guardTask(Runnable task) {
    return loop.guardTask(
        task,
        error -> {
          ProbeKvException failure =
              new ProbeKvException(
                  Reply.Failure.of(ErrorCode.ERR, "the client failed: " + error), error, false);
          internalFailure = failure;
          pendingResults.forEach(result -> result.completeExceptionally(failure));
        });
  }

  private void handleReply(
      ClusterRequest.Feed request,
      Listener listener,
      boolean followsAtOnce,
      Connection connection,
      Reply reply) {
    FeedReply answer = reply instanceof ClusterReply.Feed feed ? feed.reply() : null;
    if (answer instanceof FeedReply.Result result) {
      listener.onResult(result, connection);
      return;
    }
    Reply.Failure failure =
        reply instanceof Reply.Failure received
            ? received
            : Reply.Failure.of(
                ErrorCode.UNAVAILABLE,
                "found no leader of the shard that starts at slot " + request.firstSlot());
    if (failure.code() != ErrorCode.OVERLOADED) {
      loop.suspectCoordinator(request.firstSlot(), connection.getAddress());
    }
    if (answer instanceof FeedReply.Redirect redirect && redirect.leaderId() != 0) {
      loop.getRoutingTable().recordLeader(request.firstSlot(), redirect.leaderId());
      if (followsAtOnce) {
        sendRequest(request, listener, false);
        return;
      }
    }
    if (listener.onFailure(failure)) {
      schedule(RETRY_DELAY_MICROS, () -> sendRequest(request, listener, true));
    }
  }
}
