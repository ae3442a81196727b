package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.LockOwner;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A counter with a steady flow of credits, and a backlog of readers. */
class ReaderBacklogTest {
  private static final Key KEY = Key.of("merchant");
  private static final long HOLD_MS = 300;
  private static final long STEP_MS = 20;

  private final LockTableFixture fixture = new LockTableFixture(1);
  private final Map<LockOwner, Long> releaseTimesMs = new HashMap<>();

  @Test
  void burstOfReadersIsServedWithinTheLockTimeoutAndCreditsWithinThatOfPlainCommands() {
    assertBacklogDrains(HOLD_MS, 10_000);
  }

  @Test
  void slowReadersDelayCreditsByLessThanTheLockTimeoutOfPlainCommands() {
    assertBacklogDrains(450, 15_000);
  }

  @ParameterizedTest
  @CsvSource({"9, true, false", "2, false, true", "9, true, true"})
  void repeatedReadersDelayCreditsByLessThanTheLockTimeoutOfPlainCommands(
      int readerCount, boolean hasDebits, boolean holdOtherLocks) {
    List<LockOwner> readers = new ArrayList<>();
    for (long elapsedMs = 0; elapsedMs < 20_000; elapsedMs += STEP_MS) {
      readers.removeIf(reader -> !reader.hasHolds() && !reader.hasWaiters());
      while (readers.size() < readerCount) {
        LockOwner reader = fixture.createOwner("reader");
        reader.setFirstRequest(!holdOtherLocks);
        fixture.table.acquire(reader, holdOtherLocks ? 2 : 1, KEY, LockMode.EXCLUSIVE);
        readers.add(reader);
      }
      if (elapsedMs % (8 * STEP_MS) == 0) {
        requestCredit();
        if (hasDebits) {
          // The counter's committed value is 0, so only a pending credit could cover the debit.
          fixture.table.acquireAdd(fixture.createOwner("debit"), 1, KEY, -1, 0);
        }
      }
      fixture.simulator.runForMs(STEP_MS);
      releaseDueHolds(HOLD_MS);
      fixture.table.tick();

      assertThat(fixture.table.findLock(KEY).getWaiters())
          .filteredOn(waiter -> waiter.getOwner().getLabel().equals("credit"))
          .hasSizeLessThanOrEqualTo((int) (1300 / (8 * STEP_MS)));
    }
  }

  private void assertBacklogDrains(long readerHoldMs, long timeoutMs) {
    requestCredit();
    List<LockOwner> readers =
        IntStream.range(0, 9).mapToObj(i -> fixture.createOwner("reader" + i)).toList();
    readers.forEach(reader -> fixture.table.acquire(reader, 1, KEY, LockMode.EXCLUSIVE));
    long startMs = fixture.simulator.getNowMs();

    while (readers.stream().anyMatch(LockOwner::hasWaiters)) {
      assertThat(fixture.simulator.getNowMs() - startMs).isLessThan(timeoutMs);
      fixture.simulator.runForMs(STEP_MS);
      requestCredit();
      releaseDueHolds(readerHoldMs);
      fixture.table.tick();
      assertThat(
              fixture
                      .table
                      .findLock(KEY)
                      .listWaiters(waiter -> waiter.getMode() == LockMode.ADD, Integer.MAX_VALUE)
                      .size()
                  * STEP_MS)
          .isLessThan(1300);
    }
  }

  private void requestCredit() {
    fixture.table.acquireAdd(fixture.createOwner("credit"), 1, KEY, 1, Write.NO_FLOOR);
  }

  private void releaseDueHolds(long readerHoldMs) {
    long nowMs = fixture.simulator.getNowMs();
    for (Hold hold : fixture.table.findLock(KEY).listHolds()) {
      long holdMs = hold.getMode() == LockMode.ADD ? 5 * STEP_MS : readerHoldMs;
      if (nowMs >= releaseTimesMs.computeIfAbsent(hold.getOwner(), unused -> nowMs + holdMs)) {
        fixture.table.releaseAll(hold.getOwner());
      }
    }
  }
}
