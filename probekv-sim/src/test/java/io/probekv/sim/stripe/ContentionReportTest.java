package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lock waiting is attributed to its key and blocker. */
final class ContentionReportTest extends StripeFixture {
  ContentionReportTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
  }

  @Test
  void reportNamesTheKeyAndTheBlockerAfterTheLockIsReleased() {
    assertThat(commit(createAdd(1))).isEqualTo(OK);
    assertThat(listReports()).isEmpty();

    blockCredits(4, 1000);
    simulator.runForMs(2000);

    assertThat(listReports()).hasSize(1);
    ContentionReport report = listReports().get(0);
    assertThat(report.key()).isEqualTo(counter);
    assertThat(report.waitMs()).isBetween(3800L, 4200L);
    assertThat(report.maxWaitMs()).isBetween(950L, 1050L);
    assertThat(report.maxWaiterCount()).isEqualTo(4);
    assertThat(report.lastAtMs() - report.firstAtMs()).isBetween(900L, 1050L);
    assertThat(report.blockers().get(0).label()).isEqualTo("settlement");
    assertThat(report.blockers().get(0).maxAgeMs()).isBetween(950L, 1100L);
  }

  @Test
  void stripedCounterIsReportedOnceUnderItsOwnKey() {
    commit(createAdd(1));
    restripe(3);
    sendHint(3);

    blockCredits(4, 1000);

    assertThat(listReports()).map(ContentionReport::key).containsExactly(counter);
    assertThat(listReports().get(0).waitMs()).isBetween(3800L, 4200L);
  }

  @Test
  void requestsThatWaitForAdmissionCount() {
    SimTransaction settlement = lockCounter();
    simulator.runForMs(1000);
    for (int index = 0; index < 200; index++) {
      var unused = beginTransaction().readForUpdate(counter);
    }
    simulator.runForMs(200);
    cluster.awaitReply(settlement.rollback());

    assertThat(listReports().get(0).maxWaiterCount()).isEqualTo(200);
  }

  private SimTransaction lockCounter() {
    SimTransaction settlement =
        cluster.openConnection(1).beginTransaction(new TxnOptions(false, 0, 0, "settlement"));
    SimTransaction.decodeValues(cluster.awaitReply(settlement.readForUpdate(counter)));
    return settlement;
  }

  private void blockCredits(int creditCount, long durationMs) {
    SimTransaction settlement = lockCounter();
    List<CompletableFuture<Reply>> credits =
        IntStream.range(0, creditCount)
            .mapToObj(index -> beginTransaction().commit(createPayment(index, 1)))
            .toList();
    simulator.runForMs(durationMs);
    cluster.awaitReply(settlement.rollback());
    assertThat(credits).map(cluster::awaitReply).containsOnly(OK);
  }

  private List<ContentionReport> listReports() {
    return ContentionReport.mergeByKey(
        cluster.getServers().stream()
            .flatMap(server -> server.getNodes().stream())
            .flatMap(node -> node.getShardHost().listContention().stream()));
  }
}
