package io.probekv.server.storage;

import java.time.Duration;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Keeps large metadata values, mostly the feed's chunks, in blob files, which compactions do not
 * rewrite. RocksDB deletes such a file once all its values are deleted. See
 * journal/decisions/feed-cost.md.
 *
 * <p>RocksDB's own garbage collection rewrites the oldest files in every compaction. So it is on
 * only while a few remaining values keep more garbage on disk than there is live data.
 */
final class BlobCollector implements AutoCloseable {
  private static final long MIN_BLOB_BYTES = 8 << 10;
  private static final long MIN_GARBAGE_BYTES = 4 << 20;

  /** One collection rewrites the live values of this fraction of the files, the oldest. */
  private static final double COLLECTED_FRACTION = 0.5;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final StorageThread thread;
  private final CompactRangeOptions compaction =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private boolean isEnabled;
  private boolean hasSteadyOptions;
  private long nextCheckNanos;

  BlobCollector(RocksDatabase database, DiskSpace diskSpace, Consumer<Throwable> onFailure) {
    this.diskSpace = diskSpace;
    this.database = database;
    thread = new StorageThread("store-blobs", onFailure);
    thread.start(this::runCycle);
  }

  /** Starts to write blob files, which release 1.1.0 would neither verify nor collect. */
  void enableBlobFiles() {
    thread.execute(
        () -> {
          isEnabled = true;
          nextCheckNanos = System.nanoTime();
        });
  }

  @Override
  public void close() {
    compaction.setCanceled(true);
    thread.close();
    compaction.close();
  }

  private boolean runCycle() {
    if (!isEnabled || System.nanoTime() - nextCheckNanos < 0) {
      return false;
    }
    long garbageBytes = database.readProperty("rocksdb.live-blob-file-garbage-size");
    long totalBytes = database.readProperty("rocksdb.live-blob-file-size");
    if (garbageBytes >= Math.max(MIN_GARBAGE_BYTES, totalBytes / 2)
        && totalBytes - garbageBytes <= diskSpace.getFreeBytes() / 2) {
      hasSteadyOptions = false;
      // A lone file is in no fraction below 1.
      if (setOptions(garbageBytes >= totalBytes * 0.75 ? 1 : COLLECTED_FRACTION)) {
        var unused =
            database.getFileSet().compactMetadataRange(RocksDatabase.ALL_METADATA, compaction);
      }
    }
    hasSteadyOptions = hasSteadyOptions || setOptions(0);
    nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
    return false;
  }

  /** Returns false if the disk is full. */
  private boolean setOptions(double collectedFraction) {
    return database
        .getFileSet()
        .setMetadataOptions(
            MutableColumnFamilyOptions.builder()
                .setEnableBlobFiles(true)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setEnableBlobGarbageCollection(collectedFraction > 0)
                .setBlobGarbageCollectionAgeCutoff(collectedFraction)
                .build());
  }
}
