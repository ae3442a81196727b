package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The meaning of each RESP command. */
abstract class RespCommandScenarios extends ClusterScenarios {
  RespCommandScenarios(LocalCluster cluster) {
    super(cluster);
  }

  @Test
  void plainCommandsReplyAsInRedis() throws IOException {
    assertThat(
            first.runPipeline(
                "SET p1 a",
                "mset p2 b p3 c p2 d",
                "GET p1",
                "MGET p2 p0 p3 p2",
                "EXISTS p1 p1 p0",
                "DEL p1 p1 p0",
                "GET p1",
                "INCRBY p4 5",
                "DECR p4",
                "ADD p4 3",
                "GET p4",
                "SET p5 ",
                "GET p5"))
        .containsExactly(
            "+OK",
            "+OK",
            "a",
            "[d, nil, c, d]",
            ":2",
            ":1",
            "nil",
            ":5",
            ":4",
            "+OK",
            "7",
            "+OK",
            "");
    assertThat(second.runPipeline("SET p2 x NX", "SET p0 x XX", "SET p0 y NX", "MGET p0 p2"))
        .containsExactly("nil", "nil", "+OK", "[y, d]");
  }

  @Test
  void failedCommandInAPipelineDoesNotAffectTheOthers() throws IOException {
    List<String> replies =
        first.runPipeline(
            "ADD b1 5", "ADD b1 -9 MIN 0", "SET b2 text", "INCR b1", "INCR b2", "INCR b1");
    assertThat(replies)
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("+OK", "-CONDITION_FAILED", "+OK", ":6", "-CONDITION_FAILED", ":7");
  }

  @Test
  void longPipelineKeepsItsOrder() throws IOException {
    assertThat(
            first.runPipeline(Collections.nCopies(10_000, "INCR ordered").toArray(String[]::new)))
        .isEqualTo(IntStream.rangeClosed(1, 10_000).mapToObj(i -> ":" + i).toList());
  }

  @Test
  void multiAppliesAllCommandsOrNone() throws IOException {
    assertThat(
            first.runPipeline(
                "MULTI", "SET m1 10", "INCRBY m1 5", "ADD m2 1", "GET m2", "PING", "EXEC"))
        .endsWith("+QUEUED", "[+OK, :15, +OK, 1, +PONG]");
    assertThat(first.runPipeline("MULTI", "SET m1 0", "ADD m2 -2 MIN 0", "EXEC").get(3))
        .startsWith("-CONDITION_FAILED");
    assertThat(first.runPipeline("MULTI", "SET m1", "SET m2 0", "EXEC").get(3))
        .startsWith("-EXECABORT");
    assertThat(first.runPipeline("MULTI", "SET m1 0", "DISCARD", "EXEC", "MULTI", "EXEC"))
        .containsExactly("+OK", "+QUEUED", "+OK", "-ERR EXEC without MULTI", "+OK", "[]");
    assertThat(second.runCommand("MGET m1 m2")).isEqualTo("[15, 1]");
  }

  @Test
  void transactionReadsItsOwnWritesAndHidesThemUntilCommit() throws IOException {
    first.runCommand("MSET t2 10 t3 x t4 1");
    assertThat(
            first.runPipeline(
                "TXN.BEGIN",
                "TXN.SET t1 a",
                "TXN.ADD t2 -4 MIN 0",
                "TXN.DEL t3 t0",
                "TXN.MGET t1 t2 t3 t2",
                "TXN.GET t4",
                "TXN.ADD t4 1"))
        .containsExactly("+OK", "+OK", "+OK", ":1", "[a, 6, nil, 6]", "1", "+OK");
    assertThat(second.runCommand("MGET t1 t2 t3 t4")).isEqualTo("[nil, 10, x, 1]");
    assertThat(first.runCommand("TXN.COMMIT")).isEqualTo("+OK");
    assertThat(second.runCommand("MGET t1 t2 t3 t4")).isEqualTo("[a, 6, nil, 2]");
  }

  @Test
  void floorHoldsWhenTheAddIsOverwrittenOrCompensated() throws IOException {
    for (String later : List.of("TXN.SET floor 9", "TXN.ADD floor 9")) {
      assertThat(
              first.runPipeline("TXN.BEGIN", "TXN.ADD floor -1 MIN 0", later, "TXN.COMMIT").get(3))
          .startsWith("-CONDITION_FAILED");
    }
    assertThat(first.runCommand("GET floor")).isEqualTo("nil");
  }

  @Test
  void anyErrorRepeatsUntilTheTransactionEnds() throws IOException {
    for (String invalid :
        List.of("SET e2 1", "TXN.SET e2", "TXN.ADD e2 x", "NOSUCH", "TXN.BEGIN", "MULTI")) {
      List<String> replies =
          first.runPipeline(
              "TXN.BEGIN",
              "TXN.SET e1 1",
              invalid,
              "TXN.SET e2 1",
              "SET e2 1",
              "TXN.BEGIN",
              "TXN.COMMIT",
              "MGET e1 e2");
      assertThat(replies.get(2)).as(invalid).startsWith("-ERR ");
      assertThat(replies.subList(3, 7)).containsOnly(replies.get(2));
      assertThat(replies.get(7)).isEqualTo("[nil, nil]");
    }
  }

  @Test
  void failedBeginBlocksTheRestOfThePipeline() throws IOException {
    List<String> replies =
        first.runPipeline("TXN.BEGIN BOGUS", "SET f1 1", "TXN.ROLLBACK", "GET f1");
    assertThat(replies.get(0)).startsWith("-ERR unexpected argument 'BOGUS'");
    assertThat(replies).containsExactly(replies.get(0), replies.get(0), "+OK", "nil");
  }

  @Test
  void commandsResentOnANewConnectionDoNotAutocommit() throws IOException {
    assertThat(first.runPipeline("TXN.SET r1 1", "TXN.COMMIT", "TXN.ROLLBACK", "GET r1"))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("-ERR", "-OUTCOME_UNKNOWN", "+OK", "nil");
  }

  @Test
  void idempotencyKeyCommitsOnce() throws IOException {
    String[] payment = {"TXN.BEGIN IDEMPOTENCY i1", "TXN.ADD i2 5", "TXN.COMMIT"};
    assertThat(first.runPipeline(payment[0], "TXN.ROLLBACK")).containsOnly("+OK");
    assertThat(first.runPipeline(payment)).containsOnly("+OK");
    assertThat(second.runPipeline(payment)).allMatch(reply -> reply.startsWith("-DUPLICATE"));
    assertThat(second.runCommand("GET i2")).isEqualTo("5");
  }

  @Test
  void readOnlyTransactionKeepsItsSnapshotAndRefusesWrites() throws IOException {
    assertThat(first.runPipeline("MSET s1 1 s2 1", "TXN.BEGIN READONLY", "TXN.GET s1"))
        .endsWith("1");
    assertThat(second.runCommand("MSET s1 2 s2 2")).isEqualTo("+OK");
    assertThat(first.runCommand("TXN.GET s2")).isEqualTo("1");
    assertThat(first.runCommand("TXN.SET s2 3")).startsWith("-ERR a READONLY transaction");
  }

  @Test
  void scanReturnsPagesInOrder() throws IOException {
    first.runPipeline("MSET {scan}:c 3 {scan}:a 1 {scan}:b 2 {scan}x 4", "TXN.BEGIN READONLY");
    List<String> entries = new ArrayList<>();
    String cursor = "0";
    do {
      first.sendCommands("TXN.SCAN {scan}: " + cursor + " COUNT 2");
      assertThat(first.readLine()).isEqualTo("*2");
      cursor = first.readReply();
      entries.addAll(first.readReplies(Integer.parseInt(first.readLine().substring(1))));
    } while (!cursor.equals("0"));
    assertThat(entries).containsExactly("{scan}:a", "1", "{scan}:b", "2", "{scan}:c", "3");
  }

  @Test
  void keysAndIdempotencyRecordsExpire() throws IOException {
    assertThat(
            first.runPipeline(
                "SET x1 1 PX 200",
                "SET x2 1 EX 1000",
                "TXN.BEGIN IDEMPOTENCY x3 PX 200",
                "TXN.COMMIT"))
        .containsOnly("+OK");
    await()
        .untilAsserted(
            () -> assertThat(second.runCommand("MGET x1 x2 x3")).isEqualTo("[nil, 1, nil]"));
  }
}
