package io.probekv.server.storage;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The server's {@link Store}: a pool of threads reads for the loops, and one thread applies their
 * batches in order.
 */
final class RocksStore implements AutoCloseable {
  /** Bounds the log that a lightly loaded server replays after a crash. */
  private static final Duration MAX_FLUSH_DELAY = Duration.ofMinutes(1);

  private static final Duration GARBAGE_REPORT_INTERVAL = Duration.ofSeconds(1);

  // The JVM limits direct memory to the size of the heap, and the network needs most of it.
  private static final int HEAP_BYTES_PER_FILTER_BYTE = 4;

  /**
   * Each returns false if the disk is full and it must run again. Only the writer thread uses the
   * queue.
   */
  private final ArrayDeque<BooleanSupplier> operations = new ArrayDeque<>();

  private final KeyFilter filter =
      new KeyFilter(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FILTER_BYTE);
  private final WriteBuffer buffer;
  private final BatchWriter writer;
  private final KeyFilterBuilder filterBuilder;
  private final StoreFlusher flusher;
  private final Compactor compactor;
  private final RangeReclaimer reclaimer;
  private final StoreMetrics metrics;
  private final StorageThread thread;
  private final DiskSpace diskSpace;
  private final int bufferBytes;
  private final ResumeWatchdog watchdog;
  private final ReadThreads readThreads;
  private long nextGarbageReportNanos = System.nanoTime();
  private boolean isCancelled;

  /** {@code installer} has completed the last run. {@code bufferBytes} is allocated on demand. */
  RocksStore(
      RocksDatabase database,
      RunInstaller installer,
      int bufferBytes,
      DiskSpace diskSpace,
      LongPredicate saveDurableSequence,
      MeterRegistry meters,
      Consumer<Throwable> onFailure) {
    this.diskSpace = diskSpace;
    this.bufferBytes = bufferBytes;
    watchdog = new ResumeWatchdog(diskSpace);
    thread = new StorageThread("store-write", onFailure);
    buffer = new WriteBuffer(database::openView);
    compactor = new Compactor(database, diskSpace, onFailure);
    reclaimer =
        new RangeReclaimer(
            database,
            compactor,
            batch -> openHandle(Runnable::run).write(batch, () -> {}),
            onFailure);
    writer = new BatchWriter(database, buffer, bufferBytes, filter, reclaimer::reclaimRange);
    flusher =
        new StoreFlusher(
            database,
            buffer,
            new BufferDrainer(
                buffer, database, installer, compactor::allowsWrite, reclaimer::reclaimRange),
            diskSpace,
            saveDurableSequence,
            onFailure);
    buffer.setDrainListener(flusher::wakeThread);
    filterBuilder =
        new KeyFilterBuilder(
            filter, database, buffer, thread, compactor::addInitialGarbage, onFailure);
    readThreads = new ReadThreads(onFailure);
    metrics = new StoreMetrics(database, buffer, compactor, filter, meters);
    thread.start(this::runCycle);
  }

  /** Switches to the disk format of cluster version 3, which release 1.1.0 cannot open. */
  void enableSortedRuns() {
    compactor.enableAllLevels();
    thread.execute(writer::enableBuffer);
  }

  Store openHandle(Executor loopExecutor) {
    ReadBatcher readBatcher = new ReadBatcher(readThreads, loopExecutor);
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return mayContain(key) ? buffer.get(key) : null;
      }

      @Override
      public long getFreeDiskBytes() {
        return diskSpace.getFreeBytes();
      }

      @Override
      public long getSpareDiskBytes() {
        return Math.max(0, diskSpace.getFreeBytes() - diskSpace.getReserveBytes() - bufferBytes);
      }

      @Override
      public boolean mayContain(byte[] key) {
        return key[0] == StoreKeys.METADATA_PREFIX || filter.mayContain(key, 0, key.length);
      }

      @Override
      public void prefetchKeys(List<byte[]> keys) {
        filter.prefetchKeys(keys);
      }

      @Override
      public <T> void readInBatch(Supplier<T> task, Consumer<T> onRead) {
        readBatcher.addRead(task, onRead);
      }

      @Override
      public <T> void read(Supplier<T> task, Consumer<T> onRead) {
        readThreads.execute(
            () -> {
              T result = task.get();
              loopExecutor.execute(() -> onRead.accept(result));
            });
      }

      @Override
      public void write(StoreBatch batch, Runnable onWritten) {
        addOperation(
            () -> {
              boolean isWritten = writer.writeBatch(batch);
              if (isWritten) {
                loopExecutor.execute(onWritten);
                flusher.wakeThread();
              }
              return isWritten;
            });
      }

      @Override
      public void flush(Runnable onDurable) {
        addWaiter(Duration.ZERO, () -> loopExecutor.execute(onDurable));
      }

      @Override
      public void awaitDurable(Runnable onDurable) {
        addWaiter(MAX_FLUSH_DELAY, () -> loopExecutor.execute(onDurable));
      }

      @Override
      public StoreView openView() {
        return buffer.openView();
      }
    };
  }

  @Override
  public void close() {
    readThreads.close();
    filterBuilder.close();
    buffer.stopWaiting();
    thread.close();
    flusher.close();
    reclaimer.close();
    compactor.close();
    buffer.close();
  }

  private void addWaiter(Duration maxDelay, Runnable onDurable) {
    addOperation(
        () -> {
          flusher.addWaiter(maxDelay, onDurable);
          return true;
        });
  }

  private void addOperation(BooleanSupplier operation) {
    thread.execute(() -> operations.add(operation));
  }

  private boolean runCycle() {
    boolean isRefused = false;
    try {
      while (!operations.isEmpty() && !isRefused && !isCancelled && !compactor.isOverloaded()) {
        isRefused = !operations.getFirst().getAsBoolean();
        if (!isRefused) {
          operations.remove();
        }
      }
    } catch (CancellationException e) {
      // The store stays at an earlier batch, and the log has the rest.
      isCancelled = true;
    }
    watchdog.checkWrites(isRefused);
    reportGarbage();
    metrics.refreshGauges();
    return false;
  }

  /** A merge can drop a value only once the batch that replaced it is in the table files. */
  private void reportGarbage() {
    if (System.nanoTime() - nextGarbageReportNanos >= 0) {
      nextGarbageReportNanos = System.nanoTime() + GARBAGE_REPORT_INTERVAL.toNanos();
      if (writer.hasDeletedRange()) {
        compactor.recordRangeDeletion();
      }
      long garbageBytes = writer.takeGarbageBytes();
      if (garbageBytes > 0) {
        flusher.addWaiter(MAX_FLUSH_DELAY, () -> compactor.addGarbage(garbageBytes));
      }
    }
  }
}
