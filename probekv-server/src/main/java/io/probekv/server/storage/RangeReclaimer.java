package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts each deleted range of users' keys and each deleted metadata directory. A marker in the
 * store lets the next start finish that. RocksDB frees such space only when later writes happen to
 * compact it, and a server that has lost its replicas gets no more writes.
 */
final class RangeReclaimer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeReclaimer.class);

  /** The delay doubles, because a failed compaction can fill the disk for a moment. */
  private static final long MIN_RETRY_SECONDS = 5;

  private static final long MAX_RETRY_SECONDS = 300;

  private static final String MARKER_DIRECTORY = "reclaim";
  private static final Codec<KeyRange> CODEC = Codec.of(KeyRange.class);

  private final Consumer<StoreBatch> writeBatch;
  private final ArrayDeque<KeyRange> failedRanges = new ArrayDeque<>();
  private final RocksDatabase database;
  private final Compactor compactor;
  private final StorageThread thread;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private long retrySeconds = MIN_RETRY_SECONDS;
  private long retryAtNanos;
  private volatile boolean isClosed;

  RangeReclaimer(
      RocksDatabase database,
      Compactor compactor,
      Consumer<StoreBatch> writeBatch,
      Consumer<Throwable> onFailure) {
    this.writeBatch = writeBatch;
    this.database = database;
    this.compactor = compactor;
    thread = new StorageThread("store-reclaim", onFailure);
    thread.start(this::retryRanges);
    try (StoreView view = database.openView()) {
      view.scan(
          StoreKeys.getMetadataRange(RocksDatabase.STORE_GROUP_ID, MARKER_DIRECTORY),
          (key, value) -> {
            KeyRange range = CODEC.decode(value);
            thread.execute(() -> compactRange(range, 0));
            return true;
          });
    }
  }

  /**
   * Excludes the routine deletions, which writes follow: those of expired keys, and parts of a
   * metadata directory, such as the feed's oldest entries.
   */
  static boolean shouldReclaim(KeyRange range) {
    return range.start()[0] == StoreKeys.METADATA_PREFIX
        ? range.start().length == range.end().length
        : range.start()[0] == StoreKeys.DATA_PREFIX;
  }

  /** Must be in the batch that deletes {@code range}. */
  static void writeMarker(StoreWriter writer, KeyRange range) {
    writer.put(encodeMarkerKey(range), CODEC.encode(range));
  }

  private static byte[] encodeMarkerKey(KeyRange range) {
    return StoreKeys.encodeMetadataKey(
        RocksDatabase.STORE_GROUP_ID,
        MARKER_DIRECTORY + "/" + HexFormat.of().formatHex(CODEC.encode(range)));
  }

  /** Frees the space of {@code range}, whose deletion has been applied, in the background. */
  void reclaimRange(KeyRange range) {
    long sequence = database.getLatestSequence();
    thread.execute(() -> compactRange(range, sequence));
  }

  /** {@code sequence} is that of the deletion, or 0 if it is unknown. */
  private void compactRange(KeyRange range, long sequence) {
    failedRanges.removeIf(
        other ->
            Arrays.equals(other.start(), range.start()) && Arrays.equals(other.end(), range.end()));
    if (isClosed) {
      return;
    }
    if (!tryCompact(
        range,
        sequence,
        () -> writeBatch.accept(writer -> writer.delete(encodeMarkerKey(range))))) {
      failedRanges.add(range);
      retryAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(retrySeconds);
    }
  }

  /** Returns false if the disk has too little space. */
  private boolean tryCompact(KeyRange range, long sequence, Runnable onReclaimed) {
    if (!database.getFileSet().hasReclaimableSpace(range)) {
      onReclaimed.run();
    } else if (range.start()[0] == StoreKeys.METADATA_PREFIX) {
      if (!database.getFileSet().compactMetadataRange(range, options)) {
        return false;
      }
      onReclaimed.run();
    } else {
      if (!database.flushBatches()) {
        return false;
      }
      compactor.reclaimRange(range, sequence, onReclaimed);
    }
    return true;
  }

  private boolean retryRanges() {
    if (failedRanges.isEmpty()) {
      retrySeconds = MIN_RETRY_SECONDS;
    } else if (System.nanoTime() - retryAtNanos >= 0) {
      LOGGER.warn(
          "Repeating the compaction of {} deleted key ranges, which lacked disk space",
          failedRanges.size());
      retrySeconds = Math.min(MAX_RETRY_SECONDS, 2 * retrySeconds);
      List.copyOf(failedRanges).forEach(range -> compactRange(range, 0));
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
