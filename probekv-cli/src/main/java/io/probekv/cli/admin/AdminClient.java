package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Sends idempotent cluster requests to the first of several servers that can answer. */
final class AdminClient {
  /**
   * At one new connection a second, each outlives the server's 10 s timeout and receives its error.
   * One that is still unanswered is closed, which does not end the call.
   */
  static final int MAX_OPEN_CONNECTIONS = 12;

  private final ArrayDeque<String> addresses;
  private final ClientOptions options;

  AdminClient(List<String> addresses, ClientOptions options) {
    this.addresses = new ArrayDeque<>(addresses);
    this.options = options;
  }

  /** Uses only the cluster on which the listed servers agree. */
  AdminClient(ConnectOptions connect) {
    this(
        connect.getAddresses(),
        connect.createClientOptions().withClusterId(discoverClusterId(connect)));
  }

  private static String discoverClusterId(ConnectOptions connect) {
    try (ProbeKvClient client = connect.connectClient()) {
      return ClusterMap.formatClusterId(client.getClusterMap().clusterId());
    }
  }

  private ServerConnection openConnection() {
    return ServerConnection.open(addresses.getFirst(), Conversions.toConnectionOptions(options));
  }

  <R extends Reply> R callServer(Request request, Class<R> replyType) {
    for (int attempt = 1; ; attempt++) {
      try (ServerConnection connection = openConnection()) {
        return connection.call(request, replyType);
      } catch (RequestFailedException e) {
        if (e.getCode() == ErrorCode.ERR || attempt >= addresses.size()) {
          throw e;
        }
        addresses.addLast(addresses.removeFirst());
      }
    }
  }

  /**
   * Sends {@code request} to one more server each second until one completes it. A server that is
   * cut off from the placement group therefore does not delay the others. Throws at {@code
   * timeout}.
   */
  void callUntilCompleted(ClusterRequest request, Duration timeout) throws InterruptedException {
    BlockingQueue<Reply> finalReplies = new LinkedBlockingQueue<>();
    AtomicReference<String> lastError = new AtomicReference<>("no server replied");
    ArrayDeque<ServerConnection> connections = new ArrayDeque<>();
    Reply reply = null;
    try {
      for (long second = 0; reply == null && second < timeout.toSeconds(); second++) {
        if (connections.size() == MAX_OPEN_CONNECTIONS) {
          connections.remove().close();
        }
        connections.add(openConnection());
        addresses.addLast(addresses.removeFirst());
        var unused =
            connections
                .getLast()
                .send(request)
                .thenAccept(
                    received -> {
                      if (received instanceof Reply.Failure failure
                          && failure.code() != ErrorCode.ERR) {
                        lastError.set(failure.message());
                      } else if (!received.equals(ClientThreads.CLIENT_CLOSED)) {
                        finalReplies.add(received);
                      }
                    });
        reply = finalReplies.poll(1, TimeUnit.SECONDS);
      }
      if (reply == null) {
        reply =
            Reply.Failure.of(
                ErrorCode.UNAVAILABLE,
                request
                    + " did not complete within "
                    + timeout.toSeconds()
                    + " s: "
                    + lastError.get());
      }
    } finally {
      connections.forEach(ServerConnection::close);
    }
    if (reply instanceof Reply.Failure failure) {
      throw new RequestFailedException(failure);
    }
  }
}
