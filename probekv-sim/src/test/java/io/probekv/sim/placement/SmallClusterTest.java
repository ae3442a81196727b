package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standalone server, and what earlier releases left with one or two voters in each group. */
class SmallClusterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void smallClusterRefusesAJoinAndSurvivesAPowerLoss(int serverCount) {
    PlacementFixture fixture = new PlacementFixture(1, serverCount, 2);

    assertMigrationAdvice(fixture.sendRequest(new ClusterRequest.Join("c", "joiner:7400")));
    assertThat(fixture.sendRequest(new ClusterRequest.Split(100))).isInstanceOf(Reply.Ok.class);
    fixture.cluster.getServers().forEach(SimServer::cutPower);
    fixture.cluster.getServers().forEach(SimServer::start);

    fixture.cluster.waitUntilHealthy();
    assertThat(fixture.cluster.getMap().servers()).hasSize(serverCount);
    fixture.payments.stopAndAudit();
  }

  @Test
  void memberOfAClusterOfTwoJoinsAgainWithAnEmptyDisk() {
    PlacementFixture fixture = new PlacementFixture(1, 2, 2);
    SimServer erased = fixture.cluster.getServer(2);
    erased.kill();
    erased.getDisk().wipe();

    Reply reply = fixture.sendRequest(new ClusterRequest.Join("b", "server2:7400"));
    assertThat(((ClusterReply.Joined) reply).serverId()).isEqualTo(2);
    erased.start();

    fixture.cluster.waitUntilHealthy();
    fixture.payments.stopAndAudit();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void interruptedGrowthServesAndDoesNotContinue(int voterCount) {
    PlacementFixture fixture = startInterruptedGrowth(voterCount);
    fixture.simulator.runForMs(30_000);

    assertThat(fixture.countMoves()).isZero();
    assertThat(fixture.cluster.getMap().listGroups())
        .hasSize(3)
        .allMatch(group -> group.listMembers().size() == voterCount);
    assertMigrationAdvice(
        fixture.sendRequest(new ClusterRequest.SetServerState(1, ServerState.REMOVING)));
    fixture.payments.stopAndAudit();
  }

  @Test
  void soleVoterWithPeersDoesNotSplitAndNeedsTrustDiskAfterAReboot() {
    PlacementFixture fixture = startInterruptedGrowth(1);
    assertMigrationAdvice(fixture.sendRequest(new ClusterRequest.Split(100)));
    fixture.simulator.runForMs(2_000);
    fixture.payments.stopAndAudit();
    SimServer voter = fixture.cluster.getServer(1);
    voter.cutPower();
    voter.start();
    fixture.simulator.runForMs(20_000);
    assertThat(voter.getStatuses())
        .hasSize(3)
        .allMatch(status -> status.waitReason().contains("probekv trust-disk"));

    for (int loopIndex = 0; loopIndex < voter.getNodes().size(); loopIndex++) {
      fixture.cluster.awaitReply(
          voter.openConnection(loopIndex).sendRequest(new ClusterRequest.TrustDisk(1)));
    }

    fixture.cluster.waitUntilHealthy();
    fixture.payments.setRate(50);
    fixture.simulator.runForMs(2_000);
    fixture.payments.stopAndAudit();
  }

  /** Four servers have joined, and only the first {@code voterCount} have replicas. */
  private static PlacementFixture startInterruptedGrowth(int voterCount) {
    ClusterMap small = InitialMap.build(7, SimCluster.listMembers(voterCount), 2);
    return new PlacementFixture(
        1, new ClusterMap(7, 1, SimCluster.listMembers(4), small.shards(), small.placementGroup()));
  }

  private static void assertMigrationAdvice(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.ERR);
              assertThat(failure.message()).contains("probekv backup", "probekv restore");
            });
  }
}
