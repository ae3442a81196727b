package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.cluster.ShardSize;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * Blocking access to RocksDB, with groups' metadata and users' data in separate column families.
 */
final class RocksDatabase implements AutoCloseable {
  /** The store's own metadata has this group id, which no group has. */
  static final int STORE_GROUP_ID = -1;

  private static final int KEYS_PER_CLOCK_READ = 64;
  static final KeyRange ALL_METADATA = KeyRange.ofPrefix(new byte[] {StoreKeys.METADATA_PREFIX});

  private static final long MIN_RECLAIMED_BYTES = 256 << 10;
  private static final long MAX_STALL_DELAY_MS = 1000;

  /** A result that is valid while RocksDB's files are at {@code version}. */
  private record Listing<T>(long version, T result) {}

  private final Path directory;
  private final RocksOptions options;
  private final Consumer<Throwable> onReadFailure;
  private final RocksDB database;
  private final BackgroundWriteLimiter limiter;
  private final ColumnFamilyHandle metadataFamily;
  private final ColumnFamilyHandle dataFamily;
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private final RangeScanner scanner;
  private final ReadOptions latestReadOptions = new ReadOptions();
  private volatile Listing<List<SortedRun>> sortedRuns = new Listing<>(-1, List.of());
  private volatile Listing<Long> durableSequence = new Listing<>(-1, 0L);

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
      throw convertError(e);
    }
    metadataFamily = handles.get(0);
    dataFamily = handles.get(1);
    scanner = new RangeScanner(database, emptyRanges);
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
  byte @Nullable [] visitDataKeys(
      KeyRange range, long deadlineNanos, WriteBatchEncoder.KeyListener visitor) {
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
        visitor.recordKey(key, 0, length);
        iterator.next();
      }
      iterator.status();
      return null;
    } catch (RocksDBException e) {
      throw convertError(e);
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
      rethrowUnlessFull(e);
      return false;
    }
  }

  /** Returns false, having applied nothing, during a write stall. */
  private boolean tryWriteBatch(WriteBatch batch) throws RocksDBException {
    try {
      database.write(options.write, batch);
      return true;
    } catch (RocksDBException e) {
      if (!isIncomplete(e)) {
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
      rethrowUnlessFull(e);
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
      rethrowUnlessFull(e);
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
      rethrowUnlessFull(e);
      return false;
    } finally {
      database.releaseSnapshot(snapshot);
    }
  }

  boolean isWorthCompacting(KeyRange range) {
    // The estimate omits blob files.
    return estimateFileBytes(range) >= MIN_RECLAIMED_BYTES
        || (range.start()[0] == StoreKeys.METADATA_PREFIX
            && readProperty("rocksdb.live-blob-file-size") >= MIN_RECLAIMED_BYTES);
  }

  /** Returns false if the disk is full. */
  boolean setMetadataOptions(MutableColumnFamilyOptions changes) {
    try {
      database.setOptions(metadataFamily, changes);
      return true;
    } catch (RocksDBException e) {
      // A failure to save the options may lack the cause's code.
      if (!String.valueOf(e.getMessage()).contains("No space left")) {
        rethrowUnlessFull(e);
      }
      return false;
    }
  }

  List<Path> listBlobFiles() {
    try {
      return BlobFiles.listFiles(database, getDirectory());
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  /** Returns false if the disk has too little space, or if {@code compaction} is cancelled. */
  boolean compactMetadataRange(KeyRange range, CompactRangeOptions compaction) {
    try {
      database.compactRange(metadataFamily, range.start(), range.end(), compaction);
      return true;
    } catch (RocksDBException e) {
      if (!compaction.canceled()) {
        rethrowUnlessDeferred(e);
      }
      return false;
    }
  }

  /**
   * Merges table files of users' keys on this thread, and returns the size of the result. That is
   * empty if the disk has too little space, the files are in use, or the store is closing.
   */
  OptionalLong compactFiles(List<String> fileNames, int outputLevel, long outputFileBytes) {
    try (CompactionOptions compaction =
        new CompactionOptions().setOutputFileSizeLimit(outputFileBytes)) {
      return OptionalLong.of(
          database.compactFiles(compaction, dataFamily, fileNames, outputLevel, 0, null).stream()
              .mapToLong(path -> new File(path).length())
              .sum());
    } catch (RocksDBException e) {
      if (!hasCode(e, Status.Code.Aborted) && !hasCode(e, Status.Code.ShutdownInProgress)) {
        rethrowUnlessDeferred(e);
      }
      return OptionalLong.empty();
    }
  }

  /** Flushes the memtables, and then ends all flushes and compactions for good. */
  void cancelBackgroundWork() {
    database.cancelAllBackgroundWork(true);
  }

  /** Returns the runs of users' keys, from the newest to the oldest. */
  List<SortedRun> listSortedRuns() {
    long version = readFileVersion();
    Listing<List<SortedRun>> listing = sortedRuns;
    if (listing.version() != version) {
      List<SortedRun> runs = new ArrayList<>();
      for (LevelMetaData level : database.getColumnFamilyMetaData(dataFamily).levels()) {
        List<SortedRun.TableFile> files =
            level.files().stream().map(RocksDatabase::convertFile).toList();
        if (level.level() == 0) {
          files.forEach(file -> runs.add(new SortedRun(0, List.of(file))));
        } else if (!files.isEmpty()) {
          runs.add(new SortedRun(level.level(), files));
        }
      }
      listing = new Listing<>(version, List.copyOf(runs));
      sortedRuns = listing;
    }
    return listing.result();
  }

  private static SortedRun.TableFile convertFile(SstFileMetaData file) {
    return new SortedRun.TableFile(
        file.fileName(),
        file.size(),
        file.smallestKey(),
        file.largestKey(),
        file.numEntries(),
        file.numDeletions(),
        file.largestSeqno());
  }

  /** Returns a number that changes whenever the set of table files does. */
  private long readFileVersion() {
    return readProperty("rocksdb.current-super-version-number");
  }

  /** Returns the sequence up to which a compaction keeps only the newest version of a key. */
  long readOldestSnapshotSequence() {
    try {
      return database.getLongProperty("rocksdb.num-snapshots") == 0
          ? getLatestSequence()
          : database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  /** Returns the bytes that a range of users' keys occupies in table files. It reads no data. */
  long estimateFileBytes(KeyRange range) {
    try (Slice start = new Slice(range.start());
        Slice end = new Slice(range.end())) {
      long[] sizes =
          database.getApproximateSizes(
              getFamily(range.start()),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES);
      return sizes[0];
    }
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
      if (!isIncomplete(e)) {
        throw convertError(e);
      }
      return new ShardSize(keyCount, sizeBytes, true);
    }
  }

  List<LiveFileMetaData> listTableFiles() {
    return database.getLiveFilesMetaData();
  }

  long getLatestSequence() {
    return database.getLatestSequenceNumber();
  }

  /**
   * Returns a sequence number up to which all changes are durable. It may be lower than an earlier
   * result.
   */
  long findDurableSequence() {
    long version = readFileVersion();
    Listing<Long> listing = durableSequence;
    if (listing.version() != version) {
      listing =
          new Listing<>(
              version,
              listTableFiles().stream().mapToLong(LiveFileMetaData::largestSeqno).max().orElse(0));
      durableSequence = listing;
    }
    return listing.result();
  }

  /** Returns the sum of a RocksDB property over the column families. */
  long readProperty(String name) {
    try {
      return database.getAggregatedLongProperty(name);
    } catch (RocksDBException e) {
      throw convertError(e);
    }
  }

  @Override
  public void close() {
    database.close();
    latestReadOptions.close();
  }

  private ColumnFamilyHandle getFamily(byte[] key) {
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
    RuntimeException error = convertError(cause);
    onReadFailure.accept(error);
    return error;
  }

  private static boolean isIncomplete(RocksDBException error) {
    return hasCode(error, Status.Code.Incomplete);
  }

  private static boolean hasCode(RocksDBException error, Status.Code code) {
    return error.getStatus() != null && error.getStatus().getCode() == code;
  }

  /** The Java API has no code for CompactionTooLarge, which follows an earlier lack of space. */
  private static void rethrowUnlessDeferred(RocksDBException error) {
    if (!hasCode(error, Status.Code.Undefined)) {
      rethrowUnlessFull(error);
    }
  }

  private static void rethrowUnlessFull(RocksDBException error) {
    if (error.getStatus() == null || error.getStatus().getSubCode() != Status.SubCode.NoSpace) {
      throw convertError(error);
    }
  }

  static RuntimeException convertError(RocksDBException error) {
    String message = "RocksDB: " + error.getMessage();
    // RocksDB reports a missing manifest as an I/O error, with no subcode in Java.
    if (hasCode(error, Status.Code.Corruption) || message.contains("No such file or directory")) {
      return new DamagedStorageException(message, error);
    }
    return new UncheckedIOException(new IOException(message, error));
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
