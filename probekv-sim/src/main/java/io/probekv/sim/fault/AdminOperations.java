package io.probekv.sim.fault;

import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.List;

/**
 * Operator actions that run concurrently with the faults: transfers, splits, joins, drains and
 * removals.
 */
final class AdminOperations {
  private static final int MAX_JOINS = 3;
  private static final long RETRY_DELAY_MS = 500;
  private final SimCluster cluster;
  private final Simulator simulator;
  private final String hostPrefix;
  private int joinCount;
  private int pendingJoinCount;

  /** The addresses of joined servers start with {@code hostPrefix}. */
  AdminOperations(SimCluster cluster, String hostPrefix) {
    this.hostPrefix = hostPrefix;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault("transfer-leadership", this::transferLeaderships),
        new Fault(
            "split",
            target ->
                sendOnce(
                    target,
                    new ClusterRequest.Split(simulator.getRandom().nextInt(1, Key.SLOT_COUNT)))),
        new Fault("join", this::joinServer),
        new Fault("drain", target -> replaceServer(target, ServerState.DRAINING)),
        new Fault("remove", target -> replaceServer(target, ServerState.REMOVING)));
  }

  int getPendingJoinCount() {
    return pendingJoinCount;
  }

  static void transferLeadership(SimServer leader, int groupId, int successorId) {
    ReplicaHost host = leader.getNode(groupId).getReplicaHost();
    leader
        .getProcess()
        .getLoop(groupId % leader.getNodes().size())
        .submitTask(() -> host.transferLeadership(groupId, successorId));
  }

  private Runnable transferLeaderships(SimServer target) {
    for (ReplicaStatus status : target.getStatuses()) {
      if (status.role() == ReplicaStatus.Role.LEADER) {
        transferLeadership(
            target, status.groupId(), simulator.drawElement(status.membership().voters()));
      }
    }
    return Fault.NO_UNDO;
  }

  private Runnable joinServer(SimServer sameZoneServer) {
    if (joinCount < MAX_JOINS) {
      pendingJoinCount++;
      sendJoin(
          new ClusterRequest.Join(sameZoneServer.getZone(), hostPrefix + ++joinCount + ":7400"));
    }
    return Fault.NO_UNDO;
  }

  private void sendJoin(ClusterRequest.Join request) {
    simulator
        .drawElement(cluster.getServers())
        .openConnection(0)
        .sendRequest(
            request,
            reply -> {
              if (reply instanceof ClusterReply.Joined joined) {
                pendingJoinCount--;
                cluster.addServer(joined);
              } else {
                simulator.scheduleMs(RETRY_DELAY_MS, () -> sendJoin(request));
              }
            });
  }

  private Runnable replaceServer(SimServer target, ServerState state) {
    if (cluster.getMap().servers().stream()
            .filter(
                server ->
                    server.zone().equals(target.getZone()) && server.state() == ServerState.ACTIVE)
            .count()
        < 2) {
      joinServer(target);
    }
    simulator.scheduleMs(
        100,
        () ->
            sendOnce(
                simulator.drawElement(cluster.getServers()),
                new ClusterRequest.SetServerState(target.getId(), state)));
    return Fault.NO_UNDO;
  }

  private Runnable sendOnce(SimServer receiver, ClusterRequest request) {
    receiver
        .openConnection(simulator.getRandom().nextInt(6))
        .sendRequest(request, reply -> simulator.traceEvent(() -> request + " returned " + reply));
    return Fault.NO_UNDO;
  }
}
