package io.probekv.sim.fault;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Starts load, waits until a shard reaches a chosen protocol step, and then disturbs that shard.
 */
final class ShardSequences {
  private static final int MAX_CLIENTS = 32;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final SimLoad load;
  private final FaultSequences.Scheduler scheduler;
  private int targetShardId;

  ShardSequences(SimCluster cluster, SimLoad load, FaultSequences.Scheduler scheduler) {
    this.cluster = cluster;
    this.load = load;
    this.scheduler = scheduler;
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    random = simulator.getRandom();
  }

  /** Directs a sequence that waits for its target at {@code shardId}. */
  void setTarget(int shardId) {
    targetShardId = shardId;
  }

  /** Runs the simulator through one random sequence. */
  void runSequence() {
    for (int remaining = 10;
        remaining > 0 && load.getActiveClientCount() < MAX_CLIENTS;
        remaining--) {
      load.startClient(6, 0);
    }
    simulator.runForMs(random.nextLong(30));
    targetShardId = 0;
    simulator.tryRunUntil(1000, () -> targetShardId != 0);
    int shardId = targetShardId;
    if (shardId == 0) {
      return;
    }
    Runnable resumeMessages =
        simulator.drawBoolean(0.6) ? keepWritersUndecided(shardId) : Fault.NO_UNDO;
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      simulator.runForMs(random.nextLong(1L << random.nextInt(7)));
      disturbShard(shardId);
    }
    // Stalled writers take their locks back after 1 s, and outcomes are forgotten within 35 s.
    simulator.runForMs(random.nextLong(simulator.drawBoolean(0.08) ? 40_000 : 1500));
    resumeMessages.run();
    if (random.nextBoolean()) {
      simulator.runForMs(random.nextLong(1L << random.nextInt(9)));
      disturbShard(shardId);
    }
    simulator.runForMs(1500);
  }

  private Runnable keepWritersUndecided(int shardId) {
    Predicate<PeerMessage> isHeld =
        random.nextBoolean()
            ? message ->
                message instanceof ShardMessage.Decide || message instanceof ShardMessage.VoteReport
            : message ->
                message.getRoutingKey() != shardId
                    && (message instanceof ShardMessage.Prepare
                        || message instanceof ShardMessage.Cancel
                        || message instanceof ShardMessage.QueryVote);
    List<Envelope> held = new ArrayList<>();
    Runnable removeFilter =
        network.withholdMessages(held, envelope -> isHeld.test(envelope.message()));
    return () -> {
      removeFilter.run();
      held.stream().filter(envelope -> simulator.drawBoolean(0.8)).forEach(network::deliverMessage);
    };
  }

  private void disturbShard(int shardId) {
    ReplicaStatus leader = cluster.findLeaderStatus(shardId);
    if (leader == null) {
      return;
    }
    String fault =
        simulator.drawElement(
            List.of(
                "kill",
                "power-loss",
                "power-loss-all",
                "terminate",
                "pause",
                "isolate-replication",
                "block-inbound",
                "slow-disk-all",
                "transfer-leadership",
                "split",
                "empty-disk"));
    if (fault.equals("empty-disk")) {
      electReplicaFromSnapshot(
          shardId, cluster.getServer(simulator.drawElement(leader.membership().voters())));
    } else {
      scheduler.startFault(fault, cluster.getServer(leader.serverId()), random.nextLong(1500));
    }
    simulator.tryRunUntil(
        random.nextLong(200, 2000),
        () -> !List.of(0, leader.serverId()).contains(cluster.getLeaderId(shardId)));
  }

  /**
   * The next leader then knows the chain only from a snapshot, which includes outcomes that are not
   * logged.
   */
  private void electReplicaFromSnapshot(int shardId, SimServer target) {
    scheduler.startFault("empty-disk", target, 0);
    simulator.tryRunUntil(
        2000,
        () -> {
          ReplicaStatus status = target.findStatus(shardId);
          return status != null && status.role() != ReplicaStatus.Role.RECOVERING;
        });
    simulator.runForMs(random.nextLong(120));
    int leaderId = cluster.getLeaderId(shardId);
    if (leaderId != 0) {
      AdminOperations.transferLeadership(cluster.getServer(leaderId), shardId, target.getId());
    }
  }
}
