package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.sim.Envelope;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several adds to one key have the result of their execution in order. */
class MergedAddsTest {
  private static final long[] BASES = {
    Long.MIN_VALUE, Long.MIN_VALUE / 2, -1, -1, -1, Long.MAX_VALUE / 2, Long.MAX_VALUE - 2
  };

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);

  @Test
  void transactionsNearTheLimitsMatchSequentialExecution() {
    Random random = new Random(1);
    for (int id = 0; id < 1_000; id++) {
      long initial = drawNumber(random);
      BigInteger value = BigInteger.valueOf(initial);
      StringBuilder command = new StringBuilder("TXN.EXEC id" + id + " ADD other 1");
      boolean fails = false;
      for (int count = 2 + random.nextInt(3); count > 0; count--) {
        long number = drawNumber(random);
        long floor = random.nextInt(4) == 0 ? drawNumber(random) : Long.MIN_VALUE;
        if (random.nextInt(8) == 0) {
          command.append(" SET k ").append(number);
          value = BigInteger.valueOf(number);
        } else {
          command.append(" ADDMIN k ").append(number).append(' ').append(floor);
          value = value.add(BigInteger.valueOf(number));
          fails |= value.bitLength() >= Long.SIZE || value.longValue() < floor;
        }
      }
      client.runCommand("SET k " + initial);

      assertThat(client.runCommand(command.toString()))
          .as("%s on %d", command, initial)
          .startsWith(fails ? "-CONDITION_FAILED" : "+OK");
      assertThat(client.runCommand("GET k"))
          .isEqualTo(fails ? Long.toString(initial) : value.toString());
    }
  }

  @Test
  void readsOfABlockSeeItsUnmergedWrites() {
    client.runCommand("SET k -" + Long.MAX_VALUE);
    String block =
        "MULTI;ADD k %d;ADD k 500;GET k;INCR k;TTL k;SET k 777;GET k;EXPIRE k 1000;INCR k;TTL k;DEL k;EXISTS k;INCR k;TTL k;EXEC"
            .formatted(Long.MAX_VALUE);

    assertThat(client.sendPipeline(block.split(";", -1)))
        .map(resp::awaitReply)
        .endsWith("[+OK, +OK, 500, :501, :-1, +OK, 777, :1, :778, :1000, :1, :0, :1, :-1]");
    assertThat(client.runCommand("GET k")).isEqualTo("1");
  }

  @Test
  void pipelinedAddsHaveTheirOwnResults() {
    client.runCommand("SET k " + Long.MAX_VALUE);

    assertThat(client.sendPipeline("ADD k 1", "ADD k -1", "GET k"))
        .map(reply -> resp.awaitReply(reply).split(" ", 2)[0])
        .containsExactly("-CONDITION_FAILED", "+OK", Long.toString(Long.MAX_VALUE - 1));
  }

  @Test
  void ordinaryAddsOfBothSignsNeedNoExclusiveLock() {
    List<Envelope> calls =
        resp.cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof ShardMessage.LockingCall);

    assertThat(
            client.runCommand("TXN.COMMIT " + client.beginTransaction("") + " ADD k 500 ADD k -15"))
        .isEqualTo("+OK");

    assertThat(calls)
        .singleElement()
        .matches(call -> ((ShardMessage.Prepare) call.message()).conditions().isEmpty());
  }

  @Test
  void crossedFloorNamesAnOperationThatWasSent() {
    String expected = "-CONDITION_FAILED ADDMIN k -5 0 failed";

    assertThat(client.runCommand("TXN.EXEC id ADDMIN k -5 0 ADD k 7")).startsWith(expected);
    assertThat(
            client.runCommand(
                "TXN.COMMIT " + client.beginTransaction("") + " ADD k 1 ADDMIN k -5 0"))
        .startsWith(expected);
  }

  /** A value of 2^62 or more makes the coordinator send the range checks to the shard. */
  @ParameterizedTest
  @CsvSource({
    "2304, 4096, 0",
    "2304, 4096, 4611686018427387904",
    "100000, 94, 4611686018427387904"
  })
  void rangeChecksCountTowardNoLimit(int keyCount, int keyBytes, long initialValue) {
    WriteBuffer buffer = new WriteBuffer();
    String key = "";
    for (int index = 0; index < keyCount; index++) {
      key = ("{t}%0" + (keyBytes - 3) + "d").formatted(index);
      for (long delta : new long[] {1L << 57, -(1L << 58), (1L << 57) + 1}) {
        buffer.append(new Write.Add(Key.of(key), delta, Write.NO_FLOOR));
      }
    }
    client.runCommand("SET " + key + " " + initialValue);
    TxnRequest commit =
        new TxnRequest.Commit(
            1, new TxnOptions(false, 0, 0, ""), buffer.getWrites(), buffer.getConditions());

    assertThat(Codec.of(TxnRequest.class).encode(commit)).hasSizeLessThan(Limits.MAX_FRAME_BYTES);
    assertThat(resp.cluster.awaitReply(resp.cluster.openConnection(1).sendRequest(commit)))
        .isEqualTo(new Reply.Ok());
    assertThat(client.runCommand("GET " + key)).isEqualTo(Long.toString(initialValue + 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, Long.MAX_VALUE})
  void partialSumsOfBothSignsReportAnOverflow(long initialValue) {
    client.runCommand("SET k " + initialValue);

    assertThat(client.runCommand("TXN.EXEC id ADD k 1 ADD k -2 ADD k 1"))
        .startsWith("-CONDITION_FAILED ADD k " + (initialValue < 0 ? -2 : 1) + " failed")
        .contains("the result would overflow int64");
  }

  private static long drawNumber(Random random) {
    return BASES[random.nextInt(BASES.length)] + random.nextInt(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialSumIsCheckedAgainstAConcurrentLargeAdd(boolean isLargeAddFirst) {
    String key = resp.cluster.findKey(1, "k").toString();
    String delayedKey = resp.cluster.findKey(2, "delayed").toString();
    String largeAdd = " ADD " + key + " " + Long.MAX_VALUE;
    String mergedAdds = " ADD " + key + " 1 ADD " + key + " -1";
    Client other = resp.connect(3, 0);
    String otherToken = other.beginTransaction("");
    Runnable resume =
        resp.cluster
            .getNetwork()
            .withholdMessages(
                new ArrayList<>(),
                envelope ->
                    envelope.message() instanceof ShardMessage.Prepare prepare
                        && prepare.shardId() == 2);
    CompletableFuture<String> first =
        client.sendCommand(
            "TXN.COMMIT "
                + client.beginTransaction("")
                + (isLargeAddFirst ? largeAdd : mergedAdds)
                + " SET "
                + delayedKey
                + " 1");
    resp.simulator.runForMs(50);

    CompletableFuture<String> second =
        other.sendCommand("TXN.COMMIT " + otherToken + (isLargeAddFirst ? mergedAdds : largeAdd));
    resp.simulator.runForMs(50);

    // Otherwise it would commit first, although the first commit's checks preceded it.
    assertThat(second).isNotDone();
    resume.run();
    assertThat(resp.awaitReply(first)).isEqualTo("+OK");
    assertThat(resp.awaitReply(second)).startsWith(isLargeAddFirst ? "-CONDITION_FAILED" : "+OK");
  }
}
