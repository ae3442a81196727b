package io.probekv.core.expiry;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one replica's keys from all of its partitions, as if they were in the main one.
 *
 * <p>A key's value is its copy in the main partition, or else the copy that expires last. A copy
 * that a dropped partition uncovers has therefore expired too.
 */
final class PartitionedStore implements Store {
  private final Store store;

  /** Includes every expiry partition that has keys in the store. */
  private volatile int partitionMask;

  PartitionedStore(Store store, int partitionMask) {
    this.store = store;
    this.partitionMask = partitionMask;
  }

  void setPartitionMask(int mask) {
    partitionMask = mask;
  }

  /** Returns the value of {@code key} from the main partition and those of {@code expiryMask}. */
  static byte @Nullable [] readValue(
      Function<byte[], byte @Nullable []> readCopy, byte[] key, int expiryMask) {
    byte[] value = readCopy.apply(key);
    if (value != null || expiryMask == 0 || key[0] != StoreKeys.DATA_PREFIX) {
      return value;
    }
    byte[] storeKey = key.clone();
    for (int mask = expiryMask; mask != 0; mask &= mask - 1) {
      StoreKeys.setPartition(storeKey, Integer.numberOfTrailingZeros(mask));
      value = selectLater(value, readCopy.apply(storeKey));
    }
    return value;
  }

  static byte @Nullable [] selectLater(byte @Nullable [] left, byte @Nullable [] right) {
    return StoredValues.getExpiry(right) > StoredValues.getExpiry(left) ? right : left;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readValue(store::get, key, partitionMask);
  }

  @Override
  public boolean mayContain(byte[] key) {
    int mask = partitionMask;
    boolean isPossible = store.mayContain(key);
    if (isPossible || mask == 0) {
      return isPossible;
    }
    byte[] storeKey = key.clone();
    for (; mask != 0 && !isPossible; mask &= mask - 1) {
      StoreKeys.setPartition(storeKey, Integer.numberOfTrailingZeros(mask));
      isPossible = store.mayContain(storeKey);
    }
    return isPossible;
  }

  @Override
  public StoreView openView() {
    // The mask gains a partition before the store does, so it is read second.
    StoreView view = store.openView();
    int mask = partitionMask;
    return mask == 0 ? view : new PartitionedView(view, mask);
  }

  @Override
  public <T> void read(Supplier<T> task, Consumer<T> onRead) {
    store.read(task, onRead);
  }

  @Override
  public void write(StoreBatch batch, Runnable onWritten) {
    store.write(batch, onWritten);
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
  public long getFreeDiskBytes() {
    return store.getFreeDiskBytes();
  }

  @Override
  public long getSpareDiskBytes() {
    return store.getSpareDiskBytes();
  }
}
