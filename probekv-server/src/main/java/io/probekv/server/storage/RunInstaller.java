package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Moves a group of buffered batches into RocksDB as one sorted run, atomically.
 *
 * <p>An ingested file can hold neither range deletions nor a second column family. So the users'
 * keys go to a staged file first. One flushed write batch then commits the run, with everything
 * else and a marker that names the file. The file is ingested last, and its name is deleted before
 * any later write. So a start that finds the marked file may ingest it, even a second time.
 */
final class RunInstaller {
  /** The steps of one run, in their order. */
  enum Step {
    STAGE,
    COMMIT,
    FLUSH,
    INGEST;

    Step getSuccessor() {
      return switch (this) {
        case STAGE -> COMMIT;
        case COMMIT -> FLUSH;
        case FLUSH -> INGEST;
        case INGEST -> STAGE;
      };
    }
  }

  static final String STAGED_FILE_PREFIX = "staged-";

  /** Its value is the file's number, and RocksDB's sequence after the commit. */
  private static final byte[] MARKER_KEY =
      StoreKeys.encodeMetadataKey(RocksDatabase.STORE_GROUP_ID, "committed-run");

  private static final int ENTRIES_PER_PROGRESS_REPORT = 2048;

  private final RocksDatabase database;
  private final WriteBatchEncoder encoder;
  private final LongArrayList dataEntries = new LongArrayList();
  private final LongArrayList metadataEntries = new LongArrayList();
  private @Nullable EntrySorter sorter;
  private List<BufferedBatch> batches = List.of();
  private Step nextStep = Step.STAGE;
  private long fileNumber;
  private int writtenEntryCount;

  /** Completes a run that was committed before a crash. */
  RunInstaller(RocksDatabase database) {
    this.database = database;
    encoder = database.createEncoder(() -> {});
    byte[] marker = database.get(MARKER_KEY);
    if (marker != null) {
      fileNumber = ByteBuffer.wrap(marker).getLong();
      if (DurableFiles.exists(getStagedFile())) {
        StoreFiles.verifyTable(getStagedFile());
        if (!database.ingestFile(getStagedFile())) {
          throw new UncheckedIOException(new IOException("no space to ingest " + getStagedFile()));
        }
      } else if (database.getLatestSequence() <= ByteBuffer.wrap(marker).getLong(Long.BYTES)) {
        throw new DamagedStorageException("the store lacks its committed run " + getStagedFile());
      }
    }
    deleteStagedFiles();
  }

  /**
   * Must precede the opening of the store in {@code directory}. If the manifest's sync fails in an
   * ingestion, RocksDB deletes the table's numbered name, but its record may remain. The staged
   * file is that table, which RocksDB verifies by its unique id.
   */
  static void restoreIngestedTable(Path directory) throws IOException {
    for (String name : DurableFiles.listNames(directory)) {
      if (name.startsWith(STAGED_FILE_PREFIX)) {
        Path stagedFile = directory.resolve(name);
        List<LiveFileMetaData> tables = StoreFiles.listMissingTables(directory);
        if (tables.size() == 1 && tables.get(0).size() == Files.size(stagedFile)) {
          Files.createLink(Path.of(tables.get(0).path(), tables.get(0).fileName()), stagedFile);
          DurableFiles.syncDirectory(directory);
        }
      }
    }
  }

  /** Returns the batches of the run in progress, or none. */
  List<BufferedBatch> getBatches() {
    return batches;
  }

  /** Nothing else may write to RocksDB until {@link #getBatches} is empty again. */
  void startRun(List<BufferedBatch> group) {
    batches = group;
    fileNumber = database.getLatestSequence();
  }

  /**
   * Runs the next step of the run in progress. Returns false if the disk is full.
   *
   * @param isUrgent whether anybody waits for the run
   * @param onProgress is told which fraction of the run's bytes is staged, and may sleep
   */
  boolean runStep(boolean isUrgent, DoubleConsumer onProgress) {
    boolean isDone =
        switch (nextStep) {
          case STAGE -> stageFile(onProgress);
          case COMMIT -> commitRun();
          case FLUSH -> database.flushBatches(isUrgent);
          case INGEST -> dataEntries.isEmpty() || database.ingestFile(getStagedFile());
        };
    if (isDone && nextStep == Step.INGEST) {
      deleteStagedFiles();
      batches = List.of();
    }
    nextStep = isDone ? nextStep.getSuccessor() : nextStep;
    return isDone;
  }

  private boolean stageFile(DoubleConsumer onProgress) {
    collectEntries();
    if (dataEntries.isEmpty()) {
      return true;
    }
    EntryRing ring = batches.get(0).ring();
    EntrySorter entrySorter = sorter == null ? new EntrySorter(ring) : sorter;
    sorter = entrySorter;
    ByteBuffer key = ring.createWindow();
    ByteBuffer value = ring.createWindow();
    writtenEntryCount = 0;
    double metadataBytes = metadataEntries.longStream().map(ring::getSizeBytes).sum();
    double stagedShare = 1 - metadataBytes / BufferedBatch.sumBytes(batches);
    boolean isWritten =
        database.writeFile(
            getStagedFile(),
            file ->
                entrySorter.visitNewestEntries(
                    dataEntries,
                    reference -> {
                      if (ring.isDeletion(reference)) {
                        file.delete(ring.copyKey(reference));
                      } else {
                        file.put(
                            ring.selectKey(reference, key), ring.selectValue(reference, value));
                      }
                      if (++writtenEntryCount % ENTRIES_PER_PROGRESS_REPORT == 0) {
                        onProgress.accept(stagedShare * writtenEntryCount / dataEntries.size());
                      }
                    }));
    if (isWritten) {
      DurableFiles.syncDirectory(database.getDirectory());
    } else {
      deleteStagedFiles();
    }
    return isWritten;
  }

  /** Lists the entries that no later batch's range deletion covers, from the oldest on. */
  private void collectEntries() {
    dataEntries.clear();
    metadataEntries.clear();
    for (int i = 0; i < batches.size(); i++) {
      BufferedBatch batch = batches.get(i);
      BitSet deletedIndexes = new BitSet();
      for (BufferedBatch later : batches.subList(i + 1, batches.size())) {
        for (KeyRange range : later.deletedRanges()) {
          int startIndex = batch.findCeilingIndex(range.start());
          deletedIndexes.set(startIndex, Math.max(startIndex, batch.findCeilingIndex(range.end())));
        }
      }
      long[] references = batch.references();
      for (int index = 0; index < references.length; index++) {
        if (!deletedIndexes.get(index)) {
          (EntryRing.isMetadata(references[index]) ? metadataEntries : dataEntries)
              .add(references[index]);
        }
      }
    }
  }

  private boolean commitRun() {
    WriteBatch commit =
        encoder.encodeMetadata(
            batches.stream().flatMap(batch -> batch.deletedRanges().stream()).toList(),
            batches.get(0).ring(),
            metadataEntries);
    if (!dataEntries.isEmpty()) {
      long sequence = database.getLatestSequence() + commit.count() + 1;
      try {
        commit.put(
            MARKER_KEY,
            ByteBuffer.allocate(2 * Long.BYTES).putLong(fileNumber).putLong(sequence).array());
      } catch (RocksDBException e) {
        throw RocksErrors.convertError(e);
      }
    }
    return database.writeBatch(commit);
  }

  private Path getStagedFile() {
    return database.getDirectory().resolve(STAGED_FILE_PREFIX + fileNumber + ".sst");
  }

  private void deleteStagedFiles() {
    try {
      for (String name : DurableFiles.listNames(database.getDirectory())) {
        if (name.startsWith(STAGED_FILE_PREFIX)) {
          Files.delete(database.getDirectory().resolve(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    DurableFiles.syncDirectory(database.getDirectory());
  }
}
