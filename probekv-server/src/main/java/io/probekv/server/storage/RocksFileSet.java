package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** Lists, measures and compacts the table and blob files of a {@link RocksDatabase}. */
final class RocksFileSet {
  private static final long MIN_RECLAIMED_BYTES = 256 << 10;

  /** RocksDB appends a sequence number and a type to each key. */
  static final int KEY_TRAILER_BYTES = 8;

  /** A result that is valid while RocksDB's files are at {@code version}. */
  private record Listing<T>(long version, T result) {}

  private final RocksDatabase owner;
  private final RocksDB database;
  private final ColumnFamilyHandle metadataFamily;
  private final ColumnFamilyHandle dataFamily;
  private volatile Listing<List<SortedRun>> sortedRuns = new Listing<>(-1, List.of());
  private volatile Listing<Long> durableSequence = new Listing<>(-1, 0L);

  RocksFileSet(
      RocksDatabase owner,
      RocksDB database,
      ColumnFamilyHandle metadataFamily,
      ColumnFamilyHandle dataFamily) {
    this.owner = owner;
    this.database = database;
    this.metadataFamily = metadataFamily;
    this.dataFamily = dataFamily;
  }

  /** Returns the runs of users' keys, from the newest to the oldest. */
  List<SortedRun> listSortedRuns() {
    long version = readFileVersion();
    Listing<List<SortedRun>> listing = sortedRuns;
    if (listing.version() != version) {
      List<SortedRun> runs = new ArrayList<>();
      for (LevelMetaData level : database.getColumnFamilyMetaData(dataFamily).levels()) {
        List<SortedRun.TableFile> files =
            level.files().stream().map(RocksFileSet::convertFile).toList();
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
        new File(file.fileName()).getName(),
        file.size(),
        file.smallestKey(),
        file.largestKey(),
        file.numEntries(),
        file.numDeletions(),
        file.smallestSeqno(),
        file.largestSeqno());
  }

  /** Returns a number that changes whenever the set of table files does. */
  private long readFileVersion() {
    return owner.readProperty("rocksdb.current-super-version-number");
  }

  List<LiveFileMetaData> listTableFiles() {
    return database.getLiveFilesMetaData();
  }

  List<Path> listBlobFiles() {
    try {
      return BlobFiles.listFiles(database, owner.getDirectory());
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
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

  /** Returns the size of the keys and values in the table files of users' keys, live or not. */
  long sumEntryBytes() {
    try {
      return database.getPropertiesOfAllTables(dataFamily).values().stream()
          .mapToLong(
              table ->
                  table.getRawKeySize()
                      - KEY_TRAILER_BYTES * table.getNumEntries()
                      + table.getRawValueSize())
          .sum();
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  /** Returns the bytes that a range of users' keys occupies in table files. It reads no data. */
  long estimateFileBytes(KeyRange range) {
    try (Slice start = new Slice(range.start());
        Slice end = new Slice(range.end())) {
      long[] sizes =
          database.getApproximateSizes(
              owner.getFamily(range.start()),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES);
      return sizes[0];
    }
  }

  boolean hasReclaimableSpace(KeyRange range) {
    // The estimate omits blob files.
    return estimateFileBytes(range) >= MIN_RECLAIMED_BYTES
        || (range.start()[0] == StoreKeys.METADATA_PREFIX
            && owner.readProperty("rocksdb.live-blob-file-size") >= MIN_RECLAIMED_BYTES);
  }

  /** Returns the sequence up to which a compaction keeps only the newest version of a key. */
  long readOldestSnapshotSequence() {
    try {
      return database.getLongProperty("rocksdb.num-snapshots") == 0
          ? owner.getLatestSequence()
          : database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  /** Returns false if the disk is full. */
  boolean setMetadataOptions(MutableColumnFamilyOptions changes) {
    try {
      database.setOptions(metadataFamily, changes);
      return true;
    } catch (RocksDBException e) {
      // A failure to save the options may lack the cause's code.
      if (!String.valueOf(e.getMessage()).contains("No space left")) {
        RocksErrors.rethrowUnlessFull(e);
      }
      return false;
    }
  }

  /** Returns false if the disk has too little space, or if {@code compaction} is cancelled. */
  boolean compactMetadataRange(KeyRange range, CompactRangeOptions compaction) {
    try {
      database.compactRange(metadataFamily, range.start(), range.end(), compaction);
      return true;
    } catch (RocksDBException e) {
      if (!compaction.canceled()) {
        RocksErrors.rethrowUnlessDeferred(e);
      }
      return false;
    }
  }

  /**
   * Runs {@code step} on this thread, and returns the files that it wrote. Returns null if the disk
   * has too little space, the inputs are in use, or the store is closing.
   */
  @Nullable List<File> compactFiles(MergeStep step) {
    List<String> names = step.files().stream().map(SortedRun.TableFile::name).toList();
    try (CompactionOptions compaction =
        new CompactionOptions().setOutputFileSizeLimit(step.outputFileBytes())) {
      return database
          .compactFiles(compaction, dataFamily, names, step.outputLevel(), 0, null)
          .stream()
          .map(File::new)
          .toList();
    } catch (RocksDBException e) {
      if (!RocksErrors.hasCode(e, Status.Code.Aborted)
          && !RocksErrors.hasCode(e, Status.Code.ShutdownInProgress)) {
        RocksErrors.rethrowUnlessDeferred(e);
      }
      return null;
    }
  }
}
