package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.SimServer;
import io.probekv.sim.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks that are wrong by years, under the default limit on a clock's lead. */
class WallClockTest extends TwoShardFixture {
  private static final long HOUR_MS = 3_600_000;
  private static final long TEN_YEARS_MS = 10 * 365 * 24 * HOUR_MS;

  WallClockTest() {
    super(NodeSettings.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockYearsAheadAndThenCorrectedDeletesNoExpiringKey(boolean isWrongAtStart) {
    commitWrite(observer, createExpiringPut(firstKey, HOUR_MS));
    commitWrite(observer, createExpiringPut(secondKey, HOUR_MS));

    runWithClockAhead(List.of(getLeader(1)), isWrongAtStart);

    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyExpiresOnTimeAfterAClockYearsAheadIsCorrected(boolean isWrongAtStart) {
    runWithClockAhead(List.of(getLeader(1)), isWrongAtStart);

    assertKeyExpiresOnTime(observer);
  }

  @Test
  void keyExpiresOnTimeWhileItsLeadersClockIsYearsAhead() {
    getLeader(1).setClockSkewMs(TEN_YEARS_MS);

    assertKeyExpiresOnTime(getLeader(1));
    assertThat(getLeader(1).getProcess().getMeters().counter("probekv.clock.rejections").count())
        .isPositive();
  }

  @Test
  void serversOfOneZoneDoNotConfirmEachOthersClocks() {
    commitWrite(observer, createExpiringPut(firstKey, HOUR_MS));

    runWithClockAhead(
        cluster.getServers().stream().filter(server -> server.getZone().equals("a")).toList(),
        false);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void openSnapshotKeepsItsValuesAndOutcomesAreCollectedAfterAClockYearsAhead() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    SimTransaction snapshot = beginSnapshot(observer);
    assertThat(awaitValues(snapshot.readKeys(secondKey))).containsExactly("1");
    getLeader(1).setClockSkewMs(TEN_YEARS_MS);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    getLeader(1).setClockSkewMs(0);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);

    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
    simulator.runForMs(FORGET_MS);
    assertThat(readBothKeys()).containsExactly("3", "3");
    assertThat(getStats(1).retainedOutcomeCount()).isZero();
  }

  @Test
  void laterReadOfASnapshotSeesAnEarlierCommitOfALeaderYearsAhead() {
    getLeader(1).setClockSkewMs(TEN_YEARS_MS);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
    getLeader(1).setClockSkewMs(0);
    simulator.runForMs(5000);

    SimTransaction snapshot = beginSnapshot(observer);
    awaitValues(snapshot.readKeys(secondKey));

    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
  }

  @Test
  void stepOfAllClocksIsAdoptedBeforeTheNextWrite() {
    commitWrite(observer, createExpiringPut(secondKey, HOUR_MS));
    cluster.getServers().forEach(server -> server.setClockSkewMs(2 * HOUR_MS));

    assertKeyExpiresOnTime(getLeader(1));
  }

  @Test
  void leaderServesAfterItsFirstClockQueriesAreLost() {
    Runnable resumeQueries = holdMessages(PlacementMessage.ClockQuery.class::isInstance);
    getLeader(1).setClockSkewMs(TEN_YEARS_MS);
    simulator.runForMs(1000);
    resumeQueries.run();

    assertThat(heldMessages).isNotEmpty();
    assertKeyExpiresOnTime(observer);
  }

  private void runWithClockAhead(List<SimServer> servers, boolean restartsServers) {
    servers.forEach(server -> server.setClockSkewMs(TEN_YEARS_MS));
    for (SimServer server : servers) {
      if (restartsServers) {
        server.kill();
        server.start();
        cluster.waitUntilHealthy();
      }
      assertThat(
              cluster.awaitReply(
                  beginTransaction(server)
                      .commit(
                          createAdd(cluster.findKey(1, "other"), 1),
                          createAdd(cluster.findKey(2, "other"), 1))))
          .isEqualTo(OK);
    }
    simulator.runForMs(FORGET_MS);
    servers.forEach(server -> server.setClockSkewMs(0));
  }

  private void assertKeyExpiresOnTime(SimServer writer) {
    commitWrite(writer, createExpiringPut(firstKey, 5000));
    simulator.runForMs(4800);
    assertThat(readBothKeys()).containsExactly("1", null);
    simulator.runForMs(400);
    assertThat(readBothKeys()).containsExactly(null, null);
  }

  private static SimTransaction beginSnapshot(SimServer server) {
    return server.openConnection(0).beginTransaction(new TxnOptions(true, 0, 0, "snapshot"));
  }

  private static Write createExpiringPut(Key key, long ttlMs) {
    return new Write.Put(key, new byte[] {'1'}, ttlMs);
  }
}
