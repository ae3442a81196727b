package io.probekv.sim.oracle;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;

/** Changes leaders by transfers, kills, pauses and partitions, one server at a time. */
final class LeaderFaults {
  private final SimCluster cluster;
  private final Simulator simulator;
  private final ClusterObserver observer;
  private int unreachableServerId;

  LeaderFaults(SimCluster cluster, ClusterObserver observer) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.observer = observer;
  }

  boolean isReachable(int serverId) {
    return serverId != unreachableServerId;
  }

  /** Starts faults until the simulator's time is {@code endMs}. Each is undone within 2 s. */
  void scheduleFaults(long endMs) {
    long delayMs = simulator.getRandom().nextLong(200, 3000);
    if (simulator.getNowMs() + delayMs >= endMs) {
      return;
    }
    simulator.scheduleMs(
        delayMs,
        () -> {
          Runnable undo = injectFault(simulator.drawElement(cluster.getServers()));
          simulator.scheduleMs(
              simulator.getRandom().nextLong(10, unreachableServerId == 0 ? 20 : 2000),
              () -> {
                undo.run();
                unreachableServerId = 0;
                scheduleFaults(endMs);
              });
        });
  }

  /** Requests a split at a random slot. A refusal changes nothing. */
  void splitShard() {
    SimServer server = simulator.drawElement(cluster.getServers());
    if (server.isRunning()) {
      server
          .openConnection(0)
          .sendRequest(
              new ClusterRequest.Split(simulator.getRandom().nextInt(1, Key.SLOT_COUNT)),
              reply -> {});
    }
  }

  private Runnable injectFault(SimServer server) {
    unreachableServerId = server.getId();
    switch (simulator.getRandom().nextInt(6)) {
      case 0 -> {
        server.kill();
        return () -> {
          server.start();
          observer.observeServer(server);
        };
      }
      case 1 -> {
        server.getProcess().pause();
        return server.getProcess()::resume;
      }
      case 2 -> {
        cluster.getNetwork().isolateServer(server.getId());
        return cluster.getNetwork()::healPartitions;
      }
      default -> {
        unreachableServerId = 0;
        transferLeaderships(server);
        return () -> {};
      }
    }
  }

  private void transferLeaderships(SimServer server) {
    for (ShardInfo shard : cluster.getMap().shards()) {
      if (cluster.getLeaderId(shard.id()) == server.getId()) {
        int targetId =
            simulator.drawElement(
                shard.replicas().stream().filter(id -> id != server.getId()).toList());
        server
            .getProcess()
            .getLoop(shard.id() % server.getNodes().size())
            .submitTask(
                () ->
                    server
                        .getNode(shard.id())
                        .getReplicaHost()
                        .transferLeadership(shard.id(), targetId));
      }
    }
  }
}
