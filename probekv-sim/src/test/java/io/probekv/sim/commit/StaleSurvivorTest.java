package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.loss.Loss;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last copy of shard 2 is on a server that has missed membership changes. */
final class StaleSurvivorTest extends LostDiskFixture {
  private final SimServer survivor = observer;
  private final SimServer leader = getLeader(2);

  @BeforeEach
  void stopSurvivorAfterACommit() {
    commitWrite(coordinator, createAdd(secondKey, 7));
    simulator.runForMs(500);
    survivor.kill();
  }

  @Test
  void formerMemberKeepsTheLastCopyUntilTheLossIsAccepted() {
    destroyDisks(List.of(leader, coordinator, moveReplica(2, survivor)));
    acceptLoss(0);
    simulator.runForMs(60_000);
    checkShardResumes();
  }

  @Test
  void tombstonesOfAllFormerPeersDeleteNoLastCopy() {
    destroyDisks(
        List.of(moveReplica(2, survivor), moveReplica(2, coordinator), moveReplica(2, leader)));
    checkShardResumes();
    simulator.runUntil(
        "the deletion of the redundant copy", 10_000, () -> survivor.findStatus(2) == null);
  }

  @Test
  void voterThatMissedTheReplacementOfBothPeersResumesWithTheirSuccessors() {
    destroyDisks(List.of(moveReplica(2, coordinator), moveReplica(2, leader)));
    checkShardResumes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "kill", "power loss"})
  void lossThatHasGrownSinceItsListingHasAnotherId(String restartCause) {
    SimServer firstSuccessor = moveReplica(2, survivor);
    coordinator.kill();
    destroyDisks(List.of(leader, firstSuccessor, moveReplica(2, coordinator)));
    Loss listedLoss = operator.findLoss(2);
    assertThat(listedLoss.sourceId()).isEqualTo(coordinator.getId());
    if (!restartCause.equals("none")) {
      cluster
          .getServers()
          .forEach(restartCause.equals("kill") ? SimServer::kill : SimServer::cutPower);
    }

    destroyDisks(List.of(coordinator));

    assertThat(operator.findLoss(2).computeId()).isNotEqualTo(listedLoss.computeId());
    checkShardResumes();
  }

  @Test
  void lossIsAcceptedWithoutAServerThatHasLeftTheCluster() {
    assertThat(sendRequest(leader, createRemoval(coordinator))).isEqualTo(OK);
    simulator.runUntil(
        "the removal", 60_000, () -> leader.getMap().findServer(coordinator.getId()) == null);
    simulator.runForMs(3000);
    network.isolateServer(coordinator.getId());
    destroyDisks(
        cluster.findLeaderStatus(2).membership().voters().stream()
            .map(cluster::getServer)
            .filter(server -> server != survivor)
            .toList());
    simulator.runForMs(10_000);
    acceptLoss(2);
    assertThat(awaitValues(beginTransaction(survivor).readKeys(secondKey))).containsExactly("7");
  }

  @Test
  void serverThatIsBeingRemovedGetsItsIdWhileItHasReplicas() {
    List<SimServer> victims = listFollowers(1);
    victims.forEach(SimServer::kill);
    ServerInfo removed = leader.getMap().findServer(victims.get(0).getId());
    assertThat(sendRequest(leader, createRemoval(victims.get(0)))).isEqualTo(OK);
    assertThat(sendRequest(leader, new ClusterRequest.Join(removed.zone(), removed.address())))
        .isInstanceOfSatisfying(
            ClusterReply.Joined.class,
            joined -> assertThat(joined.serverId()).isEqualTo(removed.id()));
  }

  private static ClusterRequest createRemoval(SimServer server) {
    return new ClusterRequest.SetServerState(server.getId(), ServerState.REMOVING);
  }

  private Reply sendRequest(SimServer server, ClusterRequest request) {
    return cluster.awaitReply(server.openConnection(0).sendRequest(request));
  }

  private void checkShardResumes() {
    acceptLoss(2);
    cluster.waitUntilHealthy();
    simulator.runForMs(5000);
    assertThat(awaitValues(beginTransaction(survivor).readKeys(secondKey))).containsExactly("7");
  }
}
