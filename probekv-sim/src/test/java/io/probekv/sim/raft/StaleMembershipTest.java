package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server returns with a membership that has a successor. */
class StaleMembershipTest {
  private final RaftCluster cluster = RaftCluster.startScenario();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void interruptedMoveToAFormerMemberKeepsItsTombstone(boolean restartsLearner) {
    RaftServer stale = cluster.getServer(2);
    stale.killProcess();
    cluster.addVoter(4);
    cluster.removeMember(2);
    List.of(5, 6).forEach(cluster::addVoter);
    cluster.transferLeadership(4);
    List.of(1, 3).forEach(cluster::removeMember);
    cluster.runForMs(1000);

    List<Envelope> chunks = new ArrayList<>();
    cluster.network.withholdMessages(
        chunks, sent -> sent.from() > 3 && sent.message() instanceof RaftMessage.SnapshotChunk);
    Runnable allowRemovals =
        cluster.network.addFilter(
            sent -> sent.from() <= 3 || !(sent.message() instanceof RaftMessage.Removed));
    for (int serverId : List.of(1, 3)) {
      cluster.changeMembership(host -> host.addLearner(1, serverId));
      cluster.waitUntil("a chunk", () -> chunks.stream().anyMatch(sent -> sent.to() == serverId));
      cluster.removeMember(serverId);
    }
    cluster.network.partitionServers(List.of(1, 2, 3), List.of(4, 5, 6));
    cluster.runForMs(1000);
    for (int serverId : restartsLearner ? List.of(1, 3) : List.<Integer>of()) {
      cluster.getServer(serverId).killProcess();
      cluster.getServer(serverId).startProcess();
    }

    stale.startProcess();
    List<Envelope> removals =
        cluster.network.recordMessages(
            sent -> sent.to() == 2 && sent.message() instanceof RaftMessage.Removed);
    cluster.runForMs(10_000);
    assertThat(stale.hasRole(Role.LEADER)).isFalse();
    assertThat(removals).map(Envelope::from).contains(1);
    cluster.commitValue();

    allowRemovals.run();
    cluster.network.healPartitions();
    stale.deliverRemoval(1, cluster.findLeaderStatus(0).committedMembership());
    cluster.waitUntil("the removal of the stale replica", () -> stale.findStatus() == null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lostQuorumOfARemovalThatTheSurvivorsMissedStopsTheGroup(int outgoingId) {
    cluster.transferLeadership(2);
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.changeMembership(host -> host.promoteLearner(1, 4, outgoingId));
    cluster.awaitConvergence();
    List<RaftServer> survivors = List.of(cluster.getServer(1), cluster.getServer(3));
    survivors.forEach(RaftServer::killProcess);
    cluster.removeMember(1);
    cluster.getServer(2).restartWithEmptyDisk();
    cluster.getServer(4).restartWithEmptyDisk();
    cluster.runForMs(100);
    survivors.forEach(RaftServer::startProcess);
    checkGroupIsStopped(List.of(2, 4));
  }

  @Test
  void tombstoneOnTheOldDiskOfAVoterDoesNotCountAsIntact() {
    RaftServer restored = cluster.getServer(3);
    cluster.addVoter(4);
    cluster.removeMember(3);
    cluster.runForMs(1000);
    SimDisk.Image imageWithTombstone = restored.disk.copyImage();
    cluster.addVoter(3);
    cluster.removeMember(4);
    cluster.awaitConvergence();
    cluster.network.isolateServer(2);
    cluster.commitValue();
    RaftServer erased = cluster.getServer(1);
    erased.restartWithEmptyDisk();
    cluster.runForMs(100);
    restored.restartWithImage(imageWithTombstone);
    erased.getHost().createReplica(1, List.of(3));
    cluster.runForMs(500);
    cluster.network.healPartitions();
    cluster.network.isolateServer(3);
    cluster.runForMs(3000);
    cluster.network.healPartitions();
    checkGroupIsStopped(List.of(1, 3));
  }

  @Test
  void tombstoneFromBeforeAnAcceptedLossRemovesNoReplicaAndRefusesNoMove() {
    cluster.changeMembership(host -> host.addLearner(1, 5));
    cluster.awaitConvergence();
    cluster.getServer(5).killProcess();
    cluster.removeMember(5);
    cluster.awaitConvergence();
    cluster.getServer(3).killProcess();
    cluster.commitValues(0, 100, 0);
    cluster.getServer(5).startProcess();
    cluster.waitUntil("the tombstone", () -> cluster.getServer(5).findStatus() == null);
    List.of(1, 2).forEach(serverId -> cluster.getServer(serverId).restartWithEmptyDisk());
    cluster.runForMs(100);
    cluster.getServer(3).startProcess();
    checkGroupIsStopped(List.of(1, 2));
    cluster.stopMessageInvariants.run();
    cluster.model.truncateSlot(0, 3);
    cluster.acceptLoss(1, cluster.getServer(3));

    cluster.addVoter(4);
    cluster.transferLeadership(4);
    cluster.addVoter(5);
    assertThat(cluster.getServer(4).hasRole(Role.LEADER)).isTrue();
    cluster.awaitConvergence();
  }

  private void checkGroupIsStopped(List<Integer> lostIds) {
    cluster.runForMs(10_000);
    assertThat(cluster.servers).noneMatch(server -> server.hasRole(Role.LEADER));
    assertThat(cluster.getServer(lostIds.get(0)).findStatus().possibleLoss())
        .contains("servers " + lostIds);
  }
}
