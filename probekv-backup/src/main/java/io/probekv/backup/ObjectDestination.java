package io.probekv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A continuous backup in an object store. The servers export its ranges, so it takes only changes.
 */
final class ObjectDestination extends BackupDestination {
  /** Each segment costs two requests. */
  private static final long SEGMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long OWNER_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ObjectBackupJob job;
  private final List<BackupBlock.Changes> unsavedChanges = new ArrayList<>();
  private @Nullable ObjectBackup backup;
  private long unsavedBytes;
  private long nextSegmentNanos = System.nanoTime();
  private long nextOwnerCheckNanos = System.nanoTime();
  private volatile long savedTimestamp;
  private volatile boolean hasAllRanges;

  /** {@code earlier} is the backup to continue, or null. */
  ObjectDestination(String name, ObjectBackupJob job, @Nullable ObjectBackup earlier) {
    super(name);
    this.job = job;
    backup = earlier;
  }

  @Override
  @Nullable BackupState resumeBackup() throws IOException {
    if (backup == null) {
      return null;
    }
    BackupIndex index = backup.openIndex(false);
    IOException damage = index.findDamage();
    if (damage != null) {
      throw new IOException(damage.getMessage() + "; back up to a new location", damage);
    }
    savedTimestamp =
        index.listChangeBlocks().isEmpty()
            ? backup.readFeedTimestamp()
            : index.getState().resolvedTimestamp();
    setOutput(index.getState(), this::bufferChanges);
    return index.getState();
  }

  @Override
  long computeLeaseId(long backupId) {
    return backup == null ? job.getId() : backup.getId();
  }

  /** The backup starts at its snapshot, which follows the start of the lease. */
  @Override
  void startBackup(BackupBlock.Header header) throws IOException {
    backup = job.createContinuousBackup(header.startTimestamp());
    resumeBackup();
  }

  /** The lease is the job's. A retry or a successor needs it, unless that would fail alike. */
  @Override
  boolean isFinalFailure(Exception failure) {
    return failure instanceof IllegalStateException
        || (failure instanceof IOException && !(failure instanceof InterruptedIOException));
  }

  @Override
  long getFeedTimestamp() {
    return savedTimestamp;
  }

  @Override
  long getFeedCreditBytes() {
    return HeapBudget.FEED_CREDIT_BYTES;
  }

  @Override
  void completeRanges(boolean isResumed) throws IOException, InterruptedException {
    job.exportRanges(Objects.requireNonNull(backup));
    hasAllRanges = true;
  }

  private void bufferChanges(BackupBlock block) throws IOException {
    BackupBlock.Changes changes = (BackupBlock.Changes) block;
    unsavedChanges.add(changes);
    unsavedBytes += changes.entries().frame().length;
    if (unsavedBytes >= ObjectBackup.TARGET_OBJECT_BYTES) {
      saveChanges();
    }
  }

  @Override
  void syncBlocks() throws IOException {
    if (System.nanoTime() - nextSegmentNanos >= 0) {
      saveChanges();
    }
  }

  @Override
  void finishChanges() throws IOException {
    saveChanges();
    Objects.requireNonNull(backup).recordEnd(savedTimestamp);
    backup.requireUnreplaced();
  }

  private void saveChanges() throws IOException {
    if (System.nanoTime() - nextOwnerCheckNanos >= 0) {
      nextOwnerCheckNanos = System.nanoTime() + OWNER_CHECK_INTERVAL_NANOS;
      Objects.requireNonNull(backup).requireUnreplaced();
    }
    if (!unsavedChanges.isEmpty()) {
      nextSegmentNanos = System.nanoTime() + SEGMENT_INTERVAL_NANOS;
      Objects.requireNonNull(backup).writeSegment(unsavedChanges);
      savedTimestamp = unsavedChanges.get(unsavedChanges.size() - 1).resolvedTimestamp();
      unsavedChanges.clear();
      unsavedBytes = 0;
    }
  }

  @Override
  long getSavedTimestamp() {
    return savedTimestamp;
  }

  /** Returns the latest timestamp that can be restored, or 0. Any thread may call it. */
  long getRestorableTimestamp() {
    return hasAllRanges
        ? Math.max(savedTimestamp, Objects.requireNonNull(backup).getSnapshotTimestamp())
        : 0;
  }

  @Override
  public void close() {}
}
