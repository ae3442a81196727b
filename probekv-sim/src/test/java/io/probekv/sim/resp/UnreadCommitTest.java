package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder's commit behind a pipeline in which every second write needs its lock. */
class UnreadCommitTest {
  private static final int WRITE_COUNT = 200_000;

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client shared = resp.connect(1, 0);
  private final Client other = resp.connect(2, 0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blockedWritesAddUnderTwoSeconds(boolean beginsHere) {
    long baselineMs = measureHoldMs(other, "baseline", "unlocked");
    // After this abort, writes to the key are aborted instead of the connection's lock holders.
    String token = shared.beginTransaction("GETFORUPDATE merchant");
    assertThat(
            resp.awaitReply(
                shared.sendPipeline("SET merchant 1", "TXN.GET " + token + " b").get(1)))
        .startsWith("-ABORTED");

    assertThat(measureHoldMs(beginsHere ? shared : other, "merchant", "merchant"))
        .isLessThan(baselineMs + 2_000);
  }

  private long measureHoldMs(Client holder, String lockedKey, String writtenKey) {
    String token = holder.beginTransaction("GETFORUPDATE " + lockedKey);
    long startMs = resp.simulator.getNowMs();
    shared.sendPipeline(
        IntStream.range(0, WRITE_COUNT)
            .mapToObj(i -> "SET " + (i % 2 == 0 ? "item" + i % 1_000 : writtenKey) + " 1")
            .toArray(String[]::new));
    CompletableFuture<String> commit = shared.sendCommand("TXN.COMMIT " + token);
    resp.simulator.runUntil("the holder's end", 60_000, () -> resp.getOpenTokenCount() == 0);
    long holdMs = resp.simulator.getNowMs() - startMs;

    resp.awaitReply(commit);
    return holdMs;
  }
}
