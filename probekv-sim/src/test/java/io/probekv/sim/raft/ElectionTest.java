package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.NetworkConditions;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);
  private final RaftServer second = cluster.getServer(2);
  private final RaftServer third = cluster.getServer(3);

  @Test
  void killedLeaderIsReplacedWithinOneSimulatedSecond() {
    for (int round = 0; round < 30; round++) {
      RaftServer killed = cluster.awaitLeader(0);
      killed.killProcess();
      long killedAtMs = cluster.simulator.getNowMs();
      cluster.commitValue();
      assertThat(cluster.simulator.getNowMs() - killedAtMs).isLessThan(1000);
      killed.startProcess();
      cluster.awaitConvergence();
    }
  }

  @Test
  void slowLinksCauseNoElection() {
    long term = leader.findStatus().term();
    cluster.network.setConditions(new NetworkConditions(50_000, 20_000, 0.01, 0, 0, 0));
    cluster.commitValues(0, 100, 0);
    cluster.runForMs(60_000);
    assertThat(leader.findStatus().term()).isEqualTo(term);
  }

  @Test
  void isolatedOrPausedFollowerDoesNotDeposeLeader() {
    long term = leader.findStatus().term();
    cluster.network.blockLink(1, 2);
    cluster.runForMs(5000);
    cluster.network.healPartitions();
    third.getProcess().pause();
    cluster.runForMs(5000);
    third.getProcess().resume();
    cluster.awaitConvergence();
    assertThat(leader.findStatus().term()).isEqualTo(term);
  }

  @Test
  void leaderThatSendsButReceivesNothingStepsDown() {
    cluster.network.blockLink(2, 1);
    cluster.network.blockLink(3, 1);
    cluster.awaitCommit(cluster.awaitSuccessor(leader).proposeValue());
    assertThat(leader.hasRole(Role.LEADER)).isFalse();
  }

  @Test
  void fsyncSlowerThanElectionTimeoutStillElects() {
    second.disk.setExtraLatencyMicros(900_000);
    third.disk.setExtraLatencyMicros(900_000);
    leader.killProcess();
    assertThat(cluster.awaitSuccessor(leader)).isIn(second, third);
  }

  /** SOFAJRaft 1245. */
  @Test
  void candidateRequestsNoVoteBeforeItsTermIsDurable() {
    List<Envelope> requests =
        cluster.network.recordMessages(
            sent ->
                sent.message() instanceof RaftMessage.VoteRequest request && !request.isPreVote());
    long term = leader.findStatus().term();
    second.disk.setExtraLatencyMicros(400_000);
    assertThat(leader.getHost().transferLeadership(1, 2)).isTrue();
    cluster.runForMs(350);
    assertThat(second.findStatus().term()).isEqualTo(term + 1);
    assertThat(requests).isEmpty();
    cluster.waitUntil("a vote request", () -> !requests.isEmpty());
  }

  /** SOFAJRaft 1243. */
  @Test
  void voteIsNotGrantedBeforeItIsDurable() {
    third.disk.setExtraLatencyMicros(60_000_000);
    cluster.network.addFilter(
        sent -> sent.from() != 3 || !(sent.message() instanceof RaftMessage.VoteRequest));
    long term = leader.findStatus().term();
    leader.killProcess();
    assertThat(cluster.simulator.tryRunUntil(5000, () -> second.hasRole(Role.LEADER))).isFalse();
    assertThat(third.findStatus().term()).isGreaterThan(term);
  }

  @Test
  void transferCommitsPendingProposalsAndNeedsNoTimeout() {
    long pending = leader.proposeValue();
    long startedAtMs = cluster.simulator.getNowMs();
    cluster.transferLeadership(3);
    assertThat(cluster.model.isCommitted(pending)).isTrue();
    assertThat(cluster.simulator.getNowMs() - startedAtMs).isLessThan(50);
  }

  @Test
  void leaderResumesWhenTransferTargetDies() {
    assertThat(leader.getHost().transferLeadership(1, 3)).isTrue();
    third.killProcess();
    assertThat(leader.leadsSlot(0)).isFalse();
    assertThat(cluster.awaitLeader(0)).isSameAs(leader);
  }

  @Test
  void leaderWithFullDiskHandsOverAndIsNoTransferTarget() {
    leader.disk.setFull(true);
    leader.proposeValue(0, 10_000);
    RaftServer successor = cluster.awaitSuccessor(leader);
    cluster.runForMs(500);
    assertThat(successor.getHost().transferLeadership(1, 1)).isFalse();
  }

  @Test
  void handoverMovesLeadershipBeforeShutdown() {
    leader.getHost().startHandover();
    cluster.runForMs(100);
    assertThat(leader.getHost().getLeadershipCount()).isZero();
    assertThat(cluster.findLeader(0)).isIn(second, third);
  }
}
