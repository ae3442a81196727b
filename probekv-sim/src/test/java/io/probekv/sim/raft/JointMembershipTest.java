package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.Membership;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 4 replaces one of the voters 1 to 3, of which 1 leads. */
class JointMembershipTest {
  private final RaftCluster cluster = RaftCluster.startScenario();

  @BeforeEach
  void addLearner() {
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void groupSurvivesTheLossOfBothTheOutgoingAndTheNewVoter(int outgoingId) {
    cluster.changeMembership(host -> host.promoteLearner(1, 4, outgoingId));
    cluster.getServer(outgoingId).killProcess();
    cluster.getServer(4).killProcess();
    cluster.commitValue();
    cluster.removeMember(outgoingId);
    assertThat(getMembership().getMembers()).hasSize(3).doesNotContain(outgoingId);
  }

  @Test
  void promotionCommitsWithoutTheOutgoingAndTheNewVoter() {
    cluster.getServer(3).killProcess();
    cluster.getServer(4).killProcess();
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 3));
    assertThat(getMembership().voters()).containsExactly(1, 2, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noOtherPairIsAQuorum(int outgoingId) {
    cluster.changeMembership(host -> host.promoteLearner(1, 4, outgoingId));
    cluster.getServer(2).killProcess();
    cluster.getServer(3).killProcess();
    long value = cluster.getServer(1).proposeValue();
    cluster.runForMs(5000);
    assertThat(cluster.model.isCommitted(value)).isFalse();
    assertThat(cluster.findLeader(0)).isNull();
  }

  @Test
  void removalOfAStayingVoterCannotSplitTheGroup() {
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 1));
    cluster.awaitConvergence();
    cluster.network.partitionServers(List.of(1, 4), List.of(2, 3));
    cluster.getServer(1).getHost().removeMember(1, 2);
    assertOnlyStayingVotersCommit();
  }

  @Test
  void fifthVoterCannotSplitTheGroup() {
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 1));
    cluster.changeMembership(host -> host.addLearner(1, 5));
    cluster.awaitConvergence();
    cluster.network.partitionServers(List.of(1, 4, 5), List.of(2, 3));
    cluster.getServer(1).getHost().promoteLearner(1, 5, 2);
    assertOnlyStayingVotersCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void deadVoterOtherThanTheOutgoingOneCanBeRemoved(int deadId) {
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 3));
    cluster.getServer(deadId).killProcess();
    cluster.removeMember(deadId);
    assertThat(getMembership().voters()).hasSize(3).doesNotContain(deadId);
    assertThat(getMembership().learners()).isEmpty();
  }

  private void assertOnlyStayingVotersCommit() {
    long value = cluster.getServer(1).proposeValue();
    cluster.runForMs(5000);
    assertThat(cluster.model.isCommitted(value)).isFalse();
    cluster.commitValue();
    assertThat(cluster.findLeader(0).id).isIn(2, 3);
  }

  private Membership getMembership() {
    return cluster.findLeaderStatus(0).committedMembership();
  }
}
