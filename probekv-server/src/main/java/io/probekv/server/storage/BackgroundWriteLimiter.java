package io.probekv.server.storage;

import java.time.Duration;
import java.util.Map;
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

  /** Each second deletes this fraction of the obsolete files, or the minimum rate. */
  private static final double DELETED_FRACTION_PER_SECOND = 1.0 / 30;

  private static final Duration TRASH_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A file system may discard the blocks of one truncation while all other requests wait. */
  private static final long DELETION_STEP_BYTES = 4 << 20;

  /** Above this ratio of deleted to all files, RocksDB would delete without any limit. */
  private static final double MAX_TRASH_RATIO = 1;

  private static final double AVERAGING_SECONDS = 3;
  private static final long MAX_IDLE_BYTES_PER_SECOND = 4 << 20;
  private static final Duration MIN_IDLE_DURATION = Duration.ofMinutes(5);

  private final RateLimiter limiter;
  private final SstFileManager fileManager;
  private final DiskCongestion congestion = new DiskCongestion();
  private final WriteRate input = new WriteRate();
  private final WriteRate dataInput = new WriteRate();
  private long updatedAtNanos = System.nanoTime();
  private long busyAtNanos = updatedAtNanos;
  private long nextTrashCheckNanos = updatedAtNanos;
  private long trashBytes;
  private double flushBytesPerSecond = MIN_BYTES_PER_SECOND;
  private double mergeBytesPerSecond = MIN_BYTES_PER_SECOND;
  private boolean isYielding;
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
          Env.getDefault(), null, MIN_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_STEP_BYTES);
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  /** Without sorted runs, writes need RocksDB's own flushes, which a lower limit would stall. */
  synchronized void enableYielding() {
    isYielding = true;
  }

  DiskCongestion getCongestion() {
    return congestion;
  }

  /** {@code dataBytes} are the part of {@code totalBytes} in users' keys, which merges rewrite. */
  void recordWrite(long totalBytes, long dataBytes) {
    input.addBytes(totalBytes);
    dataInput.addBytes(dataBytes);
  }

  /**
   * @param urgency 0 while compaction keeps up, and 1 or more once it is far behind
   * @param maxTrashBytes from this size of obsolete files on, they are deleted at once
   */
  synchronized void updateLimit(double urgency, long maxTrashBytes) {
    long nowNanos = System.nanoTime();
    double inputRate = input.updateRate(nowNanos - updatedAtNanos);
    double dataRate = dataInput.updateRate(nowNanos - updatedAtNanos);
    updatedAtNanos = nowNanos;
    if (inputRate > MAX_IDLE_BYTES_PER_SECOND) {
      busyAtNanos = nowNanos;
    }
    double share =
        isYielding
            ? Math.max(
                Math.max(MIN_SHARE, Math.min(1, urgency)), congestion.computeAllowedShare(nowNanos))
            : 1;
    flushBytesPerSecond = computeLimit(inputRate, urgency);
    mergeBytesPerSecond =
        isYielding ? share * computeLimit(dataRate, urgency) : flushBytesPerSecond;
    applyLimit();

    if (nowNanos - nextTrashCheckNanos >= 0) {
      nextTrashCheckNanos = nowNanos + TRASH_CHECK_INTERVAL.toNanos();
      trashBytes = sumTrashBytes();
    }
    double deletionRate = Math.max(MIN_BYTES_PER_SECOND, DELETED_FRACTION_PER_SECOND * trashBytes);
    fileManager.setDeleteRateBytesPerSecond(
        trashBytes >= maxTrashBytes ? 0 : (long) (share * deletionRate));
  }

  /** Returns the urgency at which merges may write {@code inputFactor} times the input. */
  static double computeUrgency(double inputFactor) {
    return Math.max(0, (inputFactor / INPUT_FACTOR - 1) / (URGENT_FACTOR - 1));
  }

  private static double computeLimit(double inputRate, double urgency) {
    return Math.max(MIN_BYTES_PER_SECOND, INPUT_FACTOR * inputRate)
        * (1 + urgency * (URGENT_FACTOR - 1));
  }

  private long sumTrashBytes() {
    return fileManager.getTrackedFiles().entrySet().stream()
        .filter(file -> file.getKey().endsWith(".trash"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns whether the store has had few writes for minutes. */
  synchronized boolean isIdle() {
    return updatedAtNanos - busyAtNanos > MIN_IDLE_DURATION.toNanos();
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
            : (long) (pacedFlushCount > 0 ? flushBytesPerSecond : mergeBytesPerSecond));
  }

  /** A moving average of bytes a second. Any thread may add bytes. */
  private static final class WriteRate {
    private final LongAdder addedBytes = new LongAdder();
    private double bytesPerSecond;

    void addBytes(long byteCount) {
      addedBytes.add(byteCount);
    }

    double updateRate(long elapsedNanos) {
      bytesPerSecond =
          Math.exp(-elapsedNanos / 1e9 / AVERAGING_SECONDS) * bytesPerSecond
              + addedBytes.sumThenReset() / AVERAGING_SECONDS;
      return bytesPerSecond;
    }
  }
}
