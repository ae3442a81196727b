package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lock waits on a connection that a whole process shares. */
class SharedConnectionTest {
  private static final String CREDIT = "TXN.EXEC id# ADD customer# -1 ADD merchant 1 ADD fee 1";
  private static final String SINGLE_SHARD_CREDIT = "TXN.EXEC {merchant}id# ADD merchant 1";

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client shared = resp.connect(1, 0);
  private final Client observer = resp.connect(3, 0);
  private final List<Call> calls = new ArrayList<>();

  /** A command of the shared connection, with the first word of its reply. */
  private final class Call {
    final String command;
    final CompletableFuture<String> code;
    long latencyMs;

    Call(String command, CompletableFuture<String> reply) {
      this.command = command;
      long sentAtMs = resp.simulator.getNowMs();
      code =
          reply.thenApply(
              text -> {
                latencyMs = resp.simulator.getNowMs() - sentAtMs;
                return parseCode(text);
              });
    }

    /** A TXN.EXEC without an outcome must report its own code inside OUTCOME_UNKNOWN. */
    private String parseCode(String reply) {
      String firstWord = reply.split(" ", -1)[0];
      if (!command.startsWith("TXN.EXEC") || !reply.startsWith("-")) {
        return firstWord;
      }
      assertThat(firstWord).as(reply).isIn("-OUTCOME_UNKNOWN", "-CONDITION_FAILED");
      return "-" + TargetErrors.parseRespError(reply.substring(1)).code();
    }
  }

  @ParameterizedTest
  @CsvSource({CREDIT + ", 3000", "ADD merchant 1, 10000"})
  void commitBehindMoreCreditsThanTheQueueLimitReleasesThem(String credit, int count) {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    sendCommands(count, index -> credit);
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(200);

    assertThat(observer.runCommand("GET done")).isEqualTo("1");
    assertThat(resp.awaitReply(commit)).isEqualTo("+OK");
    assertCredits("+OK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitBehindAnyNumberOfCreditsIsReadWithinTwoSeconds(boolean beginsHere) {
    String token = (beginsHere ? shared : observer).beginTransaction("GETFORUPDATE merchant");
    sendCommands(26_000, index -> CREDIT);
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(1_900);

    assertThat(observer.runCommand("GET done")).isEqualTo("1");
    assertThat(resp.awaitReply(commit)).isEqualTo("+OK");
    assertCredits("+OK", "-ABORTED");
  }

  /** Some pauses start after the credits begin to wait, and before the queue is extended. */
  @ParameterizedTest
  @ValueSource(ints = {40, 55, 70, 85})
  void serverPauseBeforeTheCommitIsReadFailsNoCredit(int pauseAtMs) {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    sendCommands(3_000, index -> SINGLE_SHARD_CREDIT);
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(pauseAtMs - 10);
    CompletableFuture<String> laterRead =
        resp.connect(1, 0).sendCommand("TXN.BEGIN GET {merchant}other");
    resp.simulator.runForMs(10);

    resp.cluster.getServer(1).getProcess().pause();
    resp.simulator.runForMs(700);
    resp.cluster.getServer(1).getProcess().resume();

    assertThat(resp.awaitReply(laterRead)).endsWith(", nil]");
    // A paused leader loses its locks.
    assertThat(resp.awaitReply(commit)).matches("\\+OK|-UNAVAILABLE .*");

    assertCredits("+OK");
  }

  @Test
  void lostReservationOfACreditIsNotTakenForALockWait() {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    AtomicInteger reservationCount = new AtomicInteger();
    resp.cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.Acquire)
                    || reservationCount.incrementAndGet() > 1);
    sendCommands(2, index -> SINGLE_SHARD_CREDIT);
    resp.simulator.runUntil("both reservations", 100, () -> reservationCount.get() == 2);

    assertThat(resp.awaitReply(sendCommit(token))).isEqualTo("+OK");
    assertCredits("+OK");
  }

  @Test
  void holderWhoseCommitIsBehindTooManyPlainWritesIsAborted() {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    sendCommands(30_000, index -> "ADD merchant 1");
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(1_000);

    assertThat(observer.runCommand("GET merchant")).isNotEqualTo("nil");
    assertThat(resp.awaitReply(commit)).startsWith("-ABORTED");
    assertCredits("+OK");
  }

  @ParameterizedTest
  @CsvSource({"1, 30000", "1, 50000", "1000, 30000"})
  void commitOfAnotherConnectionsHolderBehindPlainWritesIsReadWithinTwoSeconds(
      int keyCount, int writeCount) {
    List<String> keys = listMerchantKeys(keyCount);
    String token = observer.beginTransaction("GETFORUPDATE " + String.join(" ", keys));
    sendCommands(writeCount, index -> "ADD " + keys.get(index % keyCount) + " 1");
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(1_900);

    assertThat(observer.runCommand("GET done")).isEqualTo("1");
    assertThat(resp.awaitReply(commit)).isEqualTo("+OK");
    assertThat(awaitCodes()).isSubsetOf("+OK", "-ABORTED");
    assertBalanceCountsConfirmedCredits();
  }

  /** Each {@code @} becomes a locked key. The input is about 10 times the queue's limit. */
  @ParameterizedTest
  @CsvSource({
    "ADD @ 1, ADD @ 1, 1",
    "ADD @ 1, ADD @ 1, 1000",
    "TXN.EXEC id# ADD @ 1, TXN.EXEC id# ADD @ 1, 1",
    "TXN.EXEC id# ADD @ 1, TXN.EXEC id# ADD @ 1, 1000",
    "ADD @ 1, TXN.EXEC id# ADD @ 1, 1000",
    "TXN.EXEC id# ADD @ 1, TXN.EXEC id# ADD other# 1, 1",
    "TXN.EXEC id# ADD @ 1, ADD @ 1, 1"
  })
  void commitBehindManyFullQueuesIsReadWithinTwoSeconds(
      String evenWrite, String oddWrite, int keyCount) {
    int writeCount = 200_000;
    List<String> keys = listMerchantKeys(keyCount);
    String token = observer.beginTransaction("GETFORUPDATE " + String.join(" ", keys));
    sendCommands(
        writeCount,
        index ->
            (index % 2 == 0 ? evenWrite : oddWrite)
                .replace("@", keys.get(index / (writeCount / keyCount))));
    CompletableFuture<String> commit = sendCommit(token);
    resp.simulator.runForMs(1_900);

    assertThat(observer.runCommand("GET done")).isEqualTo("1");
    assertThat(resp.awaitReply(commit)).isEqualTo("+OK");
    assertThat(awaitCodes()).isSubsetOf("+OK", "-ABORTED");
    assertBalanceCountsConfirmedCredits();
    assertThat(shared.runCommand("ADD merchant 1")).isEqualTo("+OK");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 2_000})
  void bulkLoadLosesOnlyItsWritesToOneLockedKey(int period) {
    observer.beginTransaction("GETFORUPDATE merchant");
    sendCommands(45_000, index -> index % period == 0 ? "ADD merchant 1" : "SET item# 1");

    assertThat(awaitCodes()).contains("-ABORTED");
    assertThat(calls)
        .allMatch(call -> call.code.join().equals("+OK") || call.command.contains("merchant"));
    assertBalanceCountsConfirmedCredits();
  }

  @Test
  void settlementBesideAStreamOfCreditsFailsNone() {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    sendStream(500, 4, index -> CREDIT);
    CompletableFuture<String> commit = sendCommit(token);
    sendStream(200, 4, index -> CREDIT);

    assertThat(resp.awaitReply(commit)).isEqualTo("+OK");
    assertThat(awaitCodes()).containsOnly("+OK");
    assertThat(calls).allMatch(call -> call.latencyMs < 1_000);
    assertBalanceCountsConfirmedCredits();
  }

  @Test
  void settlementReadsMoreKeysBehindAStreamOfCredits() {
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    for (String key : List.of("bank", "reserve")) {
      sendStream(100, 4, index -> CREDIT);
      CompletableFuture<String> read = shared.sendCommand("TXN.GETFORUPDATE " + token + " " + key);
      sendStream(400, 4, index -> CREDIT);
      assertThat(read).isCompletedWithValue("[nil]");
    }

    assertThat(shared.runCommand("TXN.COMMIT " + token + " SET bank 1")).isEqualTo("+OK");
    assertCredits("+OK", "-ABORTED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN.EXEC id# ADD shop# 1 ADD fee 1", "PING"})
  void lockedMerchantDelaysOtherCommandsBriefly(String other) {
    String token = observer.beginTransaction("GETFORUPDATE merchant");
    sendStream(3_000, 1, index -> index % 100 == 0 ? CREDIT : other);
    awaitCodes();
    observer.runCommand("TXN.ROLLBACK " + token);

    for (Call call : calls) {
      assertThat(call.code.join()).startsWith(call.command.equals(CREDIT) ? "-ABORTED" : "+");
    }
    assertThat(calls).allMatch(call -> call.latencyMs < 450);
    assertThat(calls.subList(500, calls.size())).allMatch(call -> call.latencyMs < 120);
    assertThat(shared.runCommand("TXN.EXEC id0 ADD customer0 -1 ADD merchant 1 ADD fee 1"))
        .isEqualTo("+OK");
    assertThat(shared.runCommand("GET merchant")).isEqualTo("1");
  }

  @Test
  void paymentThatIsOrderedAfterAnAbortedOneIsNotDeclined() {
    observer.beginTransaction("GETFORUPDATE merchant");
    List<String> commands =
        List.of(
            "TXN.EXEC id# ADD merchant -5 ADD a 5",
            "TXN.EXEC id# ADD other 1",
            "TXN.EXEC id# ADDMIN a -5 0 ADD b 5",
            "TXN.EXEC id# ADDMIN b -5 0",
            "GET b");
    sendCommands(commands.size(), commands::get);

    assertThat(awaitCodes()).containsExactly("-ABORTED", "+OK", "-ABORTED", "-ABORTED", "nil");
  }

  @Test
  void beginThatDelaysManyLockHoldersIsAbortedEarly() {
    observer.beginTransaction("GETFORUPDATE {a}0");

    sendCommands(21, index -> "TXN.BEGIN GETFORUPDATE {a}#");

    assertThat(awaitCodes()).startsWith("-ABORTED").containsOnlyOnce("-ABORTED");
    assertThat(calls).allMatch(call -> call.latencyMs < 60);
  }

  @Test
  void beginThatDelaysOneLockHolderOutlastsAShortWait() {
    String token = observer.beginTransaction("GETFORUPDATE {a}0");

    sendCommands(2, index -> "TXN.BEGIN GETFORUPDATE {a}#");
    resp.simulator.runForMs(150);
    observer.runCommand("TXN.ROLLBACK " + token);

    assertThat(awaitCodes()).allMatch(code -> code.startsWith("["));
  }

  @Test
  void beginAtAnUnresponsiveShardIsNotTakenForALockWaiter() {
    int shardId = resp.cluster.getMap().findShard(Key.of("key0").getSlot()).id();
    Runnable removeFilter =
        resp.cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    !(envelope.message() instanceof ShardMessage.Acquire acquire
                        && acquire.shardId() == shardId));

    sendCommands(80, index -> "TXN.BEGIN GETFORUPDATE key#");
    resp.simulator.runForMs(300);
    removeFilter.run();

    assertThat(awaitCodes()).allMatch(code -> code.startsWith("["));
  }

  @Test
  void lockingBeginIsRefusedOnArrivalWhileManyRepliesAreLate() {
    String token = observer.beginTransaction("GETFORUPDATE merchant");
    sendCommands(300, index -> CREDIT);
    resp.simulator.runForMs(300);

    List<CompletableFuture<String>> replies =
        shared.sendPipeline("TXN.BEGIN GETFORUPDATE a", "TXN.BEGIN READONLY GET a");
    resp.simulator.runForMs(10);
    observer.runCommand("TXN.ROLLBACK " + token);

    assertThat(resp.awaitReply(replies.get(0))).startsWith("-OVERLOADED").contains(" RETRY ");
    assertThat(resp.awaitReply(replies.get(1))).endsWith(", nil]");
    assertCredits("+OK");
    assertThat(shared.runCommand("TXN.BEGIN GETFORUPDATE a")).endsWith(", nil]");
  }

  @Test
  void waitThatDelaysNoOtherCommandContinues() {
    String token = observer.beginTransaction("GETFORUPDATE merchant");
    sendCommands(300, index -> CREDIT);
    resp.simulator.runForMs(5_000);
    observer.runCommand("TXN.ROLLBACK " + token);

    assertThat(awaitCodes()).containsOnly("+OK");
  }

  @Test
  void rollbackEndsTheWaitingReadAheadOfIt() {
    observer.beginTransaction("GETFORUPDATE merchant");
    String token = shared.beginTransaction("");
    List<String> commands =
        List.of("TXN.GETFORUPDATE %s merchant", "TXN.COMMIT %s ADD merchant 1", "TXN.ROLLBACK %s");
    sendCommands(commands.size(), index -> commands.get(index).formatted(token));

    assertThat(awaitCodes()).doesNotContain("[nil]").endsWith("+OK");
    assertThat(calls).allMatch(call -> call.latencyMs < 450);
    assertBalanceCountsConfirmedCredits();
  }

  @Test
  void retryOfASettlementReadsMoreKeysBehindPlainCredits() {
    List<String> outcomes = new ArrayList<>();
    for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
      String token = shared.beginTransaction("GETFORUPDATE merchant");
      sendStream(100, 2, index -> "ADD merchant 1");
      CompletableFuture<String> read = shared.sendCommand("TXN.GETFORUPDATE " + token + " bank");
      sendStream(500, 2, index -> "ADD merchant 1");
      assertThat(read).isDone();
      outcomes.add(shared.runCommand("TXN.COMMIT " + token + " SET bank 1").split(" ", -1)[0]);
    }

    assertThat(outcomes).containsExactly("-ABORTED", "+OK", "+OK");
    assertThat(awaitCodes()).containsOnly("+OK", "-ABORTED");
    assertBalanceCountsConfirmedCredits();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD shop# 1", "TXN.EXEC id# ADD shop# 1", "PING"})
  void plainWritesToALockedMerchantDelayOtherCommandsBriefly(String other) {
    String token = observer.beginTransaction("GETFORUPDATE merchant");
    sendStream(4_000, 2, index -> index % 100 == 0 ? "ADD merchant 1" : other);
    awaitCodes();
    observer.runCommand("TXN.ROLLBACK " + token);

    for (Call call : calls) {
      assertThat(call.code.join()).startsWith(call.command.contains("merchant") ? "-ABORTED" : "+");
    }
    assertThat(calls).allMatch(call -> call.latencyMs < 600);
    assertThat(calls.subList(2_000, calls.size())).allMatch(call -> call.latencyMs < 150);
    assertThat(shared.runCommand("INCR merchant")).isEqualTo(":1");
  }

  @Test
  void plainWriteWaitsForItsLockAheadOfItsOwnPipeline() {
    String token = observer.beginTransaction("GETFORUPDATE merchant");
    sendCommands(3, List.of("ADD merchant 1", "SET other 1", "PING")::get);
    resp.simulator.runForMs(1_000);
    observer.runCommand("TXN.ROLLBACK " + token);

    assertThat(awaitCodes()).containsExactly("+OK", "+OK", "+PONG");
  }

  @Test
  void writeBehindARefusedOneOfItsBatchGetsItsReply() {
    observer.beginTransaction("GETFORUPDATE merchant");
    sendCommands(3, List.of("ADD merchant 1", "ADD merchant 1", "SET other 1")::get);
    resp.simulator.runForMs(200);
    sendCommands(1, index -> "GET other");

    assertThat(awaitCodes()).containsExactly("-ABORTED", "-ABORTED", "+OK", "1");
  }

  @Test
  void timeoutOfAnExecuteCountsFromItsArrival() {
    observer.beginTransaction("GETFORUPDATE merchant");

    sendCommands(3, index -> "TXN.EXEC id# TIMEOUT 100 SET merchant 1");

    assertThat(awaitCodes()).containsOnly("-TXN_TIMEOUT");
    assertThat(calls).allMatch(call -> call.latencyMs >= 100 && call.latencyMs < 200);
  }

  @Test
  void repeatThatTimesOutReportsTheRecordedOutcome() {
    assertThat(shared.runCommand("TXN.EXEC {m}paid ADD {m}balance 1")).isEqualTo("+OK");
    assertThat(shared.runCommand("TXN.EXEC {m}declined ADDMIN {m}balance -2 0"))
        .startsWith("-CONDITION_FAILED");
    observer.beginTransaction("GETFORUPDATE {m}balance");

    assertThat(shared.runCommand("TXN.EXEC {m}paid TIMEOUT 50 ADD {m}balance 1")).isEqualTo("+OK");
    assertThat(shared.runCommand("TXN.EXEC {m}declined TIMEOUT 50 ADDMIN {m}balance -2 0"))
        .startsWith("-CONDITION_FAILED");
    assertThat(shared.runCommand("TXN.EXEC {m}paid TIMEOUT 50 ADD {m}balance 2"))
        .startsWith("-IDEMPOTENCY_MISMATCH");
  }

  private static List<String> listMerchantKeys(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> index == 0 ? "merchant" : "shop" + index)
        .toList();
  }

  /** Sends {@code count} commands in one write. Each {@code #} becomes the command's index. */
  private void sendCommands(int count, IntFunction<String> templates) {
    int firstIndex = calls.size();
    List<CompletableFuture<String>> replies =
        shared.sendPipeline(
            IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> templates.apply(index).replace("#", Integer.toString(index)))
                .toArray(String[]::new));
    replies.forEach(reply -> calls.add(new Call(templates.apply(calls.size()), reply)));
  }

  private void sendStream(int durationMs, int countPerMs, IntFunction<String> templates) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      sendCommands(countPerMs, templates);
      resp.simulator.runForMs(1);
    }
  }

  private CompletableFuture<String> sendCommit(String token) {
    return shared.sendCommand("TXN.COMMIT " + token + " SET done 1");
  }

  private void assertCredits(String... expectedCodes) {
    assertThat(awaitCodes()).containsOnly(expectedCodes);
    assertBalanceCountsConfirmedCredits();
  }

  private List<String> awaitCodes() {
    return calls.stream().map(call -> resp.awaitReply(call.code)).toList();
  }

  private void assertBalanceCountsConfirmedCredits() {
    long confirmedCount =
        calls.stream()
            .filter(call -> call.command.contains("ADD merchant") && call.code.join().equals("+OK"))
            .count();
    assertThat(observer.runCommand("GET merchant"))
        .isEqualTo(confirmedCount == 0 ? "nil" : Long.toString(confirmedCount));
  }
}
