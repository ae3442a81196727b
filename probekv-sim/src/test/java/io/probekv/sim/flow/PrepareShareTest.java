package io.probekv.sim.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.txn.context.ShardLinks;
import io.probekv.sim.SimLoop;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import org.junit.jupiter.api.Test;

/** The least limits on the prepares to an overloaded shard, on twelve servers with four loops. */
class PrepareShareTest {
  private static final int SHARD_ID = 1;
  private static final int SERVER_COUNT = 12;
  private static final int LOOP_COUNT = 4;

  private final SimCluster cluster =
      SimCluster.startCluster(
          1, new SimCluster.Settings(SERVER_COUNT, 12, LOOP_COUNT, NodeSettings.DEFAULT));

  @Test
  void loopsOfTheLeadersServerDoNotShareTheirLimitWithTheCluster() {
    cluster.getSimulator().runForMs(3000);
    int leaderId = cluster.getServer(1).getNode(SHARD_ID).getRouter().getLeader(SHARD_ID);
    int minCount = FlowSettings.DEFAULT.minClusterPrepares();

    assertThat(countAcceptedPrepares(leaderId, leaderId)).isEqualTo(minCount / LOOP_COUNT);
    assertThat(countAcceptedPrepares(leaderId % SERVER_COUNT + 1, leaderId))
        .isEqualTo(minCount / (SERVER_COUNT * LOOP_COUNT) + 1);
  }

  /** Counts them on a loop of {@code serverId} whose index is not that of the shard's loop. */
  private int countAcceptedPrepares(int serverId, int leaderId) {
    SimServer server = cluster.getServer(serverId);
    int loopIndex = (SHARD_ID + 1) % LOOP_COUNT;
    SimLoop loop = server.getProcess().getLoop(loopIndex);
    ShardLinks.Link link =
        new ShardLinks(
                loop,
                server.getNodes().get(loopIndex).getRouter(),
                new HybridClock(loop::getWallClockMicros),
                FlowSettings.DEFAULT)
            .getLink(SHARD_ID);
    link.recordDelay(leaderId, 100_000);
    int count = 0;
    for (; count < 10_000 && !link.refusesPrepare(); count++) {
      link.addPendingPrepares(1);
    }
    return count;
  }
}
