package io.probekv.server.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.probekv.core.storage.log.LogDriver;
import io.probekv.core.storage.log.SharedLog;
import io.probekv.server.loop.StallReporter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Drives the {@link SharedLog} on one sync thread, with a second thread for reads. */
final class ThreadedLogDriver implements LogDriver, AutoCloseable {
  private static final long SPACE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Reclaiming visits every group, and may wake every loop. So it follows each sync only while the
   * log is too large.
   */
  private static final long RECLAIM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final SharedLog log;
  private final DiskSpace diskSpace;
  private final long minSyncIntervalNanos;
  private final StorageThread syncThread;
  private final StorageThread readThread;
  private final Timer syncTimer;
  private final StallReporter stalls;
  private final DiskCongestion congestion;
  private long lastSyncNanos = System.nanoTime();
  private long lastSpaceCheckNanos = lastSyncNanos;
  private long lastReclaimNanos = lastSyncNanos;
  private volatile long sizeBytes;
  private volatile boolean writeBlocked;

  ThreadedLogDriver(
      SharedLog log,
      DiskSpace diskSpace,
      DiskCongestion congestion,
      long minSyncIntervalMicros,
      MeterRegistry meters,
      Consumer<Throwable> onFailure) {
    this.log = log;
    this.diskSpace = diskSpace;
    this.congestion = congestion;
    stalls = new StallReporter(meters, "log_sync", "A write and sync of the log");
    minSyncIntervalNanos = TimeUnit.MICROSECONDS.toNanos(minSyncIntervalMicros);
    syncThread = new StorageThread("log-sync", onFailure);
    readThread = new StorageThread("log-read", onFailure);
    syncTimer = Timer.builder("probekv.log.sync").register(meters);

    Gauge.builder("probekv.log.size", () -> sizeBytes).baseUnit("bytes").register(meters);
    syncThread.start(this::runCycle);
    readThread.start(() -> false);
  }

  @Override
  public void submitTask(Consumer<SharedLog> task) {
    syncThread.execute(() -> task.accept(log));
  }

  @Override
  public void submitRead(Runnable read) {
    readThread.execute(read);
  }

  @Override
  public boolean isDiskFull() {
    return writeBlocked || diskSpace.isFull();
  }

  @Override
  public void close() {
    syncThread.close();
    readThread.close();
  }

  private boolean runCycle() {
    if (log.hasBatches()) {
      commitBatches();
    }
    if (System.nanoTime() - lastSpaceCheckNanos >= SPACE_CHECK_INTERVAL_NANOS) {
      lastSpaceCheckNanos = System.nanoTime();
      diskSpace.refreshFreeBytes();
      sizeBytes = log.getSizeBytes();
    }
    boolean isSpaceLow = writeBlocked || diskSpace.isLow();
    if (isSpaceLow
        || log.exceedsSizeLimit()
        || System.nanoTime() - lastReclaimNanos >= RECLAIM_INTERVAL_NANOS) {
      lastReclaimNanos = System.nanoTime();
      log.reclaimSpace(isSpaceLow);
    }
    return log.hasBatches() && !writeBlocked;
  }

  private void commitBatches() {
    long delayNanos = lastSyncNanos + minSyncIntervalNanos - System.nanoTime();
    if (delayNanos > 0) {
      LockSupport.parkNanos(delayNanos);
      syncThread.runQueuedTasks();
    }
    lastSyncNanos = System.nanoTime();
    writeBlocked = !log.writeBatches();
    if (!writeBlocked) {
      log.syncBatches();
      long endNanos = System.nanoTime();
      syncTimer.record(endNanos - lastSyncNanos, TimeUnit.NANOSECONDS);
      stalls.recordOperation(lastSyncNanos, endNanos);
      congestion.recordSync(lastSyncNanos, endNanos);
    }
  }
}
