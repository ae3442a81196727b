package io.probekv.sim.cluster;

import io.probekv.core.node.Node;
import io.probekv.core.txn.ClientSession;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's ordered connection to one coordinator. Partitions between servers do not affect it.
 */
public final class SimConnection {
  private static final long REFUSAL_DELAY_MICROS = 150;
  private static final Reply CLOSED =
      Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the connection is closed");

  private record Endpoint(SimLoop loop, Node node, ClientSession session) {}

  private final Simulator simulator;
  private final long delayMicros;
  private final Consumer<SimConnection> onClosed;
  private final Map<Long, Consumer<Reply>> pendingRequests = new LinkedHashMap<>();
  private @Nullable Endpoint endpoint;
  private long nextId = 1;

  SimConnection(Simulator simulator, long delayMicros, Consumer<SimConnection> onClosed) {
    this.delayMicros = delayMicros;
    this.simulator = simulator;
    this.onClosed = onClosed;
  }

  /** Returns a connection to an address at which nothing listens. */
  public static SimConnection createRefused(Simulator simulator) {
    return new SimConnection(simulator, REFUSAL_DELAY_MICROS, connection -> {});
  }

  public boolean isOpen() {
    return endpoint != null;
  }

  public SimTransaction beginTransaction() {
    return beginTransaction(TxnOptions.DEFAULT);
  }

  public SimTransaction beginTransaction(TxnOptions options) {
    return new SimTransaction(this, nextId++, options);
  }

  /** Sends a transaction or cluster request. The result completes while the simulator runs. */
  public CompletableFuture<Reply> sendRequest(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    sendRequest(request, reply::complete);
    return reply;
  }

  public void sendRequest(Request request, Consumer<Reply> onReply) {
    long requestId = nextId++;
    pendingRequests.put(requestId, onReply);
    Endpoint receiver = endpoint;
    if (receiver == null) {
      deliverReply(requestId, CLOSED);
    } else if (request instanceof TxnRequest txnRequest) {
      receiver
          .loop()
          .scheduleMicros(
              delayMicros, () -> receiver.session().handleRequest(requestId, txnRequest));
    } else {
      receiver
          .loop()
          .scheduleMicros(
              delayMicros,
              () ->
                  receiver
                      .node()
                      .handleClusterRequest(
                          (ClusterRequest) request, reply -> deliverReply(requestId, reply)));
    }
  }

  /**
   * Closes the connection. Requests whose replies are not yet in flight get {@code
   * OUTCOME_UNKNOWN}.
   */
  public void close() {
    Endpoint receiver = endpoint;
    if (receiver != null) {
      endpoint = null;
      onClosed.accept(this);
      receiver.loop().scheduleMicros(delayMicros, receiver.session()::close);
      pendingRequests.keySet().forEach(requestId -> deliverReply(requestId, CLOSED));
    }
  }

  void attachNode(SimLoop loop, Node node) {
    endpoint = new Endpoint(loop, node, node.getCoordinator().openSession(this::deliverReply));
  }

  private void deliverReply(long requestId, Reply reply) {
    simulator.scheduleMicros(
        delayMicros,
        () -> {
          Consumer<Reply> onReply =
              ClusterReply.isPartial(reply)
                  ? pendingRequests.get(requestId)
                  : pendingRequests.remove(requestId);
          if (onReply != null) {
            onReply.accept(reply);
          } else if (isOpen()) {
            throw new AssertionError("request " + requestId + " got a second reply: " + reply);
          }
        });
  }
}
