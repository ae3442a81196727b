package io.probekv.core.snapshot;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.wire.Fixed;
import org.jspecify.annotations.Nullable;

/**
 * The values that one replica had at {@code timestamp}, and replaced before the next snapshot.
 *
 * @param partition the store's partition that has them. Each replica chooses its own.
 * @param isNamed false for a layer of scans, which may be wrong for their private keys
 * @param isDropped whether no snapshot has {@code timestamp} any more. It then gets no new values.
 * @param cutoff the one in force at {@code timestamp}, or null while that is the latest
 */
public record Layer(
    int partition,
    @Fixed long timestamp,
    boolean isNamed,
    boolean isDropped,
    @Nullable ExpiryCutoff cutoff,
    long storedBytes) {
  /** Returns where this layer has the key that the main partition has at {@code storeKey}. */
  byte[] encodeKey(byte[] storeKey) {
    byte[] layerKey = storeKey.clone();
    StoreKeys.setPartition(layerKey, partition);
    return layerKey;
  }

  /** Returns whether a value that has expired by now had not at the timestamp. */
  boolean precedesExpiry(long expiry) {
    return cutoff != null && expiry > cutoff.computeExpiredTime();
  }

  Layer markDropped() {
    return new Layer(partition, timestamp, isNamed, true, cutoff, storedBytes);
  }

  Layer withCutoff(ExpiryCutoff newCutoff) {
    return new Layer(partition, timestamp, isNamed, isDropped, newCutoff, storedBytes);
  }

  Layer withStoredBytes(long byteCount) {
    return new Layer(partition, timestamp, isNamed, isDropped, cutoff, byteCount);
  }
}
