package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last copy of a child is in a replica that missed the split, of a parent that serves on. */
final class RetainedCopyTest extends LostDiskFixture {
  private static final int PARENT_ID = 2;
  private static final int CHILD_ID = 3;

  private final SimServer survivor = observer;
  private final SimServer leader = getLeader(PARENT_ID);

  /** The survivor has the value 1 only in its log, and the child has the value 2. */
  @BeforeEach
  void splitWhileTheSurvivorIsDown() {
    commitWrite(coordinator, createAdd(secondKey, 1));
    simulator.runForMs(200);
    survivor.kill();
    splitAt(secondKey.getSlot());
    commitWrite(coordinator, createAdd(secondKey, 1));
  }

  @Test
  void snapshotOfTheParentKeepsTheLastCopyOfTheChild() {
    overflowParentLog();
    destroyDisks(moveChildReplicas(coordinator, leader));

    checkChildResumes();
  }

  @Test
  void removalFromTheParentKeepsTheLastCopyOfTheChild() {
    moveReplica(PARENT_ID, survivor);
    destroyDisks(moveChildReplicas(survivor, coordinator, leader));

    assertThat(survivor.findStatus(PARENT_ID)).isNull();
    checkChildResumes();
    waitUntilSurvivorIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 20, 100, 3000})
  void copySurvivesAPowerLossAfterTheOffer(int delayMs) {
    overflowParentLog();
    List<SimServer> victims = moveChildReplicas(coordinator, leader);
    victims.forEach(SimServer::cutPower);
    Runnable resume =
        holdMessages(
            message ->
                message instanceof RaftMessage.SnapshotOffer offer && offer.groupId() == PARENT_ID);
    survivor.start();
    simulator.runForMs(2000);
    resume.run();
    network.deliverMessage(heldMessages.get(heldMessages.size() - 1));
    simulator.runForMs(delayMs);
    survivor.cutPower();
    destroyDisks(victims);

    checkChildResumes();
  }

  @Test
  void snapshotOfTheChildKeepsTheLastCopyOfTheGrandchild() {
    int grandchildId = CHILD_ID + 1;
    splitAt(secondKey.getSlot() + 1);
    overflowParentLog();
    // Placement would undo the moves.
    holdMessages(message -> message instanceof PlacementMessage.Reconfigure);
    destroyDisks(
        Stream.of(leader, coordinator).map(source -> moveReplica(grandchildId, source)).toList());

    assertThat(survivor.getShard(CHILD_ID).readAppliedValue(secondKey)).asString().isEqualTo("2");
    assertThat(operator.findLoss(grandchildId).cause()).contains("only copy");
  }

  @Test
  void copyIsDeletedOnceTheChildHasConfirmedTheRemoval() {
    moveReplica(PARENT_ID, survivor);
    moveReplica(CHILD_ID, survivor);
    survivor.start();
    simulator.runForMs(1000);

    waitUntilSurvivorIsEmpty();
  }

  private void overflowParentLog() {
    Key key = cluster.findKey(PARENT_ID, "padding");
    for (int index = 0; index < 100; index++) {
      commitWrite(coordinator, new Write.Put(key, new byte[100_000], 0));
      simulator.runForMs(200);
    }
  }

  private List<SimServer> moveChildReplicas(SimServer... sources) {
    return Stream.of(sources).map(source -> moveReplica(CHILD_ID, source)).toList();
  }

  private void checkChildResumes() {
    acceptLoss(0);
    assertThat(cluster.getLeaderId(CHILD_ID)).isZero();
    acceptLoss(CHILD_ID);
    cluster.waitUntilHealthy();
    commitWrite(coordinator, createAdd(secondKey, 10));
    restartServers();
    assertThat(awaitValues(beginTransaction(survivor).readKeys(secondKey))).containsExactly("11");
  }

  private void waitUntilSurvivorIsEmpty() {
    simulator.runUntil(
        "the deletion of the redundant copies",
        10_000,
        () ->
            survivor.findStatus(PARENT_ID) == null
                && survivor.findStatus(CHILD_ID) == null
                && survivor.getDisk().getStore(0).get(StoreKeys.encodeDataKey(secondKey)) == null);
  }
}
