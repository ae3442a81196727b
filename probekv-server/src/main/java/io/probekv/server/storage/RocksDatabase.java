package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.cluster.ShardSize;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * Blocking access to RocksDB, with groups' metadata and users' data in separate column families.
 */
final class RocksDatabase implements AutoCloseable {
  /** Receives a key as the start of an array, and the size of its value. */
  interface EntryVisitor {
    void visitEntry(byte[] key, int keyLength, int valueLength);
  }

  /** The store's own metadata has this group id, which no group has. */
  static final int STORE_GROUP_ID = -1;

  private static final int KEYS_PER_CLOCK_READ = 64;
  static final KeyRange ALL_METADATA = KeyRange.ofPrefix(new byte[] {StoreKeys.METADATA_PREFIX});

  private static final long MAX_STALL_DELAY_MS = 1000;

  private final Path directory;
  private final RocksOptions options;
  private final Consumer<Throwable> onReadFailure;
  private final RocksDB database;
  private final BackgroundWriteLimiter limiter;
  private final ColumnFamilyHandle metadataFamily;
  private final ColumnFamilyHandle dataFamily;
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private final RangeScanner scanner;
  private final RocksFileSet fileSet;
  private final ReadOptions latestReadOptions = new ReadOptions();

  /** While a file waits for its ingestion, {@link EmptyRanges} must count its batch as open. */
  private volatile boolean isFileStaged;

  RocksDatabase(Path directory, RocksOptions options, Consumer<Throwable> onReadFailure) {
    this.directory = directory;
    this.options = options;
    this.limiter = new BackgroundWriteLimiter(options.rateLimiter, options.fileManager);
    this.onReadFailure = onReadFailure;
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      database =
          RocksDB.open(
              options.database,
              directory.toString(),
              List.of(
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.metadata),
                  new ColumnFamilyDescriptor(
                      "data".getBytes(StandardCharsets.UTF_8), options.data)),
              handles);
    } catch (RocksDBException e) {
      latestReadOptions.close();
      throw RocksErrors.convertError(e);
    }
    metadataFamily = handles.get(0);
    dataFamily = handles.get(1);
    scanner = new RangeScanner(database, emptyRanges);
    fileSet = new RocksFileSet(this, database, metadataFamily, dataFamily);
  }

  /**
   * Loads the native library. RocksDB extracts it unless it is on {@code java.library.path}. That
   * copy is deleted at once, since a killed process would leave it behind.
   */
  static void loadLibrary() throws IOException {
    Path directory = Files.createTempDirectory("probekv-rocksdb");
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }

  static boolean existsIn(Path directory) throws IOException {
    return DurableFiles.listNames(directory).contains("CURRENT");
  }

  Path getDirectory() {
    return directory;
  }

  RocksFileSet getFileSet() {
    return fileSet;
  }

  BackgroundWriteLimiter getLimiter() {
    return limiter;
  }

  /** {@code onSeparateWrite} runs whenever separate puts have been applied before their batch. */
  WriteBatchEncoder createEncoder(Runnable onSeparateWrite) {
    return new WriteBatchEncoder(
        metadataFamily,
        dataFamily,
        emptyRanges::recordPut,
        batch -> {
          boolean isWritten = applyBatch(batch);
          onSeparateWrite.run();
          return isWritten;
        });
  }

  /**
   * Visits the users' keys in {@code range} until about {@code deadlineNanos}. Returns the next
   * key, or null if there is none.
   */
  byte @Nullable [] visitDataKeys(KeyRange range, long deadlineNanos, EntryVisitor visitor) {
    try (Slice end = new Slice(range.end());
        ReadOptions scanOptions = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator iterator = database.newIterator(dataFamily, scanOptions)) {
      byte[] key = new byte[0];
      iterator.seek(range.start());
      for (int count = 1; iterator.isValid(); count++) {
        if (count % KEYS_PER_CLOCK_READ == 0 && System.nanoTime() - deadlineNanos >= 0) {
          return iterator.key();
        }
        int length = iterator.key(key);
        if (length > key.length) {
          key = iterator.key();
        }
        visitor.visitEntry(key, length, iterator.value(ByteArrays.EMPTY_ARRAY));
        iterator.next();
      }
      iterator.status();
      return null;
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  byte @Nullable [] get(byte[] key) {
    return readValue(latestReadOptions, key);
  }

  StoreView openView() {
    return new SnapshotView();
  }

  /**
   * Applies and closes {@code batch}. Returns false, having applied nothing, if the disk is full.
   */
  boolean writeBatch(WriteBatch batch) {
    boolean isWritten = applyBatch(batch);
    if (isWritten && !isFileStaged) {
      emptyRanges.closeBatch();
    }
    return isWritten;
  }

  private boolean applyBatch(WriteBatch batch) {
    try (batch) {
      while (!tryWriteBatch(batch)) {
        LockSupport.parkNanos(computeStallDelayNanos(batch.getDataSize()));
      }
      return true;
    } catch (RocksDBException e) {
      RocksErrors.rethrowUnlessFull(e);
      return false;
    }
  }

  /** Returns false, having applied nothing, during a write stall. */
  private boolean tryWriteBatch(WriteBatch batch) throws RocksDBException {
    try {
      database.write(options.write, batch);
      return true;
    } catch (RocksDBException e) {
      if (!RocksErrors.isIncomplete(e)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Where RocksDB only limits the write rate, it charges a refused batch too. So the delay covers
   * {@code byteCount} twice.
   */
  private long computeStallDelayNanos(long byteCount) throws RocksDBException {
    long bytesPerSecond = database.getLongProperty("rocksdb.actual-delayed-write-rate");
    long delayMs = bytesPerSecond == 0 ? 0 : 2 * byteCount * 1000 / bytesPerSecond;
    return TimeUnit.MILLISECONDS.toNanos(Math.min(delayMs + 1, MAX_STALL_DELAY_MS));
  }

  /** Makes all applied batches durable. Returns false if the disk is full. */
  boolean flushBatches() {
    return flushBatches(/* isUrgent= */ true);
  }

  /** Without {@code isUrgent}, the flush writes at the rate of compactions. */
  boolean flushBatches(boolean isUrgent) {
    limiter.startFlush(isUrgent);
    try (FlushOptions flushOptions =
        new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      database.flush(flushOptions, List.of(metadataFamily, dataFamily));
      return true;
    } catch (RocksDBException e) {
      RocksErrors.rethrowUnlessFull(e);
      return false;
    } finally {
      limiter.endFlush(isUrgent);
    }
  }

  /**
   * Writes and syncs a table file of users' keys for {@link #ingestFile}. Returns false if the disk
   * is full.
   */
  boolean writeFile(Path file, Consumer<TableWriter> content) {
    isFileStaged = true;
    try (TableWriter writer =
        new TableWriter(options, emptyRanges.openBatch() ? emptyRanges::recordPut : null)) {
      writer.writeFile(file, content);
      return true;
    } catch (RocksDBException e) {
      RocksErrors.rethrowUnlessFull(e);
      return false;
    }
  }

  /**
   * Moves {@code file} into the store durably, and raises the sequence. Returns false if the disk
   * is full.
   */
  boolean ingestFile(Path file) {
    // Without any snapshot, a file that overlaps no key would not raise the sequence.
    Snapshot snapshot = database.getSnapshot();
    try (IngestExternalFileOptions ingestion =
        new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false)) {
      database.ingestExternalFile(dataFamily, List.of(file.toString()), ingestion);
      isFileStaged = false;
      emptyRanges.closeBatch();
      return true;
    } catch (RocksDBException e) {
      RocksErrors.rethrowUnlessFull(e);
      return false;
    } finally {
      database.releaseSnapshot(snapshot);
    }
  }

  /** Flushes the memtables, and then ends all flushes and compactions for good. */
  void cancelBackgroundWork() {
    database.cancelAllBackgroundWork(true);
  }

  /**
   * Counts the users' keys in {@code range}. Binary stripes add only to the size. At any limit it
   * returns the partial count as an estimate.
   *
   * @param maxSkippedEntries limits the deleted and overwritten entries between two keys
   */
  ShardSize countDataRange(KeyRange range, int maxKeyCount, long maxBytes, long maxSkippedEntries) {
    long keyCount = 0;
    long visitedCount = 0;
    long sizeBytes = 0;
    // With an empty buffer, the iterator returns a length and copies nothing.
    byte[] emptyBuffer = new byte[0];
    byte[] prefix = new byte[StoredCounters.STRIPE_PREFIX_BYTES];
    try (Slice end = new Slice(range.end());
        ReadOptions countOptions =
            new ReadOptions()
                .setFillCache(false)
                .setIterateUpperBound(end)
                .setMaxSkippableInternalKeys(maxSkippedEntries);
        RocksIterator iterator = database.newIterator(dataFamily, countOptions)) {
      iterator.seek(range.start());
      while (iterator.isValid() && visitedCount++ < maxKeyCount && sizeBytes < maxBytes) {
        int valueBytes = iterator.value(prefix);
        keyCount += valueBytes >= prefix.length && StoredCounters.isBinaryStripe(prefix) ? 0 : 1;
        sizeBytes += iterator.key(emptyBuffer) + valueBytes;
        iterator.next();
      }
      iterator.status();
      return new ShardSize(keyCount, sizeBytes, iterator.isValid());
    } catch (RocksDBException e) {
      if (!RocksErrors.isIncomplete(e)) {
        throw RocksErrors.convertError(e);
      }
      return new ShardSize(keyCount, sizeBytes, true);
    }
  }

  long getLatestSequence() {
    return database.getLatestSequenceNumber();
  }

  /** Returns the sum of a RocksDB property over the column families. */
  long readProperty(String name) {
    try {
      return database.getAggregatedLongProperty(name);
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  @Override
  public void close() {
    database.close();
    latestReadOptions.close();
  }

  ColumnFamilyHandle getFamily(byte[] key) {
    return key[0] == StoreKeys.METADATA_PREFIX ? metadataFamily : dataFamily;
  }

  private byte @Nullable [] readValue(ReadOptions readOptions, byte[] key) {
    try {
      return database.get(getFamily(key), readOptions, key);
    } catch (RocksDBException e) {
      throw reportReadFailure(e);
    }
  }

  private RuntimeException reportReadFailure(RocksDBException cause) {
    RuntimeException error = RocksErrors.convertError(cause);
    onReadFailure.accept(error);
    return error;
  }

  private final class SnapshotView implements StoreView {
    private final Snapshot snapshot = database.getSnapshot();
    private final ReadOptions readOptions = new ReadOptions().setSnapshot(snapshot);
    private boolean closed;

    @Override
    public byte @Nullable [] get(byte[] key) {
      requireOpen();
      return readValue(readOptions, key);
    }

    @Override
    public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
      requireOpen();
      try {
        scanner.scanRange(getFamily(range.start()), snapshot, range, isReverse, visitor);
      } catch (RocksDBException e) {
        throw reportReadFailure(e);
      }
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        readOptions.close();
        database.releaseSnapshot(snapshot);
      }
    }

    private void requireOpen() {
      if (closed) {
        throw new IllegalStateException("the store view is closed");
      }
    }
  }
}
