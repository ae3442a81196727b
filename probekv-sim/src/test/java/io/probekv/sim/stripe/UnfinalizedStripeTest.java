package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Before an upgrade is finalized, a leader confirms new stripes only in its memory. */
final class UnfinalizedStripeTest extends StripeFixture {
  UnfinalizedStripeTest() {
    super(3, 8, NodeSettings.DEFAULT, ClusterVersions.FIRST);
  }

  @Test
  void creditsAvoidStripesThatAReplicaOfTheHomeKeyHasNotLogged() {
    SimServer follower = killHomeFollower();
    assertThat(creditAndReadFirstStripe()).isEqualTo("0");

    follower.start();
    assertThat(creditAndReadFirstStripe()).isNotEqualTo("0");
  }

  private String creditAndReadFirstStripe() {
    long endMs = simulator.getNowMs() + 5000;
    while (simulator.getNowMs() < endMs) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
    }
    return new String(readPart(counter.getStripe(1)), StandardCharsets.UTF_8);
  }
}
