package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss is accepted at cluster version 2, for a survivor that has missed moves or a split. */
final class UnfinalizedLossTest extends LostDiskFixture {
  private final SimServer survivor = observer;
  private final SimServer leader = getLeader(2);

  UnfinalizedLossTest() {
    super(ClusterVersions.SECOND);
  }

  @Test
  void survivorThatMissedTheReplacementOfBothPeersResumes() {
    stopSurvivorAfterACommit();
    destroyDisks(List.of(moveReplica(2, coordinator), moveReplica(2, leader)));

    acceptLossTwice();

    assertThat(readBothKeys()).containsExactly(null, "1");
  }

  @Test
  void placementGroupResumesFromSuchASurvivor() {
    stopSurvivorAfterACommit();
    holdMessages(message -> message instanceof PlacementMessage.Reconfigure);
    List<SimServer> successors = List.of(moveReplica(0, coordinator), moveReplica(0, leader));
    destroyDisks(successors);

    acceptLossTwice();

    assertThat(successors)
        .allMatch(server -> cluster.findLeaderStatus(0).membership().isVoter(server.getId()));

    splitAt(secondKey.getSlot());
  }

  @Test
  void parentResumesWithoutTheSlotsOfASurvivingChild() {
    stopSurvivorAfterACommit();
    loseParentAfterSplit();

    assertThat(readBothKeys()).containsExactly(null, "11");
  }

  @Test
  void restoredPrepareOfTheParentWritesNoKeyOfTheChild() {
    Runnable resume = holdMessages(message -> message instanceof ShardMessage.Decide);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(200);
    survivor.kill();
    resume.run();
    heldMessages.forEach(network::deliverMessage);
    loseParentAfterSplit();
    restartServers();

    assertThat(cluster.getServers())
        .filteredOn(server -> server.findShard(3) != null)
        .hasSize(3)
        .allSatisfy(
            server ->
                assertThat(server.getShard(3).readAppliedValue(secondKey))
                    .asString()
                    .isEqualTo("11"));
  }

  private void stopSurvivorAfterACommit() {
    commitWrite(coordinator, createAdd(secondKey, 1));
    simulator.runForMs(500);
    survivor.kill();
  }

  private void loseParentAfterSplit() {
    splitAt(secondKey.getSlot());
    commitWrite(coordinator, createAdd(secondKey, 10));
    moveReplica(3, coordinator);
    destroyDisks(List.of(coordinator, leader));
    acceptLossTwice();
  }

  private void acceptLossTwice() {
    acceptLoss(2);
    acceptLoss(2);
    cluster.waitUntilHealthy();
  }
}
