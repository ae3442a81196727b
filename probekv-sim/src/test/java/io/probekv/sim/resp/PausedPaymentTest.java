package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SimProcess;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Before finalization, no pause of a server lets a copy of a payment start after its window. Each
 * test shortens its record to the TTL that a server of cluster version 2 would have given it.
 */
class PausedPaymentTest {
  private static final String UNKNOWN = "-OUTCOME_UNKNOWN";
  private static final int SHARD_ID = 1;

  private final SimRespCluster resp = new SimRespCluster(1, ClusterVersions.SECOND);
  private final int leaderId = resp.cluster.getLeaderId(SHARD_ID);
  private final SimProcess process = resp.cluster.getServer(leaderId).getProcess();
  private final Client client = resp.connect(leaderId, SHARD_ID % SimRespCluster.LOOP_COUNT);
  private final Client other = resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0);
  private final String recordKey = resp.cluster.findKey(SHARD_ID, "id").toString();
  private final String balanceKey = resp.cluster.findKey(SHARD_ID, "balance").toString();
  private final String payment = "TXN.EXEC " + recordKey + " EX 5 ADD " + balanceKey + " 1";

  @Test
  void resendDoesNotApplyAfterAPauseInsideItsTurn() {
    assertThat(client.runCommand(payment)).isEqualTo("+OK");
    shortenRecord(5);
    pauseInsideTurns();

    assertThat(client.runCommand(payment)).startsWith(UNKNOWN);
    assertThat(other.runCommand("GET " + balanceKey)).isEqualTo("1");
  }

  @Test
  void resendIsNotDeclinedAfterAPauseInsideItsTurn() {
    String conditionalPayment =
        "TXN.EXEC " + recordKey + " EX 5 IFABSENT " + balanceKey + " ADD " + balanceKey + " 1";
    assertThat(client.runCommand(conditionalPayment)).isEqualTo("+OK");
    shortenRecord(5);
    pauseInsideTurns();

    assertThat(client.runCommand(conditionalPayment)).startsWith(UNKNOWN);
  }

  @Test
  void repeatedBeginGetsNoTokenAfterAPauseInsideItsTurn() {
    String options = "IDEMPOTENCY " + recordKey + " EX 5";
    assertThat(client.runCommand("TXN.COMMIT " + client.beginTransaction(options) + " ADD a 1"))
        .isEqualTo("+OK");
    shortenRecord(5);
    pauseInsideTurns();

    assertThat(client.runCommand("TXN.BEGIN " + options)).startsWith(UNKNOWN);
  }

  @Test
  void timestampFromAfterAPauseDoesNotRenewTheWindow() {
    client.runCommand("SET " + balanceKey + " 1 EX 3");
    String remoteKey = findRemoteKey();
    pauseInsideTurns();
    client.runCommand("TXN.COMMIT " + client.beginTransaction("GET " + balanceKey));

    assertThat(client.runCommand("TXN.EXEC " + remoteKey + " EX 5 ADD {" + remoteKey + "}a 1"))
        .startsWith(UNKNOWN);
  }

  @Test
  void commitThatIsReadAfterAPauseInsideItsTurnHasACurrentTimestamp() {
    List<Long> timestamps = new ArrayList<>();
    resp.cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              if (envelope.message() instanceof ShardMessage.Prepare prepare) {
                timestamps.add(prepare.startTimestamp());
              }
              return true;
            });
    other.runCommand("SET " + balanceKey + " 1");
    process.getLoops().forEach(loop -> loop.setTurnPauseMs(250));

    client.runCommand("SET " + findRemoteKey() + " 1");

    assertThat(timestamps).hasSize(2);
    assertThat(timestamps.get(1) - timestamps.get(0)).isGreaterThanOrEqualTo(250_000);
  }

  @Test
  void queuedCommandKeepsItsAgeThroughASecondPause() {
    process.pause();
    resp.simulator.runForMs(3_000);
    String command = payment.replace("EX 5", "EX 9");
    List<CompletableFuture<String>> replies =
        client.sendPipeline("TXN.EXEC earlier ADDMIN " + balanceKey + " 0 0", command);
    assertThat(other.runCommand(command)).isEqualTo("+OK");
    shortenRecord(9);
    resp.simulator.runForMs(10_000);
    resp.cluster.getNetwork().isolateServer(leaderId);
    process.resume();
    resp.simulator.runForMs(1_500);
    pauseProcess(500);
    resp.cluster.getNetwork().healPartitions();

    assertThat(resp.awaitReply(replies.get(1))).startsWith(UNKNOWN);
    assertThat(other.runCommand("GET " + balanceKey)).isEqualTo("1");
  }

  @Test
  void commandInTheSocketOfAPausedServerDoesNotOutliveTheRecordOfAResend() {
    process.pause();
    CompletableFuture<String> first = client.sendCommand(payment);
    resp.simulator.runForMs(1_000);
    assertThat(other.runCommand(payment)).isEqualTo("+OK");
    shortenRecord(5);
    resp.simulator.runForMs(6_000);
    process.resume();

    assertThat(resp.awaitReply(first)).startsWith(UNKNOWN);
    assertThat(other.runCommand("GET " + balanceKey)).isEqualTo("1");
  }

  @Test
  void expiryIsRefusedBeforeFinalization() {
    String options = " id " + resp.formatExpiry(60_000);

    assertThat(
            client.sendPipeline(
                "TXN.EXEC" + options + " ADD a 1", "TXN.BEGIN IDEMPOTENCY" + options))
        .map(resp::awaitReply)
        .allMatch(reply -> reply.startsWith("-ERR") && reply.contains("upgrade finalize"));
    assertThat(client.runCommand("MGET id a")).isEqualTo("[nil, nil]");
  }

  @Test
  void shortPausesDoNotAddUp() {
    for (int index = 0; index < 16; index++) {
      pauseProcess(450);
      resp.simulator.runForMs(800);
    }

    assertThat(client.runCommand("TXN.EXEC id EX 10 ADD a 1")).isEqualTo("+OK");
  }

  private void shortenRecord(int ttlSeconds) {
    assertThat(other.runCommand("EXPIRE " + recordKey + " " + ttlSeconds)).isEqualTo(":1");
    assertThat(other.runCommand("TXN.OUTCOME " + recordKey)).isEqualTo("+COMMITTED");
  }

  private String findRemoteKey() {
    int remoteShardId =
        IntStream.rangeClosed(1, 4)
            .filter(shardId -> resp.cluster.getLeaderId(shardId) != leaderId)
            .findFirst()
            .orElseThrow();
    return resp.cluster.findKey(remoteShardId, "id").toString();
  }

  private void pauseInsideTurns() {
    process.getLoops().forEach(loop -> loop.setTurnPauseMs(6_000));
  }

  private void pauseProcess(long pauseMs) {
    process.pause();
    resp.simulator.runForMs(pauseMs);
    process.resume();
  }
}
