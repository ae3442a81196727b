package io.probekv.sim.fault;

import static java.util.Objects.requireNonNull;

import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Delivers the messages of a commit's earlier attempts during its later ones, and keeps base shards
 * from learning of their new stripes. A replay of random messages rarely hits a running commit.
 */
final class AttemptFaults {

  private final SimCluster cluster;
  private final Simulator simulator;
  private final IntConsumer onTarget;
  private final double replayProbability;
  private final double decisionLossProbability;
  private final Map<TxnId, List<Envelope>> callsByTransaction = new HashMap<>();
  private final Set<TxnId> withdrawnIds = new HashSet<>();
  private final Set<ShardMessage.Decide> copiedDecisions = new HashSet<>();
  private final Map<TxnId, Integer> baseShardIds = new HashMap<>();

  /** {@code onTarget} receives each shard that is to withdraw an attempt, or to add stripes. */
  AttemptFaults(SimCluster cluster, IntConsumer onTarget) {
    this.cluster = cluster;
    this.onTarget = onTarget;
    simulator = cluster.getSimulator();
    replayProbability = simulator.getRandom().nextDouble(0.5);
    decisionLossProbability = simulator.getRandom().nextDouble();
  }

  static TxnSettings drawSettings(Simulator simulator) {
    return TxnSettings.DEFAULT.withAddWaitMs(
        simulator.drawElement(List.of(1, 1, 1, 20, 20, 200, Integer.MAX_VALUE)));
  }

  void start() {
    cluster.getNetwork().addFilter(this::observeMessage);
  }

  private boolean observeMessage(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Decide decide) {
      // A follower forwards a copy that it receives, which must not cause further copies.
      if (withdrawnIds.contains(decide.txnId()) && copiedDecisions.add(decide)) {
        sendToEarlierLeaders(envelope.from(), decide);
      }
      return !baseShardIds.remove(decide.txnId(), decide.shardId())
          || !simulator.drawBoolean(decisionLossProbability);
    }
    if (envelope.message() instanceof ShardMessage.Withdraw withdraw) {
      withdrawnIds.add(withdraw.txnId());
      onTarget.accept(withdraw.shardId());
    } else if (envelope.message() instanceof ShardMessage.Acquire acquire
        && acquire.reservedAdd() != null) {
      withdrawnIds.add(acquire.txnId());
    } else if (envelope.message() instanceof ShardMessage.Prepare prepare
        && prepare.writes().stream()
            .map(Write::asAddStripes)
            .anyMatch(addition -> addition != null && !addition.isMove())) {
      baseShardIds.put(prepare.txnId(), prepare.shardId());
      onTarget.accept(prepare.shardId());
    }
    if (envelope.message() instanceof ShardMessage.Call call) {
      List<Envelope> calls =
          callsByTransaction.computeIfAbsent(call.txnId(), unused -> new ArrayList<>());
      if (withdrawnIds.contains(call.txnId())) {
        calls.forEach(this::replayCall);
      }
      calls.add(envelope);
    }
    return true;
  }

  /**
   * Recovery's delays are not needed for safety, so a participant may ask for any attempt's vote.
   */
  private void replayCall(Envelope envelope) {
    if (!simulator.drawBoolean(replayProbability)) {
      return;
    }
    if (envelope.message() instanceof ShardMessage.Prepare prepare && simulator.drawBoolean(0.5)) {
      int[] participants = prepare.participants();
      int senderShardId = participants[simulator.getRandom().nextInt(participants.length)];
      int senderId = cluster.getLeaderId(senderShardId);
      if (senderId != 0 && senderShardId != prepare.shardId()) {
        deliverLater(
            new Envelope(
                senderId,
                envelope.to(),
                new ShardMessage.QueryVote(
                    prepare.shardId(), senderShardId, prepare.txnId(), prepare.startTimestamp())));
      }
    } else {
      deliverLater(envelope);
    }
  }

  /** A coordinator may take a deposed leader, which has an earlier attempt, for the current one. */
  private void sendToEarlierLeaders(int coordinatorId, ShardMessage.Decide decide) {
    requireNonNull(callsByTransaction.get(decide.txnId())).stream()
        .filter(call -> call.message().getRoutingKey() == decide.shardId())
        .map(Envelope::to)
        .distinct()
        .forEach(serverId -> deliverLater(new Envelope(coordinatorId, serverId, decide)));
  }

  private void deliverLater(Envelope envelope) {
    long delayMicros = cluster.getNetwork().getConditions().delayMicros();
    simulator.scheduleMicros(
        simulator.getRandom().nextLong(6 * delayMicros + 2000),
        () -> cluster.getNetwork().deliverMessage(envelope));
  }
}
