package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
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

  @Test
  void movesKeepTheFirstFormatUntilTheFinalization() {
    creditAndReadFirstStripe();
    restripe(countStripes());
    assertThat(readStoredStripe()).asString().isEqualTo("0");
    creditAndReadFirstStripe();
    assertThat(commit(SimTransaction.createPut(counter, "7"))).isEqualTo(OK);
    simulator.runForMs(20);
    assertThat(readStoredStripe()).asString().isEqualTo("0");
    assertThat(readPart(counter)).isEqualTo(new StripedCounter(7, countStripes()).encodeValue());
    creditAndReadFirstStripe();
    restripe(0);
    assertThat(readStoredStripe()).isNull();

    long creditSum = Long.parseLong(creditAndReadFirstStripe());
    String balance = readCounter();
    ClusterRequest request = new ClusterRequest.FinalizeUpgrade(ClusterVersions.SECOND);
    assertThat(cluster.awaitReply(cluster.openConnection(1).sendRequest(request))).isEqualTo(OK);
    simulator.runForMs(2000);
    restripe(countStripes());

    assertThat(StripeValue.decodeValue(readStoredStripe()))
        .isEqualTo(new StripeValue(0, 0, false, EpochSums.of(1, 0, creditSum)));
    assertThat(readCounter()).isEqualTo(balance);
  }

  private byte[] readStoredStripe() {
    Key stripe = counter.getStripe(1);
    return getLeader(stripe).getShard(getShardId(stripe)).readAppliedValue(stripe);
  }

  private String creditAndReadFirstStripe() {
    long endMs = simulator.getNowMs() + 5000;
    while (simulator.getNowMs() < endMs) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
    }
    return new String(readPart(counter.getStripe(1)), StandardCharsets.UTF_8);
  }
}
