package io.probekv.cli;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ServerConnection;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The replies of every server of a cluster to one request.
 *
 * @param replies by server id
 * @param errors by server id, for each server without a reply
 */
public record ServerReplies<R extends Reply>(
    ClusterMap map, Map<Integer, R> replies, Map<Integer, String> errors) {
  private static final int TIMEOUT_SECONDS = 5;

  public static <R extends Reply> ServerReplies<R> queryServers(
      ConnectOptions connect, Request request, Class<R> replyType) throws IOException {
    return queryServers(connect.getAddresses(), connect.createClientOptions(), request, replyType);
  }

  /**
   * Learns the members from {@code addresses}, and asks them in parallel. Another cluster's server
   * at a member's address refuses.
   */
  public static <R extends Reply> ServerReplies<R> queryServers(
      List<String> addresses, ClientOptions options, Request request, Class<R> replyType)
      throws IOException {
    ClusterMap map = fetchMap(addresses, options);
    ClientOptions pinnedOptions =
        options.withClusterId(ClusterMap.formatClusterId(map.clusterId()));
    Map<Integer, CompletableFuture<Reply>> pending = new TreeMap<>();
    for (ServerInfo server : map.servers()) {
      pending.put(server.id(), sendRequest(server.address(), pinnedOptions, request));
    }
    ServerReplies<R> result = new ServerReplies<>(map, new TreeMap<>(), new TreeMap<>());
    pending.forEach(
        (serverId, future) -> {
          Reply reply = future.join();
          if (replyType.isInstance(reply)) {
            result.replies.put(serverId, replyType.cast(reply));
          } else {
            result.errors.put(serverId, describeError(reply));
          }
        });
    if (result.replies.isEmpty()) {
      throw new IOException("no server answered: " + result.errors.values().iterator().next());
    }
    return result;
  }

  /** Prints the error of each server without a reply to standard error. */
  public void printErrors() {
    errors.forEach(
        (serverId, error) ->
            System.err.println("probekv: server " + serverId + " is not included: " + error));
  }

  private static ClusterMap fetchMap(List<String> addresses, ClientOptions options)
      throws IOException {
    try (ProbeKvClient client = ProbeKvClient.connect(String.join(",", addresses), options)) {
      return client.getClusterMap();
    } catch (ProbeKvException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static CompletableFuture<Reply> sendRequest(
      String address, ClientOptions options, Request request) {
    ServerConnection connection = ServerConnection.open(address, options);
    return connection
        .send(request)
        .completeOnTimeout(
            Reply.Failure.of(ErrorCode.UNAVAILABLE, "no reply within " + TIMEOUT_SECONDS + " s"),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS)
        .whenComplete((reply, error) -> connection.close());
  }

  private static String describeError(Reply reply) {
    return reply instanceof Reply.Failure failure
        ? Printable.escapeText(failure.message())
        : "unexpected reply " + reply.getClass().getSimpleName();
  }
}
