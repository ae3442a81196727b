package io.probekv.core.shard.data;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads uncached keys into one loop's cache, on the store's threads.
 *
 * <p>Small and large loads have separate queues, so a bulk read never delays a payment. The loads
 * of a queue take turns. No read starts while the cache is full. See
 * journal/decisions/blocking-reads.md.
 */
public final class KeyLoader {
  /** Is told on the loop when a load ends. */
  public interface Listener {
    /** {@code isComplete} is false if loading stopped at its limit in bytes. */
    void onLoaded(boolean isComplete);
  }

  private static final int MAX_SMALL_LOAD_KEYS = 8;

  /** One read returns once it has this much, which bounds the memory of the reads in progress. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /** A bounded number of reads in progress, and the loads that wait to start theirs. */
  private static final class LoadQueue {
    final int maxReadCount;
    final int keysPerRead;
    final int maxKeyCount;
    final ArrayDeque<Load> loads = new ArrayDeque<>();
    int readCount;
    int keyCount;

    LoadQueue(int maxReadCount, int keysPerRead, int maxKeyCount) {
      this.maxReadCount = maxReadCount;
      this.keysPerRead = keysPerRead;
      this.maxKeyCount = maxKeyCount;
    }
  }

  private static final class Load {
    final ShardData data;
    final ArrayDeque<Key> unreadKeys;
    final int keyCount;
    final int maxBytes;
    final Listener listener;
    int readCount;
    long loadedBytes;
    boolean isQueued;

    Load(ShardData data, List<Key> keys, int maxBytes, Listener listener) {
      this.maxBytes = maxBytes;
      this.data = data;
      this.unreadKeys = new ArrayDeque<>(keys);
      this.keyCount = keys.size();
      this.listener = listener;
    }

    boolean needsRead() {
      return !unreadKeys.isEmpty() && loadedBytes <= maxBytes && !data.isClosed();
    }
  }

  private final Store store;
  private final ValueTable cache;
  private final Counter loadedKeyCounter;
  private final Counter blockingReadCounter;
  private final Timer missTimer;
  private final LongSupplier clockMicros;

  // On a disk with 1 ms reads, a full queue takes 0.1 s and 3 s.
  private final LoadQueue smallLoads = new LoadQueue(64, 1, 6400);
  private final LoadQueue largeLoads = new LoadQueue(16, 16, 50_000);

  /** When each read in progress started, from the oldest on. */
  private final LongArrayList readStartMicros = new LongArrayList();

  public KeyLoader(Store store, ValueTable cache, MeterRegistry meters, LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
    missTimer = LatencyTimers.getCacheMissTimer(meters);
    this.store = store;
    this.cache = cache;
    loadedKeyCounter = meters.counter("probekv.cache.loads");
    blockingReadCounter = meters.counter("probekv.cache.blocking.reads");
  }

  public Store getStore() {
    return store;
  }

  public KeyPrefetcher getPrefetcher() {
    return cache.getPrefetcher();
  }

  ValueTable getCache() {
    return cache;
  }

  /** Returns the age of the oldest unfinished read, which no timer has yet, or 0. */
  public long getReadAgeMs() {
    return readStartMicros.isEmpty()
        ? 0
        : (clockMicros.getAsLong() - readStartMicros.getLong(0)) / 1000;
  }

  /** Returns whether a client's load of {@code keyCount} keys should be refused. */
  public boolean isOverloaded(int keyCount) {
    LoadQueue queue = selectQueue(keyCount);
    // An empty queue accepts any load, because a transaction may have more keys than the limit.
    return queue.keyCount > 0 && queue.keyCount + keyCount > queue.maxKeyCount;
  }

  void loadKeys(ShardData data, List<Key> keys, Listener listener) {
    loadKeys(data, keys, Limits.MAX_REPLY_BYTES, listener);
  }

  /** Loads {@code keys} of {@code data}, until their values exceed {@code maxBytes}. */
  public void loadKeys(ShardData data, List<Key> keys, int maxBytes, Listener listener) {
    LoadQueue queue = selectQueue(keys.size());
    Load load = new Load(data, keys, maxBytes, listener);
    queue.keyCount += load.keyCount;
    enqueueLoad(queue, load);
    startReads(queue);
  }

  /** Reads a key that left the cache between its load and its use. */
  byte @Nullable [] readBlocking(Store shardStore, byte[] storeKey) {
    blockingReadCounter.increment();
    return shardStore.get(storeKey);
  }

  /** Starts the reads that waited for space in the cache. */
  void resumeReads() {
    startReads(smallLoads);
    startReads(largeLoads);
  }

  private LoadQueue selectQueue(int keyCount) {
    return keyCount <= MAX_SMALL_LOAD_KEYS ? smallLoads : largeLoads;
  }

  private void startReads(LoadQueue queue) {
    while (queue.readCount < queue.maxReadCount && !queue.loads.isEmpty() && !cache.isFull()) {
      Load next = queue.loads.remove();
      next.isQueued = false;
      submitRead(queue, next);
      if (next.needsRead()) {
        enqueueLoad(queue, next);
      }
    }
  }

  private static void enqueueLoad(LoadQueue queue, Load load) {
    if (!load.isQueued) {
      load.isQueued = true;
      queue.loads.add(load);
    }
  }

  /** A read may be left without keys. It still completes, so every load ends in one place. */
  private void submitRead(LoadQueue queue, Load load) {
    List<Key> keys = new ArrayList<>(queue.keysPerRead);
    while (keys.size() < queue.keysPerRead && load.needsRead()) {
      Key key = load.unreadKeys.remove();
      if (!load.data.isCached(key)) {
        keys.add(key);
      }
    }
    queue.readCount++;
    load.readCount++;
    ValueTable.Mark mark = cache.createMark(cache.getEndPosition());
    long startMicros = clockMicros.getAsLong();
    readStartMicros.add(startMicros);
    Supplier<List<byte @Nullable []>> task = () -> readValues(load.data.getStore(), keys);
    Consumer<List<byte @Nullable []>> onRead =
        values -> {
          readStartMicros.rem(startMicros);
          // The duration of a bulk read depends on its size more than on the disk.
          if (keys.size() == 1) {
            missTimer.record(clockMicros.getAsLong() - startMicros, TimeUnit.MICROSECONDS);
          }
          finishRead(queue, load, keys, values, mark);
        };
    if (queue.keysPerRead == 1) {
      store.readInBatch(task, onRead);
    } else {
      store.read(task, onRead);
    }
  }

  /** Runs off the loop, and returns the values of a prefix of {@code keys}. */
  private static List<byte @Nullable []> readValues(Store shardStore, List<Key> keys) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (int totalBytes = 0; values.size() < keys.size() && totalBytes < MAX_READ_BYTES; ) {
      byte[] stored = shardStore.get(StoreKeys.encodeDataKey(keys.get(values.size())));
      totalBytes += stored == null ? 0 : stored.length;
      values.add(stored);
    }
    return values;
  }

  private void finishRead(
      LoadQueue queue,
      Load load,
      List<Key> keys,
      List<byte @Nullable []> values,
      ValueTable.Mark mark) {
    queue.readCount--;
    load.readCount--;
    loadedKeyCounter.increment(values.size());
    for (int i = keys.size() - 1; i >= 0; i--) {
      if (i < values.size() && !load.data.isClosed() && cache.hasAllWritesSince(mark)) {
        load.data.cacheValue(keys.get(i), values.get(i));
        load.loadedBytes += StoredValues.getValueLength(values.get(i));
      } else {
        load.unreadKeys.addFirst(keys.get(i));
      }
    }
    boolean hasEnded = load.readCount == 0 && !load.needsRead();
    if (hasEnded) {
      queue.keyCount -= load.keyCount;
      if (load.isQueued) {
        queue.loads.remove(load);
      }
    } else if (load.needsRead()) {
      enqueueLoad(queue, load);
    }
    startReads(queue);
    if (hasEnded && !load.data.isClosed()) {
      load.listener.onLoaded(load.loadedBytes <= load.maxBytes);
    }
  }
}
