package io.probekv.sim.placement;

import static io.probekv.protocol.cluster.ClusterMap.PLACEMENT_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Upgrades, rollbacks and finalization under payment load. */
final class UpgradeTest {
  private static final ReleaseInfo OLD = new ReleaseInfo("old", 2, 2);
  private static final ReleaseInfo NEXT = new ReleaseInfo("next", 2, 3);
  private static final ClusterRequest FINALIZE = new ClusterRequest.FinalizeUpgrade(3);
  private static final String TOO_OLD = "is too old for cluster version 3";

  private PlacementFixture fixture;

  private void startCluster(long seed, int serverCount, ReleaseInfo release) {
    fixture = new PlacementFixture(seed, serverCount, serverCount, OLD.newestVersion());
    restartAll(release);
  }

  private void restartAll(ReleaseInfo release) {
    for (SimServer server : fixture.cluster.getServers()) {
      restartServer(server, release);
      fixture.simulator.runForMs(500);
      fixture.cluster.waitUntilHealthy();
    }
  }

  private static void restartServer(SimServer server, ReleaseInfo release) {
    server.kill();
    server.setRelease(release);
    server.start();
  }

  private SimServer getPlacementLeader() {
    return fixture.cluster.getLeader(PLACEMENT_GROUP_ID);
  }

  private SimServer findServerOutsidePlacementGroup() {
    return fixture.cluster.getServers().stream()
        .filter(server -> !fixture.cluster.getMap().placementGroup().hasMember(server.getId()))
        .findFirst()
        .orElseThrow();
  }

  private String getRefusal(ClusterRequest request) {
    Reply.Failure failure = (Reply.Failure) fixture.sendRequest(request);
    assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.ERR);
    return failure.message();
  }

  private void checkClusterVersion(int expectedVersion) {
    fixture.simulator.runForMs(5_000);
    assertThat(fixture.cluster.getServers())
        .filteredOn(SimServer::isRunning)
        .isNotEmpty()
        .allSatisfy(
            server -> {
              assertThat(server.getNode(1).getClusterVersion()).isEqualTo(expectedVersion);
              assertThat(server.getSavedClusterVersion()).isEqualTo(expectedVersion);
            });
  }

  private void finalizeUpgrade() {
    assertThat(fixture.sendRequest(FINALIZE)).isInstanceOf(Reply.Ok.class);
    checkClusterVersion(3);
  }

  private void checkServerExits(SimServer server) {
    fixture.waitUntil("the exit of the old release", 10_000, () -> !server.isRunning());
    assertThat(server.getExitReason()).contains(TOO_OLD);
    server.start();
    assertThat(server.isRunning()).as("a second start").isFalse();
  }

  @Test
  void rollbackWorksUntilFinalizationAndMembershipIsUnchanged() {
    startCluster(1, 3, NEXT);
    fixture.joinServer("a");
    List<ServerInfo> members = fixture.cluster.getMap().servers();
    restartAll(NEXT);
    checkClusterVersion(2);
    restartAll(OLD);
    assertThat(getRefusal(FINALIZE)).contains("servers [1, 2, 3, 4] run release old");
    restartAll(NEXT);
    finalizeUpgrade();
    restartServer(fixture.cluster.getServer(4), OLD);
    checkServerExits(fixture.cluster.getServer(4));
    assertThat(fixture.sendRequest(FINALIZE)).as("a repetition").isInstanceOf(Reply.Ok.class);
    restartServer(fixture.cluster.getServer(4), NEXT);
    assertThat(fixture.cluster.getMap().servers()).isEqualTo(members);
    fixture.checkFinalState();
  }

  @Test
  void refusalNamesOldAndSilentServersUntilTheyAreUpgradedOrRemoved() {
    startCluster(2, 6, NEXT);
    restartServer(fixture.cluster.getServer(1), OLD);
    fixture.cluster.waitUntilHealthy();
    fixture.cluster.getServer(2).kill();
    assertThat(getRefusal(FINALIZE))
        .contains("servers [1] run release old (cluster version 2)", "servers [2] do not answer");
    restartServer(fixture.cluster.getServer(2), NEXT);
    fixture.sendRequest(new ClusterRequest.SetServerState(1, ServerState.REMOVING));
    checkClusterVersion(2);
    fixture.waitUntil("no replicas on server 1", 30_000, () -> fixture.countReplicas(1) == 0);
    fixture.cluster.getServer(1).kill();
    finalizeUpgrade();
    fixture.checkFinalState();
  }

  @Test
  void memberThatJoinsDuringThePollIsPolledToo() {
    startCluster(3, 3, NEXT);
    Runnable release =
        fixture.cluster.getNetwork().withholdMessages(new ArrayList<>(), UpgradeTest::isPollAnswer);
    CompletableFuture<Reply> reply = getPlacementLeader().openConnection(0).sendRequest(FINALIZE);
    fixture.simulator.runForMs(300);
    restartServer(fixture.joinServer("a"), OLD);
    release.run();
    assertThat(((Reply.Failure) fixture.cluster.awaitReply(reply)).message())
        .contains("servers [4] run release old");
    checkClusterVersion(2);
  }

  private static boolean isPollAnswer(Envelope envelope) {
    return envelope.message() instanceof PlacementMessage.RunningRelease;
  }

  @Test
  void answersOfAnEarlierPollDoNotCount() {
    startCluster(4, 3, NEXT);
    List<Envelope> answers = new ArrayList<>();
    Runnable release =
        fixture.cluster.getNetwork().withholdMessages(answers, UpgradeTest::isPollAnswer);
    assertThat(getRefusal(FINALIZE)).contains("do not answer");
    restartServer(fixture.cluster.getServer(getPlacementLeader().getId() % 3 + 1), OLD);
    CompletableFuture<Reply> reply = getPlacementLeader().openConnection(0).sendRequest(FINALIZE);
    List<Envelope> earlierAnswers = List.copyOf(answers);
    fixture.simulator.runForMs(300);
    earlierAnswers.forEach(fixture.cluster.getNetwork()::deliverMessage);
    assertThat(fixture.cluster.awaitReply(reply)).isInstanceOf(Reply.Failure.class);
    release.run();
    checkClusterVersion(2);
  }

  @Test
  void serverThatIsRolledBackAfterItsAnswerExits() {
    startCluster(5, 6, NEXT);
    SimServer server = findServerOutsidePlacementGroup();
    List<Envelope> answers =
        fixture
            .cluster
            .getNetwork()
            .recordMessages(
                envelope -> isPollAnswer(envelope) && envelope.from() == server.getId());
    CompletableFuture<Reply> reply = getPlacementLeader().openConnection(0).sendRequest(FINALIZE);
    fixture.simulator.runUntil("the answer", 1_000, () -> !answers.isEmpty());
    fixture.simulator.runForMs(50);
    restartServer(server, OLD);
    assertThat(server.isRunning()).isTrue();
    assertThat(fixture.cluster.awaitReply(reply)).isInstanceOf(Reply.Ok.class);
    checkServerExits(server);
    restartServer(server, NEXT);
    checkClusterVersion(3);
    fixture.checkFinalState();
  }

  @Test
  void oldReleaseOnAnOldDiskExitsWithoutThePlacementGroup() {
    startCluster(6, 6, NEXT);
    SimServer server = findServerOutsidePlacementGroup();
    SimDisk.Image image = server.getDisk().copyImage();
    finalizeUpgrade();
    fixture
        .cluster
        .getMap()
        .placementReplicas()
        .forEach(id -> fixture.cluster.getServer(id).kill());
    server.kill();
    server.getDisk().restoreImage(image);
    server.setSavedClusterVersion(2);
    restartServer(server, OLD);
    assertThat(server.isRunning()).isTrue();
    checkServerExits(server);
  }

  @Test
  void unsupportedReleaseNeitherJoinsNorReplacesAMember() {
    startCluster(7, 3, NEXT);
    assertThat(getRefusal(new ClusterRequest.Join("a", "new:7400", new ReleaseInfo("later", 3, 4))))
        .contains("is too new for cluster version 2");
    finalizeUpgrade();
    assertThat(getRefusal(new ClusterRequest.Join("a", "new:7400", OLD))).contains(TOO_OLD);
    ClusterRequest rejoin = new ClusterRequest.Join("a", "server1:7400", OLD);
    assertThat(getRefusal(rejoin)).contains(TOO_OLD);
    fixture.cluster.getServer(1).kill();
    fixture.cluster.getServer(2).kill();
    assertThat(getRefusal(rejoin)).as("without the placement group").contains(TOO_OLD);
    assertThat(fixture.cluster.getMap().servers()).hasSize(3);
  }

  @Test
  void placementLogRestoresAVersionThatNoServerSaved() {
    startCluster(8, 3, NEXT);
    finalizeUpgrade();
    for (SimServer server : fixture.cluster.getServers()) {
      server.cutPower();
      server.setSavedClusterVersion(2);
    }
    fixture.cluster.getServers().forEach(SimServer::start);
    checkClusterVersion(3);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("upgrade.seeds", 12));
  }

  /** One fault of a random kind hits a random server at a random time of each finalization. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void finalizationIsAllOrNothingUnderFaults(long seed) {
    startCluster(seed, 6, NEXT);
    Simulator simulator = fixture.simulator;
    List<SimServer> servers = fixture.cluster.getServers();
    boolean isFinalized = false;
    for (int round = 0; round < 3 && !isFinalized; round++) {
      SimServer victim =
          simulator.drawBoolean(0.5) ? getPlacementLeader() : simulator.drawElement(servers);
      CompletableFuture<Reply> reply =
          simulator.drawElement(servers).openConnection(1).sendRequest(FINALIZE);
      simulator.runForMs(simulator.getRandom().nextInt(simulator.drawBoolean(0.5) ? 10 : 300));
      simulator
          .<Runnable>drawElement(
              List.of(
                  victim::cutPower,
                  () -> restartServer(victim, OLD),
                  () -> restartServer(victim, NEXT),
                  () -> fixture.cluster.getNetwork().isolateServer(victim.getId())))
          .run();
      simulator.runForMs(simulator.getRandom().nextInt(6_000));
      fixture.cluster.getNetwork().healPartitions();
      victim.start();
      simulator.runForMs(12_000);
      isFinalized = servers.stream().anyMatch(server -> server.getSavedClusterVersion() == 3);
      if (reply.getNow(null) instanceof Reply.Ok) {
        assertThat(isFinalized).as("finalized after Ok").isTrue();
      } else if (reply.getNow(null) instanceof Reply.Failure failure
          && failure.code() == ErrorCode.ERR) {
        assertThat(isFinalized).as("finalized after %s", failure).isFalse();
      }
      assertThat(victim.isRunning() || isFinalized).as("the victim can run").isTrue();
      checkClusterVersion(isFinalized ? 3 : 2);
      restartServer(victim, NEXT);
      fixture.cluster.waitUntilHealthy();
    }
    finalizeUpgrade();
    fixture.checkFinalState();
  }
}
