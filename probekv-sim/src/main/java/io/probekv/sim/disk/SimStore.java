package io.probekv.sim.disk;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreView;
import io.probekv.sim.SimLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's handle on a simulated store. Batches are expanded after a delay, as on the real writer
 * thread.
 */
final class SimStore implements Store {
  private static final long MAX_READ_MICROS = 900;
  private static final long MAX_WRITE_MICROS = 3_000;
  private static final long MAX_FLUSH_MICROS = 30_000;
  private static final long MAX_BACKGROUND_FLUSH_MICROS = 4_000_000;
  private final ArrayDeque<Runnable> operations = new ArrayDeque<>();
  private final ArrayDeque<Runnable> durabilityCallbacks = new ArrayDeque<>();
  private final SimDisk disk;
  private final SimStoreData data;
  private final SimLoop loop;

  SimStore(SimDisk disk, SimStoreData data, SimLoop loop) {
    this.disk = disk;
    this.data = data;
    this.loop = loop;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return data.get(key);
  }

  /** A quarter of the absent keys pass the filter. */
  @Override
  public boolean mayContain(byte[] key) {
    return data.get(key) != null || (!disk.hasExactKeyFilter() && Arrays.hashCode(key) % 4 == 0);
  }

  /** Writes and other reads can pass a read both before and after it sees the data. */
  @Override
  public <T> void read(Supplier<T> task, Consumer<T> onRead) {
    disk.scheduleStoreRead(
        MAX_READ_MICROS,
        () -> {
          T result = task.get();
          disk.scheduleIo(MAX_READ_MICROS, () -> loop.submitTask(() -> onRead.accept(result)));
        });
  }

  @Override
  public void write(StoreBatch batch, Runnable onWritten) {
    addOperation(
        () -> {
          data.writeBatch(batch);
          loop.submitTask(onWritten);
        });
  }

  @Override
  public void flush(Runnable onDurable) {
    flushWithin(MAX_FLUSH_MICROS, onDurable);
  }

  @Override
  public void awaitDurable(Runnable onDurable) {
    flushWithin(MAX_BACKGROUND_FLUSH_MICROS, onDurable);
  }

  @Override
  public long getFreeDiskBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public StoreView openView() {
    return data.openView();
  }

  private void flushWithin(long maxMicros, Runnable onDurable) {
    addOperation(
        () -> {
          durabilityCallbacks.add(onDurable);
          disk.scheduleWrite(
              maxMicros,
              () -> {
                if (durabilityCallbacks.contains(onDurable)) {
                  data.flushBatches(data.getUnflushedBatchCount());
                  durabilityCallbacks.forEach(loop::submitTask);
                  durabilityCallbacks.clear();
                }
              });
        });
  }

  private void addOperation(Runnable operation) {
    operations.add(operation);
    if (operations.size() == 1) {
      disk.scheduleWrite(MAX_WRITE_MICROS, this::runOperations);
    }
  }

  private void runOperations() {
    if (disk.isStoreStalled()) {
      disk.scheduleWrite(MAX_FLUSH_MICROS, this::runOperations);
      return;
    }
    while (!operations.isEmpty()) {
      operations.remove().run();
    }
  }
}
