package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition takes the same lock on a striped counter as on a plain key. */
final class StripedConditionTest extends StripeFixture {
  StripedConditionTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void conditionDoesNotWaitForAReader(int hintedStripeCount) {
    assertThat(commit(createAdd(1))).isEqualTo(OK);
    restripe(3);
    sendHint(hintedStripeCount);
    cluster.awaitReply(beginTransaction().readKeys(counter));

    TxnRequest commit =
        new TxnRequest.Commit(
            1,
            TxnOptions.DEFAULT,
            List.of(SimTransaction.createPut(Key.of("other"), "1")),
            List.of(new Condition.Exists(counter)));

    assertThat(cluster.awaitReply(cluster.openConnection(2).sendRequest(commit))).isEqualTo(OK);
    assertThat(countStripes()).isEqualTo(3);
  }
}
