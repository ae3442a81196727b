package io.probekv.sim.lock;

import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Each script passes the oldest transaction's request for as long as the table allows. */
class StarvationTest {
  private static final Key KEY = Key.of("key");
  private final LockTableFixture fixture = new LockTableFixture(1);
  private final LockTable<LockOwner> table = fixture.table;
  private final LockOwner oldest = fixture.createOwner("oldest");

  @Test
  void readersThatSoftEdgeReordersGrantDoNotStarveAWriter() {
    assertThat(
            countBypasses(
                SHARED,
                (holder, next) -> {
                  table.reorderForCycle(getWaiter(next));
                  table.releaseAll(holder);
                }))
        .isEqualTo(2);
  }

  @Test
  void waitersThatBlockOthersDoNotStarveAWriter() {
    assertThat(
            countBypasses(
                EXCLUSIVE,
                (holder, next) -> {
                  next.setFlag(LockOwner.Flag.BLOCKS_OTHERS);
                  table.releaseAll(holder);
                }))
        .isEqualTo(8);
  }

  @Test
  void inheritedAgesDoNotStarveAWriter() {
    assertThat(countBypasses(EXCLUSIVE, this::replaceByInheritance)).isEqualTo(16);
  }

  @Test
  void readersWithInheritedAgesDoNotStarveAWriter() {
    assertThat(countBypasses(SHARED, this::replaceByInheritance)).isEqualTo(2);
  }

  @Test
  void readerWithAnInheritedAgeStartsNoThirdGeneration() {
    LockOwner holder = exhaustGenerations(oldest);
    LockOwner reader = requestLock(SHARED);

    table.inheritAge(getWaiter(reader), new InheritedAge(oldest.getAge() - 1, List.of()));

    assertThat(fixture.endedWaits).containsExactly("younger BYPASS_REFUSED");
    assertThat(reader.hasWaiters()).isFalse();
    assertThat(table.getHeldMode(reader, KEY)).isNull();
    table.releaseAll(holder);
    assertThat(table.getHeldMode(oldest, KEY)).isEqualTo(EXCLUSIVE);
  }

  @Test
  void retriedVictimDoesNotJoinTheReadersThatBlockAnOlderWriter() {
    LockOwner victim = requestLock(SHARED);
    table.acquire(oldest, 1, KEY, EXCLUSIVE);
    LockOwner reader = requestLock(SHARED);
    table.reorderForCycle(getWaiter(reader));
    table.releaseAll(victim);
    LockOwner retry = new LockOwner(new TxnId(2, 0, 2, 1), victim.getAge(), "retry");
    table.acquire(retry, 1, KEY, SHARED);

    table.reorderForCycle(getWaiter(retry));
    table.releaseAll(reader);

    assertThat(fixture.endedWaits)
        .containsExactly("younger GRANTED", "retry BYPASS_REFUSED", "oldest GRANTED");
  }

  @Test
  void retriesOfOlderTransactionsDoNotStarveAYoungerWriter() {
    LockOwner holder = requestLock(EXCLUSIVE);
    LockOwner younger = requestLock(EXCLUSIVE);
    for (int sequence = 1; !younger.hasHolds(); sequence++) {
      assertThat(sequence).isLessThan(40);
      LockOwner retry = new LockOwner(new TxnId(2, 0, 2, sequence), oldest.getAge(), "retry");
      table.acquire(retry, 1, KEY, EXCLUSIVE);
      table.releaseAll(holder);
      holder = retry;
    }
  }

  @Test
  void readerWhoseReorderIsRefusedLeavesItsCycleWithoutBecomingExclusive() {
    exhaustGenerations(oldest);
    Waiter reader = getWaiter(requestLock(SHARED));
    assertThat(table.reorderForCycle(reader)).isTrue();
    assertThat(fixture.endedWaits).containsExactly("younger BYPASS_REFUSED");
    assertThat(reader.getMode()).isEqualTo(SHARED);
  }

  @Test
  void oldestReaderJoinsTheHoldersWhateverYoungerWritersWait() {
    for (int attempt = 0; attempt < 10; attempt++) {
      LockOwner writer = fixture.createOwner("writer");
      LockOwner holder = exhaustGenerations(writer);

      assertThat(table.acquire(oldest, 1, KEY, SHARED)).isEqualTo(AcquireResult.GRANTED);

      List.of(holder, oldest, writer).forEach(table::releaseAll);
      assertThat(fixture.endedWaits).containsExactly("writer GRANTED");
    }
  }

  @Test
  void oldestReaderIsNotRefusedForAWriterWithALowerInheritedAge() {
    LockOwner writer = fixture.createOwner("writer");
    exhaustGenerations(writer);
    table.inheritAge(getWaiter(writer), new InheritedAge(oldest.getAge() - 1, List.of()));
    table.acquire(oldest, 1, KEY, SHARED);

    table.reorderForCycle(getWaiter(oldest));

    assertThat(fixture.endedWaits).containsExactly("oldest GRANTED");
  }

  @Test
  void readersThatCyclesReorderDoNotStarveAnUpgrade() {
    table.acquire(oldest, 1, KEY, SHARED);
    assertThat(
            countBypasses(
                SHARED,
                (holder, next) -> {
                  table.reorderForCycle(getWaiter(next));
                  table.releaseAll(holder);
                }))
        .isEqualTo(2);
  }

  @Test
  void readerOlderThanTheEarliestWaiterDoesNotJoinPastAnOlderWriter() {
    LockOwner reader = fixture.createOwner("reader");
    exhaustGenerations(fixture.createOwner("writer"));
    table.acquire(oldest, 1, KEY, EXCLUSIVE);

    assertThat(table.acquire(reader, 1, KEY, SHARED)).isEqualTo(AcquireResult.QUEUED);
    table.reorderForCycle(getWaiter(reader));
    assertThat(fixture.endedWaits).containsExactly("reader BYPASS_REFUSED");
  }

  /**
   * Queues {@code writer}, lets two generations of readers pass it, and returns the remaining
   * holder.
   */
  private LockOwner exhaustGenerations(LockOwner writer) {
    LockOwner holder = requestLock(SHARED);
    table.acquire(writer, 1, KEY, EXCLUSIVE);
    for (int generation = 1; generation <= 2; generation++) {
      LockOwner next = requestLock(SHARED);
      table.reorderForCycle(getWaiter(next));
      table.releaseAll(holder);
      holder = next;
    }
    fixture.endedWaits.clear();
    return holder;
  }

  /** {@code replaceHolder} receives the holder and the request that should follow it. */
  private int countBypasses(LockMode mode, BiConsumer<LockOwner, LockOwner> replaceHolder) {
    LockOwner holder = requestLock(mode);
    table.acquire(oldest, 1, KEY, EXCLUSIVE);
    for (int bypassCount = 0; bypassCount < 1000; bypassCount++) {
      LockOwner next = requestLock(mode);
      replaceHolder.accept(holder, next);
      if (table.getHeldMode(oldest, KEY) == EXCLUSIVE) {
        return bypassCount;
      }
      holder = next;
    }
    throw new AssertionError("the oldest request was passed 1000 times");
  }

  private void replaceByInheritance(LockOwner holder, LockOwner next) {
    table.inheritAge(getWaiter(next), new InheritedAge(oldest.getAge() - 1, List.of()));
    table.releaseAll(holder);
  }

  private LockOwner requestLock(LockMode mode) {
    LockOwner owner = fixture.createOwner("younger");
    table.acquire(owner, 1, KEY, mode);
    return owner;
  }

  private static Waiter getWaiter(LockOwner owner) {
    return owner.listWaiters().get(0);
  }
}
