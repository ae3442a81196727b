package io.probekv.core.placement;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times a store's cache misses and writes, neither of which an append waits for. */
final class MeteredStore implements Store {
  private final Loop loop;
  private final Store store;
  private final LongArrayFIFOQueue pendingWriteStartsMicros = new LongArrayFIFOQueue();
  private int missCount;
  private long missMicrosSum;

  MeteredStore(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** Returns the mean latency of a cache miss since the previous call, if there were enough. */
  long takeCacheMissMicros() {
    long meanMicros =
        missCount < LoopMeter.MIN_SAMPLE_COUNT ? ResourceWaits.UNKNOWN : missMicrosSum / missCount;
    missCount = 0;
    missMicrosSum = 0;
    return meanMicros;
  }

  /** Returns the age of the oldest unfinished write, or 0. */
  long getWriteStallMicros() {
    return pendingWriteStartsMicros.isEmpty()
        ? 0
        : loop.getMonotonicMicros() - pendingWriteStartsMicros.firstLong();
  }

  @Override
  public <T> void readKeys(int keyCount, Supplier<T> task, Consumer<T> onRead) {
    long startMicros = loop.getMonotonicMicros();
    store.read(
        task,
        result -> {
          missCount++;
          missMicrosSum += (loop.getMonotonicMicros() - startMicros) / Math.max(1, keyCount);
          onRead.accept(result);
        });
  }

  @Override
  public void write(StoreBatch batch, Runnable onWritten) {
    pendingWriteStartsMicros.enqueue(loop.getMonotonicMicros());
    store.write(
        batch,
        () -> {
          pendingWriteStartsMicros.dequeueLong();
          onWritten.run();
        });
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public boolean mayContain(byte[] key) {
    return store.mayContain(key);
  }

  @Override
  public @Nullable Lookup findInMemory(byte[] key) {
    return store.findInMemory(key);
  }

  @Override
  public <T> void read(Supplier<T> task, Consumer<T> onRead) {
    store.read(task, onRead);
  }

  @Override
  public void flush(Runnable onDurable) {
    store.flush(onDurable);
  }

  @Override
  public void awaitDurable(Runnable onDurable) {
    store.awaitDurable(onDurable);
  }

  @Override
  public StoreView openView() {
    return store.openView();
  }

  @Override
  public long getFreeDiskBytes() {
    return store.getFreeDiskBytes();
  }
}
