package io.probekv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap of all of a server's backup work: a quarter for the threads that process objects,
 * and a quarter for the continuous backups that it coordinates. Work beyond that waits.
 * Thread-safe.
 */
final class HeapBudget {
  /** What a continuous backup may read ahead. */
  static final long FEED_CREDIT_BYTES = 16 << 20;

  /** Three copies of an object, and the decoded pages or changes. */
  private static final long THREAD_BYTES = 40 << 20;

  /** The credit, a batch, and three copies of a segment that ends with a large commit. */
  private static final long CONTINUOUS_BACKUP_BYTES = 80 << 20;

  /** An old continuous backup must be able to run until its replacement is restorable. */
  private static final int MIN_PERMIT_COUNT = 2;

  /** Work that holds a permit. */
  interface Task<T> {
    T run() throws IOException;
  }

  private final int maxThreadCount;
  private final Semaphore threadPermits;
  private final Semaphore continuousBackupPermits;

  HeapBudget(long heapBytes) {
    maxThreadCount = countPermits(heapBytes, THREAD_BYTES);
    threadPermits = new Semaphore(maxThreadCount, /* fair= */ true);
    continuousBackupPermits = new Semaphore(countPermits(heapBytes, CONTINUOUS_BACKUP_BYTES));
  }

  private static int countPermits(long heapBytes, long permitBytes) {
    return (int) Math.max(MIN_PERMIT_COUNT, Math.min(Short.MAX_VALUE, heapBytes / 4 / permitBytes));
  }

  int getMaxThreadCount() {
    return maxThreadCount;
  }

  /** {@code task} must not wait for another one. */
  <T> T runWithThreadPermit(Task<T> task) throws IOException {
    try {
      threadPermits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for memory");
    }
    try {
      return task.run();
    } finally {
      threadPermits.release();
    }
  }

  /**
   * Waits until the server can coordinate one more continuous backup, or {@code job} is stopped.
   */
  void admitContinuousBackup(JobContext job) throws InterruptedException, InterruptedIOException {
    while (!continuousBackupPermits.tryAcquire(1, TimeUnit.SECONDS)) {
      job.requireRunning();
      job.getMessages()
          .println(
              "Waiting for memory: the coordinator's heap allows no further continuous backup");
    }
  }

  void releaseContinuousBackup() {
    continuousBackupPermits.release();
  }
}
