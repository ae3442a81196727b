package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Write;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;

/** Stripes the second key, whose base key is on shard 2, onto shard 1. */
abstract class StripeLossFixture extends LostDiskFixture {
  /** An add of this amount reads and rewrites all stripes. */
  static final long LARGE_DELTA = StripedCounter.MAX_DELTA_MAGNITUDE + 1;

  /** Each commit adds 1 to the first key and to the second key's stripe, both on shard 1. */
  void commitFiveStripeCredits() {
    commitWrite(coordinator, SimTransaction.createPut(secondKey, "0"));
    restripeSecondKey(0, 1);
    commitCredits(5);
    assertThat(readStripe().creditSum()).isEqualTo(5);
  }

  /** Renews the coordinator's lease first. */
  void commitCredits(int creditCount) {
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            getLeader(2).getId(),
            new StripeMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(20);
    for (int index = 0; index < creditCount; index++) {
      assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    }
    simulator.runForMs(20);
  }

  StripeValue readStripe() {
    return StripeValue.decodeValue(
        getLeader(1).getShard(1).readAppliedValue(secondKey.getStripe(1)));
  }

  /**
   * Moves the stripe's credits to the base key, by the operation that {@code operationName} names.
   */
  void moveCredits(String operationName) {
    switch (operationName) {
      case "funding" -> restripeSecondKey(1, 1);
      case "merge" -> restripeSecondKey(1, 0);
      case "debit" -> commitWrite(coordinator, new Write.Add(secondKey, -1, 0));
      case "put" -> commitWrite(coordinator, SimTransaction.createPut(secondKey, "4"));
      case "text" -> commitWrite(coordinator, SimTransaction.createPut(secondKey, "text"));
      case "delete" -> commitWrite(coordinator, new Write.Delete(secondKey));
      default -> throw new IllegalArgumentException("unknown operationName " + operationName);
    }
    simulator.runForMs(200);
    assertThat(readStripe().creditSum()).isZero();
  }

  void restripeSecondKey(int currentCount, int targetCount) {
    var request = new StripeMessage.Restripe(0, secondKey, currentCount, targetCount);
    network.deliverMessage(new Envelope(coordinator.getId(), coordinator.getId(), request));
    simulator.runForMs(200);
  }

  SimServer stopStripeFollower() {
    simulator.runForMs(500);
    SimServer follower = listFollowers(1).get(0);
    follower.kill();
    return follower;
  }

  void loseStripeShardExcept(SimServer survivor) {
    destroyDisks(
        cluster.getServers().stream()
            .filter(server -> server != survivor && server.findShard(1) != null)
            .toList());
    acceptLoss(1);
  }

  void loseBaseShardExceptObserver() {
    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);
  }
}
