package io.probekv.client;

import io.probekv.client.internal.FeedTransport;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests for shards over the connections of one client loop. */
final class LoopFeedTransport implements FeedTransport {
  private static final long RETRY_DELAY_MICROS = 50_000;

  private record Call(int firstSlot, ClusterRequest request, Listener listener) {}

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
  public long getEpochId() {
    return loop.getRoutingTable().getKnownEpoch().getId();
  }

  @Override
  public long getInputAgeMs() {
    return loop.getInputAgeMs();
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
  public void sendRequest(int firstSlot, ClusterRequest request, Listener listener) {
    sendRequest(new Call(firstSlot, request, listener), true);
  }

  private void sendRequest(Call call, boolean followsAtOnce) {
    Connection connection = loop.selectConnection(call.firstSlot());
    if (connection == null) {
      call.listener().onFailure(ClientThreads.CLIENT_CLOSED);
      return;
    }
    sendRequest(
        connection, call.request(), reply -> handleReply(call, followsAtOnce, connection, reply));
  }

  @Override
  public void sendRequest(Connection connection, Request request, Consumer<Reply> onReply) {
    connection.send(request, true, reply -> guardTask(() -> onReply.accept(reply)).run());
  }

  @Override
  public CompletableFuture<Reply> callCluster(ClusterRequest request) {
    return new ClusterCalls(loop).sendRequest(random -> request);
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

  private void handleReply(Call call, boolean followsAtOnce, Connection connection, Reply reply) {
    FeedReply answer = reply instanceof ClusterReply.Feed feed ? feed.reply() : null;
    if (reply instanceof ClusterReply result && !(answer instanceof FeedReply.Redirect)) {
      call.listener().onResult(result, connection);
      return;
    }
    Reply.Failure failure =
        reply instanceof Reply.Failure received
            ? received
            : Reply.Failure.of(
                ErrorCode.UNAVAILABLE,
                "found no leader of the shard that starts at slot " + call.firstSlot());
    if (failure.code() != ErrorCode.OVERLOADED) {
      loop.suspectCoordinator(call.firstSlot(), connection.getAddress());
    }
    if (answer instanceof FeedReply.Redirect redirect && redirect.leaderId() != 0) {
      loop.getRoutingTable().recordLeader(call.firstSlot(), redirect.leaderId());
      if (followsAtOnce) {
        sendRequest(call, false);
        return;
      }
    }
    if (call.listener().onFailure(failure)) {
      schedule(RETRY_DELAY_MICROS, () -> sendRequest(call, true));
    }
  }
}
