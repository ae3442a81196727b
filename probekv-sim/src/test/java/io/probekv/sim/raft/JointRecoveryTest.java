package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.disk.SimDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in a joint membership: 2 and 3 stay, and 4 replaces the leader 1. */
class JointRecoveryTest {
  private static final List<Integer> STAYING_IDS = List.of(2, 3);
  private static final List<Integer> OTHER_IDS = List.of(1, 4);

  private final RaftCluster cluster = RaftCluster.startScenario();
  private SimDisk.Image imageBeforePromotion;

  @BeforeEach
  void enterJointMembership() {
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
    imageBeforePromotion = cluster.getServer(2).disk.copyImage();
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 1));
    cluster.awaitConvergence();
  }

  @Test
  void outgoingLeaderServesNoReadWithOnlyTheNewVoter() {
    cluster.network.partitionServers(OTHER_IDS, STAYING_IDS);
    CompletableFuture<Integer> read = cluster.getServer(1).readLength(0);
    cluster.runForMs(3000);
    cluster.commitValue();
    assertThat(read).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stayingVoterWithALostDiskElectsNobodyWithoutTheOther(boolean isDiskEmpty) {
    commitOnStayingVoters(0);
    cluster.getServer(3).killProcess();
    if (isDiskEmpty) {
      cluster.getServer(2).restartWithEmptyDisk();
    } else {
      cluster.getServer(2).restartWithImage(imageBeforePromotion);
    }
    cluster.network.healPartitions();
    cluster.runForMs(10_000);
    assertThat(cluster.findLeader(0)).isNull();

    cluster.getServer(3).startProcess();
    cluster.awaitConvergence();
  }

  @Test
  void powerLossOfAllKeepsACommitThatOnlyTheStayingVotersHave() {
    commitOnStayingVoters(0);
    cluster.servers.forEach(RaftServer::losePower);
    cluster.network.healPartitions();
    cluster.servers.forEach(RaftServer::startProcess);
    cluster.awaitConvergence();
    commitOnStayingVoters(0);
  }

  @Test
  void snapshotAndRestartKeepTheJointMembership() {
    RaftServer server = cluster.getServer(2);
    cluster.overflowLog(0);
    server.restartWithEmptyDisk();
    cluster.awaitConvergence();
    server.killProcess();
    server.startProcess();
    cluster.awaitConvergence();
    assertThat(server.findStatus().membership().stayingVoters()).isEqualTo(STAYING_IDS);
    commitOnStayingVoters(0);
  }

  @Test
  void childOfASplitInheritsTheJointMembershipAndLeavesIt() {
    int slot = 4;
    int childId = 2;
    cluster.getServer(1).proposeSplit(slot, childId);
    cluster.runForMs(3000);
    commitOnStayingVoters(slot);
    assertThat(cluster.findLeaderStatus(slot).groupId()).isEqualTo(childId);

    assertThat(cluster.findLeader(slot).getHost(childId).removeMember(childId, 1)).isTrue();
    cluster.network.healPartitions();
    cluster.waitUntil("the tombstone", () -> cluster.getServer(1).findStatus(childId) == null);
    cluster.awaitConvergence();
    assertThat(cluster.findLeaderStatus(slot).membership().getMembers()).containsExactly(2, 3, 4);
  }

  private void commitOnStayingVoters(int slot) {
    cluster.network.partitionServers(OTHER_IDS, STAYING_IDS);
    cluster.runForMs(3000);
    cluster.commitValues(slot, 1, 0);
  }
}
