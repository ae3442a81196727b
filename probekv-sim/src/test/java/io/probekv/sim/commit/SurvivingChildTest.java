package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An accepted loss removes a split from the parent's log, after the child has moved a replica. */
final class SurvivingChildTest extends TwoShardFixture {
  private static final int PARENT_ID = 2;
  private static final int CHILD_ID = 3;

  private final SimServer survivor = observer;
  private final List<SimServer> victims = List.of(coordinator, getLeader(PARENT_ID));
  private final Key childKey = secondKey;
  private final Key parentKey =
      IntStream.range(0, 100_000)
          .mapToObj(index -> cluster.findKey(PARENT_ID, "low" + index))
          .filter(key -> key.getSlot() < childKey.getSlot())
          .findFirst()
          .orElseThrow();

  /** The survivor has the value 1 of {@code childKey}, and the child has the value 2. */
  @BeforeEach
  void splitWhileTheSurvivorIsDown() {
    commitWrite(coordinator, createAdd(parentKey, 7));
    commitWrite(coordinator, createAdd(childKey, 1));
    simulator.runForMs(500);
    survivor.kill();
    assertThat(
            cluster.awaitReply(
                coordinator
                    .openConnection(0)
                    .sendRequest(new ClusterRequest.Split(childKey.getSlot()))))
        .isEqualTo(OK);
    simulator.runForMs(2000);
    commitWrite(coordinator, createAdd(childKey, 1));
  }

  @Test
  void parentDiscardsTheSlotsOfAChildThatSurvivedOnANewVoter() {
    moveChildReplica(coordinator);
    destroyDisks(victims);
    acceptLoss(PARENT_ID);
    checkBothShardsRecover();

    restartServers();
    checkBothShardsRecover();
  }

  @Test
  void parentDeletesItsCopyWhileTheChildHasNoLeader() {
    moveChildReplica(coordinator);
    Runnable resume =
        holdMessages(
            message ->
                message instanceof RaftMessage.SnapshotOffer offer && offer.groupId() == CHILD_ID);
    destroyDisks(victims);
    acceptLoss(PARENT_ID);
    assertThat(cluster.getLeaderId(CHILD_ID)).isZero();
    assertThat(listStoredChildKeys()).isEmpty();

    resume.run();
    checkBothShardsRecover();
  }

  @Test
  void parentKeepsItsCopyIfTheNewVoterHasLostItsDiskToo() {
    SimServer newVoter = moveChildReplica(coordinator);
    destroyDisks(List.of(victims.get(0), victims.get(1), newVoter));
    acceptLoss(PARENT_ID);
    simulator.runForMs(10_000);
    assertThat(listStoredChildKeys()).hasSize(1);
  }

  @Test
  void childThatLeftTheSurvivorResumesAfterTheParent() {
    moveChildReplica(survivor);
    destroyDisks(victims);
    acceptLoss(PARENT_ID);
    acceptLoss(CHILD_ID);
    checkBothShardsRecover();
  }

  @Test
  void parentWhoseQuorumTheChildOccupiesResumesAfterAMoveOfTheChild() {
    moveChildReplica(survivor);
    destroyDisks(victims);
    acceptLoss(CHILD_ID);
    acceptLoss(PARENT_ID);
    assertThat(cluster.getLeaderId(PARENT_ID)).isZero();

    moveChildReplica(coordinator);
    checkBothShardsRecover();
  }

  /**
   * Replaces the child's voter {@code source} by the other server of its zone, and returns that.
   */
  private SimServer moveChildReplica(SimServer source) {
    SimServer target =
        cluster.getServers().stream()
            .filter(server -> server != source && server.getZone().equals(source.getZone()))
            .findFirst()
            .orElseThrow();
    List<Integer> voters =
        cluster.findLeaderStatus(CHILD_ID).membership().voters().stream()
            .map(id -> id == source.getId() ? target.getId() : id)
            .toList();
    cluster.waitUntilResolved(
        "the child did not move",
        10_000,
        () -> {
          ReplicaStatus leader = cluster.findLeaderStatus(CHILD_ID);
          if (leader == null) {
            return "it has no leader";
          }
          network.deliverMessage(
              new Envelope(
                  target.getId(),
                  leader.serverId(),
                  new PlacementMessage.Reconfigure(
                      CHILD_ID,
                      LossEpochs.encodeVersion(leader.term(), leader.committedMembership().index()),
                      voters)));
          return leader.committedMembership().isMember(source.getId()) ? leader.toString() : null;
        });
    simulator.runForMs(2000);
    return target;
  }

  private void destroyDisks(List<SimServer> servers) {
    for (SimServer server : servers) {
      server.cutPower();
      server.getDisk().wipe();
    }
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(3000);
  }

  private void acceptLoss(int shardId) {
    // The placement group is on the parent's servers.
    List<Integer> groupIds = List.of(0, shardId);
    groupIds.forEach(cluster.getRaftInvariants()::forgetCommits);
    for (SimServer victim : victims) {
      cluster.awaitReply(
          victim.openConnection(0).sendRequest(new ClusterRequest.AcceptLoss(groupIds)));
    }
    simulator.runForMs(10_000);
  }

  private void checkBothShardsRecover() {
    cluster.waitUntilHealthy();
    assertThat(awaitValues(beginTransaction(survivor).readKeys(parentKey, childKey)))
        .containsExactly("7", "2");
    assertThat(survivor.getShard(PARENT_ID).getEndSlot()).isEqualTo(childKey.getSlot());
  }

  private List<byte[]> listStoredChildKeys() {
    List<byte[]> keys = new ArrayList<>();
    try (StoreView view = survivor.getDisk().getStore(0).openView()) {
      view.scan(
          StoreKeys.getDataRange(childKey.getSlot(), Key.SLOT_COUNT),
          (key, value) -> keys.add(key));
    }
    return keys;
  }
}
