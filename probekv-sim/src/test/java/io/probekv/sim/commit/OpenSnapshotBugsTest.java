package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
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

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void serverOfAnEarlierBuildSetsTheTimeFromItsSlowWallClock(
      boolean hasEarlierBuild, boolean isOrdered) {
    simulator.runForMs(1000);
    SimServer silent = getLeader(1);
    SimServer witness = listFollowers(1).get(0);
    List<SimServer> others =
        cluster.getServers().stream().filter(server -> !server.equals(silent)).toList();
    others.stream().filter(server -> !server.equals(witness)).forEach(SimServer::kill);
    simulator.runForMs(25_000);
    commitWrite(silent, createAdd(firstKey, 1));
    long earlierTimestamp = readSnapshotTimestamp(silent, firstKey);
    List.of(silent, witness).forEach(SimServer::kill);
    simulator.runForMs(100);

    others.forEach(server -> server.setClockSkewMs(-3_600_000));
    others.stream()
        .filter(server -> !(hasEarlierBuild && server.equals(witness)))
        .forEach(SimServer::start);
    if (hasEarlierBuild) {
      // Such a server reports its wall clock as the cluster's time, without any wait.
      var reading =
          new ClockReading(observer.getProcess().getLoop(0).getWallClockMicros(), true, false);
      network.deliverMessage(new Envelope(observer.getId(), coordinator.getId(), reading));
    }
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(coordinator, secondKey) > earlierTimestamp)
        .isEqualTo(isOrdered);
  }

  private long readSnapshotTimestamp(SimServer server, Key key) {
    Key prefix = Key.of("{" + key + "}");
    TxnRequest scan = new TxnRequest.Scan(1, TxnOptions.READ_ONLY, prefix, new byte[0], 1);
    return ((TxnReply.Page) cluster.awaitReply(server.openConnection(0).sendRequest(scan)))
        .snapshotTimestamp();
  }
}
