package io.probekv.backup;

import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where a backup's blocks go. Any thread may write blocks; one calls the other methods. */
public abstract class BackupDestination implements Closeable {
  /** Appends blocks. */
  interface BlockSink {
    void writeBlock(BackupBlock block) throws IOException;
  }

  private final String name;
  private @Nullable BackupState state;
  private @Nullable BlockSink writer;

  BackupDestination(String name) {
    this.name = name;
  }

  /** Returns the state of an earlier run, and prepares to continue it; or returns null. */
  abstract @Nullable BackupState resumeBackup() throws IOException;

  /** Returns the id of this destination's lease for {@code backupId}. It is idempotent. */
  long computeLeaseId(long backupId) {
    return backupId;
  }

  /**
   * Returns once the destination really has what its state claimed at the start: it checks what
   * {@link #resumeBackup} has not read, or has others write it. Another thread calls it during
   * writes.
   */
  void completeRanges(boolean isResumed) throws IOException, InterruptedException {}

  /**
   * Returns the timestamp up to which the lease may drop the changes after {@link #syncBlocks}. It
   * is 0 for a local backup, because an older copy of it must be able to resume too.
   */
  long getSavedTimestamp() {
    return 0;
  }

  /**
   * Returns the timestamp after which the backup needs the feed. Up to that of its state, it needs
   * only the idle periods.
   */
  long getFeedTimestamp() {
    return getState().resolvedTimestamp();
  }

  /** Returns whether nobody needs the lease after {@code failure} of the backup's start. */
  boolean isFinalFailure(Exception failure) {
    return true;
  }

  /** Returns how much of the feed may be read ahead. */
  long getFeedCreditBytes() {
    return Long.MAX_VALUE;
  }

  /** Follows a run's last {@link #syncBlocks}. */
  void finishChanges() throws IOException {}

  /** Starts an empty backup, in place of any earlier one. */
  abstract void startBackup(BackupBlock.Header header) throws IOException;

  /** Makes the blocks so far durable, unless the destination is a stream. */
  void syncBlocks() throws IOException {}

  final synchronized void setOutput(BackupState newState, BlockSink newWriter) {
    state = newState;
    writer = newWriter;
  }

  public final synchronized BackupState getState() {
    return Objects.requireNonNull(state);
  }

  public final synchronized void writeBlock(BackupBlock block) throws IOException {
    BlockSink output = writer;
    if (output == null) {
      throw new IOException("cannot write " + name + " after a failed write");
    }
    try {
      output.writeBlock(block);
    } catch (IOException e) {
      // A later block would follow a torn one.
      writer = null;
      throw new IOException("cannot write " + name + ": " + e.getMessage(), e);
    }
    state = getState().addBlock(block);
  }

  /** Returns whether the written bytes end with a whole block. */
  final synchronized boolean isIntact() {
    return writer != null;
  }
}
