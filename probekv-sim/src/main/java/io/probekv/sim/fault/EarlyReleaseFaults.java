package io.probekv.sim.fault;

import static java.util.Objects.requireNonNull;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * Finds the chains of transactions that depend on undecided writers, and aborts or queries their
 * members.
 */
final class EarlyReleaseFaults {

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final IntConsumer onTarget;
  private final double lockLossProbability;
  private final double queryProbability;
  private final Map<TxnId, ShardMessage.Acquire> lastAcquires = new HashMap<>();
  private final Map<TxnId, Integer> dependencyShardIds = new HashMap<>();

  /** {@code onTarget} receives the shard of each dependent's prepare. */
  EarlyReleaseFaults(SimCluster cluster, IntConsumer onTarget) {
    this.cluster = cluster;
    this.onTarget = onTarget;
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    random = simulator.getRandom();
    lockLossProbability = random.nextDouble(0.08);
    queryProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
  }

  void start() {
    network.addFilter(this::observeMessage);
  }

  private boolean observeMessage(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Acquire acquire) {
      lastAcquires.put(acquire.txnId(), acquire);
    } else if (envelope.message() instanceof CoordinatorMessage.Granted granted
        && granted.hasDependencies()) {
      dependencyShardIds.put(
          granted.txnId(), requireNonNull(lastAcquires.get(granted.txnId())).shardId());
    } else if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      boolean isDependent = dependencyShardIds.remove(prepare.txnId(), prepare.shardId());
      if (isDependent) {
        onTarget.accept(prepare.shardId());
      }
      if (isDependent && simulator.drawBoolean(queryProbability)) {
        scheduleQueries(envelope.to(), prepare);
      } else if (prepare.participants().length > 1 && simulator.drawBoolean(lockLossProbability)) {
        // As after a silent coordinator: this shard refuses, while the others may release early.
        network.deliverMessage(
            new Envelope(
                envelope.from(),
                envelope.to(),
                new ShardMessage.ReleaseLocks(prepare.shardId(), prepare.txnId())));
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
