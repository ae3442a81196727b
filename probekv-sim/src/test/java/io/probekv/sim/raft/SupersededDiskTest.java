package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 2 has had two disks. The evidence must identify the older one, and only that one. */
class SupersededDiskTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer first = cluster.getServer(1);
  private final RaftServer second = cluster.getServer(2);
  private final RaftServer third = cluster.getServer(3);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void memberThatMissedATrustedRecoveryLearnsItsIncarnation(int leaderId) {
    third.killProcess();
    second.killProcess();
    cluster.network.addFilter(
        sent ->
            !(sent.message() instanceof RaftMessage.VoteRequest)
                || sent.from() == leaderId
                || !first.isActive());
    cluster.runForMs(2000);
    RaftServer moved = second.startDuplicate(second.disk.copyImage());
    cluster.runForMs(2000);
    assertThat(moved.trustDisk().groupIds()).containsExactly(1);
    cluster.runForMs(2000);
    cluster.retireServer(moved, second);
    third.startProcess();
    cluster.commitValue();
    assertThat(cluster.findLeader(0).id).isEqualTo(leaderId);

    first.killProcess();
    second.startProcess();
    cluster.waitUntil("the exit of the superseded process", () -> second.replacementCount == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void trustDiskIsRefusedForASupersededDiskAfterAnyNumberOfStarts(int rebootCount) {
    SimDisk.Image image = second.disk.copyImage();
    second.restartWithEmptyDisk();
    cluster.awaitConvergence();
    third.killProcess();
    cluster.commitValue();
    first.killProcess();
    second.losePower();
    second.restartWithImage(image);
    rebootSecond(rebootCount);
    third.startProcess();
    cluster.runForMs(2000);
    assertThat(second.trustDisk().refusedGroupIds()).containsExactly(1);
  }

  @Test
  void unfinishedClaimsOfTheSameDiskDoNotSupersedeIt() {
    rebootSecond(1);
    cluster.awaitConvergence();
    first.killProcess();
    rebootSecond(2);
    third.killProcess();
    rebootSecond(20);
    third.startProcess();
    cluster.runForMs(2000);
    assertThat(second.trustDisk().groupIds()).containsExactly(1);
    cluster.commitValue();
  }

  @Test
  void diskThatWasTrustedWithoutAnyAnswerIsNotReplacedByItsEarlierIncarnation() {
    rebootSecond(1);
    cluster.awaitConvergence();
    cluster.network.isolateServer(2);
    rebootSecond(1);
    assertThat(second.trustDisk().groupIds()).containsExactly(1);
    cluster.waitUntil("the recovery", () -> !second.hasRole(Role.RECOVERING));
    cluster.network.healPartitions();
    first.killProcess();
    cluster.commitValue();
    assertThat(second.replacementCount).isZero();
  }

  @Test
  void trustedDiskExitsAtTheClaimOfADeadProcessThatASilentMemberHas() {
    SimDisk.Image image = second.disk.copyImage();
    cluster.network.partitionServers(List.of(2), List.of(1));
    second.restartWithEmptyDisk();
    second.getHost().createReplica(1, List.of(3));
    cluster.runForMs(500);
    third.killProcess();
    second.losePower();
    second.restartWithImage(image);
    cluster.network.healPartitions();
    cluster.runForMs(2000);
    assertThat(second.trustDisk().groupIds()).containsExactly(1);
    cluster.commitValue();

    third.startProcess();
    first.killProcess();

    // The other process could have finished with trust-disk too, and committed with server 3.
    cluster.waitUntil("the exit of the trusted process", () -> second.replacementCount == 1);
    first.startProcess();
    second.startProcess();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @Test
  void lateClaimOfADeadProcessDoesNotReplaceItsSuccessor() {
    SimDisk.Image image = second.disk.copyImage();
    List<Envelope> claims = new ArrayList<>();
    Runnable stopWithholding = cluster.network.withholdMessages(claims, sent -> sent.from() == 2);
    rebootSecond(3);
    second.losePower();
    stopWithholding.run();
    second.restartWithImage(image);
    cluster.awaitConvergence();

    assertThat(claims).isNotEmpty();
    claims.forEach(cluster.network::deliverMessage);
    cluster.runForMs(1000);
    assertThat(second.replacementCount).isZero();
    first.killProcess();
    cluster.commitValue();
  }

  @Test
  void onlyTheRecordOfAMemberReplacesAProcess() {
    cluster.addVoter(4);
    cluster.removeMember(3);
    cluster.awaitConvergence();
    RaftMessage refusal = new RaftMessage.Fenced(1, new Incarnation(2, 100, 12_345));

    cluster.network.deliverMessage(new Envelope(3, 2, refusal));
    cluster.runForMs(1000);
    assertThat(second.replacementCount).isZero();

    cluster.network.deliverMessage(new Envelope(4, 2, refusal));
    cluster.waitUntil("the exit of the replaced process", () -> second.replacementCount == 1);
  }

  @Test
  void startThatEndsBeforeItsFirstSyncKeepsTheEvidenceOfAnOldDisk() {
    SimDisk.Image image = second.disk.copyImage();
    third.killProcess();
    cluster.commitValue();
    first.killProcess();
    second.restartWithImage(image);
    for (int startIndex = 0; startIndex < 5; startIndex++) {
      second.killProcess();
      second.startProcess();
    }
    cluster.runForMs(2000);
    assertThat(second.trustDisk().refusedGroupIds()).containsExactly(1);
  }

  @Test
  void repairedDiskIsProvenCurrentAfterAProcessRestart() {
    SimDisk.Image image = second.disk.copyImage();
    cluster.commitValues(0, 3, 0);
    second.restartWithImage(image);
    cluster.runForMs(2000);
    second.killProcess();
    second.startProcess();
    assertThat(second.hasRole(Role.FOLLOWER)).isTrue();
  }

  private void rebootSecond(int count) {
    for (int i = 0; i < count; i++) {
      cluster.runForMs(100);
      second.losePower();
      second.startProcess();
    }
    cluster.runForMs(100);
  }
}
