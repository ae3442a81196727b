package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotAndForkTest {
  private static final int CHILD_SLOT = 4;
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer lagging = cluster.getServer(3);
  private final List<Envelope> chunks =
      cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.SnapshotChunk);

  private void runUntilSnapshotIsPartlyInstalled() {
    lagging.killProcess();
    cluster.overflowLog(0);
    lagging.startProcess();
    cluster.waitUntil("the third chunk", () -> chunks.size() == 3);
    assertThat(lagging.findOwner(0)).isNull();
  }

  private void splitGroup(int slot, int childGroupId) {
    cluster.awaitLeader(slot).proposeSplit(slot, childGroupId);
    cluster.waitUntil(
        "a leader of the child",
        () ->
            cluster.findLeader(slot) != null
                && cluster.findLeaderStatus(slot).groupId() == childGroupId);
  }

  @Test
  void crashDuringInstallationExposesNoPartialState() {
    runUntilSnapshotIsPartlyInstalled();
    cluster.network.isolateServer(3);
    lagging.disk.getStore(0).flush(() -> {});
    cluster.runForMs(100);
    lagging.losePower();
    lagging.startProcess();
    assertThat(lagging.findOwner(0)).isNull();
    cluster.network.healPartitions();
    cluster.awaitConvergence();
  }

  @Test
  void leaderFailureDuringInstallationLeavesTheGroupAvailable() {
    runUntilSnapshotIsPartlyInstalled();
    cluster.getServer(1).killProcess();
    cluster.commitValue();
    assertThat(lagging.findOwner(0)).isNotNull();
  }

  @Test
  void stateMachineThatASnapshotReplacedCannotConfirmItsSuccessorsLeadership() {
    ListStateMachine replaced = lagging.getOwner(0);
    cluster.network.isolateServer(3);
    cluster.overflowLog(0);
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    cluster.transferLeadership(3);
    assertThat(lagging.getOwner(0)).isNotSameAs(replaced);

    CompletableFuture<Integer> staleRead = new CompletableFuture<>();
    replaced.getLog().confirmLeadership(() -> staleRead.complete(replaced.getLength(0)));

    // Confirmations complete in the order of their requests.
    cluster.waitUntil("a later read", lagging.readLength(0)::isDone);
    assertThat(staleRead).isNotDone();
  }

  @Test
  void balancingTransferDoesNotAbortASnapshot() {
    runUntilSnapshotIsPartlyInstalled();
    assertThat(cluster.getServer(1).getHost().transferLeadership(1, 2)).isFalse();
    cluster.awaitConvergence();
    assertThat(cluster.getServer(1).getHost().transferLeadership(1, 2)).isTrue();
  }

  @Test
  void snapshotCompletesDespiteLossAndReordering() {
    runUntilSnapshotIsPartlyInstalled();
    cluster.network.setConditions(new NetworkConditions(1000, 1000, 0.2, 0.2, 0.3, 200));
    cluster.awaitConvergence();
    assertThat(lagging.getOwner(0).getLength(0)).isEqualTo(351);
  }

  @Test
  void replayedSnapshotDoesNotRollBackTheState() {
    List<Envelope> recorded = cluster.network.recordMessages(sent -> sent.to() == 3);
    runUntilSnapshotIsPartlyInstalled();
    cluster.commitValues(0, 10, 0);
    cluster.awaitConvergence();
    cluster.network.isolateServer(3);
    recorded.forEach(cluster.network::deliverMessage);
    cluster.runForMs(200);
    assertThat(lagging.getOwner(0).getLength(0)).isEqualTo(361);
  }

  @Test
  void childStartsUnderTheParentsLeaderWithoutCopyingData() {
    cluster.commitValues(CHILD_SLOT, 10, 0);
    splitGroup(CHILD_SLOT, 2);
    cluster.awaitConvergence();
    assertThat(cluster.findLeader(CHILD_SLOT).id).isEqualTo(1);
    assertThat(chunks).isEmpty();
  }

  @Test
  void childRefusesSnapshotWhileLaggingParentOwnsItsRange() {
    Runnable stopWithholding =
        cluster.network.withholdMessages(
            new ArrayList<>(), sent -> sent.to() == 3 && sent.message().getRoutingKey() == 1);
    splitGroup(CHILD_SLOT, 2);
    cluster.commitValues(CHILD_SLOT, 10, 0);
    cluster.runForMs(3000);
    assertThat(lagging.findStatus(2).role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
    assertThat(lagging.getOwner(CHILD_SLOT).groupId).isEqualTo(1);
    stopWithholding.run();
    cluster.awaitConvergence();
    assertThat(chunks).isEmpty();
  }

  @Test
  void replicaThatMissedTwoSplitsGetsASnapshotOfEachGroup() {
    lagging.killProcess();
    splitGroup(CHILD_SLOT, 2);
    splitGroup(CHILD_SLOT + 1, 3);
    cluster.overflowLog(CHILD_SLOT);
    lagging.startProcess();
    cluster.awaitConvergence();
    assertThat(chunks).extracting(sent -> sent.message().getRoutingKey()).contains(1, 2, 3);
  }

  @Test
  void childForkedAgainFromAnOldDiskMustRecover() {
    SimDisk.Image image = lagging.disk.copyImage();
    splitGroup(CHILD_SLOT, 2);
    cluster.commitValues(CHILD_SLOT, 10, 0);
    cluster.network.withholdMessages(
        new ArrayList<>(), sent -> sent.to() == 3 && sent.message().getRoutingKey() == 2);
    cluster.runForMs(10);
    lagging.restartWithImage(image);
    cluster.runForMs(3000);
    assertThat(lagging.hasRole(ReplicaStatus.Role.FOLLOWER)).isTrue();
    assertThat(lagging.findStatus(2).role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
  }
}
