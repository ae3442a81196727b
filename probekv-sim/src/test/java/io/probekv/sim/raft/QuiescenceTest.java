package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups without requests, on three servers of which server 1 leads. */
class QuiescenceTest {
  private static final int GROUP_COUNT = 8;

  private final RaftCluster cluster = new RaftCluster(new Simulator(1), 3, 64 << 10);
  private final RaftServer leader = cluster.getServer(1);

  @BeforeEach
  void startQuiescentGroups() {
    cluster.minQuiescentReplicaCount = 0;
    for (int slot = GROUP_COUNT - 1; slot > 0; slot--) {
      cluster.awaitLeader(0).proposeSplit(slot, slot + 1);
      cluster.awaitLeader(slot);
    }
    cluster.awaitConvergence();
    awaitQuiescence(cluster.servers);
    assertThat(listLeaders()).containsOnly(leader);
  }

  @Test
  void onlyLoopsSendHeartbeatsAndNoTermChanges() {
    List<Long> terms = listTerms();
    cluster.runForMs(100);
    List<Envelope> messages = cluster.network.recordMessages(envelope -> true);
    cluster.runForMs(60_000);

    assertThat(messages)
        .isNotEmpty()
        .allMatch(envelope -> envelope.message() instanceof RaftMessage.LoopHeartbeat);
    assertThat(listTerms()).isEqualTo(terms);
    assertThat(leader.findStatus().followers()).allMatch(ReplicaStatus.Follower::isCaughtUp);
  }

  @Test
  void writeWakesOnlyItsGroupAndIsResent() {
    cluster.network.isolateServer(1);
    long value = leader.proposeValue();
    cluster.runForMs(20);
    cluster.network.healPartitions();
    cluster.awaitCommit(value);
    cluster.awaitConvergence();

    assertThat(cluster.servers)
        .allMatch(server -> server.countQuiescentReplicas() == GROUP_COUNT - 1);
    awaitQuiescence(cluster.servers);
  }

  @Test
  void followersReplaceASilentLeaderInTheUsualTimeAndBecomeQuiescentWithoutIt() {
    cluster.network.isolateServer(1);
    cluster.runForMs(1000);
    assertThat(listLeaders()).doesNotContainNull().doesNotContain(leader);

    cluster.runForMs(500);
    assertThat(leader.leadsSlot(0)).isFalse();
    awaitQuiescence(cluster.servers.subList(1, 3));

    cluster.commitValue();
    awaitQuiescence(cluster.servers.subList(1, 3));
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    awaitQuiescence(cluster.servers);
  }

  @Test
  void restartedLeaderDoesNotKeepItsFollowersQuiescent() {
    leader.killProcess();
    leader.startProcess();
    cluster.runForMs(1500);

    assertThat(listLeaders()).doesNotContainNull();
  }

  @Test
  void leaderThatHearsNoFollowerIsReplacedAlthoughItsHeartbeatsArrive() {
    cluster.network.blockLink(2, 1);
    cluster.network.blockLink(3, 1);
    cluster.runForMs(4000);

    assertThat(listLeaders()).doesNotContainNull().doesNotContain(leader);
  }

  @Test
  void shortSilenceOrOneBrokenLinkCausesNoElection() {
    List<Long> terms = listTerms();
    cluster.network.isolateServer(1);
    cluster.runForMs(250);
    cluster.network.healPartitions();
    cluster.runForMs(3000);
    cluster.network.blockLink(1, 2);
    cluster.runForMs(10_000);
    cluster.network.healPartitions();

    awaitQuiescence(cluster.servers);
    assertThat(listTerms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void emptyDiskIsRebuilt(int serverId) {
    cluster.commitValue();
    awaitQuiescence(cluster.servers);
    cluster.getServer(serverId).restartWithEmptyDisk();

    cluster.awaitConvergence();
    awaitQuiescence(cluster.servers);
  }

  @Test
  void handoverMovesEveryLeadership() {
    IntStream.rangeClosed(1, GROUP_COUNT).forEach(id -> leader.getHost(id).startHandover());
    cluster.runForMs(500);

    assertThat(listLeaders()).doesNotContainNull().doesNotContain(leader);
  }

  @Test
  void groupsOfAnEarlierClusterVersionKeepTheirOwnHeartbeats() {
    RaftCluster earlier = new RaftCluster(new Simulator(1), 3, 64 << 10);
    earlier.clusterVersion = 2;
    earlier.minQuiescentReplicaCount = 0;
    List<Envelope> messages =
        earlier.network.recordMessages(
            envelope -> envelope.message() instanceof RaftMessage.Quiesce);
    earlier.commitValue();
    earlier.runForMs(10_000);

    assertThat(messages).isEmpty();
  }

  private void awaitQuiescence(List<RaftServer> servers) {
    cluster.waitUntil(
        "quiescence",
        () -> servers.stream().allMatch(server -> server.countQuiescentReplicas() == GROUP_COUNT));
  }

  private List<RaftServer> listLeaders() {
    return IntStream.range(0, GROUP_COUNT).mapToObj(cluster::findLeader).toList();
  }

  private List<Long> listTerms() {
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(slot -> leader.getOwnerStatus(slot).term())
        .toList();
  }
}
