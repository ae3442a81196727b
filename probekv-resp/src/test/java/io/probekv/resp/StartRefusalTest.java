package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.core.auth.Role;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.scheduling.RespService;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Commands that the coordinator's start queue has no room for. */
class StartRefusalTest {
  private static final Reply.Failure REFUSAL = Reply.Failure.ofStartRefusal("", 0, 20);

  private final FakeLoop loop = new FakeLoop();
  private final FakeCoordinator coordinator = new FakeCoordinator(loop);
  private final RespService service =
      new RespService(loop, coordinator, serverId -> false, new Random(1));
  private final FakeConnection connection = new FakeConnection(service, Role.READ_WRITE);

  @Test
  void refusalsDisplaceNoOutcomeAndLetOpenTransactionsCommit() {
    String token = runCommand("TXN.BEGIN GETFORUPDATE a").lines().toList().get(2);
    coordinator.startRefusal = REFUSAL;
    assertThat(runCommand("TXN.COMMIT " + token + " SET a 1")).startsWith("+OK");

    for (int i = 0; i < 60_000; i++) {
      assertThat(runCommand("TXN.BEGIN GETFORUPDATE a")).startsWith("-OVERLOADED");
    }

    assertThat(runCommand("TXN.COMMIT " + token + " SET a 1")).startsWith("+OK");
    assertThat(coordinator.getCommitCount()).isEqualTo(1);
    assertThat(service.getTokenTable().getOpenCount()).isZero();
  }

  @Test
  void tokenOfARefusalRepeatsItsErrorAndPassesItsAgeToARetry() {
    coordinator.startRefusal = REFUSAL;
    String refusal = runCommand("TXN.BEGIN GETFORUPDATE a").strip();
    assertThat(refusal).contains("retry after 20 ms; begin again with RETRY ");
    String token = refusal.substring(refusal.lastIndexOf(' ') + 1);
    coordinator.startRefusal = null;

    assertThat(runCommand("TXN.COMMIT " + token + " SET a 1")).startsWith("-OVERLOADED");
    assertThat(runCommand("TXN.ROLLBACK " + token)).startsWith("+OK");
    String retry = runCommand("TXN.BEGIN RETRY " + token + " GET a").lines().toList().get(2);
    assertThat(parseAge(retry)).isPositive().isEqualTo(parseAge(token));
    assertThat(coordinator.getCommitCount()).isZero();
  }

  @Test
  void refusedPipelinesArePacedAndAllAdvance() {
    int commandCount = 2000;
    List<FakeConnection> pipelines =
        List.of(connection, new FakeConnection(service, Role.READ_WRITE));
    for (FakeConnection pipeline : pipelines) {
      for (int index = 0; index < commandCount; index++) {
        submitCommand(pipeline, "TXN.EXEC id" + index + " SET key" + index + " 1");
      }
    }
    int activeCount = coordinator.getPendingRequestCount();

    assertThat(refusePendingRequests() - activeCount).isBetween(1, 100);
    loop.advanceClock(1);
    assertThat(refusePendingRequests()).isBetween(1, 100);

    for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs++) {
      loop.advanceClock(1);
      refusePendingRequests();
    }
    assertThat(pipelines)
        .allSatisfy(pipeline -> assertThat(pipeline.replies).hasSize(commandCount));
  }

  /** Returns the number of requests, including those that follow the refusals without a delay. */
  private int refusePendingRequests() {
    int requestCount = 0;
    for (; coordinator.getPendingRequestCount() > 0; requestCount++) {
      coordinator.answerNextRequest(REFUSAL);
    }
    return requestCount;
  }

  private static long parseAge(String token) {
    return TxnToken.tryParse(token.getBytes(StandardCharsets.US_ASCII)).age();
  }

  private String runCommand(String command) {
    submitCommand(connection, command);
    coordinator.answerRequests();
    return connection.replies.remove(0);
  }

  private static void submitCommand(FakeConnection connection, String command) {
    new RespParser()
        .parseInput(
            Unpooled.copiedBuffer(command + "\n", StandardCharsets.US_ASCII),
            () -> true,
            connection.interpreter::submitCommand);
    connection.scheduler.advance();
  }
}
