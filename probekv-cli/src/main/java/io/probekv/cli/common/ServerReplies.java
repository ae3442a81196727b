package io.probekv.cli.common;

import io.probekv.client.ClientOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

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

  /**
   * The maps of all members would take memory in proportion to the square of the cluster's size.
   */
  private static final int MAX_MAP_SOURCES = 24;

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

  /** Returns the merged maps of the members, because the map of a listed server may be stale. */
  public static ClusterMap fetchNewestMap(ConnectOptions connect) throws IOException {
    return queryServers(connect, new InspectRequest.GetVersion(), InspectReply.Version.class).map();
  }

  /**
   * Asks the members in parallel, each once. {@code map} may be stale, so it merges their maps at
   * the same time, and then asks the members that those add. Another cluster's server at a member's
   * address refuses.
   */
  public static <R extends Reply> ServerReplies<R> queryMembers(
      ClusterMap map, ClientOptions options, Request request, Class<R> replyType) {
    ConnectionOptions connectionOptions =
        Conversions.toConnectionOptions(options).withClusterId(map.clusterId());
    Map<Integer, Reply> repliesByServer = new TreeMap<>();
    ClusterMap newestMap = map;
    for (List<ServerInfo> unasked = map.servers(); !unasked.isEmpty(); ) {
      List<ServerInfo> mapSources = chooseMapSources(newestMap, unasked);
      CompletableFuture<List<Reply>> maps =
          CompletableFuture.supplyAsync(
              () -> sendToAll(mapSources, connectionOptions, new ClusterRequest.GetMap()),
              task -> new Thread(task).start());
      List<Reply> replies = sendToAll(unasked, connectionOptions, request);
      for (int index = 0; index < replies.size(); index++) {
        repliesByServer.put(unasked.get(index).id(), replies.get(index));
      }
      for (Reply reply : maps.join()) {
        if (reply instanceof ClusterReply.CurrentMap current) {
          newestMap = newestMap.mergeWith(current.map());
        }
      }
      unasked =
          newestMap.servers().stream()
              .filter(server -> !repliesByServer.containsKey(server.id()))
              .toList();
    }
    ServerReplies<R> result = new ServerReplies<>(newestMap, new TreeMap<>(), new TreeMap<>());
    for (ServerInfo server : newestMap.servers()) {
      Reply reply = Objects.requireNonNull(repliesByServer.get(server.id()));
      if (replyType.isInstance(reply)) {
        result.replies.put(server.id(), replyType.cast(reply));
      } else {
        result.errors.put(server.id(), describeError(reply));
      }
    }
    return result;
  }

  /**
   * Returns the members of the placement group among {@code servers}, and a sample of the others.
   */
  private static List<ServerInfo> chooseMapSources(ClusterMap map, List<ServerInfo> servers) {
    List<ServerInfo> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .sorted(Comparator.comparing(server -> !map.placementGroup().hasMember(server.id())))
        .limit(MAX_MAP_SOURCES)
        .toList();
  }

  private static List<Reply> sendToAll(
      List<ServerInfo> servers, ConnectionOptions options, Request request) {
    return ServerConnection.sendToAll(
        servers.stream().map(ServerInfo::address).toList(), options, request, REPLY_TIMEOUT);
  }

  /** Returns this, or throws if no server has answered. */
  public ServerReplies<R> requireReply() throws IOException {
    if (replies.isEmpty()) {
      throw new IOException(
          "the request failed on every server: " + errors.values().iterator().next());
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
