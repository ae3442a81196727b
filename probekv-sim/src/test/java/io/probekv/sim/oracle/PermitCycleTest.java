package io.probekv.sim.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Applies the graph of requests to a cycle of permit waits, which random seeds rarely prolong. */
@SuppressWarnings("FutureReturnValueIgnored") // The checker receives every reply.
final class PermitCycleTest {
  private final SimCluster cluster =
      SimCluster.startCluster(1, new SimCluster.Settings(6, 6).withoutBalancing());
  private final Findings findings = new Findings();
  private final RequestCycleChecker checker =
      new RequestCycleChecker(cluster, serverId -> true, findings);
  private final Key customer = cluster.findKey(2, "customer");
  private final Key merchant = cluster.findKey(3, "merchant");

  @Test
  void cycleOfPermitWaitsEndsWithinTwoSeconds() {
    checker.sampleGraph();
    SimTransaction deep = cluster.openConnection(1).beginTransaction();
    List<Key> wallets =
        IntStream.range(0, 6).mapToObj(i -> cluster.findKey(4, "wallet" + i + ":")).toList();
    wallets.forEach(key -> cluster.awaitReply(deep.readForUpdate(key)));
    cluster.awaitReply(deep.rollback());
    SimTransaction earlierHolder = beginHolder(merchant);
    wallets.subList(2, 6).forEach(this::beginHolder);
    cluster.getSimulator().runForMs(300);

    requestBothKeys("first");
    cluster.getSimulator().runForMs(10);
    earlierHolder.rollback();
    cluster.getSimulator().runForMs(290);
    CompletableFuture<Reply> second = requestBothKeys("second");
    cluster.getSimulator().runForMs(3000);

    assertThat(findings.getViolations()).isEmpty();
    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(second)))
        .isEqualTo(ErrorCode.DEADLOCK);
  }

  private SimTransaction beginHolder(Key key) {
    SimTransaction holder = cluster.openConnection(1).beginTransaction();
    cluster.awaitReply(holder.readForUpdate(key));
    return holder;
  }

  private CompletableFuture<Reply> requestBothKeys(String label) {
    checker.onRequestChanged(
        label, Map.of(customer, LockMode.EXCLUSIVE, merchant, LockMode.EXCLUSIVE));
    CompletableFuture<Reply> read =
        cluster
            .openConnection(1)
            .beginTransaction(new TxnOptions(false, 0, 0, label))
            .readForUpdate(customer, merchant);
    read.thenAccept(reply -> checker.checkOutcome(label, reply));
    return read;
  }
}
