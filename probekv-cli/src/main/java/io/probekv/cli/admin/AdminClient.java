package io.probekv.cli.admin;

import io.probekv.cli.ConnectOptions;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ServerConnection;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.util.ArrayDeque;
import java.util.List;

/** Sends idempotent cluster requests to the first of several servers that can answer. */
final class AdminClient {
  private final ArrayDeque<String> addresses;
  private final ClientOptions options;

  AdminClient(List<String> addresses, ClientOptions options) {
    this.addresses = new ArrayDeque<>(addresses);
    this.options = options;
  }

  AdminClient(ConnectOptions connect) {
    this(connect.getAddresses(), connect.createClientOptions());
  }

  <R extends Reply> R callServer(ClusterRequest request, Class<R> replyType) {
    for (int attempt = 1; ; attempt++) {
      try (ServerConnection connection = ServerConnection.open(addresses.getFirst(), options)) {
        return connection.call(request, replyType);
      } catch (ProbeKvException e) {
        if (e.getCode() == ErrorCode.ERR || attempt >= addresses.size()) {
          throw e;
        }
        addresses.addLast(addresses.removeFirst());
      }
    }
  }

  ClusterMap fetchMap() {
    return callServer(new ClusterRequest.GetMap(), ClusterReply.CurrentMap.class).map();
  }

  /** Returns a client of all members except {@code serverId}. */
  AdminClient excludeServer(int serverId) {
    return new AdminClient(
        fetchMap().servers().stream()
            .filter(server -> server.id() != serverId)
            .map(ServerInfo::address)
            .toList(),
        options);
  }
}
