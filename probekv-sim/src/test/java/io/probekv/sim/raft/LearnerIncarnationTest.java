package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 4 is a learner whose recovery requests reach only the leader. */
class LearnerIncarnationTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer learner = cluster.getServer(4);
  private final SimDisk.Image imageBeforeClaim = learner.disk.copyImage();
  private Runnable deliverAllRequests;

  @BeforeEach
  void addLearner() {
    deliverAllRequests =
        cluster.network.addFilter(
            sent ->
                !(sent.message() instanceof RaftMessage.RecoveryRequest)
                    || cluster.getServer(sent.to()).leadsSlot(0));
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void learnerThatLosesItsDiskUnderAnotherLeaderIsNotStoppedByTheFirst(boolean isDiskEmpty) {
    learner.killProcess();
    cluster.transferLeadership(2);
    if (isDiskEmpty) {
      learner.restartWithEmptyDisk();
    } else {
      learner.restartWithImage(imageBeforeClaim);
    }
    cluster.awaitConvergence();
    cluster.transferLeadership(1);
    cluster.runForMs(1000);
    assertThat(learner.replacementCount).isZero();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedLearnerCannotElectAVoterThatNeverHeardItsSuccessor(boolean needsSnapshot) {
    RaftServer lagging = cluster.getServer(3);
    lagging.killProcess();
    RaftServer successor = learner.startDuplicate(null);
    cluster.waitUntil("the successor's recovery", () -> successor.hasRole(Role.LEARNER));
    if (needsSnapshot) {
      cluster.overflowLog(0);
    }
    lagging.startProcess();
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 0));
    cluster.removeMember(2);
    cluster.runForMs(1000);
    assertThat(lagging.findStatus().committedMembership().voters()).containsExactly(1, 3, 4);

    lagging.killProcess();
    cluster.commitValues(0, 60, 0);
    cluster.getServer(1).killProcess();
    cluster.retireServer(successor, learner);
    lagging.startProcess();
    cluster.runForMs(5000);
    assertThat(lagging.hasRole(Role.LEADER)).isFalse();
    assertThat(learner.replacementCount).isEqualTo(1);

    deliverAllRequests.run();
    learner.startProcess();
    cluster.getServer(1).startProcess();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loggedClaimReplacesAnUnfinishedClaimWithTheSameNumber(boolean needsSnapshot) {
    RaftServer follower = cluster.getServer(3);
    SimDisk.Image image = learner.disk.copyImage();
    cluster.commitValue();
    cluster.awaitConvergence();
    deliverAllRequests.run();
    cluster.network.blockLink(4, 1);
    cluster.network.blockLink(4, 2);
    List<Envelope> replies =
        cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.RecoveryReply);
    learner.restartWithImage(image);
    cluster.waitUntil("the follower's record of the claim", () -> !replies.isEmpty());
    cluster.runForMs(10);
    follower.killProcess();
    learner.restartWithImage(image);
    cluster.network.healPartitions();
    cluster.waitUntil("the recovery", () -> learner.hasRole(Role.LEARNER));
    if (needsSnapshot) {
      cluster.overflowLog(0);
    }
    follower.startProcess();
    cluster.awaitConvergence();

    cluster.transferLeadership(3);
    cluster.runForMs(1000);
    assertThat(learner.replacementCount).isZero();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void claimsOfDeadProcessesAtASilentMemberDoNotReplaceTheLearner(int deadProcessCount) {
    recoverWithoutTheMemberThatHasClaims(deadProcessCount);

    assertThat(learner.replacementCount).isZero();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  private void recoverWithoutTheMemberThatHasClaims(int deadProcessCount) {
    deliverAllRequests.run();
    cluster.network.partitionServers(List.of(4), List.of(1, 2));
    for (int i = 0; i < deadProcessCount; i++) {
      learner.restartWithEmptyDisk();
      learner.getHost().createReplica(1, List.of(3));
      cluster.runForMs(500);
    }
    cluster.getServer(3).killProcess();
    learner.restartWithEmptyDisk();
    cluster.network.healPartitions();
    cluster.waitUntil("the recovery", () -> learner.hasRole(Role.LEARNER));

    cluster.getServer(3).startProcess();
    cluster.transferLeadership(3);
    cluster.runForMs(1000);
  }

  @Test
  void claimsOfDeadProcessesAtASilentLearnerDoNotReplaceAVoter() {
    deliverAllRequests.run();
    RaftServer voter = cluster.getServer(3);
    cluster.network.partitionServers(List.of(3), List.of(1, 2));
    for (int i = 0; i < 3; i++) {
      voter.restartWithEmptyDisk();
      voter.getHost().createReplica(1, List.of(4));
      cluster.runForMs(500);
    }
    learner.killProcess();
    voter.restartWithEmptyDisk();
    cluster.network.healPartitions();
    cluster.waitUntil("the recovery", () -> voter.hasRole(Role.FOLLOWER));

    learner.startProcess();
    cluster.transferLeadership(3);
    cluster.runForMs(1000);

    assertThat(voter.replacementCount).isZero();
    cluster.awaitConvergence();
  }

  @Test
  void lateSkippedClaimOfADeadProcessDoesNotReplaceItsSuccessor() {
    deliverAllRequests.run();
    List<Envelope> lateRequests = new ArrayList<>();
    Runnable stopWithholding =
        cluster.network.withholdMessages(
            lateRequests,
            sent ->
                sent.message() instanceof RaftMessage.RecoveryRequest request
                    && request.sender().number() > 100);
    cluster.getServer(3).killProcess();
    learner.restartWithEmptyDisk();
    cluster.waitUntil("the skipped claim", () -> !lateRequests.isEmpty());
    learner.restartWithEmptyDisk();
    stopWithholding.run();
    cluster.getServer(3).startProcess();
    cluster.waitUntil("the recovery", () -> learner.hasRole(Role.LEARNER));

    lateRequests.forEach(cluster.network::deliverMessage);
    cluster.runForMs(1000);

    assertThat(learner.replacementCount).isZero();
    cluster.awaitConvergence();
  }

  @Test
  void learnerFinishesRecoveryWhileAVoterIsDown() {
    cluster.getServer(3).killProcess();
    learner.restartWithEmptyDisk();
    cluster.waitUntil("the recovery", () -> learner.hasRole(Role.LEARNER));
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 3));
    assertThat(cluster.findLeaderStatus(0).membership().voters()).contains(4);
  }
}
