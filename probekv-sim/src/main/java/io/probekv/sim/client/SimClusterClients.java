package io.probekv.sim.client;

import io.probekv.client.ClientInternals;
import io.probekv.client.ProbeKvClient;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.SimLoop;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Creates production clients of a {@link SimCluster}. Partitions do not affect their links. */
public final class SimClusterClients {
  private final SimCluster cluster;
  private final SimLoop clientLoop;
  private final LongSupplier computeExtraDelayMicros;
  private LongSupplier getBytesPerSecond = () -> 0;
  private Supplier<KeyPatterns> getKeyPatterns = () -> KeyPatterns.ALL;
  private int unreachableServerId;
  private long requestCount;

  public SimClusterClients(SimCluster cluster) {
    this(cluster, SimLoop.startIsolatedLoop(cluster.getSimulator(), 0), () -> 0);
  }

  /**
   * Creates clients that run on {@code clientLoop}. Each of their messages takes longer by {@code
   * computeExtraDelayMicros}, which must keep their order.
   */
  public SimClusterClients(
      SimCluster cluster, SimLoop clientLoop, LongSupplier computeExtraDelayMicros) {
    this.cluster = cluster;
    this.clientLoop = clientLoop;
    this.computeExtraDelayMicros = computeExtraDelayMicros;
  }

  public ProbeKvClient createClient(ClusterMap map) {
    return new SimClient(clientLoop, map, this::openLink).getClient();
  }

  /** Refuses the clients' new connections to {@code serverId}, or to none if it is 0. */
  public void setUnreachableServer(int serverId) {
    unreachableServerId = serverId;
  }

  /** Limits the replies on each connection to {@code getRate} bytes a second, unless that is 0. */
  public void limitBandwidth(LongSupplier getRate) {
    getBytesPerSecond = getRate;
  }

  /** Filters the replies to each request with the key patterns at the time of its sending. */
  public void filterReplies(Supplier<KeyPatterns> getPatterns) {
    getKeyPatterns = getPatterns;
  }

  /** Returns how many requests all clients have sent. */
  public long getRequestCount() {
    return requestCount;
  }

  /** Runs the simulation until {@code call} ends, and returns its result or throws its failure. */
  public <T> T awaitResult(CompletableFuture<T> call) {
    cluster.getSimulator().runUntil("the call's end", 60_000, call::isDone);
    return ClientInternals.awaitResult(call);
  }

  private SimClient.Link openLink(String address, ReplySink replies, Runnable onReset) {
    SimConnection connection =
        cluster.getServers().stream()
            .filter(server -> address.equals(server.getAddress()))
            .reduce((earlier, later) -> later)
            .filter(server -> server.getId() != unreachableServerId)
            .map(server -> server.openConnection(0))
            // The map lists a joining server before its process starts.
            .orElseGet(() -> SimConnection.createRefused(cluster.getSimulator()));
    return new SimClient.Link() {
      private final ReplyQueue replyQueue =
          new ReplyQueue(clientLoop, () -> getBytesPerSecond.getAsLong());

      @Override
      public void setInputListener(Runnable onInput) {
        replyQueue.setInputListener(onInput);
      }

      @Override
      public void sendRequest(long requestId, Request request) {
        requestCount++;
        Consumer<Reply> onReply =
            reply -> {
              Runnable task =
                  connection.isOpen() ? () -> replies.sendReply(requestId, reply) : onReset;
              runAfterDelay(() -> clientLoop.submitTask(() -> replyQueue.addReply(reply, task)));
            };
        runAfterDelay(() -> sendFiltered(connection, request, onReply));
      }

      @Override
      public void close() {
        runAfterDelay(connection::close);
      }
    };
  }

  private void sendFiltered(SimConnection connection, Request request, Consumer<Reply> onReply) {
    KeyPatterns patterns = getKeyPatterns.get();
    if (patterns.isLimited()) {
      new FilteredCall(connection, patterns, clientLoop.getRandom(), onReply).sendRequest(request);
    } else {
      connection.sendRequest(request, onReply);
    }
  }

  private void runAfterDelay(Runnable task) {
    long delayMicros = computeExtraDelayMicros.getAsLong();
    if (delayMicros == 0) {
      task.run();
    } else {
      cluster.getSimulator().scheduleMicros(delayMicros, task);
    }
  }
}
