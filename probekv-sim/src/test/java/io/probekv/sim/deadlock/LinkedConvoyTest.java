package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Adds hold one counter while they queue behind the settlement of another. */
class LinkedConvoyTest {
  private static final int COUNTER_COUNT = 100;
  private static final int STALL_MS = 3000;

  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, 5);
  private final RandomGenerator random = fixture.simulator.getRandom();
  private final Key gateKey = Key.of("gate");

  @Test
  void queuesOfLinkedCountersDrainWithinTwoSecondsAfterAStall() {
    ScriptedTransaction gate = fixture.beginHolder(gateKey);
    List<ScriptedTransaction> backlog = runLoad(STALL_MS, true);
    // The 5% that need the gate wait for it, and delay no other transaction.
    assertThat(backlog).filteredOn(next -> !next.hasEnded()).size().isBetween(300, 700);

    gate.rollBack();
    runLoad(2000, false);

    assertThat(backlog).filteredOn(next -> !next.hasEnded()).size().isZero();
    assertThat(backlog).map(ScriptedTransaction::getErrorCode).containsOnlyNulls();
  }

  /** Each millisecond has three adds to two counters, and each tenth a settlement. */
  private List<ScriptedTransaction> runLoad(int durationMs, boolean usesGate) {
    List<ScriptedTransaction> transactions = new ArrayList<>();
    for (int i = 0; i < 3 * durationMs; i++) {
      Key[] counters = LockingLoad.drawKeys(random, 2, COUNTER_COUNT);
      ScriptedTransaction transaction = fixture.beginTransaction();
      transactions.add(transaction);
      if (i % 30 == 0) {
        var unused = transaction.lockAndCommit(counters[0]);
      } else {
        Key secondKey = usesGate && random.nextInt(20) == 0 ? gateKey : counters[1];
        transaction.commitWrites(
            new Write.Add(counters[0], 1, Write.NO_FLOOR),
            new Write.Add(secondKey, 1, Write.NO_FLOOR));
      }
      fixture.simulator.runForMs(i % 3 == 0 ? 1 : 0);
    }
    return transactions;
  }
}
