package io.probekv.lock;

import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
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
