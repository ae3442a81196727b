package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.auth.Role;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens and plain commands under closed connections, resends, lost messages and failures. */
class TokenFaultTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client owner = resp.connect(1, 0);
  private final Client otherLoop = resp.connect(1, 1);
  private final Client otherServer = resp.connect(2, 1);
  private final Client observer = resp.connect(3, 0);

  @Test
  void tokenWorksOnEveryLoopAndOutlivesItsEarlierConnections() {
    String token = owner.beginTransaction("GETFORUPDATE a");
    assertThat(otherLoop.runCommand("TXN.GET " + token + " b")).isEqualTo("[nil]");
    owner.close();
    assertThat(otherServer.runCommand("TXN.GETFORUPDATE " + token + " c")).isEqualTo("[nil]");
    otherLoop.close();
    resp.simulator.runForMs(5_000);
    assertThat(observer.runCommand("TXN.COMMIT " + token + " SET a 1 ADD c 2")).isEqualTo("+OK");
    assertThat(otherServer.runCommand("MGET a c")).isEqualTo("[1, 2]");
  }

  @Test
  void commitResentWhileTheFirstWaitsAppliesOnce() {
    String holder = observer.beginTransaction("GETFORUPDATE a");
    String commit = "TXN.COMMIT " + owner.beginTransaction("") + " ADD a 1";
    CompletableFuture<String> first = owner.sendCommand(commit);
    resp.simulator.runForMs(100);
    CompletableFuture<String> resend = otherServer.sendCommand(commit);
    resp.simulator.runForMs(5_000);
    assertThat(resend).isNotDone();
    observer.runCommand("TXN.ROLLBACK " + holder);

    assertThat(List.of(resp.awaitReply(first), resp.awaitReply(resend))).containsOnly("+OK");
    assertThat(otherLoop.runCommand(commit)).isEqualTo("+OK");
    assertThat(otherLoop.runCommand(commit + "0")).startsWith("-ERR").contains("already committed");
    assertThat(observer.runCommand("GET a")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 500", "false, 0", "false, 500"})
  void rollbackBehindAWaitingCommitCancelsIt(boolean isOnOwner, int delayMs) {
    Client client = isOnOwner ? owner : otherServer;
    String holder = observer.beginTransaction("GETFORUPDATE a");
    String token = owner.beginTransaction("");
    CompletableFuture<String> commit = client.sendCommand("TXN.COMMIT " + token + " ADD a 1");
    resp.simulator.runForMs(delayMs);
    CompletableFuture<String> rollback = client.sendCommand("TXN.ROLLBACK " + token);
    resp.simulator.runForMs(delayMs == 0 ? 70 : 20);
    observer.runCommand("TXN.ROLLBACK " + holder);

    assertThat(resp.awaitReply(commit)).isEqualTo("-ERR the transaction was rolled back");
    assertThat(resp.awaitReply(rollback)).isEqualTo("+OK");
    assertThat(observer.runCommand("INCR a")).isEqualTo(":1");
  }

  @Test
  void rollbackBehindCommandsThatNeedNotWaitCancelsNothing() {
    String token = owner.beginTransaction("");
    assertThat(
            owner.sendPipeline(
                "TXN.GETFORUPDATE " + token + " a",
                "TXN.COMMIT " + token + " SET a 1",
                "TXN.ROLLBACK " + token,
                "GET a"))
        .map(resp::awaitReply)
        .containsExactly("[nil]", "+OK", "+OK", "1");
  }

  @Test
  void commitResentWhileTheOwnerIsDownOrAfterItsRestartIsUnknown() {
    String token = owner.beginTransaction("");
    String commit = "TXN.COMMIT " + token + " ADD a 1";
    assertThat(owner.runCommand(commit)).isEqualTo("+OK");
    resp.killServer(1);
    long startMs = resp.simulator.getNowMs();
    assertThat(otherServer.runCommand(commit)).startsWith("-OUTCOME_UNKNOWN");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(2_000);
    resp.startServer(1);
    assertThat(otherServer.runCommand(commit)).startsWith("-OUTCOME_UNKNOWN");
    assertThat(otherServer.runCommand("TXN.GET " + token + " a")).startsWith("-UNAVAILABLE");
    assertThat(otherServer.runCommand("TXN.ROLLBACK " + token)).isEqualTo("+OK");
    assertThat(observer.runCommand("GET a")).isEqualTo("1");
  }

  @Test
  void storedDeclineIsUnknownAfterARestartOfItsOwner() {
    String decline = "TXN.DECLINE " + owner.beginTransaction("IDEMPOTENCY id");
    assertThat(owner.runCommand(decline)).isEqualTo("+OK");
    resp.killServer(1);
    resp.simulator.runForMs(2_000);
    resp.startServer(1);

    assertThat(otherServer.runCommand(decline)).startsWith("-OUTCOME_UNKNOWN");
    assertThat(observer.runCommand("TXN.OUTCOME id")).isEqualTo("+DECLINED");
  }

  @Test
  void oldestOutcomesAreForgottenAndThenUnknown() {
    String commit = "TXN.COMMIT " + owner.beginTransaction("") + " ADD a 1";
    assertThat(owner.runCommand(commit)).isEqualTo("+OK");
    String longKey = "k".repeat(4_000);
    for (int i = 0; i < 1_100; i++) {
      String token = owner.beginTransaction("");
      assertThat(owner.runCommand("TXN.COMMIT %s SET %s x ADD %2$s 1".formatted(token, longKey)))
          .startsWith("-CONDITION_FAILED");
    }
    assertThat(owner.runCommand(commit)).startsWith("-OUTCOME_UNKNOWN");
  }

  @Test
  void lostResponseIsRecoveredByTheOrigin() {
    String commit = "TXN.COMMIT " + owner.beginTransaction("") + " ADD a 1";
    Runnable stopLoss = dropMessages(TokenMessage.Response.class);
    CompletableFuture<String> reply = otherServer.sendCommand(commit);
    resp.simulator.runForMs(700);
    stopLoss.run();
    assertThat(resp.awaitReply(reply)).isEqualTo("+OK");
    assertThat(observer.runCommand("GET a")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "close with a lost message", "kill"})
  void lossOfTheLatestConnectionRollsBack(String fault) {
    String token = owner.beginTransaction("");
    otherServer.runCommand("TXN.GETFORUPDATE " + token + " a");
    Runnable stopLoss = fault.contains("lost") ? dropMessages(TokenMessage.class) : () -> {};
    if (fault.equals("kill")) {
      resp.killServer(2);
    }
    otherServer.close();
    resp.simulator.runForMs(50);
    stopLoss.run();
    resp.simulator.runForMs(fault.equals("close") ? 0 : 2_000);

    assertThat(resp.getOpenTokenCount()).isZero();
    assertThat(observer.runCommand("INCR a")).isEqualTo(":1");
    assertThat(owner.runCommand("TXN.COMMIT " + token + " SET a 9")).startsWith("-UNAVAILABLE");
  }

  @Test
  void tokenOfAnotherUserHasNoEffect() {
    String token = owner.beginTransaction("GETFORUPDATE a");
    otherServer.runCommand("AUTH alice password");
    for (String command : List.of("TXN.GET %s a", "TXN.COMMIT %s SET a 9", "TXN.ROLLBACK %s")) {
      assertThat(otherServer.runCommand(command.formatted(token))).contains("another user");
    }
    otherServer.close();
    resp.simulator.runForMs(50);
    assertThat(owner.runCommand("TXN.COMMIT " + token + " SET a 1")).isEqualTo("+OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN.GET %s a", "TXN.GETFORUPDATE %s a", "TXN.COMMIT %s SET a 9"})
  void lockingTokenOfADemotedUserIsRolledBack(String command) {
    String token = owner.beginTransaction("GETFORUPDATE a");
    assertThat(resp.connect(2, 0, Role.READ_ONLY).runCommand(command.formatted(token)))
        .startsWith("-ERR permission denied");
    assertThat(observer.runCommand("INCR a")).isEqualTo(":1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"MULTI;TXN.GETFORUPDATE %s b;EXEC", "TXN.SET %s b 1"})
  void errorOfAMisplacedOrUnknownCommandEndsItsToken(String pipeline) {
    String token = owner.beginTransaction("GETFORUPDATE a");
    owner.sendPipeline(pipeline.formatted(token).split(";", -1)).forEach(resp::awaitReply);

    assertThat(owner.runCommand("TXN.COMMIT " + token + " SET a 9")).startsWith("-ERR");
    assertThat(observer.runCommand("INCR a")).isEqualTo(":1");
  }

  @Test
  void forwardedCommitIsNotResentDuringItsLockWait() {
    observer.beginTransaction("GETFORUPDATE a");
    List<?> requests =
        resp.cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof TokenMessage.Request);
    otherServer.sendPipeline("TXN.COMMIT " + owner.beginTransaction("") + " SET a 1");
    resp.simulator.runForMs(5_000);

    assertThat(requests).hasSize(1);
  }

  @Test
  void demotedUserLearnsTheOutcomeOfItsEarlierCommit() {
    String commit = "TXN.COMMIT " + owner.beginTransaction("") + " ADD a 1";
    assertThat(owner.runCommand(commit)).isEqualTo("+OK");

    assertThat(resp.connect(2, 0, Role.READ_ONLY).runCommand(commit)).isEqualTo("+OK");
    assertThat(observer.runCommand("GET a")).isEqualTo("1");
  }

  @Test
  void abandonedTokensEndAtTheirTimeouts() {
    String idle = owner.beginTransaction("GETFORUPDATE a");
    String limited = owner.beginTransaction("TIMEOUT 500 GETFORUPDATE b");
    resp.simulator.runForMs(1_000);
    assertThat(resp.getOpenTokenCount()).isEqualTo(1);
    assertThat(owner.runCommand("TXN.COMMIT " + limited + " SET b 1")).startsWith("-TXN_TIMEOUT");
    resp.simulator.runForMs(30_000);
    assertThat(resp.getOpenTokenCount()).isZero();
    assertThat(owner.runCommand("TXN.COMMIT " + idle + " SET a 1")).startsWith("-TXN_TIMEOUT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INCRBY a 100",
        "ADD a 100",
        "SET a 100",
        "MSET a 100 b 100",
        "MULTI;ADD a 100;ADD b 100;EXEC",
        "TXN.EXEC id ADD a 100 ADD b 100",
        "TXN.COMMIT TOKEN ADD a 100 ADD b 100"
      })
  void waitingWritesOfClosedConnectionsAreDropped(String pipeline) {
    String holder = observer.beginTransaction("GETFORUPDATE a");
    List<Client> writers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      writers.add(resp.connect(1, 1));
      writers
          .get(i)
          .sendPipeline(pipeline.replace("TOKEN", owner.beginTransaction("")).split(";", -1));
    }
    resp.simulator.runForMs(300);
    writers.forEach(Client::close);
    resp.simulator.runForMs(50);
    observer.runCommand("TXN.ROLLBACK " + holder);
    resp.simulator.runForMs(3_000);
    assertThat(observer.runCommand("MGET a b")).isEqualTo("[nil, nil]");
  }

  @Test
  void plainCommandDoesNotWaitAgainAfterItsLockTimeout() {
    observer.beginTransaction("GETFORUPDATE a");
    CompletableFuture<String> reply = owner.sendCommand("SET a 1");
    resp.simulator.runForMs(1_450);
    assertThat(reply.getNow("")).startsWith("-LOCK_TIMEOUT");
  }

  @Test
  void plainCommandsOnALockedKeyEndWithinTwoSeconds() {
    String holder = observer.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies =
        new ArrayList<>(owner.sendPipeline("INCRBY a 100", "INCRBY a 100", "INCRBY a 100"));
    replies.add(otherLoop.sendCommand("INCRBY a 100"));
    replies.add(resp.connect(1, 1).sendCommand("SET a 100"));
    replies.add(resp.connect(1, 1).sendCommand("DEL a"));
    replies.add(otherServer.sendCommand("ADD a 100"));
    replies.add(resp.connect(2, 0).sendCommand("SET a " + "v".repeat(1 << 20)));
    resp.simulator.runForMs(1_950);
    List<CompletableFuture<String>> followers = replies.subList(1, 3);
    assertThat(followers)
        .allMatch(reply -> reply.getNow("").startsWith("-ABORTED the command did not run"));
    followers.clear();
    assertThat(replies).allMatch(reply -> reply.getNow("").startsWith("-LOCK_TIMEOUT"));
    observer.runCommand("TXN.ROLLBACK " + holder);
    assertThat(observer.runCommand("INCR a")).isEqualTo(":1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET a", "SET a 1", "INCR a"})
  void plainCommandWithoutAQuorumEndsWithinTwoSeconds(String command) {
    resp.cluster.getNetwork().isolateServer(1);
    CompletableFuture<String> reply = owner.sendCommand(command);
    resp.simulator.runForMs(1_999);
    assertThat(reply.getNow("")).matches("-(UNAVAILABLE|OUTCOME_UNKNOWN) .*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INCR a",
        "SET a 1 NX",
        "MULTI;ADD a 1;GET a;EXEC",
        "TXN.BEGIN IDEMPOTENCY a",
        "TXN.EXEC id IFABSENT a SET a 1"
      })
  void cutOffLeaderReportsNothingThatRestsOnItsValues(String pipeline) {
    Client stale = cutOffLeader();
    List<CompletableFuture<String>> replies = stale.sendPipeline(pipeline.split(";", -1));
    assertThat(resp.awaitReply(replies.get(replies.size() - 1)))
        .matches("-(UNAVAILABLE|OUTCOME_UNKNOWN) .*");
  }

  @Test
  void declineStoresItsRecordAndFailsOnACutOffLeader() {
    String token = owner.beginTransaction("IDEMPOTENCY id GETFORUPDATE a");
    assertThat(owner.runCommand("TXN.DECLINE " + token)).isEqualTo("+OK");
    assertThat(otherServer.runCommand("TXN.DECLINE " + token)).isEqualTo("+OK");
    assertThat(owner.runCommand("TXN.COMMIT " + token)).startsWith("-ERR").contains("declined");
    assertThat(owner.runCommand("TXN.OUTCOME id")).isEqualTo("+DECLINED");

    Client stale = cutOffLeader();
    String reply = stale.runCommand("TXN.BEGIN GETFORUPDATE a");
    assertThat(reply).endsWith(", text]");
    assertThat(stale.runCommand("TXN.DECLINE " + SimRespCluster.parseToken(reply)))
        .startsWith("-UNAVAILABLE");
  }

  @Test
  void commitOvertakesEarlierCommandsThatWaitForItsLocks() {
    String holder = owner.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies =
        owner.sendPipeline("INCR a", "TXN.BEGIN GET a", "TXN.COMMIT " + holder + " SET a 5");
    resp.simulator.runForMs(100);
    assertThat(replies)
        .map(reply -> reply.getNow(""))
        .satisfiesExactly(
            reply -> assertThat(reply).isEqualTo(":6"),
            reply -> assertThat(reply).endsWith(", 6]"),
            reply -> assertThat(reply).isEqualTo("+OK"));
  }

  @Test
  void waiterThatDelaysTheReplyToItsLockHolderIsAborted() {
    String holder = owner.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies =
        owner.sendPipeline(
            "TXN.BEGIN GETFORUPDATE a",
            "TXN.BEGIN GETFORUPDATE a",
            "TXN.GETFORUPDATE " + holder + " b");
    resp.simulator.runForMs(500);
    assertThat(replies)
        .map(reply -> reply.getNow("").split(" ", -1)[0])
        .containsExactly("-ABORTED", "-ABORTED", "[nil]");
    assertThat(owner.runCommand("TXN.COMMIT " + holder + " SET a 1")).isEqualTo("+OK");
  }

  @Test
  void lockHolderWhoseReplyIsBehindAWaitingWriteIsAborted() {
    String holder = owner.beginTransaction("GETFORUPDATE a");
    List<CompletableFuture<String>> replies =
        owner.sendPipeline("INCR a", "TXN.GETFORUPDATE " + holder + " b");
    resp.simulator.runForMs(500);
    assertThat(replies)
        .map(reply -> reply.getNow("").split(" ", -1)[0])
        .containsExactly(":1", "-ABORTED");
    assertThat(owner.runCommand("TXN.COMMIT " + holder + " SET a 9")).startsWith("-ABORTED");
  }

  @Test
  void slowCommandThatWaitsForNoLockAbortsNoLockHolder() {
    int slot = Key.of("a").getSlot();
    int slowShardId = resp.cluster.getMap().findShard(slot).id() % 4 + 1;
    int leaderId = resp.cluster.getLeaderId(slowShardId);
    Client client = resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0);
    Runnable stopLoss = dropMessages(ShardMessage.Prepare.class);
    List<CompletableFuture<String>> replies =
        client.sendPipeline(
            "TXN.COMMIT %s SET %s 1"
                .formatted(client.beginTransaction(""), resp.cluster.findKey(slowShardId, "slow")),
            "TXN.BEGIN GETFORUPDATE a");
    resp.simulator.runForMs(600);
    assertThat(replies.get(0)).isNotDone();
    stopLoss.run();
    assertThat(resp.awaitReply(replies.get(1))).endsWith(", nil]");
  }

  @Test
  void pipelinedExecutionsKeepTheirOrderOnlyOnCommonKeys() {
    String holder = observer.beginTransaction("GETFORUPDATE locked");
    List<CompletableFuture<String>> replies =
        owner.sendPipeline(
            "TXN.EXEC id1 ADD locked 1 ADD a 5 ADD merchant 1",
            "TXN.EXEC id2 ADDMIN a -5 0 IFEXISTS a",
            "TXN.EXEC id3 ADD b 1 ADD merchant 1",
            "GET a");
    resp.simulator.runForMs(100);
    assertThat(otherServer.runCommand("GET b")).isEqualTo("1");
    observer.runCommand("TXN.ROLLBACK " + holder);
    assertThat(replies).map(resp::awaitReply).containsExactly("+OK", "+OK", "+OK", "0");
  }

  @Test
  void pipelinedExecutionsOnFewKeysHaveTheResultsOfTheirOrder() {
    Random random = new Random(1);
    long[] balances = new long[4];
    List<String> commands = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      int credited = random.nextInt(balances.length);
      int debited = random.nextInt(balances.length);
      int debit = random.nextInt(3) == 0 ? 4 : 0;
      commands.add(
          "TXN.EXEC id%d ADD k%d 1".formatted(i, credited)
              + (debit == 0 ? "" : " ADDMIN k%d -%d 0".formatted(debited, debit)));
      boolean isCovered = balances[debited] + (debited == credited ? 1 : 0) >= debit;
      expected.add(isCovered ? "+OK" : "-CONDITION_FAILED");
      balances[credited] += isCovered ? 1 : 0;
      balances[debited] -= isCovered ? debit : 0;
    }
    assertThat(owner.sendPipeline(commands.toArray(String[]::new)))
        .map(reply -> resp.awaitReply(reply).split(" ", -1)[0])
        .isEqualTo(expected)
        .contains("-CONDITION_FAILED");
  }

  @Test
  void longBacklogOfAConnectionRefusesNewLockHolders() {
    String holder = observer.beginTransaction("GETFORUPDATE a");
    List<String> commands = new ArrayList<>(List.of("INCR a"));
    IntStream.range(0, 300).forEach(i -> commands.add("TXN.BEGIN GETFORUPDATE key" + i));
    List<CompletableFuture<String>> replies = owner.sendPipeline(commands.toArray(String[]::new));
    resp.simulator.runForMs(300);
    observer.runCommand("TXN.ROLLBACK " + holder);
    assertThat(resp.awaitReply(replies.get(1))).startsWith("-OVERLOADED");
    assertThat(resp.awaitReply(replies.get(300))).endsWith(", nil]");
  }

  /** Sets {@code a} to {@code text}, isolates its leader, and returns a client of that server. */
  private Client cutOffLeader() {
    assertThat(owner.runCommand("SET a text")).isEqualTo("+OK");
    resp.simulator.runForMs(100);
    return resp.connect(resp.isolateLeader("a"), 0);
  }

  private Runnable dropMessages(Class<?> type) {
    return resp.cluster.getNetwork().addFilter(envelope -> !type.isInstance(envelope.message()));
  }
}
