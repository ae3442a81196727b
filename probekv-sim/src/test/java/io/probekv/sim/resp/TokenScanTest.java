package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A {@code TXN.SCAN} at server 1 has read one page when other servers fail. */
final class TokenScanTest {
  private static final Pattern ENTRY = Pattern.compile("(key:\\d+), (\\w+)");

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);
  private final List<String> entries = new ArrayList<>();
  private String token = "";
  private String cursor = "0";

  @Test
  void keepsItsSnapshotThroughRestarts() {
    startScan("READONLY");
    assertThat(client.runCommand("MSET " + String.join(" ", listEntries("new")))).isEqualTo("+OK");
    for (int serverId : new int[] {2, 3}) {
      resp.killServer(serverId);
      assertThat(readPage()).startsWith("[");
      resp.startServer(serverId);
      resp.cluster.waitUntilHealthy();
    }
    while (!cursor.equals("0")) {
      assertThat(readPage()).startsWith("[");
    }

    assertThat(entries).containsExactlyInAnyOrderElementsOf(listEntries("old"));
    assertThat(client.runCommand("TXN.COMMIT " + token)).isEqualTo("+OK");
  }

  @Test
  void timeoutCoversTheResumptions() {
    long startMs = resp.simulator.getNowMs();
    startScan("READONLY TIMEOUT 8000");

    assertThat(resp.awaitReply(blockPage())).startsWith("-TXN_TIMEOUT");
    assertThat(resp.simulator.getNowMs() - startMs).isBetween(7900L, 8300L);
  }

  @Test
  void longOutageEndsTheToken() {
    startScan("READONLY");
    long startMs = resp.simulator.getNowMs();

    assertThat(resp.awaitReply(blockPage())).startsWith("-UNAVAILABLE");
    assertThat(resp.simulator.getNowMs() - startMs).isBetween(29_000L, 35_000L);
    assertThat(resp.getOpenTokenCount()).isZero();
  }

  @Test
  void rollbackInterruptsTheResumptions() {
    startScan("READONLY");
    CompletableFuture<String> page = blockPage();
    resp.simulator.runForMs(5000);
    long startMs = resp.simulator.getNowMs();

    assertThat(resp.connect(1, 0).runCommand("TXN.ROLLBACK " + token)).isEqualTo("+OK");
    assertThat(resp.awaitReply(page)).contains("rolled back");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(300);
    assertThat(resp.getOpenTokenCount()).isZero();
  }

  private static List<String> listEntries(String value) {
    return IntStream.range(0, 200)
        .mapToObj(index -> "key:" + index + " " + value)
        .collect(Collectors.toList());
  }

  private void startScan(String options) {
    assertThat(client.runCommand("MSET " + String.join(" ", listEntries("old")))).isEqualTo("+OK");
    token = client.beginTransaction(options);
    assertThat(readPage()).startsWith("[");
  }

  /** Kills the other servers, and returns the first page that needs one of them. */
  private CompletableFuture<String> blockPage() {
    resp.killServer(2);
    resp.killServer(3);
    while (true) {
      CompletableFuture<String> page = requestPage();
      resp.simulator.runForMs(20);
      if (!page.isDone() || page.join().startsWith("-")) {
        return page;
      }
      assertThat(cursor).isNotEqualTo("0");
    }
  }

  private String readPage() {
    return resp.awaitReply(requestPage());
  }

  private CompletableFuture<String> requestPage() {
    return client
        .sendCommand("TXN.SCAN " + token + " key: " + cursor + " COUNT 10")
        .thenApply(
            reply -> {
              if (reply.startsWith("[")) {
                cursor = reply.substring(1, reply.indexOf(','));
                ENTRY
                    .matcher(reply)
                    .results()
                    .forEach(entry -> entries.add(entry.group(1) + " " + entry.group(2)));
              }
              return reply;
            });
  }
}
