package io.probekv.lock;

import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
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
                  table.grantOutOfOrder(getWaiter(next));
                  table.releaseAll(holder, null);
                }))
        .isEqualTo(2);
  }

  @Test
  void retriedVictimDoesNotJoinTheReadersThatBlockAnOlderWriter() {
    assertThat(
            countBypasses(
                SHARED,
                (holder, next) -> {
                  table.grantOutOfOrder(getWaiter(next));
                  table.releaseAll(holder, oldest.getTxnId());
                }))
        .isEqualTo(1);
  }

  @Test
  void queueOrderReordersDoNotStarveAWriter() {
    assertThat(
            countBypasses(
                EXCLUSIVE,
                (holder, next) -> {
                  table.moveBefore(getWaiter(next), getWaiter(oldest).getSerial());
                  table.releaseAll(holder, null);
                }))
        .isEqualTo(16);
  }

  @Test
  void successorsOfVictimsDoNotStarveAWriter() {
    assertThat(
            countBypasses(EXCLUSIVE, (holder, next) -> table.releaseAll(holder, next.getTxnId())))
        .isEqualTo(16);
  }

  @Test
  void readerWhoseReorderIsRefusedLeavesItsCycleWithoutBecomingExclusive() {
    LockOwner victim = requestLock(SHARED);
    requestLock(SHARED);
    table.acquire(oldest, 1, KEY, EXCLUSIVE);
    table.releaseAll(victim, oldest.getTxnId());
    Waiter retry = getWaiter(requestLock(SHARED));
    assertThat(table.grantOutOfOrder(retry)).isTrue();
    assertThat(fixture.endedWaits).containsExactly("younger BYPASS_REFUSED");
    assertThat(retry.getMode()).isEqualTo(SHARED);
  }

  @Test
  void queueOrderReorderThatWouldStartAThirdGenerationIsRefused() {
    LockOwner holder = exhaustGenerations(oldest);
    LockOwner reader = requestLock(SHARED);

    assertThat(table.moveBefore(getWaiter(reader), getWaiter(oldest).getSerial())).isTrue();

    assertThat(fixture.endedWaits).containsExactly("younger BYPASS_REFUSED");
    assertThat(reader.hasWaiters()).isFalse();
    assertThat(table.getHeldMode(reader, KEY)).isNull();
    table.releaseAll(holder, null);
    assertThat(table.getHeldMode(oldest, KEY)).isEqualTo(EXCLUSIVE);
  }

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.ValueSource(booleans = {true, false})
  void oldestReaderIsNeverRefusedForSuccessiveYoungerWriters(boolean isSoftEdge) {
    for (int attempt = 0; attempt < 10; attempt++) {
      LockOwner writer = fixture.createOwner("writer");
      LockOwner holder = exhaustGenerations(writer);
      table.acquire(oldest, 1, KEY, SHARED);

      assertThat(
              isSoftEdge
                  ? table.grantOutOfOrder(getWaiter(oldest))
                  : table.moveBefore(getWaiter(oldest), getWaiter(writer).getSerial()))
          .isTrue();

      List.of(holder, oldest, writer).forEach(owner -> table.releaseAll(owner, null));
      assertThat(fixture.endedWaits).containsExactly("oldest GRANTED", "writer GRANTED");
    }
  }

  @Test
  void readerOlderThanTheEarliestWaiterDoesNotPassAnOlderWriterBehindIt() {
    LockOwner reader = fixture.createOwner("reader");
    exhaustGenerations(fixture.createOwner("writer"));
    table.acquire(oldest, 1, KEY, EXCLUSIVE);
    table.acquire(reader, 1, KEY, SHARED);

    table.grantOutOfOrder(getWaiter(reader));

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
      table.grantOutOfOrder(getWaiter(next));
      table.releaseAll(holder, null);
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

  private LockOwner requestLock(LockMode mode) {
    LockOwner owner = fixture.createOwner("younger");
    table.acquire(owner, 1, KEY, mode);
    return owner;
  }

  private static Waiter getWaiter(LockOwner owner) {
    return owner.listWaiters().get(0);
  }
}
