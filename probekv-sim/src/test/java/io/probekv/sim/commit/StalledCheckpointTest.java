package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.cluster.SimServer;
import org.junit.jupiter.api.Test;

class StalledCheckpointTest extends TwoShardFixture {
  @Test
  void leaderWhoseStoreStallsWithAHealthyLogHandsOverAndLosesNoCommit() {
    SimServer stalled = getLeader(1);
    stalled.getDisk().setStoreStalled(true);
    long startMs = simulator.getNowMs();
    int commitCount = 0;
    while (simulator.getNowMs() - startMs < 20_000) {
      commitWrite(coordinator, createAdd(firstKey, 1));
      commitCount++;
      if (simulator.getNowMs() - startMs < 3000) {
        assertThat(cluster.getLeaderId(1)).isEqualTo(stalled.getId());
      }
      simulator.runForMs(50);
    }

    assertThat(cluster.getLeaderId(1)).isNotIn(0, stalled.getId());
    assertThat(readBothKeys()).containsExactly(Integer.toString(commitCount), null);

    stalled.getDisk().setStoreStalled(false);
    simulator.runForMs(1000);
    SimServer successor = getLeader(1);
    successor
        .getProcess()
        .getLoop(0)
        .submitTask(
            () -> successor.getNode(1).getReplicaHost().transferLeadership(1, stalled.getId()));
    simulator.runForMs(10_000);

    assertThat(cluster.getLeaderId(1)).isEqualTo(stalled.getId());
    assertThat(readBothKeys()).containsExactly(Integer.toString(commitCount), null);
  }
}
