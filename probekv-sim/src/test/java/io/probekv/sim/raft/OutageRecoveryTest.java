package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No replies replace that of an absent voter in a recovery. Servers 1 to 3 are the voters, and
 * servers 4 to 6 have no replica. See journal/decisions/recovery-needs-all-voters.md.
 */
class OutageRecoveryTest {
  private static final long OUTAGE_MS = 3000;
  private static final long OBSERVATION_MS = 10_000;

  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);
  private final RaftServer follower = cluster.getServer(2);

  private void startOutage() {
    isolateOnly(3);
    cluster.runForMs(OUTAGE_MS);
    cluster.commitValue();
  }

  private void isolateOnly(int... serverIds) {
    cluster.network.healPartitions();
    for (int serverId : serverIds) {
      cluster.network.isolateServer(serverId);
    }
  }

  private static boolean hasRecovered(RaftServer server) {
    return server.findStatus() != null && !server.hasRole(Role.RECOVERING);
  }

  /** Pauses {@code server}, and starts its successor on {@code image}, or else on an empty disk. */
  private static RaftServer replaceProcess(RaftServer server, SimDisk.@Nullable Image image) {
    server.getProcess().pause();
    RaftServer successor = server.startDuplicate(image);
    successor.takeOverLinks();
    return successor;
  }

  private static void resumeReplacedProcess(RaftServer server) {
    server.takeOverLinks();
    server.getProcess().resume();
  }

  /** The cluster's model throws if a leader commits on a log that lacks an earlier commit. */
  private void proposeValuesAtLeaders(List<RaftServer> servers) {
    for (long elapsedMs = 0; elapsedMs < OBSERVATION_MS; elapsedMs += 500) {
      servers.stream().filter(server -> server.leadsSlot(0)).forEach(RaftServer::proposeValue);
      cluster.runForMs(500);
    }
  }

  private void checkKeepsRecovering(RaftServer recovering) {
    proposeValuesAtLeaders(cluster.servers);
    assertThat(hasRecovered(recovering)).isFalse();
  }

  private void checkWaitsForServer3(RaftServer recovering) {
    checkKeepsRecovering(recovering);
    assertThat(recovering.findStatus().waitReason()).contains("servers [3] have not answered");
    cluster.network.healPartitions();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedVoterWaitsForTheAbsentOne(boolean stopsCleanly) {
    startOutage();
    if (stopsCleanly) {
      follower.startHandover();
      cluster.runForMs(500);
    }
    follower.losePower();
    follower.startProcess();
    checkWaitsForServer3(follower);
  }

  @Test
  void emptyDiskWaitsForTheAbsentVoter() {
    startOutage();
    cluster.overflowLog(0);
    leader.restartWithEmptyDisk();
    checkWaitsForServer3(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentVoterRepairsTwoOldDisks(boolean isFollowerDiskEmpty) {
    startOutage();
    SimDisk.Image leaderImage = leader.disk.copyImage();
    SimDisk.Image followerImage = follower.disk.copyImage();
    cluster.network.healPartitions();
    cluster.commitValue();
    cluster.awaitConvergence();
    isolateOnly(3);
    rebootWithImage(leader, leaderImage);
    if (isFollowerDiskEmpty) {
      follower.restartWithEmptyDisk();
    } else {
      rebootWithImage(follower, followerImage);
    }
    checkWaitsForServer3(follower);
  }

  /** No sync counter then shows that the disk is old. */
  private static void rebootWithImage(RaftServer server, SimDisk.Image image) {
    server.killProcess();
    server.disk.restoreImage(image);
    server.losePower();
    server.startProcess();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoIntactVotersServeWithoutAnyOtherServer(int lastAbsentId) {
    startOutage();
    isolateOnly(lastAbsentId, 4, 5, 6);
    cluster.runForMs(OUTAGE_MS);
    cluster.commitValue();
  }

  @Test
  void votersThatWereAllDownInTurnServeAgainWithoutAnOperator() {
    startOutage();
    follower.startHandover();
    cluster.runForMs(2000);
    follower.killProcess();
    isolateOnly(1, 4, 5, 6);
    cluster.runForMs(OUTAGE_MS);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      follower.startProcess();
      cluster.commitValue();
      follower.killProcess();
    }
  }

  @Test
  void trustedDiskStaysTrustedAfterARestart() {
    startOutage();
    follower.losePower();
    follower.startProcess();
    checkKeepsRecovering(follower);
    follower.trustDisk();
    cluster.commitValue();

    follower.killProcess();
    follower.startProcess();
    assertThat(hasRecovered(follower)).isTrue();
    cluster.commitValue();
  }

  @Test
  void oldDiskDoesNotRecoverFromAVoterThatTrustDiskHasBypassed() {
    startOutage();
    SimDisk.Image image = follower.disk.copyImage();
    isolateOnly(1, 4, 5, 6);
    cluster.runForMs(OUTAGE_MS);
    follower.trustDisk();
    cluster.commitValue();

    follower.restartWithImage(image);
    isolateOnly(3);
    checkWaitsForServer3(follower);
  }

  @Test
  void oldDiskDoesNotRecoverFromAReplacedProcess() {
    startOutage();
    SimDisk.Image image = follower.disk.copyImage();
    isolateOnly(4, 5, 6);
    RaftServer successor = replaceProcess(leader, null);
    cluster.waitUntil("the recovery of the successor", () -> hasRecovered(successor));
    proposeValuesAtLeaders(List.of(successor, follower, cluster.getServer(3)));

    successor.killProcess();
    follower.restartWithImage(image);
    isolateOnly(3);
    resumeReplacedProcess(leader);
    checkKeepsRecovering(follower);
  }

  /** The successors cannot tell this from a power loss, after which they must resume. */
  @Test
  void oldDiskDoesNotRecoverFromTheReplacedProcessesOfAllRunningServers() {
    startOutage();
    SimDisk.Image image = follower.disk.copyImage();
    follower.losePower();
    List<RaftServer> replaced = Stream.of(1, 4, 5, 6).map(cluster::getServer).toList();
    List<RaftServer> successors =
        replaced.stream().map(server -> replaceProcess(server, server.disk.copyImage())).toList();
    follower.startProcess();
    cluster.network.healPartitions();
    cluster.waitUntil("the recovery of the successor", () -> hasRecovered(successors.get(0)));
    proposeValuesAtLeaders(List.of(successors.get(0), follower, cluster.getServer(3)));

    successors.forEach(RaftServer::killProcess);
    follower.restartWithImage(image);
    isolateOnly(3);
    replaced.forEach(OutageRecoveryTest::resumeReplacedProcess);
    checkKeepsRecovering(follower);
  }

  @Test
  void successorCommitsNothingThatTheAbsentVoterAndTheReplacedProcessCouldLose() {
    startOutage();
    RaftServer successor = replaceProcess(follower, null);
    proposeValuesAtLeaders(List.of(leader, successor));

    successor.killProcess();
    leader.restartWithEmptyDisk();
    cluster.network.healPartitions();
    resumeReplacedProcess(follower);
    cluster.awaitConvergence();
    cluster.commitValue();
  }
}
