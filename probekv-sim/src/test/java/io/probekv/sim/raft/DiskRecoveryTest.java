package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskRecoveryTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);
  private final RaftServer restarted = cluster.getServer(2);
  private final RaftServer other = cluster.getServer(3);

  /** NuRaft 185. The storage layer turns a damaged disk into an empty one. */
  @Test
  void replicaWithEmptyDiskCannotElectTheLaggingReplica() {
    checkLaggingReplicaIsNotElected(restarted::restartWithEmptyDisk);
  }

  @Test
  void replicaWithOldDiskCannotElectTheLaggingReplica() {
    SimDisk.Image image = restarted.disk.copyImage();
    checkLaggingReplicaIsNotElected(() -> restarted.restartWithImage(image));
  }

  @Test
  void secondRestartDoesNotMakeAnOldDiskCurrent() {
    SimDisk.Image image = restarted.disk.copyImage();
    checkLaggingReplicaIsNotElected(
        () -> {
          restarted.restartWithImage(image);
          cluster.runForMs(2000);
          restarted.killProcess();
          restarted.startProcess();
        });
  }

  private void checkLaggingReplicaIsNotElected(Runnable loseDisk) {
    cluster.network.isolateServer(3);
    cluster.commitValue();
    leader.killProcess();
    loseDisk.run();
    cluster.network.healPartitions();
    assertThat(
            cluster.simulator.tryRunUntil(
                10_000, () -> other.hasRole(Role.LEADER) || restarted.hasRole(Role.FOLLOWER)))
        .isFalse();
    assertThat(restarted.findStatus().waitReason()).contains("servers [1] have not answered");
    leader.startProcess();
    checkAllHoldValueCount(2);
  }

  private void checkAllHoldValueCount(int expectedCount) {
    cluster.awaitConvergence();
    assertThat(List.of(leader, restarted, other))
        .allMatch(server -> server.getOwner(0).getLength(0) == expectedCount);
  }

  /** braft 292. */
  @Test
  void wipedFollowerOfIdleGroupIsRepairedWithoutAWrite() {
    long lastIndex = leader.findStatus().lastIndex();
    restarted.restartWithEmptyDisk();
    checkAllHoldValueCount(1);
    assertThat(leader.findStatus().lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void emptyDisksNeverBootstrapAnExistingGroup() {
    for (RaftServer server : List.of(leader, restarted, other)) {
      server.restartWithEmptyDisk();
      server.getHost().createReplica(1, List.of(1, 2, 3));
    }
    cluster.runForMs(10_000);
    assertThat(List.of(leader, restarted, other))
        .allMatch(server -> server.hasRole(Role.RECOVERING));
  }

  @Test
  void membersRecoverFromEachOtherAfterPowerLossEverywhere() {
    cluster.network.isolateServer(3);
    cluster.commitValues(0, 10, 0);
    cluster.network.healPartitions();
    cluster.servers.forEach(RaftServer::losePower);
    cluster.servers.forEach(RaftServer::startProcess);
    checkAllHoldValueCount(11);
  }

  @Test
  void recoveryEndsWhenTheBestReportedLogIsLost() {
    cluster.network.isolateServer(1);
    SimDisk.Image image = leader.disk.copyImage();
    Runnable allowAppends =
        cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.Append));
    long lost = leader.proposeValue();
    restarted.losePower();
    other.losePower();
    cluster.runForMs(2000);
    cluster.network.healPartitions();
    restarted.startProcess();
    other.startProcess();
    cluster.waitUntil(
        "a target", () -> restarted.findStatus().waitReason().contains("catching up"));
    leader.losePower();
    allowAppends.run();
    leader.restartWithImage(image);
    checkAllHoldValueCount(1);
    assertThat(cluster.model.isCommitted(lost)).isFalse();
  }

  @Test
  void acknowledgementFromALostDiskCommitsNothing() {
    SimDisk.Image image = restarted.disk.copyImage();
    List<Envelope> oldReplies = new ArrayList<>();
    cluster.network.isolateServer(3);
    Runnable stopWithholding =
        cluster.network.withholdMessages(oldReplies, sent -> sent.from() == 2);
    long value = leader.proposeValue();
    cluster.runForMs(20);
    stopWithholding.run();
    cluster.network.blockLink(1, 2);
    restarted.restartWithImage(image);
    cluster.runForMs(20);
    oldReplies.forEach(cluster.network::deliverMessage);
    cluster.runForMs(500);
    assertThat(cluster.model.isCommitted(value)).isFalse();
  }

  @Test
  void recoveringReplicaCountsTowardNoCommitAndNoRead() {
    other.killProcess();
    restarted.losePower();
    restarted.startProcess();
    cluster.runForMs(50);
    long value = leader.proposeValue();
    CompletableFuture<Integer> read = leader.readLength(0);
    cluster.runForMs(3000);
    assertThat(restarted.findStatus().lastIndex()).isEqualTo(leader.findStatus().lastIndex());
    assertThat(cluster.model.isCommitted(value)).isFalse();
    assertThat(read).isNotDone();
    assertThat(leader.hasRole(Role.LEADER)).isFalse();
  }

  @Test
  void voteFromALostDiskElectsNobody() {
    List<Envelope> oldVotes = new ArrayList<>();
    cluster.network.withholdMessages(
        oldVotes, sent -> sent.message() instanceof RaftMessage.VoteReply);
    assertThat(leader.getHost().transferLeadership(1, 3)).isTrue();
    cluster.runForMs(20);
    Envelope vote = oldVotes.stream().filter(sent -> sent.from() == 2).findFirst().orElseThrow();
    restarted.restartWithEmptyDisk();
    cluster.runForMs(100);
    cluster.network.deliverMessage(vote);
    cluster.runForMs(20);
    assertThat(other.hasRole(Role.CANDIDATE)).isTrue();
  }

  @Test
  void recoveredReplicaHasNoVoteLeftInTheAdoptedTerm() {
    restarted.restartWithEmptyDisk();
    cluster.awaitConvergence();
    ReplicaStatus status = restarted.findStatus();
    List<Envelope> replies =
        cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.VoteReply);
    cluster.network.deliverMessage(
        new Envelope(
            3,
            2,
            new RaftMessage.VoteRequest(
                1,
                other.getInitialIncarnation(),
                status.term(),
                7,
                false,
                new LogPosition(status.term(), status.lastIndex()),
                1)));
    cluster.runForMs(50);
    assertThat(replies)
        .map(sent -> (RaftMessage.VoteReply) sent.message())
        .extracting("term", "electionId", "isGranted")
        .containsExactly(tuple(status.term(), 7L, false));
  }

  @Test
  void repliesToAnEarlierRecoveryAreIgnored() {
    List<Envelope> oldReplies =
        cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.RecoveryReply);
    SimDisk.Image image = restarted.disk.copyImage();
    restarted.losePower();
    restarted.startProcess();
    cluster.runForMs(1000);
    assertThat(oldReplies).isNotEmpty();
    checkLaggingReplicaIsNotElected(
        () -> {
          restarted.restartWithImage(image);
          oldReplies.forEach(cluster.network::deliverMessage);
        });
  }

  @Test
  void killedProcessRejoinsWhileAnotherMemberIsDown() {
    leader.killProcess();
    restarted.killProcess();
    restarted.startProcess();
    assertThat(restarted.hasRole(Role.FOLLOWER)).isTrue();
    cluster.commitValue();
  }

  @Test
  void powerLossWhileAnotherMemberIsDownWaitsForTheOperator() {
    leader.killProcess();
    restarted.losePower();
    restarted.startProcess();
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(restarted.trustDisk().groupIds()).containsExactly(1);
    cluster.commitValue();
  }
}
