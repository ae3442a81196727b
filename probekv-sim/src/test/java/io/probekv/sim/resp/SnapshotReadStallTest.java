package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder waits for snapshot reads of its connection, which wait for a commit behind its lock. */
class SnapshotReadStallTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client shared = resp.connect(1, 0);
  private final Client other = resp.connect(2, 0);

  @ParameterizedTest
  @CsvSource({
    "MGET a b c d, true",
    "MGET a b c d, false",
    "SCAN 0, true",
    "TXN.BEGIN READONLY GET a b c d, true",
    "MULTI;MGET a b c d;EXEC, true"
  })
  void cycleThroughADelayedReplyEndsWithin600Ms(String read, boolean beginsHere) {
    String token = (beginsHere ? shared : other).beginTransaction("GETFORUPDATE merchant");
    CompletableFuture<String> payment = startPayment();
    sendReads(read, 50);
    CompletableFuture<String> holderReply =
        shared.sendCommand("TXN.GETFORUPDATE " + token + " free");
    resp.simulator.runForMs(600);

    assertThat(payment).isCompletedWithValue("+OK");
    assertThat(resp.awaitReply(holderReply)).startsWith("-ABORTED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cycleThroughAnUnreadCommitEndsWithinTwoSeconds(boolean beginsHere) {
    String token = (beginsHere ? shared : other).beginTransaction("");
    shared.runCommand("TXN.GETFORUPDATE " + token + " merchant");
    CompletableFuture<String> payment = startPayment();
    sendReads("MGET a b c d", 15_000);
    shared.sendPipeline("TXN.COMMIT " + token);
    resp.simulator.runForMs(2_000);

    assertThat(payment).isCompletedWithValue("+OK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holderThatBlocksNobodyOutlastsASlowRead(boolean beginsHere) {
    String token = (beginsHere ? shared : other).beginTransaction("GETFORUPDATE merchant");
    resp.cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof ShardMessage.ReadSnapshot));
    sendReads("MGET a b c d", 1);

    assertThat(shared.runCommand("TXN.GETFORUPDATE " + token + " free")).isEqualTo("[nil]");
    assertThat(shared.runCommand("TXN.COMMIT " + token + " SET free 1")).isEqualTo("+OK");
  }

  @Test
  void earlierSlowCommitDoesNotProlongTheCycle() {
    String holder = other.beginTransaction("GETFORUPDATE slow");
    CompletableFuture<String> slowCommit = shared.sendCommand("TXN.EXEC first SET slow 1");
    resp.simulator.runForMs(3000);
    other.runCommand("TXN.ROLLBACK " + holder);
    assertThat(resp.awaitReply(slowCommit)).isEqualTo("+OK");

    cycleThroughADelayedReplyEndsWithin600Ms("MGET a b c d", true);
  }

  @Test
  void unansweredConditionalRollbackDoesNotAbortAHolderThatBlocksNobody() {
    String token = other.beginTransaction("GETFORUPDATE merchant");
    resp.cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.ReadSnapshot)
                    && !(envelope.message() instanceof TokenMessage.Request request
                        && request.step() instanceof TokenMessage.Rollback rollback
                        && rollback.isOnlyForBlocker()));
    sendReads("MGET a b c d", 1);
    CompletableFuture<String> slowRead = shared.sendCommand("TXN.BEGIN READONLY GET a b c d");

    assertThat(shared.runCommand("TXN.GETFORUPDATE " + token + " free")).isEqualTo("[nil]");
    assertThat(slowRead).isDone();
    resp.simulator.runForMs(3000);

    assertThat(shared.runCommand("TXN.COMMIT " + token + " SET free 1")).isEqualTo("+OK");
  }

  private CompletableFuture<String> startPayment() {
    CompletableFuture<String> reply =
        resp.connect(3, 0)
            .sendCommand("TXN.EXEC id SET merchant 1 SET a 1 SET b 1 SET c 1 SET d 1");
    resp.simulator.runForMs(300);
    return reply;
  }

  private void sendReads(String read, int count) {
    shared.sendPipeline((read + ";SET session 1;").repeat(count).split(";", 0));
  }
}
