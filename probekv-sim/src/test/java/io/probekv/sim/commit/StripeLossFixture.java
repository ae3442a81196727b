package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import org.jspecify.annotations.Nullable;

/** Stripes the second key, whose home is shard 2, onto shard 1. */
abstract class StripeLossFixture extends LostDiskFixture {
  /** Each commit adds 1 to the first key and to the second key's stripe, both on shard 1. */
  void commitFiveStripeCredits() {
    commitWrite(coordinator, SimTransaction.createPut(secondKey, "0"));
    restripeSecondKey(0, 1);
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            getLeader(2).getId(),
            new ShardMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(20);
    for (int index = 0; index < 5; index++) {
      assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    }
    simulator.runForMs(20);
    assertThat(readStripe()).asString().isEqualTo("5");
  }

  byte @Nullable [] readStripe() {
    return getLeader(1).getShard(1).readAppliedValue(secondKey.getStripe(1));
  }

  void restripeSecondKey(int currentCount, int targetCount) {
    var request = new CoordinatorMessage.Restripe(0, secondKey, currentCount, targetCount);
    network.deliverMessage(new Envelope(coordinator.getId(), coordinator.getId(), request));
    simulator.runForMs(200);
  }
}
