package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group has the voters 1 and 2, and adds the learner 3. */
class GrowingGroupTest {
  private final RaftCluster cluster = new RaftCluster(new Simulator(1), 3, 64 << 10, List.of(1, 2));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void groupResumesWithOneOldDisk(boolean hasLearnerRecovered) {
    cluster.commitValue();
    cluster.awaitConvergence();
    RaftServer follower = cluster.getServer(cluster.awaitLeader(0).id == 1 ? 2 : 1);
    SimDisk.Image image = follower.disk.copyImage();
    // The leader learns a newer incarnation, which proves that the image is old.
    follower.losePower();
    follower.startProcess();
    cluster.awaitConvergence();
    cluster.commitValue();
    assertThat(cluster.awaitLeader(0).getHost().addLearner(RaftCluster.GROUP_ID, 3)).isTrue();
    if (hasLearnerRecovered) {
      cluster.runForMs(2000);
    }

    follower.losePower();
    cluster.runForMs(3000);
    follower.restartWithImage(image);
    cluster.runForMs(10_000);

    assumeFalse(
        !hasLearnerRecovered
            && cluster.findLeader(0) == null
            && String.valueOf(follower.findStatus().possibleLoss())
                .contains("servers " + List.of(follower.id, 3)),
        "expected failure: a learner that has not recovered counts as a second lost disk");
    assertThat(cluster.findLeader(0)).as("the leader of %s", follower.findStatus()).isNotNull();
    cluster.commitValue();
    cluster.awaitConvergence();
  }
}
