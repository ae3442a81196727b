package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Voters recover while the learner 4 does not answer. */
class AbsentLearnerTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final List<RaftServer> voters = List.copyOf(cluster.servers.subList(0, 3));
  private final RaftServer first = cluster.getServer(1);
  private final RaftServer learner = cluster.getServer(4);

  @BeforeEach
  void addLearner() {
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
  }

  @Test
  void votersResumeAfterAPowerLoss() {
    restartVotersAfterPowerLoss();
    cluster.commitValue();
  }

  @Test
  void votersResumeAfterAPowerLossDuringAnElection() {
    Runnable allowVotes =
        cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.VoteReply));
    assertThat(first.getHost().transferLeadership(1, 2)).isTrue();
    cluster.waitUntil("the vote request", () -> !first.hasRole(Role.LEADER));
    cluster.runForMs(20);
    restartVotersAfterPowerLoss();
    allowVotes.run();

    cluster.commitValue();
  }

  @Test
  void voterWaitsIfTheLearnerMayHaveBeenElected() {
    SimDisk.Image image = promoteWithoutFollowers();
    cluster.network.addFilter(
        sent -> !(sent.message() instanceof RaftMessage.Append) || sent.from() == 1);
    cluster.waitUntil("a transfer", () -> first.getHost().transferLeadership(1, 4));
    cluster.waitUntil("the election", () -> learner.hasRole(Role.LEADER));
    learner.getProcess().pause();
    first.losePower();
    first.restartWithImage(image);
    checkFirstWaitsForLearner();
  }

  @Test
  void forgottenVoteDoesNotElectALearnerThatHoldsItsPromotion() {
    SimDisk.Image image = promoteWithoutFollowers();
    cluster.network.partitionServers(List.of(4), List.of(2, 3));
    cluster.waitUntil("a transfer", () -> first.getHost().transferLeadership(1, 4));
    cluster.waitUntil("the vote request", () -> !first.hasRole(Role.LEADER));
    cluster.runForMs(20);
    cluster.network.partitionServers(List.of(4), List.of(1));
    first.restartWithImage(image);
    cluster.waitUntil("the recovery", () -> first.hasRole(Role.FOLLOWER));
    cluster.network.unblockLink(4, 2);
    cluster.network.unblockLink(2, 4);
    assertThat(cluster.simulator.tryRunUntil(100, () -> learner.hasRole(Role.LEADER))).isFalse();
    assertThat(cluster.getServer(2).findStatus().term()).isEqualTo(learner.findStatus().term());
  }

  private void restartVotersAfterPowerLoss() {
    cluster.servers.forEach(RaftServer::losePower);
    voters.forEach(RaftServer::startProcess);
  }

  /** Sends the promotion only to the learner, and returns the leader's disk from before it. */
  private SimDisk.Image promoteWithoutFollowers() {
    SimDisk.Image image = first.disk.copyImage();
    cluster.network.addFilter(
        sent -> !(sent.message() instanceof RaftMessage.Append) || sent.to() == 4);
    assertThat(first.getHost().promoteLearner(1, 4, 3)).isTrue();
    return image;
  }

  private void checkFirstWaitsForLearner() {
    cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.VoteRequest));
    cluster.runForMs(5000);
    assertThat(first.findStatus().waitReason()).contains("servers [4] have not answered");
  }
}
