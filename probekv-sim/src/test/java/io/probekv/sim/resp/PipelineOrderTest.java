package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.TokenMessage;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction starts after the earlier commands of its connection that have a common key. */
class PipelineOrderTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);

  @ParameterizedTest
  @ValueSource(strings = {"TXN.GET %s {k}", "TXN.GETFORUPDATE %s {k}", "TXN.SCAN %s {k} 0"})
  void readDoesNotSeeALaterExecution(String read) {
    client.runCommand("SET {k} old");
    boolean isScan = read.contains("SCAN");
    String token = resp.connect(2, 0).beginTransaction(isScan ? "READONLY" : "");
    Runnable stopLoss =
        resp.cluster
            .getNetwork()
            .addFilter(envelope -> !(envelope.message() instanceof TokenMessage));
    List<CompletableFuture<String>> replies =
        client.sendPipeline(
            read.formatted(token), "TXN.COMMIT " + token, "TXN.EXEC id SET {k} new");
    resp.simulator.runForMs(100);
    stopLoss.run();

    assertThat(resp.awaitReply(replies.get(0))).contains("old");
    assertThat(resp.awaitReply(replies.get(2))).isEqualTo("+OK");
  }

  @Test
  void beginFollowsTheExecutionWithItsIdempotencyKey() {
    assertThat(
            client.sendPipeline(
                "TXN.EXEC x SET k 100", "TXN.EXEC p ADDMIN k -10 0", "TXN.BEGIN IDEMPOTENCY p"))
        .map(reply -> resp.awaitReply(reply).split(" ", -1)[0])
        .containsExactly("+OK", "+OK", "-IDEMPOTENCY_MISMATCH");
  }
}
