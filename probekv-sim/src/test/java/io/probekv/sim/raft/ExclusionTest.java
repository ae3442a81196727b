package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.exclusion.Witness;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers 1 to 3 are the voters, and servers 4 to 6 the witnesses. */
class ExclusionTest {
  private static final long EXCLUSION_MS = 3000;
  private static final List<Integer> WITNESS_IDS = List.of(4, 5, 6);

  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);
  private final RaftServer follower = cluster.getServer(2);
  private final RaftServer excluded = cluster.getServer(3);

  private void startOutage() {
    cluster.network.isolateServer(3);
    cluster.runForMs(EXCLUSION_MS);
    cluster.commitValue();
  }

  private void isolateOnly(int serverId) {
    cluster.network.healPartitions();
    cluster.network.isolateServer(serverId);
  }

  private static void reboot(RaftServer server) {
    server.losePower();
    server.startProcess();
  }

  private void checkResumes() {
    assertThat(cluster.simulator.tryRunUntil(3000, () -> hasRecovered(leader, follower))).isTrue();
    cluster.commitValue();
    assertThat(cluster.awaitLeader(0).getOwner(0).getLength(0))
        .isEqualTo(cluster.model.getLength(0));
  }

  private static boolean hasRecovered(RaftServer... servers) {
    return Stream.of(servers)
        .allMatch(server -> server.findStatus() != null && !server.hasRole(Role.RECOVERING));
  }

  /** The wait must last until server 3 answers, and no commit may be missing afterwards. */
  private void checkWaitsForServer3(RaftServer recovering) {
    assertThat(cluster.simulator.tryRunUntil(10_000, () -> hasRecovered(recovering))).isFalse();
    cluster.network.healPartitions();
    cluster.awaitConvergence();
  }

  @Test
  void eachServerRebootsInTurnDuringAnOutage() {
    startOutage();
    for (int serverId : List.of(1, 2, 4, 5, 2, 6, 1, 1, 2, 2)) {
      reboot(cluster.getServer(serverId));
      checkResumes();
      cluster.runForMs(500);
    }
    cluster.network.healPartitions();
    cluster.awaitConvergence();
  }

  @Test
  void twoUnprovenDisksWaitForTheExcludedVoter() {
    startOutage();
    reboot(leader);
    reboot(follower);
    checkWaitsForServer3(follower);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludedVoterRepairsTwoOldDisksThatHaveRecords(boolean isAuthorDiskEmpty) {
    startOutage();
    SimDisk.Image holderImage = leader.disk.copyImage();
    SimDisk.Image authorImage = follower.disk.copyImage();
    revokeAtTheHolderOnly();
    cluster.commitValue();
    cluster.awaitConvergence();
    isolateOnly(3);
    rebootWithImage(leader, holderImage);
    if (isAuthorDiskEmpty) {
      follower.restartWithEmptyDisk();
    } else {
      rebootWithImage(follower, authorImage);
    }
    checkWaitsForServer3(follower);
  }

  /** No sync counter then shows that the disk is old. */
  private static void rebootWithImage(RaftServer server, SimDisk.Image image) {
    server.killProcess();
    server.disk.restoreImage(image);
    reboot(server);
  }

  @Test
  void oldDiskDoesNotRecoverFromTheReplacedProcessOfItsHolder() {
    startOutage();
    SimDisk.Image image = leader.disk.copyImage();
    // Only the successor of the holder can revoke the record of server 1 at the witnesses.
    Runnable reconnect =
        cluster.network.addFilter(
            sent ->
                sent.from() != 1
                    || !(sent.message() instanceof RaftMessage.WitnessRequest request)
                    || request.proposal() != Decision.REVOKED);
    follower.getProcess().pause();
    RaftServer successor = follower.startDuplicate(null);
    successor.takeOverLinks();
    cluster.waitUntil("the recovery of the successor", () -> hasRecovered(successor));
    cluster.commitValue();

    successor.killProcess();
    leader.restartWithImage(image);
    reconnect.run();
    follower.takeOverLinks();
    follower.getProcess().resume();
    assertThat(cluster.simulator.tryRunUntil(10_000, () -> hasRecovered(leader))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oldDiskCatchesUpFromTheHolder(int serverId) {
    SimDisk.Image image = cluster.getServer(serverId).disk.copyImage();
    startOutage();
    cluster.getServer(serverId).restartWithImage(image);
    checkResumes();
  }

  @Test
  void emptyDiskGetsASnapshotFromTheHolder() {
    startOutage();
    cluster.overflowLog(0);
    leader.restartWithEmptyDisk();
    checkResumes();
  }

  @Test
  void childOfASplitGetsItsOwnRecords() {
    startOutage();
    leader.proposeSplit(ListModel.SLOT_COUNT - 1, 2);
    cluster.runForMs(2 * EXCLUSION_MS);
    reboot(follower);
    checkResumes();
    cluster.commitValues(ListModel.SLOT_COUNT - 1, 1, 0);
    assertThat(follower.findStatus(2).role()).isNotEqualTo(Role.RECOVERING);
  }

  @Test
  void recordsAreRenewedForALearner() {
    startOutage();
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.runForMs(1000);
    reboot(follower);
    checkResumes();
  }

  @Test
  void excludedVoterIsReplacedAndThenTheHolderFails() {
    startOutage();
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 3));
    cluster.removeMember(3);
    cluster.runForMs(500);
    List.of(1, 5, 6).forEach(id -> cluster.getServer(id).killProcess());
    cluster.commitValue();
  }

  @Test
  void idleGroupKeepsItsRecordsAndStaysQuiescent() {
    cluster.minQuiescentReplicaCount = 0;
    cluster.runForMs(5000);
    cluster.network.isolateServer(3);
    cluster.runForMs(10_000);
    assertThat(leader.countQuiescentReplicas() + follower.countQuiescentReplicas()).isEqualTo(2);
    reboot(follower);
    checkResumes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void returningVoterReplacesTheFailedHolderAndThenIsNeeded(int holderId) {
    RaftServer author = cluster.getServer(3 - holderId);
    startOutage();
    SimDisk.Image image = author.disk.copyImage();
    isolateOnly(holderId);
    cluster.runForMs(2000);
    cluster.commitValue();

    // The holder still lists the record, and the old disk too. Only the witnesses know better.
    for (int witnessId : WITNESS_IDS) {
      cluster.getServer(witnessId).killProcess();
      cluster.getServer(witnessId).startProcess();
    }
    isolateOnly(3);
    author.restartWithImage(image);
    checkWaitsForServer3(author);
  }

  @Test
  void witnessesOnOldDisksConfirmNothing() {
    startOutage();
    List<SimDisk.Image> images =
        cluster.servers.stream().map(server -> server.disk.copyImage()).toList();
    isolateOnly(1);
    cluster.runForMs(2000);
    cluster.commitValue();
    isolateOnly(3);
    List.of(2, 4, 5, 6).forEach(id -> cluster.getServer(id).restartWithImage(images.get(id - 1)));
    checkWaitsForServer3(follower);
  }

  @Test
  void authorFormsNoQuorumWithoutTheHolderUntilAnOperatorReleasesIt() {
    startOutage();
    cluster.network.healPartitions();
    List.of(1, 4, 5).forEach(id -> cluster.getServer(id).killProcess());
    assertThat(cluster.simulator.tryRunUntil(10_000, () -> cluster.findLeader(0) != null))
        .isFalse();
    assertThat(follower.findStatus().waitReason()).contains("server 1", "trust-disk");
    assertThat(follower.trustDisk().groupIds()).containsExactly(1);
    cluster.commitValue();
  }

  @Test
  void boundLeaderCommitsNothingWithTheExcludedVoter() {
    startOutage();
    cluster.network.healPartitions();
    List.of(2, 4, 5).forEach(cluster.network::isolateServer);
    long value = leader.proposeValue();
    assertThat(cluster.simulator.tryRunUntil(5000, () -> cluster.model.isCommitted(value)))
        .isFalse();
    cluster.network.healPartitions();
    cluster.commitValue();
  }

  @Test
  void boundFollowerCountsOnlyWithTheSyncOfItsLeader() {
    startOutage();
    Runnable allowRevocations = blockRevocations();
    cluster.network.healPartitions();
    cluster.runForMs(500);
    leader.disk.setExtraLatencyMicros(900_000);
    long value = leader.proposeValue();
    assertThat(cluster.simulator.tryRunUntil(500, () -> cluster.model.isCommitted(value)))
        .isFalse();
    assertThat(excluded.findStatus().lastIndex()).isEqualTo(leader.findStatus().lastIndex());
    allowRevocations.run();
    cluster.awaitCommit(value);
  }

  /** Returns the task that lets the revocations of server 2 pass again. */
  private Runnable blockRevocations() {
    return cluster.network.addFilter(
        sent ->
            sent.from() != 2
                || !(sent.message() instanceof RaftMessage.WitnessRequest
                    || (sent.message() instanceof RaftMessage.ExclusionUpdate && sent.to() == 1)));
  }

  @Test
  void boundFollowerAcknowledgesNothingToTheExcludedLeader() {
    startOutage();
    blockRevocations();
    cluster.network.healPartitions();
    cluster.runForMs(500);
    cluster.transferLeadership(3);
    cluster.network.isolateServer(1);
    long value = excluded.proposeValue();
    assertThat(cluster.simulator.tryRunUntil(5000, () -> cluster.model.isCommitted(value)))
        .isFalse();
  }

  @Test
  void boundFollowerTakesPartInNoElectionWithoutTheHolder() {
    startOutage();
    blockRevocations();
    cluster.network.healPartitions();
    cluster.runForMs(500);
    cluster.network.isolateServer(1);
    assertThat(
            cluster.simulator.tryRunUntil(
                10_000, () -> follower.hasRole(Role.LEADER) || excluded.hasRole(Role.LEADER)))
        .isFalse();
  }

  @Test
  void witnessRefusesATicketFromBeforeItsOldestDecision() {
    List<Envelope> replies =
        cluster.network.recordMessages(sent -> sent.message() instanceof RaftMessage.WitnessReply);
    Exclusion.Ticket ticket =
        new Exclusion.Ticket(4, cluster.getServer(4).getInitialIncarnation().continuityId(), 0);
    proposeDecision(1, ticket, Decision.REVOKED);
    proposeDecision(1, ticket, Decision.CLAIMED);
    cluster.runForMs(100);
    for (int count = 1; count <= Witness.MAX_DECISION_COUNT; count++) {
      proposeDecision(
          count + 1, new Exclusion.Ticket(4, ticket.continuityId(), count), Decision.REVOKED);
    }
    cluster.runForMs(100);
    proposeDecision(1, ticket, Decision.CLAIMED);
    cluster.runForMs(100);
    assertThat(replies)
        .map(sent -> (RaftMessage.WitnessReply) sent.message())
        .filteredOn(reply -> reply.exclusionId() == 1)
        .extracting(RaftMessage.WitnessReply::decision)
        .containsExactly(Decision.REVOKED, Decision.REVOKED, Decision.NONE);
  }

  private void proposeDecision(long exclusionId, Exclusion.Ticket ticket, Decision proposal) {
    cluster.network.deliverMessage(
        new Envelope(1, 4, new RaftMessage.WitnessRequest(1, exclusionId, ticket, proposal)));
  }

  @Test
  void holderThatLacksCommitsStoresNoRecord() {
    cluster.network.addFilter(
        sent ->
            sent.to() != 2
                || !(sent.message() instanceof RaftMessage.Append append)
                || append.entries().isEmpty());
    SimDisk.Image image = leader.disk.copyImage();
    cluster.commitValue();
    cluster.network.isolateServer(3);
    cluster.runForMs(2 * EXCLUSION_MS);
    leader.restartWithImage(image);
    assertThat(cluster.simulator.tryRunUntil(10_000, () -> hasRecovered(leader))).isFalse();
  }

  /** The witnesses hear of no revocation, so only the holder can refuse the record. */
  private void revokeAtTheHolderOnly() {
    Runnable reconnect =
        cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.WitnessRequest));
    cluster.network.healPartitions();
    cluster.runForMs(2000);
    reconnect.run();
  }

  private void commitWithoutTheHolderAndRestore(SimDisk.Image image) {
    cluster.transferLeadership(3);
    isolateOnly(1);
    cluster.commitValue();
    isolateOnly(3);
    follower.restartWithImage(image);
    checkWaitsForServer3(follower);
  }

  @Test
  void delayedOfferDoesNotRestoreARevokedRecord() {
    SimDisk.Image image = follower.disk.copyImage();
    List<Envelope> offers =
        cluster.network.recordMessages(
            sent ->
                sent.from() == 2
                    && sent.message() instanceof RaftMessage.ExclusionUpdate update
                    && update.offer() != null);
    startOutage();
    revokeAtTheHolderOnly();
    assertThat(offers).isNotEmpty();
    List.copyOf(offers).forEach(cluster.network::deliverMessage);
    cluster.runForMs(100);
    commitWithoutTheHolderAndRestore(image);
  }

  @Test
  void holderOnAnOldDiskDropsARevokedRecord() {
    startOutage();
    SimDisk.Image holderImage = leader.disk.copyImage();
    SimDisk.Image authorImage = follower.disk.copyImage();
    revokeAtTheHolderOnly();
    Runnable reconnect =
        cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.WitnessRequest));
    leader.restartWithImage(holderImage);
    cluster.awaitConvergence();
    reconnect.run();
    commitWithoutTheHolderAndRestore(authorImage);
  }

  @Test
  void emptyDiskAdoptsThePromiseOfItsPredecessor() {
    SimDisk.Image image = follower.disk.copyImage();
    startOutage();
    follower.killProcess();
    follower.disk.wipe();
    cluster.network.healPartitions();
    follower.startProcess();
    cluster.awaitConvergence();
    cluster.runForMs(500);
    commitWithoutTheHolderAndRestore(image);
  }

  @Test
  void replacedProcessCannotRevokeAtTheWitnesses() {
    startOutage();
    follower.getProcess().pause();
    RaftServer successor = follower.startDuplicate(null);
    successor.takeOverLinks();
    cluster.waitUntil("the recovery of the successor", () -> hasRecovered(successor));
    cluster.commitValue();

    successor.killProcess();
    leader.killProcess();
    cluster.network.healPartitions();
    follower.takeOverLinks();
    follower.getProcess().resume();
    assertThat(cluster.simulator.tryRunUntil(10_000, () -> cluster.findLeader(0) != null))
        .isFalse();
  }

  @Test
  void authorRevokesAtTheTombstoneOfItsHolder() {
    removeHolderWhileAuthorIsDown();
    follower.startProcess();
    cluster.awaitConvergence();
  }

  @Test
  void authorRecoversFromAllMembersIfItsRemovedHolderIsGone() {
    removeHolderWhileAuthorIsDown();
    leader.killProcess();
    Membership membership = excluded.findStatus().membership();
    cluster.resumedGroups.put(
        1, new ShardInfo(1, 0, 1, membership.voters(), 3, List.of(), membership.index(), 0));
    follower.startProcess();
    cluster.runForMs(2 * EXCLUSION_MS);
    cluster.getServer(4).killProcess();
    cluster.runForMs(2000);
    cluster.commitValue();
  }

  private void removeHolderWhileAuthorIsDown() {
    startOutage();
    follower.killProcess();
    cluster.network.healPartitions();
    cluster.runForMs(1000);
    cluster.transferLeadership(3);
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 1));
    cluster.removeMember(1);
    cluster.waitUntil("the removal of server 1", () -> leader.findStatus() == null);
    List.of(5, 6).forEach(id -> cluster.getServer(id).killProcess());
  }

  @Test
  void cleanStopNeedsNoWitness() {
    WITNESS_IDS.forEach(id -> cluster.getServer(id).killProcess());
    startOutage();
    for (RaftServer server : List.of(follower, leader, follower)) {
      server.startHandover();
      cluster.runForMs(500);
      reboot(server);
      checkResumes();
      cluster.runForMs(EXCLUSION_MS);
    }
    reboot(leader);
    checkWaitsForServer3(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersThatStopCleanlyInTurnResumeWithoutTheLast(boolean restartsBefore) {
    WITNESS_IDS.forEach(id -> cluster.getServer(id).killProcess());
    stopCleanly(excluded);
    if (restartsBefore) {
      List.of(leader, follower).forEach(RaftServer::killProcess);
      List.of(leader, follower).forEach(RaftServer::startProcess);
      cluster.runForMs(2 * EXCLUSION_MS);
    }
    stopCleanly(follower);
    stopCleanly(leader);
    follower.startProcess();
    excluded.startProcess();
    cluster.commitValue();
  }

  private void stopCleanly(RaftServer server) {
    server.startHandover();
    cluster.runForMs(500);
    server.killProcess();
    cluster.runForMs(EXCLUSION_MS);
  }

  @Test
  void crashAfterAnEarlierCleanStopIsExcluded() {
    stopCleanly(excluded);
    excluded.startProcess();
    cluster.awaitConvergence();
    cluster.runForMs(EXCLUSION_MS);
    cleanStopNeedsNoWitness();
  }

  @Test
  void groupWithoutWitnessesServesWithAnyTwoVoters() {
    WITNESS_IDS.forEach(id -> cluster.getServer(id).killProcess());
    startOutage();
    isolateOnly(1);
    cluster.runForMs(2000);
    cluster.commitValue();
  }

  @Test
  void unansweredUpdatesCauseNoFurtherUpdates() {
    cluster.network.addFilter(sent -> !(sent.message() instanceof RaftMessage.ExclusionReply));
    List<Envelope> updates =
        cluster.network.recordMessages(
            sent -> sent.message() instanceof RaftMessage.ExclusionUpdate);
    startOutage();
    assertThat(updates).hasSizeBetween(1, 50);
  }

  @Test
  void nothingIsSentBeforeTheUpgradeIsFinalized() {
    cluster.clusterVersion = ClusterVersions.SECOND;
    List<Envelope> sent = new ArrayList<>();
    cluster.network.withholdMessages(
        sent,
        envelope ->
            envelope.message() instanceof RaftMessage.ExclusionUpdate
                || envelope.message() instanceof RaftMessage.WitnessRequest);
    startOutage();
    assertThat(sent).isEmpty();
    reboot(follower);
    checkWaitsForServer3(follower);
  }
}
