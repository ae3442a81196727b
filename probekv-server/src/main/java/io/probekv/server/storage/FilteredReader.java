package io.probekv.server.storage;

import io.probekv.core.storage.StoreKeys;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers most reads of absent users' keys from a {@link KeyFilter}, without calling RocksDB. After
 * a start, reads bypass the filter until a background scan has added the stored keys. Deleted keys
 * stay in it until the next start. See journal/measurements/throughput.md.
 */
final class FilteredReader implements AutoCloseable {
  private static final long MAX_FILTER_BYTES = 64 << 20;
  private static final int HEAP_BYTES_PER_FILTER_BYTE = 48;
  private static final int KEYS_PER_STEP = 4096;

  /** The scan sleeps for this multiple of its running time. */
  private static final int IDLE_FACTOR = 9;

  private final KeyFilter filter =
      new KeyFilter(
          Math.min(
              MAX_FILTER_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FILTER_BYTE));
  private final RocksDatabase database;
  private final StorageThread thread;
  private byte @Nullable [] nextScannedKey;
  private volatile boolean isComplete;

  FilteredReader(RocksDatabase database, Consumer<Throwable> onFailure) {
    this.database = database;
    if (database.readProperty("rocksdb.estimate-num-keys") <= filter.getCapacity()) {
      nextScannedKey = new byte[] {StoreKeys.DATA_PREFIX};
    }
    thread = new StorageThread("key-filter", onFailure);
    thread.start(this::scanKeys);
  }

  boolean mayContain(byte[] key) {
    return !isComplete || key[0] == StoreKeys.METADATA_PREFIX || filter.mayContain(key);
  }

  byte @Nullable [] readValue(byte[] key) {
    return mayContain(key) ? database.get(key) : null;
  }

  /** Returns an adder for one thread, which must flush each key before the database has it. */
  KeyFilter.Adder createAdder() {
    return filter.new Adder();
  }

  @Override
  public void close() {
    thread.execute(() -> nextScannedKey = null);
    thread.close();
  }

  private boolean scanKeys() {
    if (nextScannedKey == null) {
      return false;
    }
    long startNanos = System.nanoTime();
    nextScannedKey =
        database.visitDataKeys(
            nextScannedKey, KEYS_PER_STEP, key -> filter.addKey(key, 0, key.length));
    isComplete = nextScannedKey == null;
    LockSupport.parkNanos(IDLE_FACTOR * (System.nanoTime() - startNanos));
    return !isComplete;
  }
}
