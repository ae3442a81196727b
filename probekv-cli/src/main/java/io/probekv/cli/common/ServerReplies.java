package io.probekv.cli.common;

import io.probekv.client.ClientOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replies of every server of a cluster to one request.
 *
 * @param replies by server id
 * @param errors by server id, for each server without a reply
 */
public record ServerReplies<R extends Reply>(
    ClusterMap map, Map<Integer, R> replies, Map<Integer, String> errors) {
  /** Leaves a command 2 s of its 5 s to start and to fetch the map, on a busy machine too. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  public static <R extends Reply> ServerReplies<R> queryServers(
      ConnectOptions connect, Request request, Class<R> replyType) throws IOException {
    return queryServers(connect.getAddresses(), connect.createClientOptions(), request, replyType);
  }

  /** Learns the members from {@code addresses} and asks them. Throws if none answers. */
  public static <R extends Reply> ServerReplies<R> queryServers(
      List<String> addresses, ClientOptions options, Request request, Class<R> replyType)
      throws IOException {
    return queryMembers(fetchMap(addresses, options), options, request, replyType).requireReply();
  }

  /**
   * Asks the servers of {@code map} in parallel. Another cluster's server at a member's address
   * refuses.
   */
  public static <R extends Reply> ServerReplies<R> queryMembers(
      ClusterMap map, ClientOptions options, Request request, Class<R> replyType) {
    List<Reply> replies =
        ServerConnection.sendToAll(
            map.servers().stream().map(ServerInfo::address).toList(),
            Conversions.toConnectionOptions(options).withClusterId(map.clusterId()),
            request,
            REPLY_TIMEOUT);
    ServerReplies<R> result = new ServerReplies<>(map, new TreeMap<>(), new TreeMap<>());
    for (int index = 0; index < replies.size(); index++) {
      int serverId = map.servers().get(index).id();
      Reply reply = replies.get(index);
      if (replyType.isInstance(reply)) {
        result.replies.put(serverId, replyType.cast(reply));
      } else {
        result.errors.put(serverId, describeError(reply));
      }
    }
    return result;
  }

  /** Returns this, or throws if no server has answered. */
  public ServerReplies<R> requireReply() throws IOException {
    if (replies.isEmpty()) {
      throw new IOException("no server answered: " + errors.values().iterator().next());
    }
    return this;
  }

  /** Prints the error of each server without a reply to standard error. */
  public void printErrors() {
    errors.forEach(
        (serverId, error) ->
            System.err.println("probekv: server " + serverId + " is not included: " + error));
  }

  public static ClusterMap fetchMap(List<String> addresses, ClientOptions options)
      throws IOException {
    try {
      return ClusterDiscovery.fetchMap(addresses, Conversions.toConnectionOptions(options));
    } catch (RequestFailedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static String describeError(Reply reply) {
    return reply instanceof Reply.Failure failure
        ? Printable.escapeText(failure.message())
        : "unexpected reply " + reply.getClass().getSimpleName();
  }
}
