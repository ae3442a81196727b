package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A parent forks a child again whose first state had accepted losses of its own. */
final class RepeatedForkTest extends LostDiskFixture {
  private static final int CHILD_ID = 3;

  @Test
  void mapFollowsTheSecondFork() {
    SimServer leader = getLeader(2);
    commitWrite(coordinator, createAdd(secondKey, 1));
    simulator.runForMs(500);
    observer.kill();
    splitAt(secondKey.getSlot());
    List<SimServer> childVoters =
        Stream.of(observer, coordinator, leader)
            .map(source -> moveReplica(CHILD_ID, source))
            .toList();
    network.isolateServer(observer.getId());
    for (int index = 0; index < 3; index++) {
      destroyDisks(childVoters.subList(0, 2));
      acceptLoss(CHILD_ID);
    }
    commitWrite(coordinator, createAdd(secondKey, 100));

    observer.kill();
    network.healPartitions();
    destroyDisks(cluster.getServers().stream().filter(server -> server != observer).toList());
    acceptLoss(2);
    acceptLoss(2);

    cluster.waitUntilHealthy();
    commitWrite(observer, createAdd(secondKey, 10));
    assertThat(readBothKeys()).containsExactly(null, "11");
    ShardInfo child = observer.getMap().findShard(secondKey.getSlot());
    assertThat(child.term()).isEqualTo(cluster.findLeaderStatus(CHILD_ID).term());
  }
}
