package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a group's three disks are lost. */
class QuorumLossTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer first = cluster.getServer(1);
  private final RaftServer second = cluster.getServer(2);
  private final RaftServer survivor = cluster.getServer(3);

  /** Camunda 30290. */
  @Test
  void twoEmptyDisksRecoverFromTheThirdInsteadOfOverwritingIt() {
    cluster.commitValues(0, 300, 2000);
    cluster.awaitConvergence();
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    checkGroupStopsUntilLossIsAccepted(301);
  }

  @Test
  void twoEmptyDisksStopTheGroupAcrossRestarts() {
    commitWithoutSurvivor();
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    cluster.network.healPartitions();
    cluster.runForMs(2000);
    cluster.servers.forEach(RaftServer::losePower);
    cluster.servers.forEach(RaftServer::startProcess);
    checkGroupStopsUntilLossIsAccepted(1);
  }

  @Test
  void twoOldDisksStopTheGroup() {
    SimDisk.Image firstImage = first.disk.copyImage();
    SimDisk.Image secondImage = second.disk.copyImage();
    commitWithoutSurvivor();
    first.restartWithImage(firstImage);
    second.restartWithImage(secondImage);
    cluster.network.healPartitions();
    checkGroupStopsUntilLossIsAccepted(1);
  }

  @Test
  void survivorThatNeverHeardALeaderDoesNotMakeTheGroupLookNew() {
    RaftCluster newCluster = new RaftCluster(new Simulator(1), 3, 64 << 10);
    newCluster.network.isolateServer(3);
    newCluster.commitValue();
    newCluster.getServer(1).restartWithEmptyDisk();
    newCluster.getServer(2).restartWithEmptyDisk();
    newCluster.runForMs(20_000);
    newCluster.network.healPartitions();
    newCluster.runForMs(5000);
    assertThat(newCluster.findLeader(0)).isNull();
    assertThat(newCluster.getServer(1).findStatus().possibleLoss()).contains("after entry 1 ");
  }

  @Test
  void oneEmptyDiskAndAPowerLossNeedNoOperator() {
    commitWithoutSurvivor();
    cluster.servers.forEach(RaftServer::losePower);
    first.disk.wipe();
    cluster.network.healPartitions();
    cluster.servers.forEach(RaftServer::startProcess);
    cluster.awaitConvergence();
    assertThat(first.getOwner(0).getLength(0)).isEqualTo(11);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recordsOfAServerThatMissedTheAcceptanceReplaceNoProcess(int rebootCount) {
    survivor.killProcess();
    // No value commits, because server 4 would apply it again after the loss.
    cluster.waitUntil("the learner", () -> first.getHost().addLearner(1, 4));
    cluster.waitUntil("the promotion", () -> first.getHost().promoteLearner(1, 4, 3));
    cluster.waitUntil("the removal", () -> first.getHost().removeMember(1, 3));
    cluster.runForMs(1000);
    for (int i = 0; i < 2 * rebootCount; i++) {
      cluster.getServer(1 + i % 2).losePower();
      cluster.getServer(1 + i % 2).startProcess();
      cluster.runForMs(2000);
    }
    RaftServer absent = cluster.getServer(4);
    List.of(absent, first, second).forEach(RaftServer::killProcess);
    cluster.runForMs(1000);
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    survivor.startProcess();
    checkGroupStopsUntilLossIsAccepted(1);

    absent.startProcess();
    cluster.runForMs(5000);

    assertThat(cluster.servers).allMatch(server -> server.replacementCount == 0);
    assertThat(cluster.findLeader(0)).isIn(first, second, survivor);
  }

  @Test
  void lostDiskThatReturnsAfterTheAcceptanceChangesNothing() {
    commitWithoutSurvivor();
    cluster.runForMs(50);
    SimDisk.Image lostImage = second.disk.copyImage();
    first.restartWithEmptyDisk();
    second.restartWithEmptyDisk();
    cluster.network.healPartitions();
    checkGroupStopsUntilLossIsAccepted(1);
    second.restartWithImage(lostImage);
    cluster.commitValues(0, 3, 0);
    cluster.awaitConvergence();
    assertThat(second.getOwner(0).getLength(0)).isEqualTo(5);
  }

  @Test
  void trustDiskAndAcceptanceAreRefusedForAnEmptyDiskWhileAMemberIsSilent() {
    commitWithoutSurvivor();
    first.killProcess();
    second.restartWithEmptyDisk();
    checkTrustDiskIsRefused();
    assertThat(second.findStatus().possibleLoss()).isNull();
  }

  @Test
  void trustDiskIsRefusedForADiskThatIsBehindItsSyncCounter() {
    SimDisk.Image image = second.disk.copyImage();
    commitWithoutSurvivor();
    first.killProcess();
    second.restartWithImage(image);
    checkTrustDiskIsRefused();
  }

  @Test
  void trustDiskIsRefusedForADiskOfAnEarlierIncarnation() {
    SimDisk.Image image = second.disk.copyImage();
    second.losePower();
    second.startProcess();
    cluster.awaitConvergence();
    commitWithoutSurvivor();
    first.killProcess();
    second.losePower();
    second.restartWithImage(image);
    checkTrustDiskIsRefused();
  }

  private void commitWithoutSurvivor() {
    cluster.network.isolateServer(3);
    cluster.commitValues(0, 10, 0);
  }

  private void checkTrustDiskIsRefused() {
    cluster.network.healPartitions();
    cluster.runForMs(2000);
    assertThat(second.trustDisk().refusedGroupIds()).containsExactly(1);
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();
  }

  private void checkGroupStopsUntilLossIsAccepted(int survivingValueCount) {
    cluster.runForMs(10_000);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(List.of(first, second)).allMatch(server -> server.hasRole(Role.RECOVERING));
    assertThat(first.findStatus().possibleLoss())
        .contains("servers [1, 2]", "after entry " + survivor.findStatus().lastIndex() + " ");
    assertThat(first.trustDisk().refusedGroupIds()).containsExactly(1);

    cluster.stopMessageInvariants.run();
    cluster.model.truncateSlot(0, survivingValueCount);
    cluster.acceptLoss(1, survivor);
    cluster.commitValue();
    cluster.awaitConvergence();
    assertThat(List.of(first, second, survivor))
        .allMatch(server -> server.getOwner(0).getLength(0) == survivingValueCount + 1);
  }
}
