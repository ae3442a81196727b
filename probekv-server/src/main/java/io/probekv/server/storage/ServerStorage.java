package io.probekv.server.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.log.SharedLog;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, wires and closes one server's log and store. */
public final class ServerStorage implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerStorage.class);
  private final ArrayDeque<Closeable> resources = new ArrayDeque<>();
  private final StateDirectory state;
  private final FileNameCounter storeSequence;
  private final MappedSyncCounter counter;
  private final Consumer<Throwable> onFatalError;
  private final SharedLog log;
  private final ThreadedLogDriver driver;
  private final RocksStore store;
  private final BlobCollector blobCollector;
  private final ShardSizeMonitor shardSizes;
  private boolean damaged;

  private ServerStorage(
      DataDirectory directory,
      boolean isClockIntact,
      int loopCount,
      StorageSettings settings,
      MeterRegistry meters,
      Consumer<Throwable> onFatalError)
      throws IOException {
    this.onFatalError = onFatalError;
    state = new StateDirectory(directory);
    ServerIdentity identity =
        Objects.requireNonNull(directory.readIdentity(), "the data directory has no identity");
    counter = MappedSyncCounter.open(settings.syncCounterDirectory(), identity);
    DiskSpace diskSpace = new DiskSpace(directory.getPath());
    state.prepareDirectories(identity);
    storeSequence = state.readStoreSequence();
    RocksDatabase database;
    RunInstaller installer;
    try {
      resources.push(MappedSyncCounter.lockIdentity(settings.syncCounterDirectory(), identity));
      if (!isClockIntact) {
        counter.revokeEpoch();
      }
      SegmentFiles files =
          new SegmentFiles(state.getLogPath(), settings.log().segmentBytes(), diskSpace);
      resources.push(files::close);
      files.checkLastSegment();
      files.deleteUnusedFirstSegment();
      boolean logExists = files.listSegments().length > 0;
      StoreFiles.Manifest manifest = checkStore(logExists);
      StoreScrubber scrubber =
          new StoreScrubber(
              manifest.tableFiles(),
              manifest.blobFiles(),
              StoreScrubber.STARTUP_BUDGET_BYTES,
              this::reportFailure);
      // An existing store is opened last, so that damaged state is quarantined unchanged.
      RocksDatabase newDatabase = logExists ? null : openDatabase(settings);
      log =
          new SharedLog(
              files,
              counter,
              settings.fitLogToDisk(diskSpace.getTotalBytes()),
              loopCount,
              new SecureRandom());
      if (files.listSegments().length == 0) {
        throw new IOException("no space for a log segment in " + state.getLogPath());
      }
      state.recordStoreId();
      database = newDatabase != null ? newDatabase : openDatabase(settings);
      installer = new RunInstaller(database);
      scrubber.start(database);
      resources.push(scrubber::close);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    driver =
        new ThreadedLogDriver(
            log,
            diskSpace,
            database.getLimiter().getCongestion(),
            settings.minSyncIntervalMicros(),
            meters,
            this::reportFailure);
    resources.push(driver::close);
    store =
        new RocksStore(
            database,
            installer,
            settings.computeWriteBufferBytes(diskSpace.getTotalBytes()),
            diskSpace,
            sequence -> storeSequence.raiseValue(sequence, diskSpace),
            meters,
            this::reportFailure);
    resources.push(store::close);
    blobCollector = new BlobCollector(database, diskSpace, this::reportFailure);
    resources.push(blobCollector::close);
    deleteTemporaryKeys(store.openHandle(Runnable::run));
    shardSizes = new ShardSizeMonitor(database, this::reportFailure);
    resources.push(shardSizes::close);
    resources.push(new NativeHeapTrimmer(this::reportFailure)::close);
    Gauge.builder("probekv.disk.free", diskSpace::getFreeBytes).baseUnit("bytes").register(meters);
    Gauge.builder("probekv.disk.capacity", diskSpace::getTotalBytes)
        .baseUnit("bytes")
        .register(meters);
    Gauge.builder("probekv.disk.full", () -> isDiskFull() ? 1 : 0).register(meters);
  }

  /** Loads RocksDB's native library before {@link #open} does, to report a failure earlier. */
  public static void loadNativeLibrary() throws IOException {
    RocksDatabase.loadLibrary();
  }

  /**
   * Recovers the storage in {@code directory}, which must have an identity. If it is damaged, it is
   * quarantined and the server starts empty.
   *
   * @param isClockIntact {@link ClockFile#wasIntact}; if false, the disk has no proof of being
   *     current
   * @param onFatalError called on any thread after an I/O error or when damage is found later; it
   *     must stop the server
   */
  public static ServerStorage open(
      DataDirectory directory,
      boolean isClockIntact,
      int loopCount,
      StorageSettings settings,
      MeterRegistry meters,
      Consumer<Throwable> onFatalError)
      throws IOException {
    RocksDatabase.loadLibrary();
    try {
      return new ServerStorage(directory, isClockIntact, loopCount, settings, meters, onFatalError);
    } catch (DamagedStorageException e) {
      Path quarantinePath = new StateDirectory(directory).quarantineDirectory();
      LOGGER.error(
          "Storage is damaged: {}. It was moved to {}; the replicas will recover from their peers.",
          e.getMessage(),
          quarantinePath);
      ServerStorage storage =
          new ServerStorage(directory, isClockIntact, loopCount, settings, meters, onFatalError);
      storage.damaged = true;
      return storage;
    } catch (UncheckedIOException e) {
      new StateDirectory(directory).recordIoError(e);
      throw new IOException(
          "cannot open storage in " + directory.getPath() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns the log handle of {@code loop}. Call it once a loop; {@code loopExecutor} runs tasks on
   * that loop in order.
   */
  public LogStore openLogStore(Loop loop, Executor loopExecutor) {
    return log.openHandle(loop, loopExecutor, driver);
  }

  public Store openStore(Executor loopExecutor) {
    return store.openHandle(loopExecutor);
  }

  /** Lets the store use the disk format of {@code clusterVersion}, which can no longer fall. */
  public void setClusterVersion(int clusterVersion) {
    if (clusterVersion >= ClusterVersions.THIRD) {
      store.enableSortedRuns();
      blobCollector.enableBlobFiles();
    }
  }

  public ShardSizeMonitor getShardSizes() {
    return shardSizes;
  }

  public boolean isDiskFull() {
    return driver.isDiskFull();
  }

  /** Returns whether this start quarantined damaged storage. */
  public boolean wasDamaged() {
    return damaged;
  }

  /** Completes queued writes and flushes the store. No loop may use a handle from now on. */
  @Override
  public void close() throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  /**
   * The store is created before the log and written after it, so any other combination means that
   * files are lost.
   */
  private StoreFiles.Manifest checkStore(boolean logExists) throws IOException {
    if (logExists && !RocksDatabase.existsIn(state.getStorePath())) {
      throw new DamagedStorageException("the log exists but the store is missing");
    }
    RunInstaller.restoreIngestedTable(state.getStorePath());
    StoreFiles.Manifest manifest = StoreFiles.readManifest(state.getStorePath());
    state.checkStoreId();
    if (!logExists && manifest.sequence() > 0) {
      throw new DamagedStorageException("the store has data but the log is missing");
    }
    // RocksDB itself accepts a truncated manifest.
    if (manifest.sequence() < storeSequence.getValue()) {
      throw new DamagedStorageException(
          "the store is at sequence "
              + manifest.sequence()
              + ", but was durable up to "
              + storeSequence.getValue());
    }
    storeSequence.createFileIfMissing();
    return manifest;
  }

  private static void deleteTemporaryKeys(Store handle) {
    try (StoreView view = handle.openView()) {
      view.scan(
          StoreKeys.getTemporaryRange(),
          (key, value) -> {
            handle.write(writer -> writer.deleteRange(StoreKeys.getTemporaryRange()), () -> {});
            return false;
          });
    }
  }

  private RocksDatabase openDatabase(StorageSettings settings) {
    RocksOptions options = new RocksOptions(settings.memoryBytes());
    resources.push(options::close);
    RocksDatabase database = new RocksDatabase(state.getStorePath(), options, this::reportFailure);
    resources.push(database::close);

    return database;
  }

  private void reportFailure(Throwable error) {
    // After a failed fsync, the page cache may show data that the disk does not hold.
    counter.revokeEpoch();
    if (error instanceof DamagedStorageException) {
      try {
        state.markDamaged();
      } catch (IOException e) {
        error.addSuppressed(e);
      }
    } else {
      state.recordIoError(error);
    }
    onFatalError.accept(error);
  }
}
