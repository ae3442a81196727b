package io.probekv.sim.lock;

import static io.probekv.core.lock.AcquireResult.GRANTED;
import static io.probekv.core.lock.AcquireResult.QUEUED;
import static io.probekv.protocol.LockMode.ADD;
import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how the table finds, marks and forgets locks. */
class LockIndexTest {
  private static final Key KEY = Key.of("key");

  private final LockTableFixture fixture = new LockTableFixture(1);
  private final LockTable<LockOwner> table = fixture.table;
  private final LockOwner first = fixture.createOwner("first");
  private final LockOwner second = fixture.createOwner("second");

  @Test
  void requestsThatAreGrantedAtOnceAllocateOnlyLocksAndHolds() {
    Key counter = Key.of("counter");
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int transactionCount = 100_000;
    long allocatedBytes = 0;
    // The first round loads classes.
    for (int round = 0; round < 2; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < transactionCount; i++) {
        table.acquire(first, 1, KEY, SHARED);
        table.acquire(first, 2, KEY, EXCLUSIVE);
        table.acquireAdd(first, 2, counter, -1, -10);
        table.acquireAdd(second, 1, counter, 1, Write.NO_FLOOR);
        table.releaseAll(first);
        table.releaseAll(second);
      }
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    // Two locks, three holds and one escrow.
    assertThat(allocatedBytes).isLessThanOrEqualTo(376L * transactionCount + transactionCount / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64, 65, 4096})
  void encodedKeyAndKeyObjectNameOneLock(int length) {
    Key stripe = Key.of("k".repeat(length)).getStripe(Key.MAX_STRIPE_COUNT);
    WriteCursor cursor =
        new WriteCursor().moveTo(WriteList.copyOf(List.of(new Write.Delete(stripe))), 0);
    assertThat(table.acquire(first, 1, cursor, EXCLUSIVE)).isEqualTo(GRANTED);

    assertThat(table.listUnmarkedKeys(first, 1)).containsExactly(stripe);
    assertThat(table.acquire(second, 1, stripe.getBaseKey(), EXCLUSIVE)).isEqualTo(GRANTED);
    assertThat(table.acquire(second, 2, stripe, EXCLUSIVE)).isEqualTo(QUEUED);
    assertThat(table.findLock(cursor).getKey()).isEqualTo(stripe);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 100})
  void keysWithOneHashHaveSeparateLocks(int length) {
    List<Key> keys = findKeysWithOneHash(length);
    assertThat(table.acquire(first, 1, keys.get(0), EXCLUSIVE)).isEqualTo(GRANTED);
    assertThat(table.acquire(second, 1, keys.get(1), EXCLUSIVE)).isEqualTo(GRANTED);
    table.releaseAll(first);

    assertThat(table.isLocked(keys.get(0))).isFalse();
    assertThat(table.getHeldMode(second, keys.get(1))).isEqualTo(EXCLUSIVE);
  }

  @Test
  void removedLockDoesNotShowTheNextUserOfItsId() {
    table.acquire(first, 1, KEY, EXCLUSIVE);
    Lock removed = table.findLock(KEY);
    table.releaseAll(first);
    table.acquire(second, 1, Key.of("other"), EXCLUSIVE);

    assertThat(removed.listHolds()).isEmpty();
    assertThat(removed.findHold(second)).isNull();
  }

  @Test
  void floorOfAnAddBindsOthersExactlyUntilItsRelease() {
    fixture.counterValue = OptionalLong.of(100);
    table.acquireAdd(first, 1, KEY, -10, 80);
    table.acquireAdd(second, 1, KEY, -10, 20);
    LockOwner early = fixture.createOwner("early");
    assertThat(table.acquireAdd(early, 1, KEY, -1, Write.NO_FLOOR)).isEqualTo(QUEUED);
    table.releaseAll(early);
    table.releaseAll(first);

    LockOwner late = fixture.createOwner("late");
    assertThat(table.acquireAdd(late, 1, KEY, -70, Write.NO_FLOOR)).isEqualTo(GRANTED);
    assertThat(table.getHeldMode(late, KEY)).isEqualTo(ADD);
    assertThat(table.acquireAdd(early, 2, KEY, -1, Write.NO_FLOOR)).isEqualTo(QUEUED);
  }

  @Test
  void markOfAnEarlierAttemptHidesNoKey() {
    Key other = Key.of("other");
    table.acquire(first, 1, KEY, SHARED);
    table.acquire(first, 1, other, EXCLUSIVE);
    assertThat(table.markHold(first, KEY, 1).getMode()).isEqualTo(SHARED);
    assertThat(table.markHold(first, other, 2).getMode()).isEqualTo(EXCLUSIVE);

    assertThat(table.listUnmarkedKeys(first, 2)).containsExactly(KEY);
  }

  private static List<Key> findKeysWithOneHash(int length) {
    SplittableRandom random = new SplittableRandom(length);
    Map<Integer, Key> keysByHash = new HashMap<>();
    while (true) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      Key key = Key.wrap(bytes);
      Key previous = keysByHash.put(key.hashCode(), key);
      if (previous != null) {
        return List.of(previous, key);
      }
    }
  }
}
