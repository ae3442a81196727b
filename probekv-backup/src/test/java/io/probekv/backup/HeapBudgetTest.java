package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class HeapBudgetTest {
  private final HeapBudget budget = new HeapBudget(512 << 20);

  @Test
  void threadsBeyondTheBudgetWait() throws IOException, InterruptedException {
    AtomicInteger activeCount = new AtomicInteger();
    AtomicInteger maxActiveCount = new AtomicInteger();

    SlotRanges.processRanges(
        SlotRanges.listIndexes(SnapshotScanner.ALL_KEYS),
        32,
        index ->
            budget.runWithThreadPermit(
                () -> {
                  maxActiveCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max);
                  LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                  return activeCount.decrementAndGet();
                }));

    assertThat(maxActiveCount.get()).isBetween(1, 3);
  }

  @Test
  void continuousBackupBeyondTheBudgetWaitsUntilItIsStoppedOrAnotherEnds()
      throws IOException, InterruptedException {
    JobContext stopped = new JobContext();
    stopped.requestStop();
    budget.admitContinuousBackup(stopped);
    budget.admitContinuousBackup(stopped);

    assertThatThrownBy(() -> budget.admitContinuousBackup(stopped))
        .hasMessage("the job was stopped");
    budget.releaseContinuousBackup();
    budget.admitContinuousBackup(stopped);
  }
}
