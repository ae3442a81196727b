package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadThreadsTest {
  private static final long TIMEOUT_SECONDS = 60;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ReadThreads threads = new ReadThreads(failures::add);

  @AfterEach
  void closeThreads() {
    threads.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void everyReadStartsWhileAllEarlierOnesAreBlocked() throws InterruptedException {
    int readCount = 80;
    CountDownLatch starts = new CountDownLatch(readCount);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (int i = 0; i < readCount; i++) {
      threads.execute(
          () -> {
            starts.countDown();
            release.join();
          });
    }

    boolean haveAllStarted = starts.await(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    release.complete(true);

    assertThat(haveAllStarted).isTrue();
  }

  @Test
  void readThatArrivesWhileAThreadBecomesIdleIsNotLost() throws InterruptedException {
    Semaphore completions = new Semaphore(0);
    for (int round = 0; round < 5000; round++) {
      int readCount = 1 + round % 3;
      for (int i = 0; i < readCount; i++) {
        threads.execute(completions::release);
      }
      assertThat(completions.tryAcquire(readCount, TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void closeWaitsForQueuedReads() {
    AtomicInteger completedCount = new AtomicInteger();
    for (int i = 0; i < 1000; i++) {
      threads.execute(completedCount::incrementAndGet);
    }

    threads.close();

    assertThat(completedCount).hasValue(1000);
  }
}
