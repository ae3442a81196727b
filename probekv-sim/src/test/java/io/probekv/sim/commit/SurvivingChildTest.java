package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An accepted loss removes a split from the parent's log, after the child has moved a replica. */
final class SurvivingChildTest extends LostDiskFixture {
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
    checkBothShardsRecover("2");

    restartServers();
    checkBothShardsRecover("2");
  }

  @Test
  void parentRetainsItsCopyWhileTheChildHasNoLeader() {
    moveChildReplica(coordinator);
    Runnable resume =
        holdMessages(
            message ->
                message instanceof RaftMessage.SnapshotOffer offer && offer.groupId() == CHILD_ID);
    destroyDisks(victims);
    acceptLoss(PARENT_ID);
    assertThat(cluster.getLeaderId(CHILD_ID)).isZero();
    assertThat(survivor.getShard(PARENT_ID).getEndSlot()).isEqualTo(childKey.getSlot());
    assertThat(listStoredChildKeys()).hasSize(1);

    resume.run();
    checkBothShardsRecover("2");
  }

  @Test
  void childIsForkedAgainIfTheNewVoterHasLostItsDiskToo() {
    destroyDisks(List.of(victims.get(0), victims.get(1), moveChildReplica(coordinator)));
    acceptLoss(PARENT_ID);
    checkBothShardsRecover("1");
  }

  @Test
  void childDoesNotResumeEmptyWhileAFormerMemberHasItsKeys() {
    destroyDisks(List.of(victims.get(0), victims.get(1), moveChildReplica(survivor)));
    acceptLoss(CHILD_ID);
    acceptLoss(PARENT_ID);
    checkBothShardsRecover("1");
  }

  @Test
  void childThatLeftTheSurvivorResumesAfterTheParent() {
    moveChildReplica(survivor);
    destroyDisks(victims);
    acceptLoss(PARENT_ID);
    acceptLoss(CHILD_ID);
    checkBothShardsRecover("2");
  }

  @Test
  void childDoesNotOccupyTheQuorumOfItsStoppedParent() {
    moveChildReplica(survivor);
    destroyDisks(victims);
    acceptLoss(CHILD_ID);
    acceptLoss(PARENT_ID);
    acceptLoss(CHILD_ID);
    checkBothShardsRecover("2");
  }

  @Test
  void parentResumesAlthoughTheChildOccupiesBothOfItsEmptyServers() {
    SimServer newVoter = moveChildReplica(coordinator);
    destroyDisks(victims);
    moveChildReplica(survivor);
    moveChildReplica(newVoter);
    Runnable resume =
        holdMessages(
            message ->
                message instanceof RaftMessage.SnapshotChunk chunk && chunk.groupId() == PARENT_ID);
    acceptLoss(PARENT_ID);
    assertThat(survivor.findStatus(PARENT_ID).membership().voters()).hasSize(3);
    assertThat(cluster.awaitReply(beginTransaction(survivor).commit(createAdd(parentKey, 1))))
        .as("a commit while the parent has one copy")
        .isNotEqualTo(OK);

    resume.run();
    simulator.runForMs(60_000);
    checkBothShardsRecover("2");
    assertThat(cluster.findLeaderStatus(PARENT_ID).membership().voters()).hasSize(3);
  }

  private SimServer moveChildReplica(SimServer source) {
    return moveReplica(CHILD_ID, source);
  }

  private void checkBothShardsRecover(String expectedChildValue) {
    cluster.waitUntilHealthy();
    assertThat(awaitValues(beginTransaction(survivor).readKeys(parentKey, childKey)))
        .containsExactly("7", expectedChildValue);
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
