package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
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
  void continuousBackupsBeyondTheBudgetWaitInTheirOrderUntilStoppedOrAnotherEnds()
      throws IOException, InterruptedException {
    List<RunningJob> jobs = Stream.generate(HeapBudgetTest::startStoppedJob).limit(4).toList();
    try {
      budget.admitContinuousBackups(jobs);

      assertThatThrownBy(jobs.get(2).context()::awaitAdmission).hasMessage("the job was stopped");
      jobs.get(1).context().awaitAdmission();
      jobs.get(0).context().awaitAdmission();

      jobs.get(0).thread().interrupt();
      jobs.get(0).thread().join();
      budget.admitContinuousBackups(jobs);

      assertThatThrownBy(jobs.get(3).context()::awaitAdmission).hasMessage("the job was stopped");
      jobs.get(2).context().awaitAdmission();
    } finally {
      jobs.forEach(job -> job.thread().interrupt());
    }
  }

  private static RunningJob startStoppedJob() {
    JobContext context = new JobContext();
    context.requestStop();
    Runnable waitForInterrupt =
        () -> {
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
        };
    return new RunningJob(context, ServerAccess.startThread("job", waitForInterrupt));
  }
}
