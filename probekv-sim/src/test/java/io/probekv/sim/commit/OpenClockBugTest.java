package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failure: asserts the wrong result of an open bug, and fails once it is fixed. The row
 * without clock skew is the control.
 */
final class OpenClockBugTest extends TwoShardFixture {
  OpenClockBugTest() {
    super(NodeSettings.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "-3600000,"})
  void serversThatStoppedFirstAndRestartAloneCommitBeforeAnEarlierCommit(
      long skewMs, @Nullable String expectedFirstValue) {
    List<SimServer> earlyServers = List.of(getLeader(2), coordinator, observer);
    earlyServers.forEach(SimServer::kill);
    simulator.runForMs(25_000);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
    cluster.getServers().stream().filter(SimServer::isRunning).forEach(SimServer::kill);
    for (SimServer server : earlyServers) {
      server.setClockSkewMs(skewMs);
      server.start();
    }
    simulator.runForMs(3000);
    commitWrite(getLeader(2), createAdd(secondKey, 1));
    SimTransaction snapshot =
        getLeader(2).openConnection(0).beginTransaction(new TxnOptions(true, 0, 0, ""));
    assertThat(awaitValues(snapshot.readKeys(secondKey))).containsExactly("1");

    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();

    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly(expectedFirstValue);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }
}
