package io.probekv.server.storage;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.Env;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Spreads flushes, compactions and deletions of files over time, so that they take a steady part of
 * one CPU and of the disk instead of bursts. The limit follows the incoming writes, the backlog of
 * sorted runs, and the log's syncs. Thread-safe. See journal/bugs/late-stall.md.
 */
final class BackgroundWriteLimiter {
  private static final long MIN_BYTES_PER_SECOND = 48 << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 36;
  private static final long REFILL_PERIOD_MICROS = 2000;

  /** An incoming byte is rewritten two or three times. */
  private static final int INPUT_FACTOR = 3;

  /** The limit is this many times higher at an urgency of 1. */
  private static final int URGENT_FACTOR = 8;

  /** This share of the limit remains while the disk is congested. */
  private static final double MIN_SHARE = 1.0 / 16;

  /** Deletions keep up with all writes, of which sorted runs do not pass this limiter. */
  private static final int DELETION_FACTOR = 3;

  /** A file system may discard the blocks of one truncation while all other requests wait. */
  private static final long DELETION_STEP_BYTES = 4 << 20;

  /** Above this ratio of deleted to all files, RocksDB would delete without any limit. */
  private static final double MAX_TRASH_RATIO = 1;

  private static final double AVERAGING_SECONDS = 3;
  private static final long MAX_QUIET_BYTES_PER_SECOND = 4 << 20;
  private static final Duration MIN_QUIET_DURATION = Duration.ofMinutes(5);

  private final RateLimiter limiter;
  private final SstFileManager fileManager;
  private final DiskCongestion congestion = new DiskCongestion();
  private final LongAdder inputBytes = new LongAdder();
  private long updatedAtNanos = System.nanoTime();
  private long busyAtNanos = updatedAtNanos;
  private double inputBytesPerSecond;
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private double allowedShare = 1;
  private double minShare = 1;
  private int pacedFlushCount;
  private int urgentFlushCount;

  BackgroundWriteLimiter(RateLimiter limiter, SstFileManager fileManager) {
    this.limiter = limiter;
    this.fileManager = fileManager;
  }

  static RateLimiter createRateLimiter() {
    return new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  }

  static SstFileManager createFileManager() {
    try {
      return new SstFileManager(
          Env.getDefault(),
          null,
          DELETION_FACTOR * MIN_BYTES_PER_SECOND,
          MAX_TRASH_RATIO,
          DELETION_STEP_BYTES);
    } catch (RocksDBException e) {
      throw RocksDatabase.convertError(e);
    }
  }

  /** Without sorted runs, writes need RocksDB's own flushes, which a lower limit would stall. */
  synchronized void enableYielding() {
    minShare = MIN_SHARE;
  }

  DiskCongestion getCongestion() {
    return congestion;
  }

  void recordWrite(long byteCount) {
    inputBytes.add(byteCount);
  }

  /**
   * @param urgency 0 while compaction keeps up, and 1 or more once it is far behind
   * @param isSpaceNeeded whether files must be deleted at once
   */
  synchronized void updateLimit(double urgency, boolean isSpaceNeeded) {
    long nowNanos = System.nanoTime();
    double decay = Math.exp((updatedAtNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
    updatedAtNanos = nowNanos;
    inputBytesPerSecond =
        decay * inputBytesPerSecond + inputBytes.sumThenReset() / AVERAGING_SECONDS;
    if (inputBytesPerSecond > MAX_QUIET_BYTES_PER_SECOND) {
      busyAtNanos = nowNanos;
    }
    bytesPerSecond =
        Math.max(MIN_BYTES_PER_SECOND, INPUT_FACTOR * inputBytesPerSecond)
            * (1 + urgency * (URGENT_FACTOR - 1));
    allowedShare =
        Math.max(
            Math.max(minShare, Math.min(1, urgency)), congestion.computeAllowedShare(nowNanos));
    fileManager.setDeleteRateBytesPerSecond(
        isSpaceNeeded ? 0 : (long) (DELETION_FACTOR * bytesPerSecond * Math.sqrt(allowedShare)));
    applyLimit();
  }

  /** Returns whether the store has had few writes for minutes. */
  synchronized boolean isQuiet() {
    return updatedAtNanos - busyAtNanos > MIN_QUIET_DURATION.toNanos();
  }

  /** Until {@link #endFlush}, the limit ignores congestion. An urgent flush has no limit at all. */
  synchronized void startFlush(boolean isUrgent) {
    countFlush(isUrgent, 1);
  }

  synchronized void endFlush(boolean isUrgent) {
    countFlush(isUrgent, -1);
  }

  private void countFlush(boolean isUrgent, int change) {
    urgentFlushCount += isUrgent ? change : 0;
    pacedFlushCount += isUrgent ? 0 : change;
    applyLimit();
  }

  private void applyLimit() {
    limiter.setBytesPerSecond(
        urgentFlushCount > 0
            ? UNLIMITED_BYTES_PER_SECOND
            : (long) (bytesPerSecond * (pacedFlushCount > 0 ? 1 : allowedShare)));
  }
}
