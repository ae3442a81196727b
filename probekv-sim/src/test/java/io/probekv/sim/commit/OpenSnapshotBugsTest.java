package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenSnapshotBugsTest extends TwoShardFixture {
  OpenSnapshotBugsTest() {
    super(NodeSettings.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"false, ", "true, UNAVAILABLE"})
  void leaderChangeAfterTheFirstReadFailsAScan(boolean changesLeader, ErrorCode expectedCode) {
    SimConnection connection = coordinator.openConnection(0);
    cluster.awaitReply(
        connection.sendRequest(
            new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, List.of(secondKey))));
    simulator.runForMs(100);
    commitWrite(observer, SimTransaction.createPut(firstKey, "new"));
    if (changesLeader) {
      replaceLeader(1);
    }

    assertThat(
            awaitErrorCode(
                connection.sendRequest(new TxnRequest.Scan(1, null, Key.of(""), new byte[0], 10))))
        .isEqualTo(expectedCode);
  }
}
