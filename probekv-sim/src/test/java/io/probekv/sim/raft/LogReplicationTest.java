package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogReplicationTest {
  private final RaftCluster cluster = RaftCluster.startScenario(16 << 20);
  private final RaftServer leader = cluster.getServer(1);
  private final List<Envelope> withheld = new ArrayList<>();

  private void delayDisks(long latencyMs, int... serverIds) {
    for (int serverId : serverIds) {
      cluster.getServer(serverId).disk.setExtraLatencyMicros(latencyMs * 1000);
    }
  }

  private boolean commitsWithinMs(long value, long durationMs) {
    return cluster.simulator.tryRunUntil(durationMs, () -> cluster.model.isCommitted(value));
  }

  @Test
  void appendsArePipelinedOverSlowLinks() {
    cluster.network.setConditions(NetworkConditions.createReliable(50_000));
    for (int i = 0; i < 50; i++) {
      leader.proposeValue();
      cluster.runForMs(1);
    }
    assertThat(commitsWithinMs(leader.proposeValue(), 110)).isTrue();
  }

  @Test
  void twoFollowersCommitWithoutLeadersSlowDisk() {
    delayDisks(500, 1);
    assertThat(commitsWithinMs(leader.proposeValue(), 10)).isTrue();
  }

  /** RATIS-2906. */
  @Test
  void entryDoesNotCommitBeforeAQuorumHasSyncedIt() {
    delayDisks(500, 2, 3);
    long value = leader.proposeValue();
    assertThat(commitsWithinMs(value, 490)).isFalse();
    assertThat(commitsWithinMs(value, 2000)).isTrue();
  }

  /** RATIS-2906: the durable index must fall with a truncation. */
  @Test
  void replacementEntriesAreNotAcknowledgedBeforeTheirOwnFsync() {
    long commonIndex = leader.findStatus().lastIndex();
    cluster.network.isolateServer(1);
    for (int i = 0; i < 5; i++) {
      leader.proposeValue();
    }
    cluster.awaitSuccessor(leader);
    delayDisks(800, 1);
    List<Envelope> replies =
        cluster.network.recordMessages(
            sent -> sent.from() == 1 && sent.message() instanceof RaftMessage.AppendAccepted);
    cluster.network.healPartitions();
    cluster.runForMs(700);
    assertThat(leader.findStatus().lastIndex()).isEqualTo(commonIndex + 1);
    assertThat(replies)
        .isNotEmpty()
        .allMatch(
            sent -> ((RaftMessage.AppendAccepted) sent.message()).matchIndex() <= commonIndex);
  }

  @Test
  void commitIndexRidesOnTheNextAppend() {
    cluster.commitValue();
    // Server 3 is then the deferred follower.
    delayDisks(2, 3);
    cluster.commitValues(0, 200, 0);
    List<Envelope> appends = cluster.network.recordMessages(sent -> sent.to() == 2);
    long startedAtMs = cluster.simulator.getNowMs();
    cluster.commitValues(0, 1000, 0);
    int heartbeatCount = 1 + (int) (cluster.simulator.getNowMs() - startedAtMs) / 100;
    assertThat(appends).hasSizeBetween(1000, 1000 + heartbeatCount);
  }

  /** MicroRaft 72 and 73. */
  @Test
  void repliesToEarlierHeartbeatsDoNotConfirmALaterRead() {
    cluster.network.withholdMessages(withheld, sent -> sent.to() == 1);
    cluster.runForMs(250);
    CompletableFuture<Integer> read = leader.readLength(0);
    assertThat(withheld).isNotEmpty();
    withheld.forEach(cluster.network::deliverMessage);
    cluster.runForMs(100);
    assertThat(read).isNotDone();
    withheld.forEach(cluster.network::deliverMessage);
    cluster.runForMs(1);
    assertThat(read).isCompletedWithValue(1);
  }

  /** MicroRaft 72 and 73. */
  @Test
  void pausedLeaderServesNoStaleRead() {
    leader.getProcess().pause();
    cluster.commitValue();
    cluster.network.isolateServer(1);
    leader.getProcess().resume();
    CompletableFuture<Integer> read = leader.readLength(0);
    cluster.runForMs(3000);
    assertThat(read).isNotDone();
  }

  /** RATIS-2872. */
  @Test
  void readWaitsForCommittedEntriesThatAreNotYetApplied() {
    delayDisks(200, 1);
    for (int i = 0; i < 200; i++) {
      leader.proposeValue();
    }
    cluster.runForMs(20);
    assertThat(leader.findStatus().appliedIndex()).isLessThan(leader.findStatus().commitIndex());
    CompletableFuture<Integer> read = leader.readLength(0);
    cluster.waitUntil("the read", read::isDone);
    assertThat(read).isCompletedWithValue(201);
  }

  /** MicroRaft 71. */
  @Test
  void acknowledgementFromEarlierTermCommitsNothing() {
    long oldTerm = leader.findStatus().term();
    cluster.transferLeadership(2);
    cluster.transferLeadership(1);
    cluster.network.isolateServer(1);
    long value = leader.proposeValue();
    RaftMessage.Header header = new RaftMessage.Header(oldTerm, 0, 1_000_000);
    cluster.network.deliverMessage(
        new Envelope(
            2,
            1,
            new RaftMessage.AppendAccepted(
                1,
                cluster.getServer(2).getInitialIncarnation(),
                header,
                leader.findStatus().lastIndex(),
                RaftMessage.Condition.HEALTHY,
                false)));
    assertThat(commitsWithinMs(value, 3000)).isFalse();
  }

  /** SOFAJRaft 1279 and MicroRaft 69. */
  @Test
  void replayOfAllMessagesInReverseNeitherTruncatesNorStallsFollowers() {
    List<Envelope> recorded = cluster.network.recordMessages(sent -> true);
    cluster.network.isolateServer(3);
    cluster.commitValues(0, 20, 0);
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    for (int i = recorded.size() - 1; i >= 0; i--) {
      cluster.network.deliverMessage(recorded.get(i));
    }
    cluster.runForMs(1);
    assertThat(cluster.getServer(3).findStatus().lastIndex())
        .isEqualTo(leader.findStatus().lastIndex());
    cluster.getServer(2).killProcess();
    assertThat(commitsWithinMs(leader.proposeValue(), 10)).isTrue();
  }

  /** MicroRaft steps back one entry for each rejection. */
  @Test
  void followerTenThousandEntriesBehindANewLeaderIsLocatedInOneRejection() {
    cluster.network.isolateServer(3);
    cluster.commitValues(0, 10_000, 0);
    cluster.transferLeadership(2);
    List<Envelope> rejectionsAndSnapshots =
        cluster.network.recordMessages(
            sent ->
                sent.message() instanceof RaftMessage.AppendRejected
                    || sent.message() instanceof RaftMessage.SnapshotOffer);
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    assertThat(rejectionsAndSnapshots).hasSize(1);
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void entryOfEarlierTermIsNotCommittedByCountingItsReplicas() {
    long oldTerm = leader.findStatus().term();
    cluster.getServer(3).killProcess();
    cluster.network.isolateServer(1);
    long value = leader.proposeValue(0, 300 << 10);
    cluster.runForMs(2000);
    Runnable stopWithholding =
        cluster.network.withholdMessages(
            withheld,
            sent ->
                sent.message() instanceof RaftMessage.Append append
                    && append.entries().stream().anyMatch(entry -> entry.term() > oldTerm));
    cluster.network.healPartitions();
    assertThat(commitsWithinMs(value, 3000)).isFalse();
    assertThat(cluster.getServer(2).findStatus().lastIndex())
        .isEqualTo(leader.findStatus().lastIndex() - 1);
    stopWithholding.run();
    assertThat(commitsWithinMs(value, 1000)).isTrue();
  }
}
