package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.FailedOperations;
import io.probekv.protocol.wire.ClusterVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuilt retry of {@code TXN.EXEC} gets the first copy's outcome. */
class ExecResultTest {
  private static final String MISMATCH = "-IDEMPOTENCY_MISMATCH";

  private final SimRespCluster resp = new SimRespCluster(1);
  private final SimRespCluster.Client client = resp.connect(1, 0);
  private final SimRespCluster.Client otherClient = resp.connect(2, 1);

  @Test
  void digestAloneIdentifiesTheRequest() {
    assertThat(client.runCommand("TXN.EXEC id DIGEST d ADD a 5 SET time 1")).isEqualTo("+OK");

    assertThat(otherClient.runCommand("TXN.EXEC id DIGEST d ADD a 5 SET time 2")).isEqualTo("+OK");
    assertThat(client.runCommand("TXN.EXEC id DIGEST d RESULT late ADD a 6")).isEqualTo("+OK");
    assertThat(client.runCommand("TXN.EXEC id DIGEST e ADD a 5 SET time 1")).startsWith(MISMATCH);
    assertThat(client.runCommand("TXN.BEGIN IDEMPOTENCY id DIGEST d")).startsWith("-DUPLICATE");
    assertThat(client.runCommand("MGET a time")).isEqualTo("[5, 1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DIGEST d", "DIGEST d EX 100", "TIMEOUT 5000"})
  void everyRepeatGetsTheFirstResult(String options) {
    String prefix = "TXN.EXEC id " + options;
    assertThat(client.runCommand(prefix + " RESULT first ADD a 5")).isEqualTo("first");

    assertThat(
            otherClient.sendPipeline(
                prefix + " RESULT second ADD a 5",
                prefix + " RESULT first ADD a 5",
                prefix + " ADD a 5"))
        .map(resp::awaitReply)
        .containsOnly("first");
    assertThat(client.runCommand("TXN.EXEC id RESULT first ADD a 6")).startsWith(MISMATCH);
    assertThat(client.runCommand("MGET id a")).isEqualTo("[COMMITTED, 5]");
  }

  @Test
  void concurrentCopiesAgreeOnOneResult() {
    var first = client.sendCommand("TXN.EXEC id DIGEST d RESULT 1 SET a 1");
    var second = otherClient.sendCommand("TXN.EXEC id DIGEST d RESULT 2 SET a 2");

    assertThat(resp.awaitReply(first))
        .isEqualTo(resp.awaitReply(second))
        .isEqualTo(client.runCommand("GET a"));
  }

  @ParameterizedTest
  @CsvSource({
    "ADD b 5 ADDMIN a -11 0, 1",
    "IFEXISTS a IFEQ a 9 SET b 1, 1",
    "ADDMIN a -6 0 ADD b 1 ADDMIN a -6 0, 2",
    "ADDMIN a -11 0 ADD a 100 ADDMIN a -11 0, 0",
    "SET b text DEL c ADD b 5, 2",
    "ADDMIN a -11 0 SET a 1, 0",
    "IFABSENT a IFABSENT a, 0",
    "IFEQ a 10 IFEQ a 9, -1"
  })
  void declineNamesItsOperation(String operations, int expectedIndex) {
    client.runCommand("SET a 10");
    String decline = client.runCommand("TXN.EXEC id DIGEST d RESULT paid " + operations);

    assertThat(decline).startsWith("-CONDITION_FAILED");
    assertThat(FailedOperations.parseIndex(decline)).isEqualTo(expectedIndex);
    assertThat(client.runCommand("TXN.COMMIT " + client.beginTransaction("") + " " + operations))
        .isEqualTo(decline);
    assertThat(otherClient.runCommand("TXN.EXEC id DIGEST d SET c 1")).isEqualTo(decline);
  }

  @Test
  void resultIsRefusedIfTooLongOrBeforeFinalization() {
    assertThat(client.runCommand("TXN.EXEC id RESULT " + "x".repeat(65_537) + " ADD a 1"))
        .startsWith("-ERR result length");
    assertThat(
            new SimRespCluster(1, ClusterVersions.SECOND)
                .connect(1, 0)
                .runCommand("TXN.EXEC id RESULT r ADD a 1"))
        .startsWith("-ERR a result needs cluster version 3");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "2, 0", "2, 1"})
  void slotsNameTheLeaderOfEachShard(int serverId, int loopIndex) {
    String reply = resp.connect(serverId, loopIndex).runCommand("SLOTS");

    assertThat(resp.cluster.getMap().shards())
        .hasSize(4)
        .allSatisfy(
            shard ->
                assertThat(reply)
                    .containsPattern(
                        "\\[:%d, :%d, [^,]+, :\\d+, :%d, :%d]"
                            .formatted(
                                shard.firstSlot(),
                                shard.endSlot() - 1,
                                resp.cluster.getLeaderId(shard.id()),
                                resp.cluster.getLeaderId(shard.id()) == serverId
                                        && shard.id() % SimRespCluster.LOOP_COUNT == loopIndex
                                    ? 1
                                    : 0)));
  }
}
