package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenReplicationBugsTest {
  private final RaftCluster cluster = RaftCluster.startScenario();

  @ParameterizedTest
  @CsvSource({"0, 0", "3, 1"})
  void claimsOfDeadProcessesAtALearnerThatIsAddedAgainReplaceAVoter(
      int deadProcessCount, int expectedExitCount) {
    RaftServer voter = cluster.getServer(3);
    RaftServer learner = cluster.getServer(4);
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
    cluster.network.partitionServers(List.of(3), List.of(1, 2));
    for (int i = 0; i < deadProcessCount; i++) {
      voter.restartWithEmptyDisk();
      voter.getHost().createReplica(1, List.of(4));
      cluster.runForMs(500);
    }
    learner.killProcess();
    cluster.removeMember(4);
    voter.restartWithEmptyDisk();
    cluster.network.healPartitions();
    cluster.waitUntil("the recovery", () -> voter.hasRole(Role.FOLLOWER));

    cluster.changeMembership(host -> host.addLearner(1, 4));
    learner.startProcess();
    cluster.getServer(1).getHost().transferLeadership(1, 3);
    cluster.runForMs(1000);

    assertThat(voter.replacementCount).isEqualTo(expectedExitCount);
    cluster.commitValue();
  }

  /** No disk is lost, but each follower has discarded its claim that the split command carries. */
  @ParameterizedTest
  @CsvSource({"9, false", "10, true"})
  void rebootsBetweenTheProposalAndTheCommitOfASplitStopTheChild(
      int rebootCount, boolean expectsStop) {
    int childId = 2;
    int childSlot = 4;
    RaftServer proposer = cluster.getServer(1);
    List<RaftServer> followers = List.of(cluster.getServer(2), cluster.getServer(3));
    cluster.commitValues(childSlot, 3, 0);
    followers.forEach(this::rebootAndRecover);
    cluster.awaitConvergence();
    Runnable allowCommits =
        cluster.network.addFilter(
            sent ->
                !(sent.message() instanceof RaftMessage.AppendAccepted)
                    && !(sent.message() instanceof RaftMessage.VoteRequest && sent.from() != 1));
    proposer.proposeSplit(childSlot, childId);
    cluster.runForMs(100);
    long splitIndex = proposer.findStatus().lastIndex();
    for (int i = 0; i < rebootCount; i++) {
      followers.forEach(this::rebootAndRecover);
    }

    // The child's messages reach the followers before the commit index of the split does.
    Runnable deliverCommitIndex =
        cluster.network.addFilter(
            sent ->
                !(sent.message() instanceof RaftMessage.Append append)
                    || append.commitIndex() < splitIndex);
    allowCommits.run();
    cluster.waitUntil("the split", () -> proposer.findStatus(childId) != null);
    cluster.runForMs(2000);
    deliverCommitIndex.run();
    cluster.runForMs(10_000);

    assertThat(followers)
        .map(follower -> follower.findStatus(childId).possibleLoss() != null)
        .containsOnly(expectsStop);
    if (expectsStop) {
      cluster.acceptLoss(childId, proposer);
    }
    cluster.commitValues(childSlot, 1, 0);
    cluster.awaitConvergence();
  }

  private void rebootAndRecover(RaftServer server) {
    server.losePower();
    server.startProcess();
    cluster.waitUntil("the recovery", () -> !server.hasRole(Role.RECOVERING));
    cluster.runForMs(100);
  }
}
