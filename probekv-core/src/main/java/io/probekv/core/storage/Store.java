package io.probekv.core.storage;

import org.jspecify.annotations.Nullable;

/**
 * One loop's handle on the server's ordered key-value store. Callbacks run on that loop.
 *
 * <p>After a crash the store holds a prefix of the written batches, each one whole, that includes
 * every batch covered by a completed {@link #flush}. While the disk is full, callbacks are delayed.
 * Any other storage error stops the server.
 */
public interface Store {
  byte @Nullable [] get(byte[] key);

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
}
