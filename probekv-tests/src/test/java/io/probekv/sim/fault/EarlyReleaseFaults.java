package io.probekv.sim.fault;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimCluster;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.SimServer;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Builds chains of transactions that depend on undecided writers, and then disturbs the shard that
 * holds a chain.
 */
final class EarlyReleaseFaults {
  /** Seeds of at least this magnitude run these sequences on a contended workload. */
  static final long FIRST_SEED = 1_000_000_000_000L;

  private static final int MAX_CLIENTS = 32;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final SimLoad load;
  private final FaultSequences.Scheduler scheduler;
  private final double lockLossProbability;
  private final double queryProbability;
  private final Map<TxnId, ShardMessage.Acquire> lastAcquires = new HashMap<>();
  private final Map<TxnId, Integer> dependencyShardIds = new HashMap<>();

  /** The shard of the latest dependent's prepare, or 0. */
  private int chainShardId;

  EarlyReleaseFaults(SimCluster cluster, SimLoad load, FaultSequences.Scheduler scheduler) {
    this.cluster = cluster;
    this.load = load;
    this.scheduler = scheduler;
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    random = simulator.getRandom();
    lockLossProbability = random.nextDouble(0.08);
    queryProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
    network.addFilter(new VoteChecker());
    network.addFilter(this::observeMessage);
  }

  static boolean isSelectedBy(long seed) {
    return seed >= FIRST_SEED || seed <= -FIRST_SEED;
  }

  /** Runs the simulator through one random sequence. */
  void runSequence() {
    for (int remaining = 10;
        remaining > 0 && load.getActiveClientCount() < MAX_CLIENTS;
        remaining--) {
      load.startClient(6, 0);
    }
    simulator.runForMs(random.nextLong(30));
    chainShardId = 0;
    simulator.tryRunUntil(1000, () -> chainShardId != 0);
    int shardId = chainShardId;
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

  private boolean observeMessage(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Acquire acquire) {
      lastAcquires.put(acquire.txnId(), acquire);
    } else if (envelope.message() instanceof CoordinatorMessage.Granted granted
        && granted.hasDependencies()) {
      dependencyShardIds.put(granted.txnId(), lastAcquires.get(granted.txnId()).shardId());
    } else if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      boolean isDependent = dependencyShardIds.remove(prepare.txnId(), prepare.shardId());
      chainShardId = isDependent ? prepare.shardId() : chainShardId;
      if (isDependent && simulator.drawBoolean(queryProbability)) {
        scheduleQueries(envelope.to(), prepare);
      } else if (prepare.participants().length > 1 && simulator.drawBoolean(lockLossProbability)) {
        // As after a silent coordinator: this shard refuses, while the others may release early.
        network.deliverMessage(
            new Envelope(
                envelope.from(),
                envelope.to(),
                new ShardMessage.Release(prepare.shardId(), prepare.txnId())));
      }
    }
    return true;
  }

  /**
   * Recovery's delays are not needed for safety, so other participants may ask for a vote or a
   * floor at any time.
   */
  private void scheduleQueries(int serverId, ShardMessage.Prepare prepare) {
    int senderShardId = prepare.participants()[random.nextInt(prepare.participants().length)];
    int senderId = cluster.getLeaderId(senderShardId);
    long delayMicros = network.getConditions().delayMicros();
    for (int remaining = 12; remaining > 0 && senderId != 0; remaining--) {
      ShardMessage query =
          remaining == 1
              ? new ShardMessage.QueryUnresolved(
                  prepare.shardId(), senderShardId, prepare.startTimestamp() + 1)
              : new ShardMessage.QueryVote(
                  prepare.shardId(), senderShardId, prepare.txnId(), prepare.startTimestamp());
      simulator.scheduleMicros(
          2 * delayMicros + random.nextLong(remaining * (4 * delayMicros + 2000)),
          () -> network.deliverMessage(new Envelope(senderId, serverId, query)));
    }
  }
}
