package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.format.EntryTypes;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release has left a group with the voters 1 and 2, and the learner 4. */
class InterruptedGrowthTest {
  private static final int LEARNER_ID = 4;

  private final RaftCluster cluster = RaftCluster.startScenario();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void learnerIsNotPromoted(boolean hasBarrier) {
    commitLegacyMembership(hasBarrier);
    RaftServer leader = cluster.awaitLeader(0);

    assertThat(
            cluster.simulator.tryRunUntil(
                5000, () -> leader.getHost().promoteLearner(1, LEARNER_ID, 0)))
        .isFalse();
    cluster.commitValue();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void groupResumesWithOneOldOrEmptyDisk(int lostId, boolean isEmpty) {
    commitLegacyMembership(true);
    RaftServer lost = cluster.getServer(lostId);
    SimDisk.Image image = lost.disk.copyImage();
    // The others learn a newer incarnation, which proves that the image is old.
    lost.losePower();
    lost.startProcess();
    cluster.awaitConvergence();
    cluster.commitValue();

    if (isEmpty) {
      lost.restartWithEmptyDisk();
    } else {
      lost.losePower();
      lost.restartWithImage(image);
    }
    cluster.network.partitionServers(List.of(1), List.of(2));
    cluster.runForMs(3000);
    cluster.network.healPartitions();

    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void groupResumesWithOneEmptyDiskAndAnInterruptedLearner(boolean isRebooted, int lostId) {
    RaftServer learner = cluster.getServer(LEARNER_ID);
    Runnable allowReplies =
        cluster.network.addFilter(
            sent ->
                sent.to() != LEARNER_ID || !(sent.message() instanceof RaftMessage.RecoveryReply));
    injectLegacyMembership(true);
    cluster.runForMs(1000);
    if (isRebooted) {
      learner.losePower();
      learner.startProcess();
      cluster.runForMs(1000);
    }
    assertThat(learner.hasRole(Role.RECOVERING)).isTrue();

    cluster.getServer(lostId).restartWithEmptyDisk();
    cluster.network.partitionServers(List.of(1), List.of(2));
    cluster.runForMs(3000);
    cluster.network.healPartitions();
    allowReplies.run();

    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @Test
  void voterWaitsIfItAndTheLearnerCouldHaveCommittedAPromotion() {
    commitLegacyMembership(false);
    cluster.getServer(LEARNER_ID).killProcess();
    cluster.getServer(1).losePower();
    cluster.getServer(1).startProcess();
    cluster.runForMs(5000);

    assertThat(cluster.getServer(1).findStatus().waitReason())
        .contains("servers [4] have not answered");
  }

  @Test
  void lostQuorumOfAPromotionThatTheSurvivorMayHaveMissedStopsTheGroup() {
    commitLegacyMembership(false);
    cluster.getServer(2).killProcess();
    List.of(1, LEARNER_ID).forEach(serverId -> cluster.getServer(serverId).restartWithEmptyDisk());
    cluster.runForMs(100);
    cluster.getServer(2).startProcess();
    cluster.runForMs(10_000);

    assertThat(cluster.servers).noneMatch(server -> server.hasRole(Role.LEADER));
    assertThat(cluster.getServer(1).findStatus().possibleLoss()).contains("servers [1, 4]");
  }

  private void commitLegacyMembership(boolean hasBarrier) {
    Membership membership = injectLegacyMembership(hasBarrier);
    cluster.awaitConvergence();
    assertThat(cluster.findLeaderStatus(0).committedMembership()).isEqualTo(membership);
  }

  /** Replaces the last entry of the leader 3, which then stops for good. */
  private Membership injectLegacyMembership(boolean hasBarrier) {
    cluster.transferLeadership(3);
    cluster.awaitConvergence();
    cluster.stopMessageInvariants.run();
    List<Envelope> appends = new ArrayList<>();
    cluster.network.withholdMessages(
        appends,
        sent ->
            sent.from() == 3
                && sent.message() instanceof RaftMessage.Append append
                && !append.entries().isEmpty());
    assertThat(cluster.getServer(3).getHost().addLearner(1, LEARNER_ID)).isTrue();
    cluster.waitUntil("an append", () -> appends.stream().anyMatch(sent -> sent.to() == 1));
    cluster.getServer(3).killProcess();
    RaftMessage.Append append =
        (RaftMessage.Append)
            appends.stream().filter(sent -> sent.to() == 1).findFirst().orElseThrow().message();
    List<Integer> voters = List.of(1, 2);
    Membership membership =
        new Membership(
            append.previous().index() + 1,
            voters,
            List.of(LEARNER_ID),
            hasBarrier ? voters : List.of());
    LogEntry entry =
        new LogEntry(
            append.entries().get(0).term(),
            EntryTypes.MEMBERSHIP,
            EntryTypes.MEMBERSHIP_CODEC.encode(membership));
    cluster.network.deliverMessage(
        new Envelope(
            3,
            1,
            new RaftMessage.Append(
                append.groupId(),
                append.sender(),
                append.header(),
                append.membershipIndex(),
                append.previous(),
                List.of(entry),
                append.commitIndex(),
                append.roundTripMs(),
                append.incarnations(),
                append.termLeaders())));
    cluster.commitValue();
    return membership;
  }
}
