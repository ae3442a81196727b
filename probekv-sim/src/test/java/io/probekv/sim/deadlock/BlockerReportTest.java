package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ShardStats;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The blockers that a shard reports to {@code probekv status}. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class BlockerReportTest extends FullPoolFixture {
  @Test
  void waitingUpgradeDoesNotBlockItself() {
    ScriptedTransaction payment = fixture.beginTransaction(1, 101);
    fixture.awaitGrant(payment.lockShared(plainKey));
    fixture.awaitGrant(fixture.beginTransaction(1, 102).lockShared(plainKey));
    payment.lockExclusive(plainKey);
    assertThat(listBlockerLabels(3)).containsExactly("age 102");
  }

  @Test
  void youngerBlockersOfAShardAreListedToo() {
    for (int age = 101; age <= 102; age++) {
      Key key = fixture.cluster.findKey(3, "account" + age);
      fixture.awaitGrant(fixture.beginTransaction(1, age).lockExclusive(key));
      beginTransaction().lockExclusive(key);
    }
    assertThat(listBlockerLabels(3)).containsExactly("age 101", "age 102");
  }

  @Test
  void requestThatWaitsForAPermitIsBlockedByTheHolderOfItsKey() {
    assertThat(listBlockerLabels(2)).isEmpty();
    beginTransaction().lockExclusive(keys.get(0));
    assertThat(listBlockerLabels(2)).hasSize(1);
  }

  private List<String> listBlockerLabels(int shardId) {
    fixture.simulator.runForMs(500);
    return fixture.cluster.getLeader(shardId).getShard(shardId).getStats().listBlockers().stream()
        .map(ShardStats.Blocker::label)
        .toList();
  }
}
