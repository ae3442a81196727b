package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import org.junit.jupiter.api.Test;

/** A stripe from cluster version 1 has no epochs until its first move. */
final class UpgradedStripeLossTest extends StripeLossFixture {
  UpgradedStripeLossTest() {
    super(ClusterVersions.FIRST);
  }

  @Test
  void lostFirstMoveCountsOnceAndHidesNoLaterCredit() {
    commitFiveStripeCredits();
    ClusterRequest request = new ClusterRequest.FinalizeUpgrade(ClusterVersions.SECOND);
    assertThat(cluster.awaitReply(coordinator.openConnection(0).sendRequest(request)))
        .isEqualTo(OK);
    simulator.runForMs(2000);
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");

    loseStripeShardExcept(survivor);

    assertThat(readStripe().hasEpochs()).isFalse();
    commitCredits(2);
    assertThat(readStripe().creditSum()).isEqualTo(5);
    commitWrite(coordinator, new Write.Add(secondKey, LARGE_DELTA, 0));
    commitCredits(4);
    assertThat(readStripe().getUnmovedSum(1)).isEqualTo(4);
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(LARGE_DELTA + 14));
  }
}
