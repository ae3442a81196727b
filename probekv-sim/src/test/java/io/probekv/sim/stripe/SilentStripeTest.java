package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.peer.ShardMessage;
import org.junit.jupiter.api.Test;

/** A credit goes to a random stripe only if that stripe's shard has recently answered. */
final class SilentStripeTest extends StripeFixture {
  SilentStripeTest() {
    super(6, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
    assertThat(commit(createAdd(0))).isEqualTo(OK);
    restripe(3);
  }

  @Test
  void idleCoordinatorAvoidsASilentShardAndUsesTheOthers() {
    int silentShardId = getShardId(counter.getStripe(1));
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage message
                    && message.shardId() == silentShardId));
    simulator.runForMs(350);
    sendHint(3);

    for (int i = 0; i < 100; i++) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
    }

    assertThat(readPart(counter.getStripe(2))).asString().isNotEqualTo("0");
    assertThat(readPart(counter.getStripe(3))).asString().isNotEqualTo("0");
  }
}
