package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts each deleted range of users' keys. RocksDB frees such space only when later writes
 * happen to compact it, and a server that has lost its replicas gets no more writes.
 */
final class RangeReclaimer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeReclaimer.class);

  /** The delay doubles, because a failed compaction can fill the disk for a moment. */
  private static final long MIN_RETRY_SECONDS = 5;

  private static final long MAX_RETRY_SECONDS = 300;

  private final ArrayDeque<KeyRange> failedRanges = new ArrayDeque<>();
  private final RocksDatabase database;
  private final StorageThread thread;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private long retrySeconds = MIN_RETRY_SECONDS;
  private long retryAtNanos;
  private volatile boolean isClosed;

  RangeReclaimer(RocksDatabase database, Consumer<Throwable> onFailure) {
    this.database = database;
    thread = new StorageThread("store-reclaim", onFailure);
    thread.start(this::retryRanges);
  }

  /** Frees the space of {@code range}, whose deletion has been applied, in the background. */
  void reclaimRange(KeyRange range) {
    thread.execute(() -> compactRange(range));
  }

  private void compactRange(KeyRange range) {
    failedRanges.removeIf(
        other ->
            Arrays.equals(other.start(), range.start()) && Arrays.equals(other.end(), range.end()));
    if (!isClosed && !database.compactDataRange(range, options)) {
      failedRanges.add(range);
      retryAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(retrySeconds);
    }
  }

  private boolean retryRanges() {
    if (failedRanges.isEmpty()) {
      retrySeconds = MIN_RETRY_SECONDS;
    } else if (System.nanoTime() - retryAtNanos >= 0) {
      LOGGER.warn(
          "Repeating the compaction of {} deleted key ranges, which lacked disk space",
          failedRanges.size());
      retrySeconds = Math.min(MAX_RETRY_SECONDS, 2 * retrySeconds);
      List.copyOf(failedRanges).forEach(this::compactRange);
    }
    return false;
  }

  @Override
  public void close() {
    isClosed = true;
    options.setCanceled(true);
    thread.close();
    options.close();
  }
}
