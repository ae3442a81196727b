package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 3 is a voter of a child whose split its disk has not applied. */
class MissedForkTest {
  private static final int CHILD_SLOT = 4;
  private static final int CHILD_ID = 2;

  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer first = cluster.getServer(1);
  private final RaftServer second = cluster.getServer(2);
  private final RaftServer lagging = cluster.getServer(3);

  @Test
  void restartedProcessRestoresTheQuorumOfAChildAndAGrandchild() {
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    splitGroup(CHILD_SLOT + 1, CHILD_ID + 1);
    cluster.overflowLog(0);
    first.killProcess();
    lagging.startProcess();
    cluster.runForMs(3000);
    cluster.commitValues(CHILD_SLOT, 1, 0);
    cluster.commitValues(CHILD_SLOT + 1, 1, 0);
  }

  @Test
  void restartedProcessRestoresTheQuorumOfAGrandchildWithoutAReplicaOfTheChild() {
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    splitGroup(CHILD_SLOT + 1, CHILD_ID + 1);
    moveChild(3, 4);
    cluster.overflowLog(0);
    first.killProcess();

    lagging.startProcess();
    cluster.runForMs(3000);

    cluster.commitValues(CHILD_SLOT + 1, 1, 0);
  }

  @Test
  void repeatedForkOfTheChildDoesNotResumeTheGrandchild() {
    int grandchildId = CHILD_ID + 1;
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    splitGroup(CHILD_SLOT + 1, grandchildId);
    moveReplica(CHILD_SLOT + 1, grandchildId, 3, 4);
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    cluster.runForMs(100);
    lagging.startProcess();
    cluster.runForMs(5000);
    cluster.stopMessageInvariants.run();
    cluster.acceptLoss(1, lagging);
    cluster.runForMs(5000);

    cluster.awaitLeader(0).proposeSplit(CHILD_SLOT, CHILD_ID);
    cluster.runForMs(5000);

    assertThat(List.of(first, second))
        .allMatch(server -> server.findStatus(grandchildId).possibleLoss() != null);
  }

  @Test
  void repeatedForkProvesNothingAboutAGrandchildOfTheSameLossEpoch() {
    int grandchildId = CHILD_ID + 1;
    cluster.stopMessageInvariants.run();
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    moveChild(3, 4);
    second.restartWithEmptyDisk();
    cluster.getServer(4).restartWithEmptyDisk();
    cluster.runForMs(5000);
    cluster.acceptLoss(CHILD_ID, first);
    cluster.runForMs(5000);
    // The first server then forks before any message arrives, so no incarnation reveals its loss.
    cluster.waitUntil(
        "a transfer",
        () ->
            first.leadsSlot(CHILD_SLOT)
                || cluster
                    .awaitLeader(CHILD_SLOT)
                    .getHost(CHILD_ID)
                    .transferLeadership(CHILD_ID, 1));
    cluster.runForMs(1000);
    splitGroup(CHILD_SLOT + 1, grandchildId);
    moveReplica(CHILD_SLOT + 1, grandchildId, 4, 5);
    List.of(first, second, cluster.getServer(4)).forEach(RaftServer::restartWithEmptyDisk);
    cluster.runForMs(100);
    lagging.startProcess();
    cluster.runForMs(5000);
    cluster.acceptLoss(1, lagging);
    cluster.runForMs(5000);

    cluster.awaitLeader(0).proposeSplit(CHILD_SLOT, CHILD_ID);
    cluster.runForMs(5000);

    assertThat(List.of(first, second))
        .allMatch(server -> server.findStatus(grandchildId).possibleLoss() != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateForkBringsNoLaterIncarnationOfTheParentIntoTheChild(boolean isMemberAtSplit) {
    RaftServer replaced = cluster.getServer(4);
    if (isMemberAtSplit) {
      cluster.changeMembership(host -> host.addLearner(1, 4));
      cluster.awaitConvergence();
    }
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    if (isMemberAtSplit) {
      cluster.changeMembership(CHILD_SLOT, host -> host.removeMember(CHILD_ID, 4));
    } else {
      cluster.changeMembership(host -> host.addLearner(1, 4));
    }
    for (int index = 0; index < 3; index++) {
      cluster.runForMs(2000);
      replaced.losePower();
      replaced.startProcess();
    }
    cluster.runForMs(2000);
    cluster.removeMember(4);
    replaced.restartWithEmptyDisk();
    cluster.changeMembership(CHILD_SLOT, host -> host.addLearner(CHILD_ID, 4));
    cluster.changeMembership(CHILD_SLOT, host -> host.promoteLearner(CHILD_ID, 4, 0));
    Runnable deliverToChild =
        cluster.network.addFilter(
            sent -> sent.to() != 3 || sent.message().getRoutingKey() != CHILD_ID);

    lagging.startProcess();
    cluster.runForMs(2000);
    deliverToChild.run();
    cluster.runForMs(2000);
    cluster.waitUntil(
        "a transfer",
        () -> cluster.awaitLeader(CHILD_SLOT).getHost(CHILD_ID).transferLeadership(CHILD_ID, 3));
    cluster.runForMs(3000);

    assertThat(replaced.replacementCount).isZero();
    cluster.awaitConvergence();
  }

  @Test
  void tombstoneOfTheParentProvesTheMissedForkAfterARestart() {
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    cluster.addVoter(4);
    cluster.removeMember(3);
    first.killProcess();
    Runnable deliverToChild =
        cluster.network.addFilter(sent -> sent.message().getRoutingKey() != CHILD_ID);
    lagging.startProcess();
    cluster.runForMs(3000);
    assertThat(lagging.findStatus()).isNull();
    lagging.killProcess();
    lagging.startProcess();
    deliverToChild.run();
    cluster.commitValues(CHILD_SLOT, 1, 0);
  }

  @Test
  void missedForkIsNoSecondLostDiskAfterTheOnlyCopyHasRestarted() {
    lagging.killProcess();
    splitGroup(CHILD_SLOT, CHILD_ID);
    moveChild(1, 4);
    cluster.overflowLog(0);
    second.restartWithEmptyDisk();
    cluster.getServer(4).killProcess();
    cluster.getServer(4).startProcess();
    lagging.startProcess();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void diskThatMayHaveLostTheChildWaitsForEveryMember(boolean isDiskEmpty) {
    SimDisk.Image image = lagging.disk.copyImage();
    splitGroup(CHILD_SLOT, CHILD_ID);
    cluster.overflowLog(0);
    Runnable deliverToSecond = cluster.network.addFilter(sent -> sent.to() != 2);
    cluster.commitValues(CHILD_SLOT, 1, 0);
    cluster.network.addFilter(
        sent -> sent.from() != 1 || sent.message().getRoutingKey() != CHILD_ID);
    deliverToSecond.run();
    lagging.losePower();
    if (isDiskEmpty) {
      lagging.restartWithEmptyDisk();
    } else {
      lagging.restartWithImage(image);
    }
    cluster.runForMs(10_000);
    assertThat(lagging.hasRole(Role.FOLLOWER)).isTrue();
    assertThat(lagging.findStatus(CHILD_ID).role()).isEqualTo(Role.RECOVERING);
  }

  @Test
  void lossAcceptedForTheParentDoesNotResumeTheChild() {
    lagging.killProcess();
    cluster.commitValues(0, 20, 0);
    splitGroup(CHILD_SLOT, CHILD_ID);
    moveChild(3, 4);
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    cluster.runForMs(100);
    lagging.startProcess();
    cluster.runForMs(5000);
    cluster.stopMessageInvariants.run();
    cluster.acceptLoss(1, lagging);
    cluster.runForMs(5000);
    assertThat(List.of(first, second))
        .allMatch(server -> server.findStatus(CHILD_ID).possibleLoss() != null);
  }

  @Test
  void tombstoneFromBeforeAnAcceptedLossDoesNotDeleteTheRepeatedFork() {
    lagging.getHost(CHILD_ID).createReplica(CHILD_ID, List.of());
    lagging.deliverRemoval(CHILD_ID, new Membership(9, List.of(4, 5, 6), List.of()));
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    cluster.runForMs(3000);
    cluster.acceptLoss(1, lagging);
    cluster.awaitConvergence();
    cluster.network.addFilter(sent -> sent.to() != 3 || sent.message().getRoutingKey() != CHILD_ID);
    splitGroup(CHILD_SLOT, CHILD_ID);
    assertThat(lagging.getOwner(CHILD_SLOT).groupId).isEqualTo(CHILD_ID);
  }

  private void splitGroup(int slot, int childId) {
    cluster.awaitLeader(slot).proposeSplit(slot, childId);
    cluster.runForMs(2000);
    cluster.commitValues(slot, 1, 0);
  }

  private void moveChild(int outgoingId, int incomingId) {
    moveReplica(CHILD_SLOT, CHILD_ID, outgoingId, incomingId);
  }

  private void moveReplica(int slot, int groupId, int outgoingId, int incomingId) {
    cluster.changeMembership(slot, host -> host.addLearner(groupId, incomingId));
    cluster.changeMembership(slot, host -> host.promoteLearner(groupId, incomingId, outgoingId));
    cluster.waitUntil("a transfer", () -> first.getHost(groupId).transferLeadership(groupId, 2));
    cluster.runForMs(1000);
    cluster.changeMembership(slot, host -> host.removeMember(groupId, outgoingId));
    cluster.runForMs(1000);
  }
}
