package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    assertThat(cluster.findLeader(0)).as("the leader of %s", follower.findStatus()).isNotNull();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void groupResumesWithOneEmptyDiskAndANewLearner(boolean isLeaderLost) {
    cluster.commitValue();
    RaftServer leader = cluster.awaitLeader(0);
    cluster.network.isolateServer(3);
    cluster.changeMembership(host -> host.addLearner(RaftCluster.GROUP_ID, 3));
    cluster.getServer(isLeaderLost ? leader.id : 3 - leader.id).restartWithEmptyDisk();
    cluster.network.partitionServers(List.of(1), List.of(2));
    cluster.runForMs(3000);
    cluster.network.healPartitions();

    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"1, false, 1", "1, false, 2", "1, true, 1", "2, true, 1", "2, true, 2"})
  void groupResumesWithOneEmptyDiskAndAnInterruptedLearner(
      int clusterVersion, boolean isRebooted, int lostId) {
    cluster.clusterVersion = clusterVersion;
    cluster.commitValue();
    RaftServer learner = cluster.getServer(3);
    Runnable allowReplies =
        cluster.network.addFilter(
            sent -> sent.to() != 3 || !(sent.message() instanceof RaftMessage.RecoveryReply));
    cluster.changeMembership(host -> host.addLearner(RaftCluster.GROUP_ID, 3));
    cluster.runForMs(1000);
    if (isRebooted) {
      learner.losePower();
      learner.startProcess();
      cluster.runForMs(1000);
    }
    assertThat(learner.hasRole(Role.RECOVERING)).isTrue();
    cluster.getServer(lostId).restartWithEmptyDisk();
    cluster.network.partitionServers(List.of(1), List.of(2));
    cluster.runForMs(3000);
    cluster.network.healPartitions();
    allowReplies.run();

    cluster.commitValue();
    cluster.changeMembership(host -> host.promoteLearner(RaftCluster.GROUP_ID, 3, 0));
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstVoterLosesItsDiskAfterThePromotionOfTheSecond(boolean isCommitKnown) {
    RaftCluster grown = new RaftCluster(new Simulator(1), 2, 64 << 10, List.of(1));
    RaftServer first = grown.getServer(1);
    grown.commitValue();
    grown.changeMembership(host -> host.addLearner(RaftCluster.GROUP_ID, 2));
    grown.waitUntil("the promotion", () -> first.getHost().promoteLearner(1, 2, 0));
    grown.waitUntil(
        "its commit", () -> first.findStatus().committedMembership().voters().size() == 2);
    if (isCommitKnown) {
      grown.runForMs(1000);
      first.killProcess();
      grown.getServer(2).killProcess();
      grown.getServer(2).startProcess();
    }
    first.restartWithEmptyDisk();
    grown.runForMs(10_000);

    assertThat(grown.findLeader(0) != null)
        .as("expected failure: the group stops if only the lost disk knew of the commit")
        .isEqualTo(isCommitKnown);
    if (!isCommitKnown) {
      assertThat(first.acceptLoss().groupIds()).containsExactly(RaftCluster.GROUP_ID);
    }
    grown.commitValue();
    grown.awaitConvergence();
    assertThat(first.getOwner(0).getLength(0)).isEqualTo(3);
  }

  @Test
  void learnerIsNotPromotedWhileAVoterHasTheBarrier() {
    cluster.commitValue();
    cluster.changeMembership(host -> host.addLearner(RaftCluster.GROUP_ID, 3));
    cluster.awaitConvergence();
    RaftServer leader = cluster.awaitLeader(0);
    cluster.network.isolateServer(3 - leader.id);

    assertThat(
            cluster.simulator.tryRunUntil(
                2000, () -> leader.getHost().promoteLearner(RaftCluster.GROUP_ID, 3, 0)))
        .isFalse();
  }

  @Test
  void lostQuorumWithAFormerVoterThatNeverRecoveredStopsTheGroup() {
    RaftCluster shrunk = RaftCluster.startScenario();
    shrunk.getServer(3).killProcess();
    shrunk.removeMember(3);
    shrunk.changeMembership(host -> host.addLearner(RaftCluster.GROUP_ID, 3));
    shrunk.runForMs(1000);
    shrunk.getServer(3).startProcess();
    shrunk.runForMs(1000);
    shrunk.endPromotionBarrier(3);
    shrunk.getServer(2).killProcess();
    shrunk.changeMembership(host -> host.promoteLearner(RaftCluster.GROUP_ID, 3, 0));
    List.of(1, 3).forEach(serverId -> shrunk.getServer(serverId).restartWithEmptyDisk());
    shrunk.runForMs(100);
    shrunk.getServer(2).startProcess();
    shrunk.runForMs(10_000);

    assertThat(shrunk.getServer(1).findStatus().possibleLoss()).contains("servers [1, 3]");
  }
}
