package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of one or two voters, which only a standalone server and earlier releases create. */
class SmallGroupTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void smallGroupGainsNoMember(int voterCount) {
    RaftCluster cluster = startCluster(3, voterCount);
    RaftServer leader = cluster.awaitLeader(0);

    assertThat(cluster.simulator.tryRunUntil(5000, () -> leader.getHost().addLearner(1, 3)))
        .isFalse();
    cluster.commitValue();
  }

  @Test
  void groupOfThreeVotersLosesNone() {
    RaftCluster cluster = startCluster(3, 3);
    RaftServer leader = cluster.awaitLeader(0);
    int followerId = leader.id % 3 + 1;

    assertThat(
            cluster.simulator.tryRunUntil(5000, () -> leader.getHost().removeMember(1, followerId)))
        .isFalse();
  }

  @Test
  void standaloneVoterResumesAfterAReboot() {
    RaftCluster cluster = startCluster(1, 1);
    cluster.getServer(1).losePower();
    cluster.getServer(1).startProcess();

    cluster.commitValue();
    assertThat(cluster.getServer(1).getOwner(0).getLength(0)).isEqualTo(2);
  }

  /** Servers that it has never heard of may have replaced it, so the replies prove nothing. */
  @Test
  void soleVoterWithPeersWaitsForTrustDiskAfterAReboot() {
    RaftCluster cluster = startCluster(3, 1);
    RaftServer voter = cluster.getServer(1);
    voter.losePower();
    voter.startProcess();
    cluster.runForMs(60_000);
    assertThat(voter.hasRole(Role.RECOVERING)).isTrue();
    assertThat(voter.findStatus().waitReason()).contains("probekv trust-disk");

    voter.getHost().trustDisk(reply -> assertThat(reply.groupIds()).containsExactly(1));

    cluster.commitValue();
    assertThat(voter.getOwner(0).getLength(0)).isEqualTo(2);
  }

  @Test
  void soleVoterWithPeersResumesAfterARestartWithProof() {
    RaftCluster cluster = startCluster(3, 1);
    cluster.getServer(1).killProcess();
    cluster.getServer(1).startProcess();

    cluster.commitValue();
    assertThat(cluster.getServer(1).getOwner(0).getLength(0)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void provablyOldDiskOfASoleVoterIsALossOnlyWithoutPeers(int serverCount) {
    RaftCluster cluster = startCluster(serverCount, 1);
    RaftServer voter = cluster.getServer(1);
    SimDisk.Image image = voter.disk.copyImage();
    cluster.commitValue();
    voter.killProcess();
    voter.disk.restoreImage(image);
    voter.startProcess();
    cluster.runForMs(10_000);

    assertThat(voter.hasRole(Role.RECOVERING)).isTrue();
    assertThat(voter.findStatus().possibleLoss() != null).isEqualTo(serverCount == 1);
    assertThat(voter.findStatus().waitReason())
        .contains(serverCount == 1 ? "accept-loss" : "restore a backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoVotersResumeWithOneOldDisk(boolean isLeaderRestored) {
    RaftCluster cluster = startCluster(2, 2);
    RaftServer restored = chooseVoter(cluster, isLeaderRestored);
    SimDisk.Image image = restored.disk.copyImage();
    cluster.commitValue();
    cluster.servers.forEach(RaftServer::losePower);
    restored.restartWithImage(image);
    cluster.runForMs(10_000);
    assertThat(restored.hasRole(Role.RECOVERING)).isTrue();

    cluster.getServer(3 - restored.id).startProcess();

    cluster.commitValue();
    cluster.awaitConvergence();
    assertThat(restored.getOwner(0).getLength(0)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoVotersResumeWithOneEmptyDisk(boolean isLeaderLost) {
    RaftCluster cluster = startCluster(2, 2);
    RaftServer erased = chooseVoter(cluster, isLeaderLost);
    erased.restartWithEmptyDisk();
    cluster.network.partitionServers(List.of(1), List.of(2));
    cluster.runForMs(3000);
    cluster.network.healPartitions();

    cluster.commitValue();
    cluster.awaitConvergence();
    assertThat(erased.getOwner(0).getLength(0)).isEqualTo(2);
  }

  private static RaftServer chooseVoter(RaftCluster cluster, boolean isLeader) {
    int leaderId = cluster.awaitLeader(0).id;
    return cluster.getServer(isLeader ? leaderId : 3 - leaderId);
  }

  /** Returns a cluster that has committed one value. */
  private static RaftCluster startCluster(int serverCount, int voterCount) {
    RaftCluster cluster =
        new RaftCluster(
            new Simulator(1),
            serverCount,
            64 << 10,
            IntStream.rangeClosed(1, voterCount).boxed().toList());
    cluster.commitValue();
    cluster.awaitConvergence();
    return cluster;
  }
}
