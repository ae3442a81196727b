package io.probekv.server.storage;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteOptions;

/** RocksDB's tuning. journal/decisions/rocksdb-tuning.md has the measurements behind it. */
final class RocksOptions implements AutoCloseable {
  private static final long MAX_WRITE_BUFFER_BYTES = 128 << 20;
  private static final long TOMBSTONE_WINDOW_KEYS = 50_000;
  private final List<AbstractNativeReference> resources = new ArrayList<>();
  final DBOptions database = addResource(new DBOptions());
  final ColumnFamilyOptions metadata = addResource(new ColumnFamilyOptions());
  final ColumnFamilyOptions data = createDataOptions();
  final WriteOptions write = addResource(new WriteOptions());
  final RateLimiter rateLimiter = addResource(BackgroundWriteLimiter.createRateLimiter());
  final BlockBasedTableConfig table = new BlockBasedTableConfig();

  RocksOptions(long memoryBytes) {
    // The shared log replaces RocksDB's. Atomic flushes keep both column families at the same
    // batch.
    write.setDisableWAL(true).setMemtableInsertHintPerBatch(true);
    // A writer that waits inside RocksDB holds its write queue, which the recovery from a full disk
    // needs, so neither would ever continue. RocksDatabase waits for a write stall outside.
    write.setNoSlowdown(true);
    database
        .setAtomicFlush(true)
        .setAllowConcurrentMemtableWrite(false)
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setMaxBackgroundJobs(3)
        .setRateLimiter(rateLimiter)
        .setBytesPerSync(1 << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxLogFileSize(8 << 20)
        .setKeepLogFileNum(3);
    // Compactions yield their CPU to the event loops.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    table
        .setBlockSize(8 << 10)
        .setBlockCache(addResource(new LRUCache(memoryBytes / 4)))
        .setFilterPolicy(addResource(new BloomFilter(10)));
    long writeBufferBytes = Math.min(MAX_WRITE_BUFFER_BYTES, memoryBytes / 4);
    metadata
        .setWriteBufferSize(writeBufferBytes / 2)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(table);
    data.setWriteBufferSize(writeBufferBytes)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMaxBytesForLevelBase(4 * writeBufferBytes)
        .setTableFormatConfig(table);
  }

  /**
   * A file with a run of tombstones is compacted at once, which frees space and speeds up scans.
   */
  private ColumnFamilyOptions createDataOptions() {
    // The Java API sets collectors only on the combined options.
    Options options = addResource(new Options());
    options.setTablePropertiesCollectorFactory(
        List.of(
            addResource(
                TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                    TOMBSTONE_WINDOW_KEYS, TOMBSTONE_WINDOW_KEYS * 9 / 10, 0))));
    return addResource(new ColumnFamilyOptions(options));
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  @Override
  public void close() {
    resources.forEach(AbstractNativeReference::close);
  }
}
