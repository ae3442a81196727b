package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HungReadTest {
  private static final Key KEY = Key.of("uncached");

  private final SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 1));

  @Test
  void leaderWhoseReadsHangLosesItsLeadership() {
    cluster.awaitReply(beginTransaction().commit(SimTransaction.createPut(KEY, "1")));
    // After a checkpoint, a restart empties the caches.
    cluster.getSimulator().runForMs(120_000);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    cluster.getSimulator().runForMs(60_000);
    SimServer leader = cluster.getServer(cluster.getLeaderId(1));
    leader.getDisk().setExtraStoreReadMicros(600_000_000);
    assertThat(readKey()).isEqualTo(ErrorCode.OVERLOADED);

    cluster.getSimulator().runForMs(30_000);

    assertThat(cluster.getLeaderId(1)).isNotIn(0, leader.getId());
    assertThat(readKey()).isNull();
  }

  private @Nullable ErrorCode readKey() {
    return SimTransaction.getErrorCode(cluster.awaitReply(beginTransaction().readForUpdate(KEY)));
  }

  private SimTransaction beginTransaction() {
    return cluster.openConnection(1).beginTransaction(new TxnOptions(false, 0, 50, ""));
  }
}
