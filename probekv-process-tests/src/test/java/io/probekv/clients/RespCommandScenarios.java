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
  void commitAppliesItsOperationsInOrderOnAnyConnection() throws IOException {
    first.runCommand("MSET t2 10 t3 x t4 1");
    assertThat(first.beginTransaction("GETFORUPDATE t2 t1")).containsExactly("10", "nil");
    assertThat(second.runCommand("TXN.GET " + first.getToken() + " t3 t4")).isEqualTo("[x, 1]");
    String commit =
        "TXN.COMMIT "
            + first.getToken()
            + " SET t1 5 ADD t1 1 ADDMIN t2 -4 0 DEL t3 IFEQ t3 x IFABSENT t1 IFEXISTS t4"
            + " SETEX t4 1000 y";
    assertThat(openConnection().runCommand(commit)).isEqualTo("+OK");
    assertThat(first.runPipeline(commit, "TXN.ROLLBACK TOKEN", commit)).containsOnly("+OK");
    assertThat(second.runCommand("MGET t1 t2 t3 t4")).isEqualTo("[6, 6, nil, y]");
  }

  @Test
  void falseConditionNamesItsOperationAndCommitsNothing() throws IOException {
    first.runCommand("SET c1 1");
    for (String condition : List.of("IFEQ c1 2", "IFABSENT c1", "IFEXISTS c0", "ADDMIN c1 -2 0")) {
      first.beginTransaction("");
      assertThat(first.runCommand("TXN.COMMIT TOKEN SET c2 1 " + condition))
          .startsWith("-CONDITION_FAILED")
          .contains(condition.split(" ", -1)[0]);
    }
    assertThat(first.runCommand("MGET c1 c2")).isEqualTo("[1, nil]");
  }

  @Test
  void floorHoldsWhenTheAddIsOverwrittenOrCompensated() throws IOException {
    for (String later : List.of("SET floor 9", "ADD floor 9")) {
      first.beginTransaction("");
      assertThat(first.runCommand("TXN.COMMIT TOKEN ADDMIN floor -1 0 " + later))
          .startsWith("-CONDITION_FAILED");
      assertThat(first.runPipeline("MULTI", "ADD floor -1 MIN 0", later, "EXEC").get(3))
          .startsWith("-CONDITION_FAILED");
    }
    assertThat(first.runCommand("GET floor")).isEqualTo("nil");
  }

  @Test
  void invalidCommandEndsItsTransaction() throws IOException {
    for (String invalid :
        List.of(
            "TXN.GET TOKEN",
            "TXN.GET TOKEN " + "k".repeat(5_000),
            "TXN.SCAN TOKEN e 0",
            "TXN.COMMIT TOKEN SET e1 1 SET e2",
            "TXN.COMMIT TOKEN SET e1 1 ADD e2 x",
            "TXN.COMMIT TOKEN SET e1 1 SET e2 " + "v".repeat(2 << 20),
            "TXN.COMMIT TOKEN SET e1 1 SET e3 1")) {
      first.beginTransaction("IDEMPOTENCY e3 GETFORUPDATE e1");
      List<String> replies =
          first.runPipeline(invalid, "TXN.COMMIT TOKEN SET e1 1", "MGET e1 e2 e3");
      assertThat(replies.get(0)).startsWith("-ERR ");
      assertThat(replies).containsExactly(replies.get(0), replies.get(0), "[nil, nil, nil]");
    }
  }

  @Test
  void commandsWithoutATokenShowTheSyntaxAndCommitNothing() throws IOException {
    List<String> replies =
        first.runPipeline(
            "TXN.BEGIN IDEMPOTENCY r0",
            "TXN.GETFORUPDATE r1",
            "TXN.GET r1",
            "TXN.MGET r1 r2",
            "TXN.SCAN r 0 COUNT 5",
            "TXN.SET r1 1",
            "TXN.ADD r2 1 MIN 0",
            "TXN.COMMIT",
            "TXN.ROLLBACK");
    assertThat(replies.subList(1, replies.size()))
        .allMatch(reply -> reply.matches("-ERR .*TXN\\.[A-Z]+ token.*"));
    assertThat(first.runCommand("MGET r0 r1 r2")).isEqualTo("[nil, nil, nil]");
  }

  @Test
  void alteredTokenReachesNoTransaction() throws IOException {
    first.beginTransaction("");
    String token = first.getToken();
    for (int i : new int[] {0, 7, 11, 27, 28, token.length() - 1}) {
      String altered =
          token.substring(0, i) + (token.charAt(i) == 'f' ? 'e' : 'f') + token.substring(i + 1);
      assertThat(second.runCommand("TXN.COMMIT " + altered + " SET altered 1"))
          .startsWith("-OUTCOME_UNKNOWN");
    }
    assertThat(first.runPipeline("TXN.COMMIT TOKEN", "GET altered")).containsExactly("+OK", "nil");
  }

  @Test
  void idempotencyKeyCommitsOnce() throws IOException {
    first.beginTransaction("IDEMPOTENCY i1");
    assertThat(first.runCommand("TXN.ROLLBACK TOKEN")).isEqualTo("+OK");
    assertThat(first.beginTransaction("IDEMPOTENCY i1 GET i2")).containsExactly("nil");
    assertThat(first.runCommand("TXN.COMMIT TOKEN ADD i2 5")).isEqualTo("+OK");
    assertThat(second.runCommand("TXN.BEGIN IDEMPOTENCY i1")).startsWith("-DUPLICATE");
    assertThat(second.runCommand("GET i2")).isEqualTo("5");
    assertThat(second.runPipeline("TXN.BEGIN IDEMPOTENCY i2", "TXN.EXEC i2 ADD i3 1"))
        .allMatch(reply -> reply.startsWith("-IDEMPOTENCY_MISMATCH"));
  }

  @Test
  void repeatedExecutionGetsTheFirstOutcome() throws IOException {
    String declined = "TXN.EXEC o1 ADDMIN o3 -5 0 ADD o4 5";
    String paid = "TXN.EXEC o2 EX 1000 ADDMIN o3 -5 0 ADD o4 5";
    List<String> replies = first.runPipeline(declined, "ADD o3 20", paid, paid);
    assertThat(replies.get(0)).startsWith("-CONDITION_FAILED").contains("ADDMIN o3");
    assertThat(replies.subList(1, 4)).containsOnly("+OK");
    assertThat(second.runPipeline(declined, paid)).containsExactly(replies.get(0), "+OK");
    assertThat(second.runPipeline(paid + "0", "TXN.BEGIN IDEMPOTENCY o2"))
        .allMatch(reply -> reply.startsWith("-IDEMPOTENCY_MISMATCH"));
    assertThat(second.runPipeline("TXN.EXEC o5", "TXN.EXEC o5 SET o5 1"))
        .allMatch(reply -> reply.startsWith("-ERR"));
    assertThat(second.runCommand("MGET o3 o4 o5")).isEqualTo("[15, 5, nil]");
  }

  @Test
  void readOnlyTransactionKeepsItsSnapshotAndRefusesWrites() throws IOException {
    first.runCommand("MSET s1 1 s2 1");
    assertThat(first.beginTransaction("READONLY GET s1")).containsExactly("1");
    assertThat(second.runCommand("MSET s1 2 s2 2")).isEqualTo("+OK");
    assertThat(first.runCommand("TXN.GET TOKEN s2")).isEqualTo("[1]");
    assertThat(first.runCommand("TXN.COMMIT TOKEN SET s2 3")).startsWith("-ERR a read-only");
  }

  @Test
  void scanReturnsPagesInOrder() throws IOException {
    first.runCommand("MSET {scan}:c 3 {scan}:a 1 {scan}:b 2 {scan}x 4");
    first.beginTransaction("READONLY");
    assertThat(scanEntries("TXN.SCAN " + first.getToken() + " {scan}: %s COUNT 2"))
        .containsExactly("{scan}:a", "1", "{scan}:b", "2", "{scan}:c", "3");
    assertThat(
            scanEntries(
                "TXN.SCAN "
                    + first.getToken()
                    + " {scan} %s REVERSE COUNT 1 TO {scan}x FROM {scan}:b"))
        .containsExactly("{scan}:c", "3", "{scan}:b", "2");
    assertThat(first.runCommand("TXN.SCAN TOKEN scan 0 REVERSE")).contains("hash tag");
  }

  @Test
  void plainScanReturnsEachMatchOnceAndContinuesOnAnotherServer() throws IOException {
    List<String> keys =
        IntStream.range(0, 60).mapToObj(i -> (i < 30 ? "glob{tag}" : "glob") + i).toList();
    first.runCommand("MSET " + String.join(" 1 ", keys) + " 1");
    assertThat(scanEntries("SCAN %s MATCH glob* COUNT 4"))
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(scanEntries("SCAN %s MATCH glob{tag}[^1]9")).containsExactly("glob{tag}29");
    assertThat(scanEntries("SCAN %s MATCH glob* TYPE hash")).isEmpty();

    String page = first.runCommand("SCAN 0 MATCH glob{tag}* COUNT 4");
    long cursor = Long.parseLong(page.substring(1, page.indexOf(',')));
    assertThat(second.runCommand("SCAN " + cursor + " MATCH glob{tag}* COUNT 4"))
        .startsWith("[0, ")
        .contains(keys.subList(0, 30));
  }

  /** Each line is a command and its reply. One block has one time, so the lifetimes are exact. */
  @Test
  void lifetimeCommandsReplyAsInRedis() throws IOException {
    String script =
        """
        TTL l1 :-2
        EXPIRE l1 100 :0
        PERSIST l1 :0
        SETNX l1 1 :1
        SETNX l1 2 :0
        PTTL l1 :-1
        EXPIRE l1 100 XX :0
        EXPIRE l1 100 GT :0
        EXPIRE l1 100 NX :1
        TTL l1 :100
        INCR l1 :2
        TTL l1 :100
        EXPIRE l1 200 LT :0
        PEXPIRE l1 200400 GT :1
        TTL l1 :200
        PERSIST l1 :1
        TTL l1 :-1
        SETEX l1 50 x +OK
        TTL l1 :50
        SET l1 y +OK
        TTL l1 :-1
        EXPIRE l1 0 :1
        EXISTS l1 :0
        """;
    List<String> commands = new ArrayList<>(List.of("MULTI"));
    List<String> expected = new ArrayList<>();
    for (String line : script.lines().toList()) {
      commands.add(line.substring(0, line.lastIndexOf(' ')));
      expected.add(line.substring(line.lastIndexOf(' ') + 1));
    }
    commands.add("EXEC");
    assertThat(first.runPipeline(commands.toArray(String[]::new))).endsWith(expected.toString());
    assertThat(first.runPipeline("SETEX l2 0 x", "EXPIRE l2 1 NX GT", "EXPIRE l2 1 ZZ", "SCAN x"))
        .allMatch(reply -> reply.startsWith("-ERR"));
  }

  @Test
  void changedLifetimeIsStoredAndKeepsAnIdempotencyRecord() throws IOException {
    String payment = "TXN.EXEC l3 EX 100 ADD l4 1";
    assertThat(
            first.runPipeline(payment, "EXPIRE l3 5000", "INCR l4", "EXPIRE l4 5000", "ADD l4 1"))
        .containsExactly("+OK", ":1", ":2", ":1", "+OK");
    assertThat(second.runPipeline("TTL l3", "TTL l4"))
        .allMatch(reply -> reply.matches(":(5000|49..)"));
    assertThat(second.runPipeline("PERSIST l3", "TTL l3", payment, "GET l4", "PEXPIRE l4 50"))
        .containsExactly(":1", ":-1", "+OK", "3", ":1");
    await().untilAsserted(() -> assertThat(second.runCommand("TTL l4")).isEqualTo(":-2"));
  }

  @Test
  void keysAndIdempotencyRecordsExpire() throws IOException {
    long expiryMs = System.currentTimeMillis() + 2_000;
    first.beginTransaction("IDEMPOTENCY x3 PXAT " + expiryMs);
    assertThat(
            first.runPipeline(
                "SET x1 1 PX 200",
                "SET x2 1 EX 1000",
                "TXN.COMMIT TOKEN PSETEX x4 200 1",
                "TXN.EXEC x5 PXAT " + expiryMs + " SETEX x6 1000 1",
                "TXN.EXEC x7 PX 200 DEL x8"))
        .containsOnly("+OK");
    await()
        .untilAsserted(
            () ->
                assertThat(second.runCommand("MGET x1 x2 x3 x4 x5 x6"))
                    .isEqualTo("[nil, 1, nil, nil, nil, 1]"));
    assertThat(second.runCommand("TTL x7")).matches(":(3600|35..)");
  }

  /** Runs {@code command} on the second connection with each cursor, and joins the pages. */
  private List<String> scanEntries(String command) throws IOException {
    List<String> entries = new ArrayList<>();
    String cursor = "0";
    do {
      second.sendCommands(command.formatted(cursor));
      assertThat(second.readLine()).isEqualTo("*2");
      cursor = second.readReply();
      entries.addAll(second.readReplies(Integer.parseInt(second.readLine().substring(1))));
    } while (!cursor.equals("0"));
    return entries;
  }
}
