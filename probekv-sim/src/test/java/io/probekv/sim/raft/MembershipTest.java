package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);

  @Test
  void deadVoterIsReplacedWithoutItsAnswer() {
    cluster.getServer(3).killProcess();
    cluster.addVoter(4);
    cluster.removeMember(3);
    leader.killProcess();
    cluster.commitValue();
    assertThat(cluster.findLeaderStatus(0).committedMembership().voters()).containsExactly(1, 2, 4);
  }

  /** MicroRaft 68. */
  @Test
  void truncatedMembershipChangeIsReverted() {
    cluster.addVoter(4);
    cluster.awaitConvergence();
    cluster.network.isolateServer(1);
    assertThat(leader.getHost().removeMember(1, 3)).isTrue();
    cluster.awaitSuccessor(leader);
    leader.killProcess();
    leader.startProcess();
    assertThat(leader.findStatus().membership().voters()).containsExactly(1, 2, 4);
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    assertThat(leader.findStatus().membership().voters()).containsExactly(1, 2, 3, 4);
  }

  /** MicroRaft counted non-voters in elections. */
  @Test
  void learnerCountsTowardNoCommitAndNoElection() {
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
    cluster.getServer(2).killProcess();
    cluster.getServer(3).killProcess();
    cluster.network.addFilter(
        sent -> {
          if (sent.message() instanceof RaftMessage.VoteRequest request) {
            cluster.network.deliverMessage(new Envelope(sent.from(), 4, request));
          }
          return true;
        });
    long term = leader.findStatus().term();
    long value = leader.proposeValue();
    cluster.runForMs(5000);
    assertThat(cluster.model.isCommitted(value)).isFalse();
    assertThat(leader.findStatus().term()).isEqualTo(term);
    assertThat(cluster.findLeader(0)).isNull();
  }

  @Test
  void unsafeChangesAreRefused() {
    cluster.getServer(3).killProcess();
    cluster.getServer(4).killProcess();
    assertThat(leader.getHost().addLearner(1, 4)).isTrue();
    assertThat(leader.getHost().addLearner(1, 5)).as("a second pending change").isFalse();
    cluster.runForMs(2000);
    assertThat(leader.getHost().promoteLearner(1, 4, 3))
        .as("a learner that has not caught up")
        .isFalse();
    assertThat(leader.getHost().removeMember(1, 2)).as("the last live follower").isFalse();
    assertThat(leader.getHost().removeMember(1, 1)).as("the leader").isFalse();
  }

  @Test
  void replicaRemovedWhileDownDeletesItsDataAndCanBeAddedAgain() {
    RaftServer removed = cluster.getServer(3);
    cluster.addVoter(4);
    cluster.runForMs(6000);
    removed.killProcess();
    cluster.removeMember(3);
    removed.startProcess();
    byte[] key = StoreKeys.encodeDataKey(0, new byte[4]);
    assertThat(removed.disk.getStore(0).get(key)).isNotNull();
    cluster.runForMs(2000);
    assertThat(removed.findStatus()).isNull();
    assertThat(removed.disk.getStore(0).get(key)).isNull();
    cluster.addVoter(3);
    cluster.awaitConvergence();
    assertThat(removed.hasRole(Role.FOLLOWER)).isTrue();
  }

  @Test
  void delayedAppendDoesNotReviveRemovedReplica() {
    List<Envelope> delayed =
        cluster.network.recordMessages(
            sent -> sent.to() == 3 && sent.message() instanceof RaftMessage.Append);
    cluster.addVoter(4);
    cluster.removeMember(3);
    cluster.runForMs(1000);
    delayed.forEach(cluster.network::deliverMessage);
    assertThat(cluster.simulator.tryRunUntil(1000, () -> cluster.getServer(3).findStatus() != null))
        .isFalse();
  }

  @Test
  void oldDisksDoNotReviveAReplacedMembership() {
    SimDisk.Image firstImage = leader.disk.copyImage();
    SimDisk.Image secondImage = cluster.getServer(2).disk.copyImage();
    List.of(4, 5, 6).forEach(cluster::addVoter);
    cluster.transferLeadership(4);
    List.of(1, 2, 3).forEach(cluster::removeMember);
    cluster.runForMs(1000);
    cluster.network.partitionServers(List.of(1, 2, 3), List.of(4, 5, 6));
    leader.restartWithImage(firstImage);
    cluster.getServer(2).restartWithImage(secondImage);
    List<Envelope> voteRequests =
        cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.VoteRequest);
    cluster.runForMs(5000);
    assertThat(leader.hasRole(Role.RECOVERING))
        .as("a copy that no member has confirmed as redundant")
        .isTrue();
    cluster.network.healPartitions();
    cluster.runForMs(2000);
    assertThat(voteRequests).isEmpty();
    assertThat(leader.findStatus()).isNull();
  }
}
