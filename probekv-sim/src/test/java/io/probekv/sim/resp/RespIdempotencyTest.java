package io.probekv.sim.resp;

import static io.probekv.sim.resp.SimRespCluster.parseToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.IdempotencyRecord.ResultType;
import io.probekv.protocol.Key;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the record of the same request confirms a payment. */
class RespIdempotencyTest {
  private static final String MISMATCH = "-IDEMPOTENCY_MISMATCH";

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);

  @ParameterizedTest
  @ValueSource(strings = {"Submitted", "Blocked", "N", "L42", "Ztrue"})
  void format1ValueBlocksAPaymentButConfirmsNone(String value) {
    commitWrite(new Write.Put(Key.of("id"), Utf8.encodeText(value), 0, ValueKind.UNTYPED));

    assertThat(client.runCommand("TXN.EXEC id ADDMIN a -5 0 ADD b 5")).startsWith(MISMATCH);
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST pay:5")).startsWith(MISMATCH);
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id"))
        .startsWith("-OUTCOME_UNKNOWN")
        .contains("cannot be determined");
    assertThat(client.runCommand("MGET id a b")).isEqualTo("[" + value + ", nil, nil]");
  }

  @Test
  void onlyTheSameDigestIsADuplicate() {
    commitPayment(client, "IDEMPOTENCY id EX 100 DIGEST pay:5 GET a");
    commitPayment(client, "IDEMPOTENCY bare");

    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST pay:5")).startsWith("-DUPLICATE");
    assertThat(
            client.sendPipeline(
                "TXN.BEGIN IDEMPOTENCY id DIGEST pay:6",
                "TXN.BEGIN IDEMPOTENCY id DIGEST PAY:5",
                "TXN.BEGIN IDEMPOTENCY id",
                "TXN.BEGIN IDEMPOTENCY bare DIGEST pay:5",
                "TXN.EXEC id ADD a 5"))
        .map(resp::awaitReply)
        .allMatch(reply -> reply.startsWith(MISMATCH));
    assertThat(client.runCommand("GET a")).isEqualTo("10");
  }

  @Test
  void storedDeclineIsNoDuplicate() {
    commitWrite(
        new IdempotencyRecord(Utf8.encodeText("pay:5"), ResultType.CONDITION_FAILED, new byte[0])
            .toWrite(Key.of("id"), 0));
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST pay:5"))
        .startsWith("-CONDITION_FAILED");
  }

  @ParameterizedTest
  @CsvSource({
    "TXN.COMMIT %s ADDMIN a -5 0 ADD b 5, -CONDITION_FAILED, ADDMIN a -5 0 failed",
    "TXN.COMMIT %s IFEXISTS a ADD b 5, -CONDITION_FAILED, IFEXISTS a is false",
    "TXN.COMMIT %s SET b text ADD b 5, -CONDITION_FAILED, ADD b 5 failed",
    "TXN.DECLINE %s, +OK, the request was declined",
    "TXN.DECLINE %s no-funds, +OK, no-funds"
  })
  void declineIsFinalAfterItsCauseIsGone(String end, String expectedReply, String expectedReason) {
    String options = "IDEMPOTENCY id EX 7200 DIGEST pay:5";
    String command = end.formatted(client.beginTransaction(options));
    assertThat(client.runCommand(command)).startsWith(expectedReply);
    assertThat(client.runCommand(command)).startsWith(expectedReply);
    client.runCommand("SET a 5");

    assertThat(client.runCommand("TXN.BEGIN " + options))
        .startsWith("-CONDITION_FAILED " + expectedReason);
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST pay:6")).startsWith(MISMATCH);
    assertThat(client.runCommand("MGET id a b")).isEqualTo("[DECLINED, 5, nil]");
    assertThat(client.runCommand("TTL id")).isEqualTo(":7200");
  }

  @Test
  void declineThatLosesARaceWithAnotherCopyIsNotReported() {
    int leaderId =
        resp.cluster.getLeaderId(resp.cluster.getMap().findShard(Key.of("id").getSlot()).id());
    Client first = resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0);
    String token = first.beginTransaction("IDEMPOTENCY id");
    List<Envelope> reads = new ArrayList<>();
    Runnable endDelay =
        resp.cluster
            .getNetwork()
            .withholdMessages(
                reads, envelope -> envelope.message() instanceof ShardMessage.Acquire);
    CompletableFuture<String> decline = first.sendCommand("TXN.COMMIT " + token + " IFEXISTS a");
    resp.simulator.runUntil("the second lock of the record", 100, () -> !reads.isEmpty());
    endDelay.run();

    assertThat(decline).isNotDone();
    commitPayment(resp.connect(leaderId, 0), "IDEMPOTENCY id");
    reads.forEach(resp.cluster.getNetwork()::deliverMessage);

    assertThat(resp.awaitReply(decline)).startsWith("-ABORTED");
    assertThat(first.runCommand("TXN.BEGIN IDEMPOTENCY id")).startsWith("-DUPLICATE");
  }

  @Test
  void digestNeedsAnIdempotencyKeyAndOneTo256Bytes() {
    commitPayment(client, "IDEMPOTENCY id DIGEST " + "d".repeat(256));
    assertThat(client.runCommand("TXN.BEGIN DIGEST d")).contains("-ERR", "need IDEMPOTENCY");
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST " + "d".repeat(257)))
        .startsWith("-ERR digest length 257");
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST  GET a"))
        .startsWith("-ERR digest length 0");
  }

  @Test
  void cutOffLeaderGivesNoTokenForAKeyThatHasCommitted() {
    int leaderId = resp.isolateLeader("id");
    commitPayment(resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0), "IDEMPOTENCY id");

    assertThat(resp.connect(leaderId, 0).runCommand("TXN.BEGIN IDEMPOTENCY id"))
        .startsWith("-UNAVAILABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN.COMMIT %s ADD a 5",
        "TXN.COMMIT %s ADDMIN a -99 0",
        "TXN.COMMIT %s",
        "TXN.DECLINE %s"
      })
  void tokenForAKeyThatCommittedBehindACutOffLeaderGetsNoOutcome(String end) {
    int leaderId =
        resp.cluster.getLeaderId(resp.cluster.getMap().findShard(Key.of("id").getSlot()).id());
    Client stale = resp.connect(leaderId, 0);
    Client current = resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0);
    String token = stale.beginTransaction("IDEMPOTENCY id DIGEST pay:5");
    resp.isolateLeader("id");
    commitPayment(current, "IDEMPOTENCY id DIGEST pay:5");

    assertThat(stale.runCommand(end.formatted(token))).matches("-(UNAVAILABLE|OUTCOME_UNKNOWN) .*");
    resp.cluster.getNetwork().healPartitions();
    resp.cluster.waitUntilHealthy();
    resp.simulator.runForMs(2_000);
    assertThat(stale.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST pay:5")).startsWith("-DUPLICATE");
    assertThat(current.runCommand("GET a")).isEqualTo("5");
  }

  private static void commitPayment(Client sender, String options) {
    String token = parseToken(sender.runCommand("TXN.BEGIN " + options));
    assertThat(sender.runCommand("TXN.COMMIT " + token + " ADD a 5")).isEqualTo("+OK");
  }

  private void commitWrite(Write write) {
    TxnRequest commit = new TxnRequest.Commit(1, TxnOptions.DEFAULT, List.of(write));
    assertThat(
            resp.cluster.awaitReply(
                resp.cluster.getServer(1).openConnection(0).sendRequest(commit)))
        .isEqualTo(new Reply.Ok());
  }
}
