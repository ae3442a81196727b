package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.sim.Envelope;
import io.probekv.sim.resp.SimRespCluster.Client;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code EXISTS} and {@code DEL} truncate the values that they read, but no striped counter's. */
final class TruncatedCounterTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 31})
  void existsAndDelReadAStripedCounter(int stripeCount) {
    Key key = Key.of("counter");
    assertThat(client.runCommand("SET counter 5")).isEqualTo("+OK");
    resp.cluster
        .getNetwork()
        .deliverMessage(new Envelope(1, 1, new StripeMessage.Restripe(0, key, 0, stripeCount)));
    resp.simulator.runForMs(100);
    Key stripe = key.getStripe(stripeCount);
    int shardId = resp.cluster.getMap().findShard(stripe.getSlot()).id();
    byte[] value = resp.cluster.getLeader(shardId).getShard(shardId).readAppliedValue(stripe);
    assertThat(StripeValue.decodeValue(value).isClosed()).isFalse();

    assertThat(client.runCommand("EXISTS counter")).isEqualTo(":1");
    assertThat(client.runCommand("DEL counter")).isEqualTo(":1");
    assertThat(client.runCommand("EXISTS counter")).isEqualTo(":0");
  }
}
