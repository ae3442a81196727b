package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code TXN.EXEC} applies at most once, and its reply is true of every copy of the command. */
class ExecOutcomeTest {
  private static final String UNKNOWN = "-OUTCOME_UNKNOWN";

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);
  private final Client other = resp.connect(2, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000, 5_000})
  void retryAfterALostVoteDoesNotOutliveTheRecord(int ttlMs) {
    List<Envelope> lost = new ArrayList<>();
    Runnable endLoss =
        resp.cluster
            .getNetwork()
            .withholdMessages(
                lost,
                envelope ->
                    envelope.message() instanceof CoordinatorMessage.Voted
                        || (!lost.isEmpty() && envelope.message() instanceof CoordinatorMessage));
    CompletableFuture<String> reply = client.sendCommand("TXN.EXEC {a}id PX " + ttlMs + " ADD a 1");
    resp.simulator.runForMs(7_000);
    endLoss.run();

    assertThat(resp.awaitReply(reply)).containsAnyOf("+OK", UNKNOWN);
    assertThat(other.runCommand("GET a")).isEqualTo("1");
  }

  @Test
  void retriesOfACutOffServerDoNotOutliveTheRecordOfAResend() {
    String command = "TXN.EXEC id EX 5 ADD a 1";
    resp.cluster.getNetwork().isolateServer(1);
    resp.simulator.runForMs(3_000);
    CompletableFuture<String> first = client.sendCommand(command);
    resp.simulator.runForMs(500);
    assertThat(other.runCommand(command)).isEqualTo("+OK");
    resp.simulator.runForMs(6_000);
    resp.cluster.getNetwork().healPartitions();

    assertThat(resp.awaitReply(first)).containsAnyOf("+OK", UNKNOWN);
    assertThat(other.runCommand("GET a")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"5000, 6000", "1000, 1200"})
  void commandThatTheNetworkDelayedBeyondItsTtlGetsItsOutcome(long ttlMs, long delayMs) {
    String command = "TXN.EXEC id PX " + ttlMs + " ADD a 1";
    assertThat(other.runCommand(command)).isEqualTo("+OK");
    resp.simulator.runForMs(delayMs);

    assertThat(Long.parseLong(other.runCommand("PTTL id").substring(1)))
        .isBetween(3_599_000 - delayMs, 3_600_000L);
    assertThat(client.runCommand(command)).isEqualTo("+OK");
    assertThat(other.runCommand("GET a")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"4900, +OK, COMMITTED", "6000, -OUTCOME_UNKNOWN, nil"})
  void commandThatTheNetworkDelayedDoesNotApplyAfterItsExpiry(
      long delayMs, String expectedReply, String expectedRecord) {
    String command = "TXN.EXEC id " + resp.formatExpiry(5_000) + " ADD a 1";
    assertThat(other.runCommand(command)).isEqualTo("+OK");
    resp.simulator.runForMs(delayMs);
    long startMs = resp.simulator.getNowMs();

    assertThat(client.runCommand(command)).startsWith(expectedReply);
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(50);
    assertThat(other.runCommand("MGET id a")).isEqualTo("[" + expectedRecord + ", 1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN.COMMIT %s ADD a 1", "TXN.COMMIT %s ADDMIN a -1 0", "TXN.DECLINE %s"})
  void tokenHasNoOutcomeAfterItsExpiry(String end) {
    String options = "IDEMPOTENCY id " + resp.formatExpiry(1_000);
    String token = client.beginTransaction(options);
    resp.simulator.runForMs(1_100);

    assertThat(client.runCommand(end.formatted(token))).startsWith(UNKNOWN);
    assertThat(client.runCommand("TXN.BEGIN " + options)).startsWith(UNKNOWN);
    assertThat(other.runCommand("MGET id a")).isEqualTo("[nil, nil]");
  }

  @Test
  void repeatWithALaterExpiryExtendsTheRecord() {
    String command = "TXN.EXEC id %s ADD a 1";
    assertThat(client.runCommand(command.formatted(resp.formatExpiry(1_000)))).isEqualTo("+OK");
    String repeat = command.formatted(resp.formatExpiry(9_000));
    assertThat(client.runCommand(repeat)).isEqualTo("+OK");
    resp.simulator.runForMs(8_000);

    assertThat(client.runCommand(repeat)).isEqualTo("+OK");
    assertThat(other.runCommand("GET a")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"EXAT 0", "PXAT -1", "EXAT 1800000000000", "EX 5 EXAT 5", "PXAT 5 PX 5", "EXAT x"})
  void invalidExpiryIsRefused(String options) {
    assertThat(client.runCommand("TXN.EXEC id " + options + " ADD a 1")).startsWith("-ERR");
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id " + options)).startsWith("-ERR");
  }

  @Test
  void expiryInSecondsCountsInTheTimeThatTheServerReports() {
    long seconds = Long.parseLong(client.runCommand("TIME").split("[\\[,]", -1)[1]);

    assertThat(client.runCommand("TXN.EXEC past EXAT " + seconds + " ADD a 1")).startsWith(UNKNOWN);
    assertThat(client.runCommand("TXN.EXEC id EXAT " + (seconds + 60) + " ADD a 1"))
        .isEqualTo("+OK");
    assertThat(client.runCommand("TTL id")).isIn(":59", ":60", ":61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EX 5", "EX 5 TIMEOUT 40", "EX 60", "LABEL none"})
  void commandAfterAnIdleTimeIsNotDelayed(String options) {
    resp.simulator.runForMs(6_000);
    long startMs = resp.simulator.getNowMs();

    assertThat(client.runCommand("TXN.EXEC first " + options + " ADD a 1")).isEqualTo("+OK");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(20);
  }

  @Test
  void timeoutIncludesTheTimeInTheReadAheadBuffer() {
    other.beginTransaction("GETFORUPDATE a");
    client.unparsedMs = 1_400;
    long startMs = resp.simulator.getNowMs();

    assertThat(client.runCommand("TXN.EXEC id EX 600 TIMEOUT 1500 ADD a 1")).startsWith(UNKNOWN);
    assertThat(resp.simulator.getNowMs() - startMs).isBetween(100L, 350L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void snapshotOfARecordFollowsThePipelinedCommitThatWritesIt(int tokenServerId) {
    String holder = other.beginTransaction("GETFORUPDATE a");
    String token =
        (tokenServerId == 1 ? client : resp.connect(tokenServerId, 0))
            .beginTransaction("IDEMPOTENCY {a}id");
    List<CompletableFuture<String>> replies =
        client.sendPipeline("TXN.COMMIT " + token + " ADD a 1", "TXN.BEGIN READONLY GET {a}id");
    resp.simulator.runForMs(120);
    other.runCommand("TXN.ROLLBACK " + holder);

    assertThat(resp.awaitReply(replies.get(0))).isEqualTo("+OK");
    assertThat(resp.awaitReply(replies.get(1))).contains("COMMITTED");
  }

  @Test
  void commandInTheSocketOfAPausedServerDoesNotOutliveTheRecordOfAResend() {
    String command = "TXN.EXEC id EX 5 ADD a 1";
    resp.cluster.getServer(1).getProcess().pause();
    CompletableFuture<String> first = client.sendCommand(command);
    resp.simulator.runForMs(1_000);
    assertThat(other.runCommand(command)).isEqualTo("+OK");
    resp.simulator.runForMs(6_000);
    resp.cluster.getServer(1).getProcess().resume();

    assertThat(resp.awaitReply(first)).containsAnyOf("+OK", UNKNOWN);
    assertThat(other.runCommand("GET a")).isEqualTo("1");
    resp.simulator.runForMs(1_200);
    assertThat(client.runCommand("TXN.EXEC next EX 5 ADD a 1")).isEqualTo("+OK");
  }

  @Test
  void copyThatTimesOutBeforeAnotherCommitsGetsOutcomeUnknown() {
    Client holder = resp.connect(3, 0);
    String token = holder.beginTransaction("GETFORUPDATE a");
    CompletableFuture<String> first = client.sendCommand("TXN.EXEC {a}id ADD a 1");

    assertThat(other.runCommand("TXN.EXEC {a}id TIMEOUT 500 ADD a 1"))
        .startsWith(UNKNOWN)
        .contains("TXN_TIMEOUT");

    holder.runCommand("TXN.ROLLBACK " + token);
    assertThat(resp.awaitReply(first)).isEqualTo("+OK");
  }

  @Test
  void falseConditionOnAKeyThatPrintsLikeTheIdempotencyKeyIsDeclined() {
    client.runCommand("SET \\x01 1");

    assertThat(client.runCommand("TXN.EXEC \001 IFABSENT \\x01 ADD a 1"))
        .startsWith("-CONDITION_FAILED");
    assertThat(client.runCommand("MGET \001 a")).isEqualTo("[DECLINED, nil]");
  }

  @ParameterizedTest
  @CsvSource({"EX 86400,10000", "TIMEOUT 500,500"})
  void deadlinesOfPipelinedCommandsWithACommonKeyDoNotAddUp(String option, long timeoutMs) {
    resp.killServer(2);
    resp.killServer(3);
    long startMs = resp.simulator.getNowMs();

    assertThat(
            client.sendPipeline(
                IntStream.range(0, 5)
                    .mapToObj(index -> "TXN.EXEC id" + index + " " + option + " ADDMIN a -1 0")
                    .toArray(String[]::new)))
        .map(resp::awaitReply)
        .allMatch(reply -> reply.startsWith(UNKNOWN));
    assertThat(resp.simulator.getNowMs() - startMs).isLessThanOrEqualTo(timeoutMs + 300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void beginThatWaitsBeyondTheLifetimeOfTheRecordGetsNoToken(boolean hasExpiry) {
    String lifetime = hasExpiry ? resp.formatExpiry(5_000) : "EX 5";
    String options = "IDEMPOTENCY " + resp.cluster.findKey(1, "id") + " " + lifetime;
    String merchant = resp.cluster.findKey(2, "merchant").toString();
    Client holder = resp.connect(3, 0);
    String holderToken = holder.beginTransaction("GETFORUPDATE " + merchant);
    CompletableFuture<String> first =
        client.sendCommand(
            "TXN.COMMIT " + client.beginTransaction(options) + " ADD " + merchant + " 1");
    CompletableFuture<String> repeat = other.sendCommand("TXN.BEGIN " + options);
    resp.simulator.runForMs(7_000);

    holder.runCommand("TXN.ROLLBACK " + holderToken);

    assertThat(resp.awaitReply(first)).startsWith(hasExpiry ? UNKNOWN : "+OK");
    assertThat(resp.awaitReply(repeat)).startsWith(hasExpiry ? UNKNOWN : "-DUPLICATE");
    assertThat(other.runCommand("GET " + merchant)).isEqualTo(hasExpiry ? "nil" : "1");
  }
}
