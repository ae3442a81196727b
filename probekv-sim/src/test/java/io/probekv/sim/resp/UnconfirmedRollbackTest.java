package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.TokenMessage;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that forwards a token's commands reports no end that the owner has not confirmed. */
class UnconfirmedRollbackTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client owner = resp.connect(1, 0);
  private final Client origin = resp.connect(2, 0);

  @ParameterizedTest
  @ValueSource(
      strings = {"TXN.GET %s b", "TXN.DECLINE %s", "TXN.ROLLBACK %s", "TXN.COMMIT %s INVALID"})
  void unansweredCommandIsUnknownAndItsRollbackIsResent(String command) {
    String token = owner.beginTransaction("GETFORUPDATE a");
    Runnable stopLoss = dropSteps(TokenMessage.Step.class);
    assertThat(origin.runCommand(command.formatted(token))).startsWith("-OUTCOME_UNKNOWN");
    origin.close();
    resp.simulator.runForMs(5_000);
    stopLoss.run();
    resp.simulator.runForMs(600);

    assertThat(resp.getOpenTokenCount()).isZero();
    assertThat(owner.runCommand("TXN.COMMIT " + token + " SET a 9"))
        .matches("-(UNAVAILABLE|ERR) .*");
    assertThat(owner.runCommand("INCR a")).isEqualTo(":1");
  }

  @Test
  void commitDoesNotOvertakeTheRollbackOfAFailedRead() {
    String token = owner.beginTransaction("");
    dropSteps(TokenMessage.Read.class);
    Runnable stopLoss = dropSteps(TokenMessage.Rollback.class);
    List<CompletableFuture<String>> replies =
        origin.sendPipeline("TXN.GETFORUPDATE " + token + " a", "TXN.COMMIT " + token + " ADD a 1");
    assertThat(resp.awaitReply(replies.get(0))).startsWith("-");
    resp.simulator.runForMs(600);
    stopLoss.run();

    assertThat(resp.awaitReply(replies.get(1))).startsWith("-UNAVAILABLE");
    assertThat(owner.runCommand("GET a")).isEqualTo("nil");
  }

  @Test
  void lockHolderGetsAbortedOnlyOnceItsOwnerHasRolledBack() {
    String holder = owner.beginTransaction("GETFORUPDATE a");
    dropSteps(TokenMessage.Rollback.class);
    List<CompletableFuture<String>> replies =
        origin.sendPipeline("INCR a", "TXN.GETFORUPDATE " + holder + " b");

    assertThat(resp.awaitReply(replies.get(1))).isEqualTo("[nil]");
  }

  @Test
  void commandAtAStartingServerWaitsForTheStart() {
    String token = owner.beginTransaction("");
    resp.startingServerIds.add(2);
    CompletableFuture<String> reply = origin.sendCommand("TXN.GETFORUPDATE " + token + " a");
    resp.simulator.runForMs(5_000);
    resp.startingServerIds.clear();

    assertThat(resp.awaitReply(reply)).isEqualTo("[nil]");
  }

  @Test
  void commandAtAServerThatStartsTooLateIsRolledBackAfterTheStart() {
    String token = owner.beginTransaction("GETFORUPDATE a");
    resp.startingServerIds.add(2);
    assertThat(origin.runCommand("TXN.GET " + token + " b")).startsWith("-OUTCOME_UNKNOWN");
    resp.startingServerIds.clear();
    resp.simulator.runForMs(600);

    assertThat(resp.getOpenTokenCount()).isZero();
  }

  private Runnable dropSteps(Class<? extends TokenMessage.Step> type) {
    return resp.cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof TokenMessage.Request request
                    && type.isInstance(request.step())));
  }
}
