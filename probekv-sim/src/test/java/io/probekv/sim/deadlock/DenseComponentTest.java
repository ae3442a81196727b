package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Groups of readers in a ring, each of which wants to write the next group's key. */
class DenseComponentTest {
  private final DeadlockFixture fixture = DeadlockFixture.createWithClientDefaults(1, 10, 30, 60);

  @Test
  void everyCycleAmongThreeGroupsOf1000BreaksWithinTwoSeconds() {
    List<ScriptedTransaction> members = resolveRing(3, 1000);

    // The groups have successive ages, so exactly the last one closes the cycles.
    assertThat(members.subList(0, 2000)).allMatch(member -> member.getFailure() == null);
    assertThat(members.subList(2000, 3000))
        .allMatch(member -> member.getErrorCode() == ErrorCode.DEADLOCK);
  }

  @Test
  void ringOf500GroupsOfThreeLosesOnlyItsYoungestGroupWithinTwoSeconds() {
    assertThat(resolveRing(500, 3))
        .filteredOn(member -> member.getFailure() != null)
        .hasSize(3)
        .allMatch(member -> member.getErrorCode() == ErrorCode.DEADLOCK);
  }

  @Test
  void ringOfSingleMembersIsNotCollected() {
    List<?> denseComponentParts =
        fixture
            .cluster
            .getNetwork()
            .recordMessages(
                envelope -> envelope.message() instanceof DetectorMessage.DenseComponentPart);

    assertThat(resolveRing(500, 1)).filteredOn(member -> member.getFailure() != null).hasSize(1);
    assertThat(denseComponentParts).isEmpty();
  }

  private List<ScriptedTransaction> resolveRing(int groupCount, int groupSize) {
    List<ScriptedTransaction> members = new ArrayList<>();
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    for (int i = 0; i < groupCount * groupSize; i++) {
      members.add(fixture.beginTransaction());
      reads.add(members.get(i).lockShared(Key.of("group" + i / groupSize)));
    }
    reads.forEach(fixture::awaitGrant);
    reads.clear();
    for (int i = 0; i < members.size(); i++) {
      reads.add(members.get(i).lockExclusive(Key.of("group" + (i / groupSize + 1) % groupCount)));
    }
    assertThat(fixture.awaitFirstGrant(reads)).isLessThan(2000);
    fixture.simulator.runForMs(500);
    return members;
  }
}
