package io.probekv.sim.stripe;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster with one counter, whose stripes a test sets directly. The planner never reviews it. */
abstract class StripeFixture {
  static final Reply OK = new Reply.Ok();
  static final StripeSettings MANUAL = new StripeSettings(Integer.MAX_VALUE, 0, 0, 1, 1, 0, 0, 1);

  final SimCluster cluster;
  final Simulator simulator;
  final Key counter = Key.of("{merchant}:balance");

  StripeFixture(int serverCount, int shardCount, NodeSettings settings) {
    this(serverCount, shardCount, settings, ClusterVersions.getNewestSupported());
  }

  StripeFixture(int serverCount, int shardCount, NodeSettings settings, int clusterVersion) {
    cluster =
        SimCluster.startCluster(
            1, new SimCluster.Settings(serverCount, shardCount, 1, settings), clusterVersion);
    simulator = cluster.getSimulator();
  }

  final int getShardId(Key key) {
    return cluster.getMap().findShard(key.getSlot()).id();
  }

  final SimServer getLeader(Key key) {
    return cluster.getLeader(getShardId(key));
  }

  /** Kills and returns a follower of the counter's base shard that coordinates no test's commit. */
  final SimServer killBaseFollower() {
    SimServer follower = cluster.getServer(getLeader(counter).getId() == 3 ? 2 : 3);
    follower.kill();
    simulator.runForMs(3000);
    return follower;
  }

  /**
   * Returns the bytes that the leader of the base key {@code part} has applied. For a stripe,
   * returns its credits in decimal, or null if it is closed.
   */
  final byte[] readPart(Key part) {
    byte[] value = getLeader(part).getShard(getShardId(part)).readAppliedValue(part);
    if (!part.isStripe()) {
      return value;
    }
    StripeValue stripe = StripeValue.decodeValue(value);
    return stripe.isClosed() ? null : Decimals.formatLong(stripe.creditSum());
  }

  final int countStripes() {
    int count = 0;
    while (readPart(counter.getStripe(count + 1)) != null) {
      count++;
    }
    return count;
  }

  /** Changes the stripes, and tells no coordinator. */
  final void restripe(int stripeCount) {
    deliverMessage(
        cluster.getServer(1), new StripeMessage.Restripe(0, counter, countStripes(), stripeCount));
    simulator.runForMs(200);
  }

  final void sendHint(int stripeCount) {
    cluster
        .getServers()
        .forEach(
            server ->
                deliverMessage(
                    server,
                    new StripeMessage.StripeHint(
                        0, counter, stripeCount, StripeMessage.StripeHint.Cause.NOTICE)));
    simulator.runForMs(1);
  }

  final SimTransaction beginTransaction() {
    return cluster.openConnection(1).beginTransaction();
  }

  final Reply commit(Write... writes) {
    return cluster.awaitReply(beginTransaction().commit(writes));
  }

  final @Nullable ErrorCode getCommitError(Write... writes) {
    return SimTransaction.getErrorCode(commit(writes));
  }

  final Write createAdd(long delta) {
    return new Write.Add(counter, delta, Write.NO_FLOOR);
  }

  /** Returns the writes of a payment whose add goes to the stripe {@code index}. */
  final Write[] createPayment(int index, long delta) {
    Key payer = cluster.findKey(getShardId(counter.getStripe(index)), "payer");
    return new Write[] {SimTransaction.createPut(payer, "paid"), createAdd(delta)};
  }

  final String readCounter() {
    return SimTransaction.decodeValues(
            cluster.awaitReply(
                cluster.openConnection(2).sendRequest(new TxnRequest.Get(List.of(counter)))))
        .get(0);
  }

  private static void deliverMessage(SimServer server, CoordinatorMessage message) {
    SimLoop loop = server.getProcess().getLoop(0);
    loop.submitTask(() -> loop.send(server.getId(), message));
  }
}
