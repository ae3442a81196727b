package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.Simulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reboot destroys a synced frame, which only the saved sequence number can reveal. */
class LostLogTailTest {
  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "3, 2", "3, 3", "3, 4"})
  void sequenceIsSavedBeforeTheCommit(int voterCount, int clusterVersion) {
    RaftCluster cluster = startCluster(voterCount, clusterVersion);
    RaftServer leader = cluster.awaitLeader(0);
    commitOnLeaderAndOneFollower(cluster);

    leader.losePower();
    leader.disk.zeroLastFrame();
    leader.startProcess();

    assertThat(leader.disk.getLogStore(0).hasLostWrites()).isTrue();
  }

  @Test
  void commitSurvivesALostFrameOnOneOfItsTwoDisks() {
    RaftCluster cluster = startCluster(3, 3);
    commitOnLeaderAndOneFollower(cluster);

    cluster.servers.forEach(RaftServer::losePower);
    cluster.getServer(1).disk.zeroLastFrame();
    cluster.getServer(1).startProcess();
    cluster.getServer(3).startProcess();
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();

    cluster.getServer(2).startProcess();
    cluster.commitValue();
    cluster.awaitConvergence();
    assertThat(cluster.getServer(1).getOwner(0).getLength(0)).isEqualTo(3);
  }

  @Test
  void lostFrameBesideALostDiskStopsTheGroup() {
    RaftCluster cluster = startCluster(3, 4);
    commitOnLeaderAndOneFollower(cluster);

    cluster.servers.forEach(RaftServer::losePower);
    cluster.getServer(1).disk.zeroLastFrame();
    cluster.getServer(2).disk.wipe();
    cluster.servers.forEach(RaftServer::startProcess);
    cluster.runForMs(5000);

    assertThat(cluster.findLeader(0)).isNull();
    assertThat(cluster.getServer(1).findStatus().possibleLoss()).contains("[1, 2]");
  }

  private static void commitOnLeaderAndOneFollower(RaftCluster cluster) {
    if (cluster.servers.size() == 3) {
      cluster.getServer(3).killProcess();
    }
    cluster.commitValue();
  }

  private static RaftCluster startCluster(int voterCount, int clusterVersion) {
    RaftCluster cluster =
        new RaftCluster(
            new Simulator(1),
            voterCount,
            64 << 10,
            IntStream.rangeClosed(1, voterCount).boxed().toList());
    cluster.clusterVersion = clusterVersion;
    cluster.commitValue();
    cluster.awaitConvergence();
    return cluster;
  }
}
