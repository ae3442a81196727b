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
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteOptions;

/** RocksDB's tuning. journal/decisions/rocksdb-tuning.md has the measurements behind it. */
final class RocksOptions implements AutoCloseable {
  /** Each sorted run of users' keys can have a level of its own. */
  static final int LEVEL_COUNT = 48;

  /** Release 1.1.0 opens no store with a file in a deeper level. */
  static final int MAX_COMPATIBLE_LEVEL = 6;

  private static final long MAX_WRITE_BUFFER_BYTES = 128 << 20;
  private static final long WRITEBACK_BYTES = 512 << 10;

  private final List<AbstractNativeReference> resources = new ArrayList<>();
  final DBOptions database = addResource(new DBOptions());
  final ColumnFamilyOptions metadata = addResource(new ColumnFamilyOptions());
  final ColumnFamilyOptions data = addResource(new ColumnFamilyOptions());
  final WriteOptions write = addResource(new WriteOptions());
  final RateLimiter rateLimiter = addResource(BackgroundWriteLimiter.createRateLimiter());
  final SstFileManager fileManager = addResource(BackgroundWriteLimiter.createFileManager());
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
        .setSstFileManager(fileManager)
        // A file's writer waits for its previous part, so a log sync queues behind one part at
        // most.
        .setBytesPerSync(WRITEBACK_BYTES)
        .setStrictBytesPerSync(true)
        .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
        .setCompactionReadaheadSize(WRITEBACK_BYTES)
        .setAvoidUnnecessaryBlockingIO(true)
        // Each start writes a manifest, which must not take the space that the first merges need.
        .setManifestPreallocationSize(WRITEBACK_BYTES / 8)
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
        .setNumLevels(LEVEL_COUNT)
        .setLevelCompactionDynamicLevelBytes(false)
        // Compactor schedules them, and limits the number of runs.
        .setDisableAutoCompactions(true)
        .setTableFormatConfig(table);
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
