package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import org.junit.jupiter.api.Test;

/** A leader's own limits on its undecided prepares. */
class PrepareCapTest extends TwoShardFixture {
  private static final int MAX_PREPARES = 800;

  PrepareCapTest() {
    super(
        NodeSettings.DEFAULT.withFlow(
            new FlowSettings(
                128, 15, 100, 1500, 4000, 128, 20, 512, MAX_PREPARES, 0.22, 200, 1000, 20)));
  }

  /** A coordinator of release 1.2.0 behaves like this. */
  @Test
  void leaderKeepsItsLimitAlthoughCoordinatorsIgnoreItsBacklog() {
    commitWrite(coordinator, createAdd(firstKey, 0));
    holdMessages(
        message ->
            message instanceof CoordinatorMessage.ShardLocation location
                && location.isBacklogged());
    Runnable releaseDecisions = holdOutcomes();

    startCommits(2 * MAX_PREPARES);

    assertThat(getStats(1).preparedCount()).isBetween(MAX_PREPARES / 2, MAX_PREPARES);
    assertThat(awaitErrorCode(startCommit())).isEqualTo(ErrorCode.OVERLOADED);
    releaseDecisions.run();
    simulator.runForMs(4000);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
  }

  @Test
  void leaderWithALargeBacklogRefusesOnlyCommitsWithTheShardThatDoesNotVote() {
    holdOutcomes();
    startCommits(MAX_PREPARES / 32);
    simulator.runForMs(3000);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);

    startCommits(MAX_PREPARES / 8);

    assertThat(awaitErrorCode(startCommit())).isEqualTo(ErrorCode.UNAVAILABLE);
    commitWrite(coordinator, createAdd(firstKey, 1));
  }

  private Runnable holdOutcomes() {
    return holdMessages(
        message ->
            message instanceof ShardMessage.Decide || message instanceof ShardMessage.QueryVote);
  }

  private void startCommits(int count) {
    for (int i = 0; i < count; i++) {
      var unused = startCommit();
      simulator.runForMs(1);
    }
    simulator.runForMs(50);
  }
}
