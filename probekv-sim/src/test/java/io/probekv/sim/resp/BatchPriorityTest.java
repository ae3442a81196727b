package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.client.SimClusterClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A batch user's work is slower beside other users' traffic, never stops, and delays none of it.
 */
class BatchPriorityTest {
  private static final Grant BATCH =
      new Grant("analytics", Role.READ_WRITE, "", KeyPatterns.ALL, true);

  private final SimRespCluster resp = new SimRespCluster(1);
  private final SimRespCluster.Client payer = resp.connect(1, 0);
  private int batchReplyCount;
  private long maxPaymentMs;

  @ParameterizedTest
  @ValueSource(strings = {"", "READONLY", "READONLY SNAPSHOT day"})
  void batchWorkYieldsAndAdvances(String scanOptions) {
    payer.runCommand("MSET {a}1 1 {a}2 2");
    boolean scans = !scanOptions.isEmpty();
    if (scanOptions.contains("SNAPSHOT")) {
      SimClusterClients clients = new SimClusterClients(resp.cluster);
      clients.awaitResult(
          clients
              .createClient(resp.cluster.getMap())
              .getSnapshotAdmin()
              .createAsync("day", null, Duration.ofDays(1)));
    }
    for (int i = 0; i < 16; i++) {
      SimRespCluster.Client client = resp.connect(1, 0, BATCH);
      repeatCommand(
          client,
          scans
              ? "TXN.SCAN " + client.beginTransaction(scanOptions) + " {a} 0 COUNT 1"
              : createLoad(i));
    }
    int countWithoutTraffic = countBatchReplies();
    repeatPayment();
    int countBesidePayments = countBatchReplies();

    assertThat(countBesidePayments).isBetween(20, countWithoutTraffic / 2);
    assertThat(maxPaymentMs).isLessThan(20);
  }

  @Test
  void lockHolderNeverWaitsBehindOtherBatchWork() {
    SimRespCluster.Client holder = resp.connect(1, 0, BATCH);
    String token = holder.beginTransaction("GETFORUPDATE balance");
    repeatPayment();
    IntStream.range(0, 100)
        .forEach(index -> repeatCommand(resp.connect(1, 0, BATCH), createLoad(index)));
    resp.simulator.runForMs(500);
    long startMs = resp.simulator.getNowMs();

    assertThat(holder.runCommand("TXN.COMMIT " + token + " SET balance 1")).isEqualTo("+OK");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(20);
    assertThat(holder.runCommand("TXN.BEGIN TIMEOUT 100 GETFORUPDATE balance"))
        .startsWith("-TXN_TIMEOUT");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(160);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnotherUsersScanIsRetained(boolean isBatch) {
    List<Envelope> retentions = new ArrayList<>();
    resp.cluster
        .getNetwork()
        .addFilter(
            sent ->
                !(sent.message() instanceof ShardMessage.RetainSnapshot) || retentions.add(sent));
    SimRespCluster.Client client = isBatch ? resp.connect(1, 0, BATCH) : payer;

    assertThat(client.runCommand("TXN.SCAN " + client.beginTransaction("READONLY") + " key 0"))
        .startsWith("[01");
    assertThat(retentions.isEmpty()).isEqualTo(isBatch);
  }

  private static String createLoad(int index) {
    return IntStream.range(0, 100)
        .mapToObj(key -> " {load" + index + "}" + key + " 1")
        .collect(Collectors.joining("", "MSET", ""));
  }

  private int countBatchReplies() {
    resp.simulator.runForMs(200);
    batchReplyCount = 0;
    resp.simulator.runForMs(1000);
    return batchReplyCount;
  }

  private void repeatCommand(SimRespCluster.Client client, String command) {
    var unused =
        client
            .sendCommand(command)
            .thenAccept(
                reply -> {
                  batchReplyCount += reply.startsWith("-") ? 0 : 1;
                  repeatCommand(client, command);
                });
  }

  private void repeatPayment() {
    long startMs = resp.simulator.getNowMs();
    var unused =
        payer
            .sendCommand("ADD merchant 1")
            .thenAccept(
                reply -> {
                  maxPaymentMs =
                      Math.max(
                          maxPaymentMs,
                          reply.equals("+OK")
                              ? resp.simulator.getNowMs() - startMs
                              : Long.MAX_VALUE);
                  repeatPayment();
                });
  }
}
