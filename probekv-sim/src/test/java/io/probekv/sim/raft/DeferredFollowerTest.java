package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.Envelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredFollowerTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);

  @Test
  void slowerFollowerGetsEveryEntryInFewAppends() {
    cluster.getServer(2).disk.setExtraLatencyMicros(2000);
    List<Envelope> appends = cluster.network.recordMessages(sent -> sent.to() == 2);
    cluster.commitValues(0, 2000, 0);
    assertThat(appends).hasSizeLessThan(200);
    cluster.runForMs(250);
    assertThat(cluster.getServer(2).findStatus().appliedIndex())
        .isEqualTo(leader.findStatus().lastIndex());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void followerThatBecomesTheSlowerOneIsDeferred(int followerId) {
    int otherId = 5 - followerId;
    cluster.getServer(otherId).disk.setExtraLatencyMicros(2000);
    cluster.commitValues(0, 1000, 0);
    cluster.getServer(otherId).disk.setExtraLatencyMicros(0);
    cluster.getServer(followerId).disk.setExtraLatencyMicros(2000);
    cluster.commitValues(0, 1000, 0);

    List<Envelope> appends = cluster.network.recordMessages(sent -> sent.to() == followerId);
    cluster.commitValues(0, 1000, 0);

    assertThat(appends).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void crashOfEitherFollowerDelaysACommitByMilliseconds(int followerId) {
    cluster.commitValues(0, 200, 0);
    cluster.getServer(followerId).getProcess().crash();
    assertCommitsWithin10Ms();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void stallOfAnyDiskDelaysACommitByMilliseconds(int serverId) {
    cluster.commitValues(0, 200, 0);
    cluster.getServer(serverId).disk.setExtraLatencyMicros(500_000);
    assertCommitsWithin10Ms();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void crashOfEitherFollowerDelaysAReadByMilliseconds(int followerId) {
    cluster.commitValues(0, 200, 0);
    cluster.getServer(followerId).getProcess().crash();
    CompletableFuture<Integer> read = leader.readLength(0);
    assertThat(cluster.simulator.tryRunUntil(10, read::isDone)).isTrue();
  }

  private void assertCommitsWithin10Ms() {
    for (int i = 0; i < 50; i++) {
      long value = leader.proposeValue();
      assertThat(cluster.simulator.tryRunUntil(10, () -> cluster.model.isCommitted(value)))
          .isTrue();
    }
  }
}
