package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.core.auth.Role;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.scheduling.RespService;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A {@code TXN.BEGIN} that the coordinator's start queue has no room for. */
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

  private static long parseAge(String token) {
    return TxnToken.tryParse(token.getBytes(StandardCharsets.US_ASCII)).age();
  }

  private String runCommand(String command) {
    new RespParser()
        .parseInput(
            Unpooled.copiedBuffer(command + "\n", StandardCharsets.US_ASCII),
            () -> true,
            connection.interpreter::submitCommand);
    connection.scheduler.advance();
    coordinator.answerRequests();
    return connection.replies.remove(0);
  }
}
