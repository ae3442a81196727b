package io.probekv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;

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
  private final int maxContinuousBackupCount;
  private final Set<Thread> continuousBackupThreads = new HashSet<>();

  HeapBudget(long heapBytes) {
    maxThreadCount = countPermits(heapBytes, THREAD_BYTES);
    threadPermits = new Semaphore(maxThreadCount, /* fair= */ true);
    maxContinuousBackupCount = countPermits(heapBytes, CONTINUOUS_BACKUP_BYTES);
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
   * Admits as many of {@code jobs} as fit, in their order, so that every coordinator runs the same
   * ones. A job keeps its share until its thread ends.
   */
  synchronized void admitContinuousBackups(List<RunningJob> jobs) {
    continuousBackupThreads.removeIf(thread -> !thread.isAlive());
    for (RunningJob job : jobs) {
      if (continuousBackupThreads.size() < maxContinuousBackupCount && job.thread().isAlive()) {
        continuousBackupThreads.add(job.thread());
        job.context().admit();
      }
    }
  }
}
