package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The time for which a key is loaded from the store is no lock wait. */
class UncachedKeyTimeoutTest {
  private static final Key KEY = Key.of("account");

  private final SimCluster cluster =
      SimCluster.startCluster(1, new SimCluster.Settings(3, 1).withoutBalancing());

  UncachedKeyTimeoutTest() {
    cluster.awaitReply(beginTransaction().commit(SimTransaction.createPut(KEY, "1")));
    // After a checkpoint, a restart empties the caches.
    cluster.getSimulator().runForMs(120_000);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
  }

  @Test
  void readOutlastsItsLockTimeout() {
    delayStoreReads(200);
    long startMs = cluster.getSimulator().getNowMs();
    assertThat(
            SimTransaction.decodeValues(cluster.awaitReply(beginTransaction().readForUpdate(KEY))))
        .containsExactly("1");
    assertThat(cluster.getSimulator().getNowMs() - startMs).isGreaterThan(100);
  }

  @Test
  void commitOutlastsItsLockTimeout() {
    delayStoreReads(200);
    assertThat(awaitErrorCode(beginTransaction().commit(SimTransaction.createPut(KEY, "2"))))
        .isNull();
  }

  @Test
  void stalledLoadGivesOverloaded() {
    delayStoreReads(5000);
    assertThat(awaitErrorCode(beginTransaction().readForUpdate(KEY)))
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void lockTimeoutStartsAfterTheLoad() {
    Key heldKey = Key.of("held");
    cluster.awaitReply(beginTransaction().readForUpdate(heldKey));
    delayStoreReads(200);
    long startMs = cluster.getSimulator().getNowMs();
    assertThat(awaitErrorCode(beginTransaction().readForUpdate(KEY, heldKey)))
        .isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(cluster.getSimulator().getNowMs() - startMs).isBetween(250L, 350L);
  }

  private SimTransaction beginTransaction() {
    return cluster.openConnection(1).beginTransaction(new TxnOptions(false, 0, 50, ""));
  }

  private void delayStoreReads(long delayMs) {
    cluster
        .getServers()
        .forEach(server -> server.getDisk().setExtraStoreReadMicros(delayMs * 1000));
  }

  private @Nullable ErrorCode awaitErrorCode(CompletableFuture<Reply> reply) {
    return SimTransaction.getErrorCode(cluster.awaitReply(reply));
  }
}
