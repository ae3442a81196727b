package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Moves batches from the {@link WriteBuffer} to RocksDB: a large group as a sorted run, and a small
 * one through the memtable. It belongs to one thread.
 */
final class BufferDrainer {
  enum Result {
    IDLE,
    PROGRESS,
    DISK_FULL
  }

  /** A read searches every buffered batch. */
  static final int TARGET_BATCH_COUNT = 512;

  // A run's share of the buffer is random, so that replicas write theirs at different times.
  private static final double MIN_RUN_SHARE = 0.4;
  private static final double MAX_RUN_SHARE = 0.55;

  /** A smaller file would cost more in compactions than it saves. */
  private static final double MIN_FILE_SHARE = 1.0 / 32;

  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  /** Slower writes would not fill a run, so they leave after {@link #MAX_SLOW_AGE}. */
  private static final double MIN_BYTES_PER_SECOND = 1 << 20;

  private static final Duration MAX_SLOW_AGE = Duration.ofMillis(500);
  private static final Duration MAX_PACED_DURATION = Duration.ofSeconds(2);

  // A run pauses below this share of the disk, until the buffer or its age reaches these limits.
  private static final double MIN_ALLOWED_SHARE = 0.05;
  private static final double MAX_DEFERRED_SHARE = 0.6;
  private static final Duration MAX_DEFERRED_AGE = Duration.ofSeconds(15);
  private static final Duration PAUSE_STEP = Duration.ofMillis(10);

  private final WriteBuffer buffer;
  private final RocksDatabase database;
  private final WriteBatchEncoder encoder;
  private final RunInstaller installer;
  private final LongPredicate allowsWrite;
  private final Consumer<KeyRange> onRangeDeleted;
  private double runShare = drawRunShare();
  private long dueBatchCount;
  private long runStartNanos;
  private long pacedDurationNanos;

  /**
   * @param allowsWrite returns false while that many bytes must wait
   * @param onRangeDeleted receives the ranges to reclaim, once RocksDB has their deletion
   */
  BufferDrainer(
      WriteBuffer buffer,
      RocksDatabase database,
      RunInstaller installer,
      LongPredicate allowsWrite,
      Consumer<KeyRange> onRangeDeleted) {
    this.buffer = buffer;
    this.database = database;
    this.installer = installer;
    this.allowsWrite = allowsWrite;
    this.onRangeDeleted = onRangeDeleted;
    encoder = database.createEncoder(() -> {});
  }

  /** Takes the next step, if any batches are due. */
  Result runStep() {
    if (!installer.getBatches().isEmpty()) {
      return continueRun();
    }
    if (dueBatchCount <= buffer.getDrainedBatchCount()) {
      long addedBatchCount = buffer.getAddedBatchCount();
      if (!isDue(buffer.listBatches())) {
        return Result.IDLE;
      }
      dueBatchCount = addedBatchCount;
      runShare = drawRunShare();
    }
    List<BufferedBatch> group = buffer.listNextGroup();
    if (!allowsWrite.test(BufferedBatch.sumBytes(group))) {
      return Result.IDLE;
    }
    if (computeShare(group) < MIN_FILE_SHARE) {
      return writeToMemtable(group);
    }
    runStartNanos = System.nanoTime();
    pacedDurationNanos =
        Math.min(MAX_PACED_DURATION.toNanos(), (runStartNanos - group.get(0).createdAtNanos()) / 2);
    installer.startRun(group);
    return continueRun();
  }

  private boolean isDue(List<BufferedBatch> batches) {
    if (batches.isEmpty()) {
      return false;
    }
    long ageNanos = System.nanoTime() - batches.get(0).createdAtNanos();
    return buffer.isDrainRequested()
        || batches.size() >= TARGET_BATCH_COUNT
        || computeShare(batches) >= runShare
        || ageNanos > MAX_AGE.toNanos()
        || (ageNanos > MAX_SLOW_AGE.toNanos()
            && BufferedBatch.sumBytes(batches) < MIN_BYTES_PER_SECOND * ageNanos / 1e9);
  }

  private Result writeToMemtable(List<BufferedBatch> group) {
    int writtenCount = 0;
    while (writtenCount < group.size()
        && database.writeBatch(encoder.encodeBatch(group.get(writtenCount)::writeTo))) {
      writtenCount++;
    }
    if (writtenCount > 0) {
      removeBatches(group.subList(0, writtenCount));
    }
    return writtenCount == group.size() ? Result.PROGRESS : Result.DISK_FULL;
  }

  private Result continueRun() {
    List<BufferedBatch> group = installer.getBatches();
    if (!installer.runStep(buffer.isDrainRequested(), this::paceRun)) {
      return Result.DISK_FULL;
    }
    if (installer.getBatches().isEmpty()) {
      removeBatches(group);
    }
    return Result.PROGRESS;
  }

  /**
   * Spreads a run that nobody waits for over half the time that it took to fill. During a
   * congestion it also pauses, for as long as the buffer has room.
   */
  private void paceRun(double writtenFraction) {
    while (isRunDeferrable()) {
      long pauseStartNanos = System.nanoTime();
      LockSupport.parkNanos(PAUSE_STEP.toNanos());
      runStartNanos += System.nanoTime() - pauseStartNanos;
    }
    if (!buffer.isDrainRequested()) {
      LockSupport.parkNanos(
          runStartNanos + (long) (writtenFraction * pacedDurationNanos) - System.nanoTime());
    }
  }

  private boolean isRunDeferrable() {
    long nowNanos = System.nanoTime();
    return database.getLimiter().getCongestion().computeAllowedShare(nowNanos) < MIN_ALLOWED_SHARE
        && !buffer.isDrainRequested()
        && nowNanos - installer.getBatches().get(0).createdAtNanos() < MAX_DEFERRED_AGE.toNanos()
        && computeShare(buffer.listBatches()) < MAX_DEFERRED_SHARE;
  }

  private void removeBatches(List<BufferedBatch> batches) {
    buffer.removeBatches(batches.size());
    batches.stream()
        .flatMap(batch -> batch.deletedRanges().stream())
        .filter(RangeReclaimer::shouldReclaim)
        .forEach(onRangeDeleted);
  }

  private static double computeShare(List<BufferedBatch> batches) {
    return (double) BufferedBatch.sumBytes(batches) / batches.get(0).ring().getCapacityBytes();
  }

  private static double drawRunShare() {
    return ThreadLocalRandom.current().nextDouble(MIN_RUN_SHARE, MAX_RUN_SHARE);
  }
}
