package io.probekv.core.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's handle on the server's ordered key-value store. Callbacks run on that loop.
 *
 * <p>After a crash the store holds a prefix of the written batches, each one whole, that includes
 * every batch covered by a completed {@link #flush}. While the disk is full, callbacks are delayed.
 * Any other storage error stops the server.
 */
public interface Store {
  /** Reads a key, and may block on the disk. A loop calls it only to open a replica. */
  byte @Nullable [] get(byte[] key);

  /**
   * Returns false only if a user's {@code key} is absent. It costs a few cache misses of the CPU.
   */
  default boolean mayContain(byte[] key) {
    return true;
  }

  /** Loads what {@link #mayContain} needs for these users' keys into the CPU's cache. */
  default void prefetchKeys(List<byte[]> keys) {}

  /**
   * Runs {@code task} at once on another thread, where it may call {@link #get} and {@link
   * #openView} and use views. Reads complete in any order, and each caller bounds its own number.
   */
  <T> void read(Supplier<T> task, Consumer<T> onRead);

  /**
   * Like {@link #read}, for a task that gets a few keys. While such tasks need no disk, those of
   * one turn share a thread and a wake-up of the loop.
   */
  default <T> void readInBatch(Supplier<T> task, Consumer<T> onRead) {
    read(task, onRead);
  }

  /**
   * Applies {@code batch} after this loop's earlier batches; {@code onWritten} runs once reads see
   * it.
   */
  void write(StoreBatch batch, Runnable onWritten);

  /**
   * Makes this loop's earlier batches durable. It is expensive, and concurrent calls share the
   * work.
   */
  void flush(Runnable onDurable);

  /**
   * Runs {@code onDurable} once this loop's earlier batches are durable, without forcing a flush.
   */
  void awaitDurable(Runnable onDurable);

  StoreView openView();

  /**
   * Deletes {@code range} with {@code writer}, unless the store has no key in it and so needs no
   * range tombstone. The batch must not have written to {@code range}.
   */
  default void deleteIfPresent(StoreWriter writer, KeyRange range) {
    try (StoreView view = openView()) {
      view.scan(
          range,
          (key, value) -> {
            writer.deleteRange(range);
            return false;
          });
    }
  }

  /** Returns a recent reading of the free space on the store's disk. */
  default long getFreeDiskBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the part of that space which can be filled before the server refuses writes. */
  default long getSpareDiskBytes() {
    return getFreeDiskBytes();
  }
}
