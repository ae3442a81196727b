package io.probekv.sim.cluster;

import io.probekv.core.loss.Loss;
import io.probekv.core.loss.LossPlanner;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Resumption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs {@code accept-loss}. It reaches every running server that is not isolated or paused. */
public record LossOperator(SimCluster cluster) {
  public LossPlanner collectInventories() {
    List<SimServer> servers = cluster.getServers().stream().filter(this::isReachable).toList();
    List<Inventory> inventories = new ArrayList<>();
    for (SimServer server : servers) {
      if (sendRequest(server, new ClusterRequest.GetInventory())
          instanceof ClusterReply.ServerInventory reply) {
        inventories.add(reply.inventory());
      }
    }
    return new LossPlanner(
        servers.stream().map(SimServer::getMap).reduce(ClusterMap::mergeWith).orElseThrow(),
        inventories);
  }

  public @Nullable Loss findLoss(int groupId) {
    return collectInventories().listLosses().stream()
        .filter(loss -> loss.getGroupId() == groupId)
        .findFirst()
        .orElse(null);
  }

  /** Accepts the listed losses of the selected groups, and returns them. */
  public List<Loss> acceptLosses(IntPredicate isSelected) {
    LossPlanner planner = collectInventories();
    List<Loss> losses =
        planner.listLosses().stream().filter(loss -> isSelected.test(loss.getGroupId())).toList();
    if (!losses.isEmpty()) {
      ClusterRequest.StartEpoch plan =
          planner.createPlan(losses, cluster.getSimulator().getRandom().nextLong());
      cluster.getSimulator().traceEvent(() -> "accept-loss: " + losses + " " + plan.resumptions());
      executePlan(plan, planner.listAnsweringServers());
    }
    return losses;
  }

  public void executePlan(ClusterRequest.StartEpoch plan, List<Integer> serverIds) {
    for (Resumption resumption : plan.resumptions()) {
      cluster.getRaftInvariants().resumeGroup(resumption.group().id(), resumption.group().term());
    }
    serverIds.forEach(serverId -> sendRequest(cluster.getServer(serverId), plan));
  }

  public Reply sendRequest(SimServer server, Request request) {
    return cluster.awaitReply(server.openConnection(0).sendRequest(request));
  }

  private boolean isReachable(SimServer server) {
    List<SimServer> peers =
        cluster.getServers().stream().filter(peer -> peer != server && peer.isRunning()).toList();
    return server.isRunning()
        && !server.getProcess().isPaused()
        && (peers.isEmpty()
            || peers.stream()
                .anyMatch(peer -> !cluster.getNetwork().isBlocked(peer.getId(), server.getId())));
  }
}
