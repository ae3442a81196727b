package io.probekv.core.loss;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.agent.Placement;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.wire.ClusterVersions;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's part in {@code accept-loss}, on loop 0. It reports the inventory, enters a cluster
 * epoch at the operator's request or at the first contact with one, and resumes the plan's groups.
 */
public final class PlanExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlanExecutor.class);

  /** Limits both the fetches of a map and the notices to each peer. */
  private static final long RETRY_INTERVAL_MS = 200;

  private final Loop loop;
  private final Placement placement;
  private final ReplicaHost replicas;
  private final ActiveVersion activeVersion;
  private final ToLongFunction<ClusterMap> computeLeaseMs;
  private final Int2LongOpenHashMap nextNoticeMsByServer = new Int2LongOpenHashMap();
  private long nextFetchMs;
  private long reportedConflictId;
  private long executedEpochId;

  /** 0 until the first inventory. */
  private long processId;

  /** A group resumes after {@code computeLeaseMs}, when its lost leader's leases have expired. */
  public PlanExecutor(
      Loop loop,
      Placement placement,
      ReplicaHost replicas,
      ActiveVersion activeVersion,
      ToLongFunction<ClusterMap> computeLeaseMs) {
    this.loop = loop;
    this.placement = placement;
    this.replicas = replicas;
    this.activeVersion = activeVersion;
    this.computeLeaseMs = computeLeaseMs;
  }

  public void handleRequest(ClusterRequest.LossRequest request, Consumer<Reply> onReply) {
    if (request instanceof ClusterRequest.StartEpoch plan) {
      onReply.accept(executePlan(plan));
      return;
    }
    if (processId == 0) {
      processId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    }
    // If the epoch changes meanwhile, the planner ignores this inventory.
    List<ClusterEpoch> epochs = getMap().epochs();
    replicas.collectInventory(
        entries ->
            onReply.accept(
                new ClusterReply.ServerInventory(
                    new Inventory(loop.getServerId(), processId, epochs, entries))));
  }

  private Reply executePlan(ClusterRequest.StartEpoch plan) {
    long epochId = plan.map().getEpochId();
    if (epochId == 0 || plan.map().clusterId() != getMap().clusterId()) {
      return Reply.Failure.of(ErrorCode.ERR, "the plan's map starts no epoch of this cluster");
    }
    // A plan that conflicts has lost to a concurrent one, and no server is in its epoch.
    if (canEnterEpoch(plan.map())) {
      enterEpoch(plan.map());
    }
    if (getMap().getEpochId() != epochId) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          "server %d has entered cluster epoch %s since the listing; run 'probekv accept-loss' again"
              .formatted(loop.getServerId(), ClusterEpoch.formatId(getMap().getEpochId())));
    }
    if (executedEpochId != epochId) {
      executedEpochId = epochId;
      for (Resumption resumption : plan.resumptions()) {
        if (resumption.processIds().contains(processId)) {
          replicas.resumeGroup(resumption, computeLeaseMs.applyAsLong(getMap()));
        }
      }
    }
    return new Reply.Ok();
  }

  public void handleMessage(int from, EpochMessage message) {
    if (message instanceof EpochMessage.SenderEpoch sender) {
      reconcileEpochs(from, sender.epochId());
    } else if (message instanceof EpochMessage.EpochMap reply) {
      enterEpoch(reply.map());
    } else {
      loop.send(from, new EpochMessage.EpochMap(getMap()));
    }
  }

  /** Only the server in the earlier epoch fetches a map, and from one peer at a time. */
  private void reconcileEpochs(int peerId, long peerEpochId) {
    long epochId = getMap().getEpochId();
    long nowMs = loop.getMonotonicMs();
    if (peerEpochId == epochId) {
      return;
    }
    if (ClusterEpoch.getNumber(peerEpochId) > ClusterEpoch.getNumber(epochId)) {
      if (nowMs >= nextFetchMs) {
        nextFetchMs = nowMs + RETRY_INTERVAL_MS;
        loop.send(peerId, new EpochMessage.FetchEpochMap());
      }
    } else if (!ClusterEpoch.includesEpoch(getMap().epochs(), peerEpochId)) {
      reportConflict(peerEpochId);
    } else if (nowMs >= nextNoticeMsByServer.get(peerId)) {
      nextNoticeMsByServer.put(peerId, nowMs + RETRY_INTERVAL_MS);
      loop.send(peerId, new EpochMessage.SenderEpoch(loop.getEpochId()));
    }
  }

  private boolean canEnterEpoch(ClusterMap map) {
    return ClusterEpoch.includesEpoch(map.epochs(), getMap().getEpochId());
  }

  private void enterEpoch(ClusterMap map) {
    if (ClusterEpoch.includesEpoch(getMap().epochs(), map.getEpochId())) {
      return;
    }
    if (!canEnterEpoch(map)) {
      reportConflict(map.getEpochId());
      return;
    }
    LOGGER.warn(
        "Server {} enters cluster epoch {} after an accepted loss",
        loop.getServerId(),
        ClusterEpoch.formatId(map.getEpochId()));
    // An earlier release would ignore the epoch, so it must refuse the data directory.
    activeVersion.raiseTo(ClusterVersions.THIRD);
    placement.mergeMap(map);
  }

  private void reportConflict(long otherEpochId) {
    if (reportedConflictId != otherEpochId) {
      reportedConflictId = otherEpochId;
      LOGGER.error(
          "Server {} is in cluster epoch {}, and refuses the servers of epoch {}, which has accepted"
              + " a loss independently; see 'probekv accept-loss'",
          loop.getServerId(),
          ClusterEpoch.formatId(getMap().getEpochId()),
          ClusterEpoch.formatId(otherEpochId));
    }
  }

  private ClusterMap getMap() {
    return placement.getRouter().getClusterMap();
  }
}
