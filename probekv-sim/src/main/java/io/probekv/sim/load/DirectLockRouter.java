package io.probekv.sim.load;

import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one attempt's requests as the Java client does: a later lock goes straight to a server that
 * claims to lead its shard, which may be deposed.
 */
final class DirectLockRouter {
  private final SimCluster cluster;
  private final SimConnection coordinator;
  private final List<DirectGrant> grants = new ArrayList<>();
  private @Nullable AttemptIdentity identity;

  DirectLockRouter(SimCluster cluster, SimConnection coordinator) {
    this.cluster = cluster;
    this.coordinator = coordinator;
  }

  void sendRequest(TxnRequest request, Consumer<Reply> onReply) {
    if (identity == null
        || !(request instanceof TxnRequest.Read read)
        || read.keys().isEmpty()
        || !cluster.getSimulator().drawBoolean(0.7)) {
      sendToCoordinator(request, onReply);
      return;
    }
    int shardId = cluster.getMap().findShard(read.keys().get(0).getSlot()).id();
    List<SimServer> leaders =
        cluster.getServers().stream()
            .filter(
                server -> server.findShard(shardId) != null && server.getShard(shardId).isLeader())
            .toList();
    SimServer leader =
        cluster.getSimulator().drawElement(leaders.isEmpty() ? cluster.getServers() : leaders);
    SimConnection connection = leader.openConnection(shardId);
    connection.sendRequest(
        new TxnRequest.TryLock(
            shardId,
            identity,
            "T" + read.handle(),
            3,
            read.exclusive(),
            read.keys(),
            read.handle() % 4 != 0,
            true),
        reply -> {
          connection.close();
          // A lost reply leaves a lock that the coordinator never hears of.
          if (reply instanceof TxnReply.Locked locked && cluster.getSimulator().drawBoolean(0.98)) {
            grants.add(
                new DirectGrant(shardId, locked.signedLockToken(), read.exclusive(), read.keys()));
            onReply.accept(locked.values());
          } else {
            sendToCoordinator(request, onReply);
          }
        });
  }

  private void sendToCoordinator(TxnRequest request, Consumer<Reply> onReply) {
    TxnRequest sent =
        request instanceof TxnRequest.GrantCarrier carrier
            ? carrier.withGrants(List.copyOf(grants))
            : request;
    grants.clear();
    coordinator.sendRequest(
        sent,
        reply -> {
          if (reply instanceof TxnReply.Values values && values.attempt() != null) {
            identity = values.attempt();
          }
          onReply.accept(reply);
        });
  }
}
