package io.probekv.server.storage;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * The server's {@link Store}: a pool of threads reads for the loops, and one thread applies their
 * batches in order.
 */
final class RocksStore implements AutoCloseable {
  /** Bounds the log that a lightly loaded server replays after a crash. */
  private static final Duration MAX_FLUSH_DELAY = Duration.ofMinutes(1);

  /** RocksDB's Java API cannot force a resume, so a store that stays stopped needs a restart. */
  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Each returns false if the disk is full and it must run again. Only the writer thread uses the
   * queue.
   */
  private final ArrayDeque<BooleanSupplier> operations = new ArrayDeque<>();

  private final RocksDatabase database;
  private final FilteredReader reader;
  private final KeyFilter.Adder filterAdder;
  private final WriteBatchEncoder encoder;
  private final StoreFlusher flusher;
  private final RangeReclaimer reclaimer;
  private final StoreMetrics metrics;
  private final StorageThread thread;
  private final DiskSpace diskSpace;
  private final ReadThreads readThreads;
  private long resumeExpectedSinceNanos = System.nanoTime();

  RocksStore(
      RocksDatabase database,
      DiskSpace diskSpace,
      LongPredicate saveDurableSequence,
      MeterRegistry meters,
      Consumer<Throwable> onFailure) {
    this.database = database;
    this.diskSpace = diskSpace;
    reader = new FilteredReader(database, onFailure);
    filterAdder = reader.createAdder();
    encoder = database.createEncoder(filterAdder::addKey);
    flusher = new StoreFlusher(database, saveDurableSequence, onFailure);
    readThreads = new ReadThreads(onFailure);
    metrics = new StoreMetrics(database, meters);
    thread = new StorageThread("store-write", onFailure);
    reclaimer =
        new RangeReclaimer(
            database, batch -> openHandle(Runnable::run).write(batch, () -> {}), onFailure);
    thread.start(this::runCycle);
  }

  Store openHandle(Executor loopExecutor) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return reader.readValue(key);
      }

      @Override
      public long getFreeDiskBytes() {
        return diskSpace.getFreeBytes();
      }

      @Override
      public boolean mayContain(byte[] key) {
        return reader.mayContain(key);
      }

      @Override
      public @Nullable Lookup findInMemory(byte[] key) {
        return database.findInMemory(key);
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
              WriteBatch encoded = encoder.encodeBatch(batch);
              filterAdder.flushKeys();
              if (encoder.isDiskFull()) {
                encoded.close();
                return false;
              }
              boolean written = database.writeBatch(encoded);
              if (written) {
                encoder.getDeletedDataRanges().forEach(reclaimer::reclaimRange);
                loopExecutor.execute(onWritten);
              }
              return written;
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
        return database.openView();
      }
    };
  }

  @Override
  public void close() {
    readThreads.close();
    thread.close();
    reclaimer.close();
    reader.close();
    flusher.close();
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
    while (!operations.isEmpty() && operations.getFirst().getAsBoolean()) {
      operations.remove();
    }
    if (operations.isEmpty() || diskSpace.isLow()) {
      resumeExpectedSinceNanos = System.nanoTime();
    } else if (System.nanoTime() - resumeExpectedSinceNanos > RESUME_TIMEOUT.toNanos()) {
      throw new IllegalStateException(
          "RocksDB still refuses writes "
              + RESUME_TIMEOUT.toSeconds()
              + " s after the disk regained space");
    }
    metrics.refreshGauges();
    return false;
  }
}
