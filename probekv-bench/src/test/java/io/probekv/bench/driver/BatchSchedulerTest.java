package io.probekv.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class BatchSchedulerTest {
  @ParameterizedTest
  @CsvSource({"1,16", "4,4", "16,1"})
  void stalledServerHoldsOnlyItsShareWhileOthersFinish(int machineCount, int expectedCount) {
    BatchScheduler scheduler = new BatchScheduler(machineCount);
    CompletableFuture<Integer> countAtResume = new CompletableFuture<>();
    AtomicInteger stalledCount = new AtomicInteger();
    AtomicInteger otherCount = new AtomicInteger();
    for (int i = 0; i < 100; i++) {
      scheduler.addBatch(
          1,
          () -> {
            stalledCount.incrementAndGet();
            return countAtResume;
          });
      scheduler.addBatch(
          2,
          () -> {
            if (otherCount.incrementAndGet() == 100) {
              countAtResume.complete(stalledCount.get());
            }
            return CompletableFuture.completedFuture(true);
          });
    }
    scheduler.runBatches();
    assertThat(countAtResume).isCompletedWithValue(expectedCount);
    assertThat(stalledCount).hasValue(100);
  }

  @Test
  void failedBatchEndsTheLoad() {
    BatchScheduler scheduler = new BatchScheduler(120);
    for (int i = 0; i < 3; i++) {
      scheduler.addBatch(
          1, () -> CompletableFuture.failedFuture(new ArithmeticException("injected")));
    }
    assertThatThrownBy(scheduler::runBatches).hasMessageContaining("injected");
  }
}
