package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot never has only the later of two commits, whatever the order of restarts. */
final class StaggeredRestartTest extends TwoShardFixture {
  StaggeredRestartTest() {
    super(NodeSettings.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -10_000, -3_600_000})
  void snapshotOfServersThatRestartAloneOmitsNoEarlierCommit(long skewMs) {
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

    if (skewMs == 0) {
      assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
    } else {
      assertThat(awaitErrorCode(snapshot.readKeys(firstKey))).isEqualTo(ErrorCode.UNAVAILABLE);
    }
    assertThat(readBothKeys()).containsExactly("1", "1");
  }
}
