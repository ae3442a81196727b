package io.probekv.core.storage;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of the {@link Store}. It holds resources until it is closed, which must not
 * happen during a read. Reads block.
 */
public interface StoreView extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /**
   * Passes the keys and values in {@code range} to {@code visitor}, in unsigned order, until it
   * returns false.
   */
  default void scan(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
    scan(range, false, visitor);
  }

  /** Likewise, from the highest key down if {@code isReverse}. */
  void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor);

  @Override
  void close();
}
