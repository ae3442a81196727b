package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Write;
import org.junit.jupiter.api.Test;

class EarlyCheckpointTest extends TwoShardFixture {
  private static final int CACHE_BYTES = 4 << 20;
  private static final int WRITES_PER_CACHE = 32;

  EarlyCheckpointTest() {
    super(NodeSettings.DEFAULT.withCacheBytes(CACHE_BYTES));
  }

  @Test
  void bulkWritesThatFillTheCacheBetweenPeriodicCheckpointsAreNotRefused() {
    for (int i = 0; i < 4 * WRITES_PER_CACHE; i++) {
      Write put =
          new Write.Put(cluster.findKey(1, i + "-"), new byte[CACHE_BYTES / WRITES_PER_CACHE], 0);

      assertThat(cluster.awaitReply(beginTransaction(observer).commit(put)))
          .as("write %d", i)
          .isEqualTo(OK);
      simulator.runForMs(10);
    }
  }
}
