package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;

/**
 * Compacts each deleted range of users' keys. RocksDB frees such space only when later writes
 * happen to compact it, and a server that has lost its replicas gets no more writes.
 */
final class RangeReclaimer implements AutoCloseable {
  private final RocksDatabase database;
  private final StorageThread thread;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private volatile boolean isClosed;

  RangeReclaimer(RocksDatabase database, Consumer<Throwable> onFailure) {
    this.database = database;
    thread = new StorageThread("store-reclaim", onFailure);
    thread.start(() -> false);
  }

  /** Frees the space of {@code range}, whose deletion has been applied, in the background. */
  void reclaimRange(KeyRange range) {
    thread.execute(
        () -> {
          if (!isClosed) {
            database.compactDataRange(range, options);
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
    options.setCanceled(true);
    thread.close();
    options.close();
  }
}
