package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.LiveFileMetaData;

/**
 * Verifies the store's checksums after each start and then daily. Otherwise damage to keys that
 * nobody reads would surface only when this replica is needed to rebuild another.
 */
final class StoreScrubber implements AutoCloseable {
  /**
   * The newest files, which a power loss is most likely to damage, are verified before the server
   * starts.
   */
  static final long STARTUP_BUDGET_BYTES = 128 << 20;

  private static final long BYTES_PER_SECOND = 8 << 20;
  private static final Duration PASS_INTERVAL = Duration.ofDays(1);

  private final ArrayDeque<LiveFileMetaData> pendingFiles = new ArrayDeque<>();
  private final ArrayDeque<Path> pendingBlobFiles = new ArrayDeque<>();

  private final StorageThread thread;
  private long nextFileNanos = System.nanoTime();
  private long nextPassNanos;

  /**
   * Throws {@link DamagedStorageException} for damage within the start-up budget, and passes later
   * damage to {@code onFailure}.
   */
  StoreScrubber(
      List<LiveFileMetaData> tableFiles,
      List<Path> blobFiles,
      long startupBudgetBytes,
      Consumer<Throwable> onFailure) {
    startPass(tableFiles, blobFiles);
    for (long verifiedBytes = 0;
        verifiedBytes < startupBudgetBytes / 2 && !pendingBlobFiles.isEmpty(); ) {
      verifiedBytes += BlobFiles.verifyFile(pendingBlobFiles.remove());
    }
    for (long verifiedBytes = 0; verifiedBytes < startupBudgetBytes && !pendingFiles.isEmpty(); ) {
      verifiedBytes += verifyNextFile();
    }
    thread = new StorageThread("store-scrub", onFailure);
  }

  /** Continues in the background until {@link #close}. */
  void start(RocksDatabase database) {
    thread.start(() -> runCycle(database));
  }

  @Override
  public void close() {
    thread.close();
  }

  private boolean runCycle(RocksDatabase database) {
    boolean hasPendingFiles = !pendingFiles.isEmpty() || !pendingBlobFiles.isEmpty();
    if (!hasPendingFiles && System.nanoTime() - nextPassNanos >= 0) {
      startPass(database.getFileSet().listTableFiles(), database.getFileSet().listBlobFiles());
    }
    if (hasPendingFiles && System.nanoTime() - nextFileNanos >= 0) {
      verifyNextFile();
    }
    return false;
  }

  private void startPass(List<LiveFileMetaData> tableFiles, List<Path> blobFiles) {
    pendingBlobFiles.addAll(blobFiles);
    nextPassNanos = System.nanoTime() + PASS_INTERVAL.toNanos();
    tableFiles.stream()
        .sorted(Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed())
        .forEach(pendingFiles::add);
  }

  /** Returns the size of the verified file in bytes. */
  private long verifyNextFile() {
    long sizeBytes;
    if (pendingFiles.isEmpty()) {
      sizeBytes = BlobFiles.verifyFile(pendingBlobFiles.remove());
    } else {
      LiveFileMetaData file = pendingFiles.remove();
      StoreFiles.verifyTable(Path.of(file.path(), file.fileName()));
      sizeBytes = file.size();
    }
    nextFileNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(1000 * sizeBytes / BYTES_PER_SECOND);
    return sizeBytes;
  }
}
