package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.UnsupportedVersionException;
import io.probekv.protocol.wire.WireReader;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss is accepted at cluster version 1, for a survivor that has missed moves or a split. */
final class UnfinalizedLossTest extends LostDiskFixture {
  private final SimServer survivor = observer;
  private final SimServer leader = getLeader(2);

  UnfinalizedLossTest() {
    super(ClusterVersions.FIRST);
  }

  @Test
  void survivorThatMissedTheReplacementOfBothPeersResumes() {
    stopSurvivorAfterACommit();
    destroyDisks(List.of(moveReplica(2, coordinator), moveReplica(2, leader)));

    acceptLossTwice();

    assertThat(readBothKeys()).containsExactly(null, "1");
  }

  @Test
  void previousReleaseRefusesTheLastCopyUntilItIsRestored() {
    stopSurvivorAfterACommit();
    destroyDisks(List.of(moveReplica(2, coordinator), moveReplica(2, leader)));

    acceptLoss(2);
    assertThatThrownBy(this::readRecordAtFirstVersion)
        .isInstanceOf(UnsupportedVersionException.class);

    acceptLoss(2);
    assertThat(readRecordAtFirstVersion().partialRanges()).isNull();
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

  @Test
  void removalWithoutRangesDeletesACopyOnlyIfItsSenderHasAState() {
    holdMessages(
        message ->
            message instanceof RaftMessage.Removed
                || message instanceof PlacementMessage.Reconfigure);
    moveReplica(2, survivor);
    Membership membership = cluster.findLeaderStatus(2).committedMembership();
    var removal = new RaftMessage.Removed(2, membership.index(), membership);
    holdMessages(message -> message instanceof RaftMessage.SnapshotOffer);
    destroyDisks(List.of(coordinator));

    network.deliverMessage(new Envelope(coordinator.getId(), survivor.getId(), removal));
    simulator.runForMs(2000);
    assertThat(survivor.findShard(2)).isNotNull();

    network.deliverMessage(new Envelope(leader.getId(), survivor.getId(), removal));
    simulator.runForMs(2000);
    assertThat(survivor.findStatus(2)).isNull();
  }

  private ReplicaRecord readRecordAtFirstVersion() {
    byte[] bytes = survivor.getDisk().getStore(0).get(ReplicaRecord.encodeKey(2));
    return Codec.of(ReplicaRecord.class).read(new WireReader(bytes), ClusterVersions.FIRST);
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
