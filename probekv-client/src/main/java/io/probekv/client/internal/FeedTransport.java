package io.probekv.client.internal;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.transport.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the classes that address shards use of one client loop. Other threads may call only {@link
 * #createResult}, {@link #execute}, {@link #awaitResult} and {@link #getClusterMap}.
 */
public interface FeedTransport {
  /** Receives the answer to one request, on the loop. */
  interface Listener {
    /** {@code connection} is that of the shard's leader. */
    void onResult(ClusterReply reply, Connection connection);

    /** Returns whether to send the request again after a delay. */
    boolean onFailure(Reply.Failure failure);
  }

  ClusterMap getClusterMap();

  /** Returns the latest cluster epoch from which the client has had a reply. */
  long getEpochId();

  long getNowMicros();

  /** Returns the time since any bytes arrived from any server. Any thread may call it. */
  long getInputAgeMs();

  /**
   * Returns a future that also fails if any task or listener of this transport throws or has
   * thrown.
   */
  <T> CompletableFuture<T> createResult();

  void execute(Runnable task);

  /** Runs {@code task} after {@code delayMicros}, or as soon as the client closes. */
  void schedule(long delayMicros, Runnable task);

  boolean isClosed();

  /** Starts {@code operation} and blocks until it ends. */
  <T> T awaitResult(Supplier<CompletableFuture<T>> operation, Runnable onInterrupt);

  /** Sends {@code request} to the leader of the shard that starts at {@code firstSlot}. */
  void sendRequest(int firstSlot, ClusterRequest request, Listener listener);

  /**
   * Sends {@code request} to any server, and repeats it through failures. Any thread may call it.
   */
  CompletableFuture<Reply> callCluster(ClusterRequest request);

  /** Sends {@code request} once. {@code onReply} also gets its partial replies. */
  void sendRequest(Connection connection, Request request, Consumer<Reply> onReply);
}
