package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A stalled holder of one key, and a queue of waiters that each hold a key of their own. */
final class HotKeyQueue {
  /** What else each waiter does. */
  enum WaiterKind {
    PLAIN,
    BLOCKER,
    BLOCKER_ON_TWO_SHARDS
  }

  private final DeadlockFixture fixture;
  private final ScriptedTransaction holder;
  private final List<ScriptedTransaction> transactions = new ArrayList<>();
  private final int waiterCount;
  private final long initialMessageCount;

  HotKeyQueue(DeadlockFixture fixture, int waiterCount, WaiterKind kind) {
    this.fixture = fixture;
    this.waiterCount = waiterCount;
    this.initialMessageCount = fixture.getDetectorMessageCount();
    Key[] hotKeys = new Key[kind == WaiterKind.BLOCKER_ON_TWO_SHARDS ? 2 : 1];
    Arrays.setAll(hotKeys, index -> fixture.cluster.findKey(index + 1, "hot"));
    holder = fixture.beginHolder(hotKeys);
    transactions.add(holder);
    for (int i = 0; i < waiterCount; i++) {
      ScriptedTransaction waiter = fixture.beginHolder(getOwnKey(i));
      transactions.add(waiter);
      var unused = waiter.lockAndCommit(hotKeys);
      if (kind != WaiterKind.PLAIN) {
        ScriptedTransaction blocked = fixture.beginTransaction();
        transactions.add(blocked);
        unused = blocked.lockAndCommit(getOwnKey(i));
      }
      // Both queues get the same order, so the waiters form no cycle among themselves.
      fixture.simulator.runForMs(2);
    }
    fixture.simulator.runForMs(1000);
  }

  /** Ends the stall and returns the detector messages per handover since the queue was created. */
  double drainQueue() {
    holder.rollBack();
    fixture.awaitErrorCodes(transactions);
    assertThat(transactions)
        .map(ScriptedTransaction::getFailure)
        .filteredOn(Objects::nonNull)
        .isEmpty();
    return (fixture.getDetectorMessageCount() - initialMessageCount) / (double) waiterCount;
  }

  /** Makes the holder wait for the last waiter, and returns the milliseconds until its grant. */
  double resolveCycleThroughLastWaiter() {
    double resolutionMs =
        fixture.awaitFirstGrant(List.of(holder.lockAndCommit(getOwnKey(waiterCount - 1))));
    assertThat(fixture.awaitErrorCodes(transactions))
        .filteredOn(Objects::nonNull)
        .containsExactly(ErrorCode.DEADLOCK);
    return resolutionMs;
  }

  private static Key getOwnKey(int waiterIndex) {
    return Key.of("own:" + waiterIndex);
  }
}
