package io.probekv.backup;

import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.backup.BackupJob;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a running job shares with its server's loop: its status, and the request to stop.
 * Thread-safe.
 */
final class JobContext {
  private final PrintWriter messages = new PrintWriter(new LastLineWriter(), true);
  private final CountDownLatch admission = new CountDownLatch(1);
  private volatile String lastMessage = "";
  private volatile LongSupplier getSavedTimestamp = () -> 0;
  private volatile BackupJob.@Nullable Status result;
  private volatile boolean isStopRequested;
  private volatile long stopNanos;

  /** Returns where the job writes its progress. Its status shows the last line. */
  PrintWriter getMessages() {
    return messages;
  }

  BackupJob.Status getStatus() {
    BackupJob.Status finalStatus = result;
    return finalStatus != null
        ? finalStatus
        : new BackupJob.Status(BackupJob.State.RUNNING, lastMessage, getSavedTimestamp.getAsLong());
  }

  void setSavedTimestampSource(LongSupplier source) {
    getSavedTimestamp = source;
  }

  void setResult(BackupJob.State state, String message) {
    result = new BackupJob.Status(state, message, getSavedTimestamp.getAsLong());
  }

  void admit() {
    admission.countDown();
  }

  /**
   * Waits until the {@link HeapBudget} admits this continuous backup, or throws once it is stopped.
   */
  void awaitAdmission() throws InterruptedException, InterruptedIOException {
    while (!admission.await(1, TimeUnit.SECONDS)) {
      requireRunning();
      messages.println(
          "Waiting for memory: the coordinator's heap allows no further continuous backup");
    }
  }

  void requestStop() {
    if (!isStopRequested) {
      stopNanos = System.nanoTime();
      isStopRequested = true;
    }
  }

  boolean isStopRequested() {
    return isStopRequested;
  }

  void requireRunning() throws InterruptedIOException {
    if (isStopRequested) {
      throw new InterruptedIOException("the job was stopped");
    }
  }

  /**
   * Reports that a request is repeated, or throws if the stop is older than {@code stopTimeout}.
   */
  void recordRetry(String message, Duration stopTimeout) throws InterruptedIOException {
    if (isStopRequested && System.nanoTime() - stopNanos >= stopTimeout.toNanos()) {
      long savedTimestamp = getSavedTimestamp.getAsLong();
      throw new InterruptedIOException(
          "the job was stopped"
              + (savedTimestamp == 0
                  ? ""
                  : ", and lacks the commits after " + FeedCursor.toInstant(savedTimestamp))
              + ". "
              + message);
    }
    messages.println(message);
  }

  private final class LastLineWriter extends StringWriter {
    @Override
    public void flush() {
      lastMessage = toString().strip();
      getBuffer().setLength(0);
    }
  }
}
