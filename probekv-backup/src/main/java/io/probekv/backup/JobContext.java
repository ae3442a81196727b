package io.probekv.backup;

import io.probekv.protocol.backup.BackupJob;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a running job shares with its server's loop: its status, and the request to stop.
 * Thread-safe.
 */
final class JobContext {
  private final PrintWriter messages = new PrintWriter(new LastLineWriter(), true);
  private volatile String lastMessage = "";
  private volatile LongSupplier getSavedTimestamp = () -> 0;
  private volatile BackupJob.@Nullable Status result;
  private volatile boolean isStopRequested;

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

  void requestStop() {
    isStopRequested = true;
  }

  boolean isStopRequested() {
    return isStopRequested;
  }

  void requireRunning() throws InterruptedIOException {
    if (isStopRequested) {
      throw new InterruptedIOException("the job was stopped");
    }
  }

  private final class LastLineWriter extends StringWriter {
    @Override
    public void flush() {
      lastMessage = toString().strip();
      getBuffer().setLength(0);
    }
  }
}
