package io.probekv.sim.placement;

import static io.probekv.sim.placement.PlacementFixture.REBUILD_DELAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RebuildTest {
  @Test
  void deadServerIsRebuiltInItsZoneOneReplicaPerReceiverAndDropsItsReplicasOnReturn() {
    PlacementFixture fixture = new PlacementFixture(1, 9, 18);
    SimServer server = fixture.cluster.getServer(2);
    server.cutPower();
    fixture.simulator.runForMs(REBUILD_DELAY_MS - 1_000);
    assertThat(fixture.countReplicas(2)).isEqualTo(6);
    fixture.waitUntil(
        "the rebuild",
        20_000,
        () -> {
          assertThat(
                  fixture.cluster.getMap().shards().stream()
                      .flatMap(shard -> shard.learners().stream()))
              .doesNotHaveDuplicates();
          return fixture.countReplicas(2) == 0;
        });
    server.start();
    fixture.waitUntil(
        "replicas again, and no others on disk",
        60_000,
        () ->
            fixture.countReplicas(2) >= 3
                && server.getStatuses().size() == fixture.countReplicas(2));
    fixture.checkFinalState();
  }

  @Test
  void changesOfThePlacementLeaderDoNotRestartTheRebuildDelay() {
    PlacementFixture fixture = new PlacementFixture(1, 9, 9);
    fixture.payments.setRate(0);
    fixture.cluster.getServer(2).kill();
    assertThat(fixture.countReplicas(2)).isPositive();
    for (int round = 0; round < 4; round++) {
      fixture.simulator.runForMs(REBUILD_DELAY_MS - 2_000);
      ReplicaStatus leader = fixture.cluster.findLeaderStatus(0);
      fixture
          .cluster
          .getServer(leader.serverId())
          .getNode(0)
          .handleMessage(
              6,
              new PlacementMessage.TransferLeader(
                  0, leader.term(), leader.followers().get(0).serverId()));
      fixture.waitUntil(
          "the transfer",
          1_500,
          () -> fixture.cluster.getMap().placementGroup().term() > leader.term());
    }
    assertThat(fixture.countReplicas(2)).isZero();
  }

  @Test
  void lossOfMostOfAZoneAndItsGradualReturnStartNoRebuild() {
    PlacementFixture fixture = new PlacementFixture(2, 12, 24);
    List<SimServer> lost =
        List.of(
            fixture.cluster.getServer(6),
            fixture.cluster.getServer(9),
            fixture.cluster.getServer(12));
    lost.forEach(SimServer::cutPower);
    fixture.simulator.runForMs(4 * REBUILD_DELAY_MS);
    for (SimServer server : lost) {
      server.start();
      fixture.simulator.runForMs(REBUILD_DELAY_MS / 2);
    }
    fixture.simulator.runForMs(2 * REBUILD_DELAY_MS);
    assertThat(fixture.countMoves()).isZero();
    fixture.checkFinalState();
  }

  @Test
  void drainCompletesAfterItsReceiverAndThePlacementLeaderDieMidMove() {
    PlacementFixture fixture = new PlacementFixture(3, 12, 12);
    fixture.sendRequest(new ClusterRequest.SetServerState(2, ServerState.DRAINING));
    Supplier<Optional<Integer>> findLearner =
        () ->
            fixture.cluster.getServer(2).getStatuses().stream()
                .flatMap(status -> status.membership().learners().stream())
                .findFirst();
    fixture.simulator.runUntil("a learner", 10_000, () -> findLearner.get().isPresent());
    fixture.cluster.getServer(findLearner.get().orElseThrow()).cutPower();
    SimServer placementLeader = fixture.cluster.getLeader(ClusterMap.PLACEMENT_GROUP_ID);
    placementLeader.kill();
    fixture.simulator.scheduleMs(2_000, placementLeader::start);
    fixture.waitUntil("the drain", 40_000, () -> fixture.countReplicas(2) == 0);
    fixture.checkFinalState();
  }

  @Test
  void paymentsSurviveASplitAnElectionAndAWipeWhileThePlacementGroupIsDown() {
    PlacementFixture fixture = new PlacementFixture(4, 6, 6);
    SimCluster cluster = fixture.cluster;
    Runnable restorePlacement =
        cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    !(envelope.message() instanceof RaftMessage raft
                        && raft.groupId() == ClusterMap.PLACEMENT_GROUP_ID));
    fixture.waitUntil(
        "no placement leader",
        10_000,
        () -> cluster.getLeaderId(ClusterMap.PLACEMENT_GROUP_ID) == 0);
    int leaderId = cluster.getLeaderId(2);
    cluster
        .getNetwork()
        .deliverMessage(
            new Envelope(
                6,
                leaderId,
                new PlacementMessage.SplitShard(
                    2, cluster.getMap().shards().get(1).getMiddleSlot(), 100)));
    fixture.waitUntil(
        "the split in every map",
        10_000,
        () ->
            cluster.getServers().stream().allMatch(server -> server.getMap().shards().size() == 7));
    SimServer wiped = cluster.getServer(leaderId);
    wiped.kill();
    wiped.getDisk().wipe();
    ServerInfo info = cluster.getMap().findServer(leaderId);
    assertThat(
            ((ClusterReply.Joined)
                    fixture.sendRequest(new ClusterRequest.Join(info.zone(), info.address())))
                .serverId())
        .isEqualTo(leaderId);
    wiped.start();
    assertThat(SimTransaction.getErrorCode(fixture.sendRequest(new ClusterRequest.Split(5))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    fixture.checkFinalState();
    restorePlacement.run();
    assertThat(fixture.sendRequest(new ClusterRequest.Split(5))).isInstanceOf(Reply.Ok.class);
  }

  @Test
  void trustDiskResumesAServerThatLostPowerWhileAnotherIsDown() {
    PlacementFixture fixture = new PlacementFixture(5, 3, 2);
    fixture.simulator.runForMs(1_000);
    fixture.cluster.getServer(3).kill();
    fixture.cluster.getServer(2).cutPower();
    fixture.cluster.getServer(2).start();
    fixture.simulator.runForMs(10);
    long commitCount = fixture.payments.getCommitCount();
    fixture.simulator.runForMs(4_990);
    assertThat(fixture.payments.getCommitCount()).isEqualTo(commitCount);
    assertThat(List.of(0, 1, 2)).map(fixture.cluster::getLeaderId).containsOnly(0);
    assertThat(fixture.cluster.getServer(2).getStatuses())
        .extracting(ReplicaStatus::role)
        .containsOnly(ReplicaStatus.Role.RECOVERING);
    assertThat(fixture.sendRequest(new ClusterRequest.TrustDisk(2)))
        .isEqualTo(new ClusterReply.Resumed(List.of(0, 1, 2), List.of()));
    fixture.payments.stopAndAudit();
  }
}
