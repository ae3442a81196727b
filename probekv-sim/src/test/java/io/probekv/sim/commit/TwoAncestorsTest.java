package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of a shard without a copy are in its parent on one server, and in its grandparent. */
final class TwoAncestorsTest extends LostDiskFixture {
  private static final int GRANDPARENT_ID = 2;
  private static final int PARENT_ID = 3;
  private static final int CHILD_ID = 4;

  private final List<SimServer> victims = List.of(coordinator, getLeader(GRANDPARENT_ID));
  private final int firstSlot = getLeader(GRANDPARENT_ID).getShard(GRANDPARENT_ID).getFirstSlot();
  private final Key childKey =
      IntStream.range(0, 100_000)
          .mapToObj(index -> cluster.findKey(GRANDPARENT_ID, "high" + index))
          .filter(key -> key.getSlot() > firstSlot + 2)
          .findFirst()
          .orElseThrow();

  private SimServer successor;

  @BeforeEach
  void splitTwiceWhileOneServerIsDown() {
    commitValue("in-grandparent");
    observer.kill();
    splitAt(firstSlot + 1);
    successor = moveReplica(PARENT_ID, observer);
    commitValue("in-parent");
    successor.kill();
    splitAt(firstSlot + 2);
    commitValue("in-child");
    destroyDisks(victims);
  }

  @Test
  void childResumesOnlyFromItsParent() {
    assertThat(operator.acceptLosses(groupId -> true))
        .filteredOn(loss -> loss.groups().stream().anyMatch(group -> group.id() == CHILD_ID))
        .map(loss -> loss.getGroupId())
        .containsExactly(PARENT_ID);

    checkEachVoterHasTheValueOfTheParent();
  }

  @Test
  void childDoesNotResumeWithItsGrandparent() {
    acceptLoss(GRANDPARENT_ID);
    acceptLoss(PARENT_ID);
    acceptLoss(CHILD_ID);

    checkEachVoterHasTheValueOfTheParent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, 300, 1000})
  void votersAgreeIfTheServerWithTheParentHasASlowDisk(int latencyMs) {
    successor.getDisk().setExtraLatencyMicros(1000L * latencyMs);
    operator.acceptLosses(groupId -> true);
    simulator.runForMs(10_000);
    successor.getDisk().setExtraLatencyMicros(0);

    checkEachVoterHasTheValueOfTheParent();
  }

  private void commitValue(String value) {
    commitWrite(coordinator, SimTransaction.createPut(childKey, value));
    simulator.runForMs(500);
  }

  private void checkEachVoterHasTheValueOfTheParent() {
    cluster.waitUntilHealthy();
    for (int voterId : cluster.findLeaderStatus(CHILD_ID).membership().voters()) {
      getLeader(CHILD_ID).getNode(0).getReplicaHost().transferLeadership(CHILD_ID, voterId);
      simulator.runUntil("leader " + voterId, 5000, () -> cluster.getLeaderId(CHILD_ID) == voterId);
      assertThat(awaitValues(beginTransaction(observer).readKeys(childKey)))
          .as("the value on server %d", voterId)
          .containsExactly("in-parent");
    }
  }
}
