package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.LockOwner;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
