package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each abort of a RESP command has its documented cause, and its retry keeps its age. */
class AbortReasonTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client shared = resp.connect(1, 0);
  private final Client other = resp.connect(2, 0);

  @Test
  void slowPlainWriteAbortsNoLockHolder() {
    delayLinks();
    for (int i = 0; i < 12; i++) {
      String token = shared.beginTransaction("");
      assertThat(
              shared.sendPipeline(
                  "INCR visits" + i % 3, "TXN.GETFORUPDATE " + token + " balance" + i))
          .map(resp::awaitReply)
          .containsExactly(":" + (i / 3 + 1), "[nil]");
      assertThat(shared.runCommand("TXN.COMMIT " + token)).isEqualTo("+OK");
    }
  }

  @Test
  void slowForwardedCommitIsNotTakenForALockWaiter() {
    delayLinks();
    for (int i = 0; i < 12; i++) {
      String token = other.beginTransaction("");
      assertThat(
              shared.sendPipeline(
                  "TXN.GETFORUPDATE %s a%d b%2$d c%2$d".formatted(token, i),
                  "TXN.COMMIT %s SET a%d 1".formatted(token, i),
                  "PING"))
          .map(resp::awaitReply)
          .containsExactly("[nil, nil, nil]", "+OK", "+PONG");
    }
  }

  @Test
  void forwardedLockWaitThatDelaysAnotherCommandEndsWithin600Ms() {
    other.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies =
        shared.sendPipeline("TXN.COMMIT " + other.beginTransaction("") + " SET a 1", "PING");
    resp.simulator.runForMs(600);

    assertThat(replies.get(0).getNow("")).startsWith("-ABORTED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN.BEGIN GETFORUPDATE a",
        "TXN.COMMIT %s SET a 1",
        "TXN.COMMIT %2$s SET a 1",
        "TXN.GETFORUPDATE %2$s a",
        "TXN.EXEC id ADD a 1",
        "SET a 1"
      })
  void lockWaitOnSlowLinksEndsWithin600Ms(String command) {
    delayLinks();
    assertThat(shared.runCommand("SET b 1")).isEqualTo("+OK");
    other.beginTransaction("GETFORUPDATE a");
    String localToken = shared.beginTransaction("");
    CompletableFuture<String> reply =
        shared.sendCommand(command.formatted(localToken, other.beginTransaction("")));
    resp.simulator.runForMs(30);
    long startMs = resp.simulator.getNowMs();
    shared.runCommand("PING");

    // A forwarded command needs five messages of 50 ms outside the lock queue.
    assertThat(resp.simulator.getNowMs() - startMs)
        .isLessThan(command.contains("%2$s") ? 850 : 600);
    assertThat(reply.join()).contains("ABORTED");
  }

  /** The command's server, the token's owner and the key's leader are all different. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN.COMMIT %s SET %s 1",
        "TXN.COMMIT %s ADD %s 1 ADD fee 1",
        "TXN.GETFORUPDATE %s %s"
      })
  void forwardedWaitForANewHolderOnSlowLinksEndsWithin600MsOfItsStart(String command) {
    delayLinks();
    int shardId =
        IntStream.rangeClosed(1, 4)
            .filter(id -> resp.cluster.getLeaderId(id) == 3)
            .findFirst()
            .orElseThrow();
    Client holder = resp.connect(3, 0);
    // Each repetition starts at another phase of the servers' timers.
    for (int i = 0; i < 20; i++) {
      Key key = resp.cluster.findKey(shardId, "account" + i + ":");
      String token = other.beginTransaction("");
      CompletableFuture<String> reply =
          shared.sendPipeline(command.formatted(token, key), "PING").get(0);
      resp.simulator.runForMs(90);
      holder.beginTransaction("GETFORUPDATE " + key);
      resp.simulator.runForMs(10 + 600);
      assertThat(reply.getNow("")).startsWith("-ABORTED");
      resp.simulator.runForMs(13);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN.COMMIT %s SET a 1", "SET a 1"})
  void retryThatIsSlowWithoutALockWaitIsNotAborted(String command) {
    String holder = other.beginTransaction("GETFORUPDATE a");
    assertThat(runBeforePing(command)).startsWith("-ABORTED");
    other.runCommand("TXN.ROLLBACK " + holder);
    resp.simulator.runForMs(300);
    long lossEndMs = resp.simulator.getNowMs() + 150;
    resp.cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.Prepare)
                    || resp.simulator.getNowMs() >= lossEndMs);

    assertThat(runBeforePing(command)).isEqualTo("+OK");
  }

  @ParameterizedTest
  @CsvSource({"other, true", "customer, false"})
  void orderedCommandEndsTheWaitUnlessItHasAllKeysOfTheWaiter(String payee, boolean isAborted) {
    shared.runCommand("MSET customer 9 merchant 9");
    other.beginTransaction("GETFORUPDATE customer");
    List<CompletableFuture<String>> replies =
        shared.sendPipeline(
            "TXN.EXEC payment ADDMIN customer -5 0 ADD merchant 5",
            "TXN.EXEC refund ADDMIN merchant -5 0 ADD " + payee + " 5");
    resp.simulator.runForMs(600);

    assertThat(replies).map(reply -> reply.getNow("").contains("ABORTED")).containsOnly(isAborted);
  }

  private String runBeforePing(String command) {
    CompletableFuture<String> reply =
        shared.sendCommand(command.formatted(shared.beginTransaction("")));
    resp.simulator.runForMs(30);
    shared.runCommand("PING");
    return reply.join();
  }

  @Test
  void retryOnSlowLinksSucceedsOnceTheLockIsFree() {
    delayLinks();
    assertThat(shared.runCommand("SET b 1")).isEqualTo("+OK");
    String holder = other.beginTransaction("GETFORUPDATE a");
    String begin = "TXN.BEGIN GETFORUPDATE a b c d";
    assertThat(resp.awaitReply(shared.sendPipeline(begin, "PING").get(0))).startsWith("-ABORTED");
    other.runCommand("TXN.ROLLBACK " + holder);
    resp.simulator.runForMs(300);

    assertThat(resp.awaitReply(shared.sendPipeline(begin, "PING").get(0))).startsWith("[");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 1_250})
  void blockWhoseLockWaitsReachItsDeadlineGetsLockTimeout(int firstWaitMs) {
    String holder = other.beginTransaction("GETFORUPDATE a");
    other.beginTransaction("GETFORUPDATE b");
    CompletableFuture<String> reply =
        shared.sendPipeline("MULTI", "INCR a", "SET b 1", "EXEC").get(3);
    resp.simulator.runForMs(firstWaitMs);
    other.runCommand("TXN.ROLLBACK " + holder);

    assertThat(resp.awaitReply(reply)).startsWith("-LOCK_TIMEOUT");
  }

  @Test
  void killedBatchDoesNotRunAgain() {
    String holder = other.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies = shared.sendPipeline("INCR a", "INCR b");
    resp.simulator.runForMs(50);
    Coordinator coordinator = resp.cluster.getServer(1).getNode(0).getCoordinator();
    resp.cluster
        .getServer(1)
        .getProcess()
        .getLoop(0)
        .submitTask(
            () ->
                coordinator.killTransaction(coordinator.listOldestTransactions(1).get(0).txnId()));
    other.runCommand("TXN.ROLLBACK " + holder);

    assertThat(replies).map(resp::awaitReply).allMatch(reply -> reply.startsWith("-KILLED"));
  }

  @Test
  void beginThatIsAbortedAsADelayedHolderEndsWithItsToken() {
    String token = other.beginTransaction("READONLY");
    resp.cluster.getNetwork().addFilter(envelope -> !(envelope.message() instanceof TokenMessage));
    CompletableFuture<String> begin =
        shared.sendPipeline("TXN.GET " + token + " b", "TXN.BEGIN GETFORUPDATE a").get(1);
    resp.simulator.runForMs(50);

    assertThat(other.runCommand("INCR a")).isEqualTo(":1");
    assertThat(resp.awaitReply(begin)).matches("-ABORTED .* RETRY \\p{XDigit}{60}");
  }

  @Test
  void everyAbortedBeginEndsWithItsToken() {
    other.beginTransaction("GETFORUPDATE a");
    assertThat(
            shared
                .sendPipeline("TXN.BEGIN GETFORUPDATE a", "TXN.BEGIN GETFORUPDATE a", "PING")
                .subList(0, 2))
        .map(resp::awaitReply)
        .allMatch(reply -> reply.matches("-ABORTED .* RETRY \\p{XDigit}{60}"));
  }

  @Test
  void olderTransactionWinsADeadlockDespiteAFastWallClock() {
    resp.cluster.getServer(1).getProcess().setClockSkewMs(600_000);
    String older = shared.beginTransaction("GETFORUPDATE a");
    resp.simulator.runForMs(500);
    String younger = other.beginTransaction("GETFORUPDATE b");
    CompletableFuture<String> olderRead = shared.sendCommand("TXN.GETFORUPDATE " + older + " b");

    assertThat(other.runCommand("TXN.GETFORUPDATE " + younger + " a")).startsWith("-DEADLOCK");
    assertThat(resp.awaitReply(olderRead)).isEqualTo("[nil]");
  }

  private void delayLinks() {
    resp.cluster.getNetwork().setConditions(NetworkConditions.createReliable(50_000));
    resp.simulator.runForMs(2_000);
  }
}
