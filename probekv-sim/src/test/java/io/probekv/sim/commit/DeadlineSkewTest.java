package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No attempt applies after its record has expired, whatever the servers' timestamps. */
final class DeadlineSkewTest extends TwoShardFixture {
  private static final long RECORD_TTL_MS = 5_000;
  private static final long WINDOW_MS = 2_000;
  private static final CommitWindow LOCAL_WINDOW = new CommitWindow(0, WINDOW_MS, 0);

  private final Key recordKey = cluster.findKey(1, "record");
  private final Operation payment = createAdd(firstKey, 1);

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void delayedMessagesOfACoordinatorThatIsAheadDoNotApplyAgain(long skewMs) {
    commitWrite(coordinator, createAdd(firstKey, 0));
    coordinator.setClockSkewMs(skewMs);
    Runnable endDelay = holdMessages(ShardMessage.LockingCall.class::isInstance);
    var unused = sendExecute(coordinator, LOCAL_WINDOW, payment);
    simulator.runUntil("a call of the first copy", 100, () -> !heldMessages.isEmpty());
    coordinator.getProcess().pause();
    endDelay.run();
    assertThat(cluster.awaitReply(sendExecute(getLeader(1), LOCAL_WINDOW, payment))).isEqualTo(OK);
    simulator.runForMs(RECORD_TTL_MS + 1_000);

    heldMessages.forEach(network::deliverMessage);
    simulator.runForMs(10);
    coordinator.getProcess().resume();
    simulator.runForMs(1_000);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  /** Hybrid clocks stand still while they are ahead of the physical time. */
  @ParameterizedTest
  @ValueSource(longs = {0, -60_000})
  void delayedRequestDoesNotApplyAgainWhileTimestampsStandStill(long skewMs) {
    commitWrite(coordinator, createAdd(firstKey, 0));
    commitWrite(observer, createAdd(firstKey, 0));
    cluster.getServers().forEach(server -> server.setClockSkewMs(skewMs));
    SimConnection connection = coordinator.openConnection(0);
    var pong =
        (TxnReply.Pong) cluster.awaitReply(connection.sendRequest(new TxnRequest.Ping(true)));
    assertThat(cluster.awaitReply(sendExecute(observer, LOCAL_WINDOW, payment))).isEqualTo(OK);
    simulator.runForMs(RECORD_TTL_MS + 1_000);

    cluster.awaitReply(
        connection.sendRequest(
            createExecute(LOCAL_WINDOW.withSendTimestamp(pong.timestamp()), payment)));

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void delayedReadDoesNotOverstateTheLifeOfARecord() {
    assertThat(cluster.awaitReply(sendExecute(coordinator, LOCAL_WINDOW, payment))).isEqualTo(OK);
    simulator.runForMs(RECORD_TTL_MS - 1_700);
    Runnable endDelay = holdMessages(CoordinatorMessage.Response.class::isInstance);
    CommitWindow expiredWindow = new CommitWindow(0, 0, WINDOW_MS + 500);

    CompletableFuture<Reply> retry = sendExecute(coordinator, expiredWindow, payment);
    simulator.runForMs(900);
    endDelay.run();
    heldMessages.forEach(network::deliverMessage);

    assertThat(awaitErrorCode(retry)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void declineOfTheOperationsAloneIsStoredUnderTheRecordsLock() {
    Operation[] operations = {SimTransaction.createPut(firstKey, "text"), payment};

    assertThat(awaitErrorCode(sendExecute(coordinator, LOCAL_WINDOW, operations)))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(awaitErrorCode(sendExecute(coordinator, LOCAL_WINDOW, payment)))
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
  }

  private CompletableFuture<Reply> sendExecute(
      SimServer server, CommitWindow window, Operation... operations) {
    return server.openConnection(0).sendRequest(createExecute(window, operations));
  }

  private TxnRequest createExecute(CommitWindow window, Operation... operations) {
    return new TxnRequest.Execute(
        1,
        TxnOptions.DEFAULT,
        recordKey,
        RECORD_TTL_MS,
        List.of(operations),
        window,
        IdempotencyRecord.NO_DIGEST);
  }
}
