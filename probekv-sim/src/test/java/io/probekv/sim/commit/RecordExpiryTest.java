package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request with an expiry finds its record or is refused, whatever the servers' clocks. */
final class RecordExpiryTest extends TwoShardFixture {
  private static final long LIFETIME_MS = 20_000;

  enum Event {
    NONE,
    LEADER_CHANGE,
    RESTART,
    SPLIT
  }

  private final Key recordKey = Key.of("{" + firstKey + "}record");
  private final long expiryTimestamp = readWallClockMicros() + LIFETIME_MS * 1000;

  /** The shard time goes on while the timestamps stand still. */
  @ParameterizedTest
  @EnumSource
  void repeatDoesNotApplyAfterAllClocksWereSetBack(Event event) {
    assertThat(cluster.awaitReply(sendPayment(coordinator))).isEqualTo(OK);
    cluster.getServers().forEach(server -> server.setClockSkewMs(-3_600_000));
    switch (event) {
      case NONE -> {}
      case LEADER_CHANGE -> replaceLeader(1);
      case RESTART -> restartServers();
      case SPLIT ->
          assertThat(sendRequest(new ClusterRequest.Split(firstKey.getSlot()))).isEqualTo(OK);
    }
    simulator.runForMs(LIFETIME_MS + 2_000);
    assertThat(hasRecord()).isFalse();

    assertThat(((Reply.Failure) cluster.awaitReply(sendPayment(observer))).isLateRefusal())
        .isTrue();
    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 0, 10_000})
  void delayedPrepareDoesNotApplyAgain(long coordinatorSkewMs) {
    commitWrite(coordinator, createAdd(firstKey, 0));
    coordinator.setClockSkewMs(coordinatorSkewMs);
    Runnable endDelay = holdMessages(ShardMessage.LockingCall.class::isInstance);
    var unused = sendPayment(coordinator);
    simulator.runUntil("a call of the first copy", 100, () -> !heldMessages.isEmpty());
    coordinator.getProcess().pause();
    endDelay.run();
    assertThat(heldMessages.get(0).message()).isInstanceOf(ShardMessage.Prepare.class);
    assertThat(cluster.awaitReply(sendPayment(getLeader(1)))).isEqualTo(OK);
    simulator.runForMs(LIFETIME_MS + 1_000);
    assertThat(hasRecord()).isFalse();

    heldMessages.forEach(network::deliverMessage);
    simulator.runForMs(1_000);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void repeatThatExtendsTheRecordReportsNoCommitTimestamp() {
    TxnOptions options =
        new TxnOptions(false, 0, 0, "", true, false, 0, expiryTimestamp, "", null, true);
    assertThat(((Reply.Ok) cluster.awaitReply(sendPayment(coordinator, options))).commitTimestamp())
        .isPositive();

    Reply repeat =
        cluster.awaitReply(
            sendPayment(coordinator, options.withExpiry(expiryTimestamp + 60_000_000)));

    assertThat(repeat).isEqualTo(OK);
  }

  @Test
  void recordLivesUntilItsUnixTimeIfTheClustersTimeIsAhead() {
    assertThat(sendRequest(new TxnRequest.RaiseTime(expiryTimestamp - 5_000_000))).isEqualTo(OK);
    assertThat(cluster.awaitReply(sendPayment(observer))).isEqualTo(OK);

    simulator.runForMs((expiryTimestamp - readWallClockMicros()) / 1000);

    assertThat(hasRecord()).isTrue();
  }

  @Test
  void earlierExpiryAtAServerWithASlowClockDoesNotShortenTheRecord() {
    assertThat(cluster.awaitReply(sendPayment(observer))).isEqualTo(OK);
    coordinator.setClockSkewMs(-7_200_000);
    long earlierExpiry = readWallClockMicros() + 2_000_000;
    assertThat(cluster.awaitReply(sendPayment(coordinator, earlierExpiry))).isEqualTo(OK);
    simulator.runForMs(5_000);

    assertThat(cluster.awaitReply(sendPayment(observer))).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void leaderChangesDoNotPushTheTimestampsAhead() {
    long lateExpiry = expiryTimestamp + 3_600_000_000L;
    assertThat(cluster.awaitReply(sendPayment(observer, lateExpiry))).isEqualTo(OK);
    for (int index = 0; index < 10; index++) {
      assertThat(hasRecord()).isTrue();
      SimServer leader = getLeader(1);
      replaceLeader(1);
      leader.start();
      cluster.waitUntilHealthy();
    }
    simulator.runForMs(1_000);

    assertThat(measureLeaderLeadMicros()).isLessThan(200_000);
  }

  /** A replica's shard time runs from its start, so the first one's is ahead of the leader's. */
  @Test
  void replicaThatStartedEarlyDoesNotPushTheTimestampsAhead() {
    assertThat(cluster.awaitReply(sendPayment(observer, expiryTimestamp + 3_600_000_000L)))
        .isEqualTo(OK);
    // After a checkpoint, no replayed prepare sets its time back.
    simulator.runForMs(60_000);
    SimServer early = getLeader(1);
    List<SimServer> others = listFollowers(1);
    early.kill();
    others.forEach(SimServer::kill);
    early.start();
    simulator.runForMs(30_000);
    early.getProcess().pause();
    others.forEach(SimServer::start);
    simulator.runUntil("a leader", 10_000, () -> cluster.getLeaderId(1) != 0);
    early.getProcess().resume();
    cluster.waitUntilHealthy();
    for (int index = 0; index < 20 && getLeader(1) != early; index++) {
      SimServer leader = getLeader(1);
      simulator.runForMs(500);
      replaceLeader(1);
      leader.start();
      cluster.waitUntilHealthy();
    }
    simulator.runForMs(1_000);

    assertThat(getLeader(1)).isSameAs(early);
    assertThat(measureLeaderLeadMicros()).isLessThan(200_000);
  }

  /** Returns how far the timestamps of the record's shard are ahead of the wall clocks. */
  private long measureLeaderLeadMicros() {
    Request scan = new TxnRequest.Scan(1, TxnOptions.READ_ONLY, recordKey, new byte[0], 1);
    return ((TxnReply.Page) sendRequest(scan)).snapshotTimestamp() - readWallClockMicros();
  }

  private long readWallClockMicros() {
    return observer.getProcess().getLoop(0).getWallClockMicros();
  }

  private boolean hasRecord() {
    return ((TxnReply.Values) sendRequest(new TxnRequest.Get(List.of(recordKey)))).values().get(0)
        != null;
  }

  private Reply sendRequest(Request request) {
    return cluster.awaitReply(observer.openConnection(0).sendRequest(request));
  }

  private CompletableFuture<Reply> sendPayment(SimServer server) {
    return sendPayment(server, expiryTimestamp);
  }

  private CompletableFuture<Reply> sendPayment(SimServer server, long expiry) {
    return sendPayment(server, TxnOptions.DEFAULT.withExpiry(expiry));
  }

  private CompletableFuture<Reply> sendPayment(SimServer server, TxnOptions options) {
    return server
        .openConnection(0)
        .sendRequest(
            new TxnRequest.Execute(
                1,
                options,
                recordKey,
                IdempotencyRecord.UNTIL_EXPIRY_TTL_MS,
                List.of(createAdd(firstKey, 1))));
  }
}
