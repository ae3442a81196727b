package io.probekv.server.storage;

import io.probekv.core.expiry.PartitionTable;
import io.probekv.core.expiry.PartitionedView;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.ShardSize;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * Measures the server's shards on a background thread. A running count would need a read before
 * every write; journal/decisions/shard-sizes.md has the options and the errors. Thread-safe.
 */
public final class ShardSizeMonitor implements AutoCloseable {
  /** A shard within both limits is counted, because estimates are worst for small shards. */
  static final int MAX_COUNTED_KEYS = 10_000;

  static final long MAX_COUNTED_BYTES = 4 << 20;

  /** Bounds the deleted and overwritten entries that a count skips between two keys. */
  private static final long MAX_SKIPPED_ENTRIES = 100_000;

  /** A count is not tried for a shard whose estimate is this many times a limit. */
  private static final int MAX_OVERESTIMATE_FACTOR = 10;

  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(2);

  /** The thread is idle for this multiple of a pass's duration, so it uses under 1% of a core. */
  private static final int IDLE_FACTOR = 100;

  private final RocksDatabase database;
  private final StorageThread thread;
  private volatile Supplier<List<ShardInfo>> shardSupplier = List::of;
  private volatile Map<Integer, ShardSize> sizesByShardId = Map.of();
  private long nextPassNanos = System.nanoTime();

  ShardSizeMonitor(RocksDatabase database, Consumer<Throwable> onFailure) {
    this.database = database;
    thread = new StorageThread("store-sizes", onFailure);
    thread.start(this::runCycle);
  }

  /** Makes later passes measure the shards that {@code map} assigns to {@code serverId}. */
  public void selectShards(ClusterMap map, int serverId) {
    shardSupplier = () -> map.shards().stream().filter(shard -> shard.hasMember(serverId)).toList();
  }

  /** Returns the result of the last pass, or null if it did not include {@code shardId}. */
  public @Nullable ShardSize findSize(int shardId) {
    return sizesByShardId.get(shardId);
  }

  @Override
  public void close() {
    thread.close();
  }

  private boolean runCycle() {
    long startNanos = System.nanoTime();
    List<ShardInfo> shards = startNanos - nextPassNanos < 0 ? List.of() : shardSupplier.get();
    if (shards.isEmpty()) {
      return false;
    }
    List<LiveFileMetaData> files = database.getFileSet().listTableFiles();
    Map<Integer, ShardSize> sizes = new HashMap<>();
    for (ShardInfo shard : shards) {
      sizes.put(
          shard.id(),
          measureShard(
              StoreKeys.getDataRange(shard.firstSlot(), shard.endSlot()),
              PartitionTable.readFrom(database::get, shard.id()),
              files));
    }
    sizesByShardId = sizes;
    long endNanos = System.nanoTime();
    nextPassNanos =
        endNanos + Math.max(MIN_PASS_INTERVAL.toNanos(), IDLE_FACTOR * (endNanos - startNanos));
    return false;
  }

  /** {@code table} is null for a shard that has only the main partition. */
  ShardSize measureShard(
      KeyRange range, @Nullable PartitionTable table, List<LiveFileMetaData> files) {
    ShardSize estimate = estimateRange(range, files);
    List<PartitionTable.Partition> partitions = table == null ? List.of() : table.partitions();
    for (PartitionTable.Partition partition : partitions) {
      ShardSize part = estimateRange(StoreKeys.getPartitionRange(range, partition.index()), files);
      estimate =
          new ShardSize(
              estimate.keyCount() + part.keyCount(), estimate.sizeBytes() + part.sizeBytes(), true);
    }
    if (estimate.keyCount() > MAX_OVERESTIMATE_FACTOR * (long) MAX_COUNTED_KEYS
        || estimate.sizeBytes() > MAX_OVERESTIMATE_FACTOR * MAX_COUNTED_BYTES) {
      return estimate;
    }
    ShardSize count =
        database.countDataRange(range, MAX_COUNTED_KEYS, MAX_COUNTED_BYTES, MAX_SKIPPED_ENTRIES);
    if (table != null && !partitions.isEmpty() && !count.isEstimated()) {
      count = countAllPartitions(range, table);
    }
    return count.isEstimated()
        ? new ShardSize(
            Math.max(count.keyCount(), estimate.keyCount()),
            Math.max(count.sizeBytes(), estimate.sizeBytes()),
            true)
        : count;
  }

  /** Counts a key once, however many partitions have a copy, and omits expired keys. */
  private ShardSize countAllPartitions(KeyRange range, PartitionTable table) {
    KeyCounter counter = new KeyCounter(table.expiredTime());
    try (StoreView view = new PartitionedView(database.openView(), table.computeMask())) {
      view.scan(range, counter::countEntry);
    }
    return new ShardSize(counter.keyCount, counter.sizeBytes, counter.isAtLimit);
  }

  private static final class KeyCounter {
    private final long expiredTime;
    private long visitedCount;
    private long visitedBytes;
    long keyCount;
    long sizeBytes;
    boolean isAtLimit;

    KeyCounter(long expiredTime) {
      this.expiredTime = expiredTime;
    }

    boolean countEntry(byte[] key, byte[] stored) {
      isAtLimit = visitedCount++ == MAX_COUNTED_KEYS || visitedBytes >= MAX_COUNTED_BYTES;
      visitedBytes += key.length + stored.length;
      long expiry = StoredValues.getExpiry(stored);
      if (!isAtLimit && (expiry == StoredValues.NO_EXPIRY || expiry > expiredTime)) {
        boolean isStripe =
            stored.length >= StoredCounters.STRIPE_PREFIX_BYTES
                && StoredCounters.isBinaryStripe(stored);
        keyCount += isStripe ? 0 : 1;
        sizeBytes += key.length + stored.length;
      }
      return !isAtLimit;
    }
  }

  /** Multiplies the range's bytes in table files by the keys per byte of those files. */
  private ShardSize estimateRange(KeyRange range, List<LiveFileMetaData> files) {
    long fileKeyCount = 0;
    long fileBytes = 0;
    for (LiveFileMetaData file : files) {
      if (Arrays.compareUnsigned(file.smallestKey(), range.end()) < 0
          && Arrays.compareUnsigned(file.largestKey(), range.start()) >= 0) {
        // A tombstone is an entry itself, and cancels another.
        fileKeyCount += file.numEntries() - 2 * file.numDeletions();
        fileBytes += file.size();
      }
    }
    long rangeBytes = database.getFileSet().estimateFileBytes(range);
    double keysPerByte = fileKeyCount > 0 ? (double) fileKeyCount / fileBytes : 0;
    return new ShardSize(Math.round(keysPerByte * rangeBytes), rangeBytes, true);
  }
}
