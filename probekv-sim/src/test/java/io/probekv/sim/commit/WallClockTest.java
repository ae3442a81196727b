package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks that are wrong by years, with the default synchronization of hybrid clocks. */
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
  }

  @Test
  void clocksOfOneZoneYearsAheadDeleteNoExpiringKey() {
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
  void timestampYearsAheadFromAPeerChangesNoResult() {
    commitWrite(observer, createExpiringPut(firstKey, HOUR_MS));
    long timeMicros = observer.getProcess().getLoop(0).getWallClockMicros() + TEN_YEARS_MS * 1000;

    network.deliverMessage(
        new Envelope(
            observer.getId(),
            getLeader(1).getId(),
            new PlacementMessage.ClockReading(timeMicros, true, false)));
    simulator.runForMs(1000);

    assertThat(readBothKeys()).containsExactly("1", null);
    assertKeyExpiresOnTime(observer);
    commitWrite(getLeader(1), createAdd(firstKey, 2));
    simulator.runForMs(5);
    SimTransaction snapshot = beginSnapshot(observer);
    awaitValues(snapshot.readKeys(secondKey));
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("2");
  }

  @Test
  void stepOfAllClocksChangesNoLifetime() {
    commitWrite(observer, createExpiringPut(secondKey, HOUR_MS));
    commitWrite(observer, createExpiringPut(firstKey, 5000));
    cluster.getServers().forEach(server -> server.setClockSkewMs(2 * HOUR_MS));

    simulator.runForMs(4800);
    assertThat(readBothKeys()).containsExactly("1", "1");
    simulator.runForMs(400);
    assertThat(readBothKeys()).containsExactly(null, "1");
  }

  @Test
  void everyDirectLockAtAServerWithAnUnsetClockIsAnswered() {
    AttemptIdentity attempt =
        ((TxnReply.Values) cluster.awaitReply(beginTransaction(coordinator).readKeys(secondKey)))
            .attempt();
    Runnable resumeReadings = holdMessages(PlacementMessage.ClockReading.class::isInstance);
    SimServer restarted = listFollowers(1).get(0);
    restartServers(List.of(restarted));
    SimConnection connection = restarted.openConnection(0);
    TxnRequest request = new TxnRequest.TryLock(1, attempt, "", 2, true, List.of(firstKey));

    // The server defers at most 1,024 messages until its clock is set.
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> connection.sendRequest(request)).limit(2000).toList();
    simulator.runForMs(1000);
    resumeReadings.run();
    simulator.runForMs(1000);

    assertThat(replies).allMatch(CompletableFuture::isDone);
    assertThat(replies).extracting(this::awaitErrorCode).containsOnly(ErrorCode.ABORTED);
  }

  @Test
  void restartedServersServeAfterTheirFirstClockReadingsAreLost() {
    Runnable resumeReadings = holdMessages(PlacementMessage.ClockReading.class::isInstance);
    restartServers(cluster.getServers());
    resumeReadings.run();

    assertThat(heldMessages).isNotEmpty();
    assertKeyExpiresOnTime(observer);
  }

  @ParameterizedTest
  @CsvSource({
    "-3600000, 0", "-400, 0", "400, 0", "3600000, 0",
    "-3600000, 1", "-400, 1", "400, 1", "3600000, 1",
    "-3600000, 2", "-400, 2", "400, 2", "3600000, 2"
  })
  void snapshotNeverSeesOnlyTheLaterOfTwoWritesFiveMsApart(long skewMs, int restartedShardCount) {
    List<SimServer> skewed = new ArrayList<>(listFollowers(2));
    skewed.add(getLeader(2));
    skewed.forEach(server -> server.setClockSkewMs(skewMs));
    restartServers(
        List.of(List.<SimServer>of(), skewed, cluster.getServers()).get(restartedShardCount));
    simulator.runForMs(200);

    for (int round = 1; round <= 4; round++) {
      int earlierShardId = 1 + round % 2;
      List<Key> keys = round % 2 == 0 ? List.of(firstKey, secondKey) : List.of(secondKey, firstKey);
      SimServer laterLeader = getLeader(3 - earlierShardId);
      commitWrite(getLeader(earlierShardId), createAdd(keys.get(0), 1));
      simulator.runForMs(5);
      commitWrite(laterLeader, createAdd(keys.get(1), 1));
      SimTransaction snapshot = beginSnapshot(laterLeader);

      assertThat(awaitValues(snapshot.readKeys(keys.get(1)))).containsExactly("" + round);
      assertThat(awaitValues(snapshot.readKeys(keys.get(0)))).containsExactly("" + round);
    }
  }

  @Test
  void commitAfterARestartWithEarlierClocksFollowsOneOnAShardThatIsStillDown() {
    List<SimServer> earlyServers = listFollowers(2);
    simulator.runForMs(25_000);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
    cluster.getServers().forEach(SimServer::kill);
    earlyServers.forEach(server -> server.setClockSkewMs(-HOUR_MS));
    earlyServers.forEach(SimServer::start);
    earlyServers.forEach(this::trustDisk);
    simulator.runForMs(3000);
    commitWrite(getLeader(2), createAdd(secondKey, 1));
    SimTransaction snapshot = beginSnapshot(getLeader(2));
    assertThat(awaitValues(snapshot.readKeys(secondKey))).containsExactly("1");

    cluster.getServers().stream()
        .filter(server -> !earlyServers.contains(server))
        .forEach(SimServer::start);
    cluster.waitUntilHealthy();

    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
  }

  @Test
  void readingsThatWaitedForAPausedServerDoNotDelayTheClustersTime() {
    List<SimServer> servers = listFollowers(2);
    cluster.getServers().forEach(SimServer::kill);
    simulator.runForMs(20_000);
    servers.get(0).start();
    trustDisk(servers.get(0));
    simulator.runForMs(500);
    servers.get(0).getProcess().pause();
    servers.get(1).start();
    trustDisk(servers.get(1));
    simulator.runForMs(8000);
    // The resumed server reads its socket before its timer sends a current reading.
    network.addFilter(
        envelope ->
            !(envelope.message() instanceof PlacementMessage.ClockReading sent)
                || sent.isSet()
                || envelope.from() != servers.get(0).getId());
    servers.get(0).getProcess().resume();
    simulator.runForMs(3000);

    Runnable resume = holdMessages(PlacementMessage.ClockReading.class::isInstance);
    simulator.runUntil("a clock reading", 2000, () -> !heldMessages.isEmpty());
    resume.run();

    var reading = (PlacementMessage.ClockReading) heldMessages.get(0).message();
    assertThat(reading.isSet()).isTrue();
    assertThat(servers.get(0).getProcess().getLoop(0).getWallClockMicros() - reading.timeMicros())
        .isBetween(0L, 150_000L);
  }

  private void restartServers(List<SimServer> servers) {
    servers.forEach(SimServer::kill);
    servers.forEach(SimServer::start);
    cluster.waitUntilHealthy();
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
