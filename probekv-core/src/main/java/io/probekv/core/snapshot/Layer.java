package io.probekv.core.snapshot;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * The values that one replica had at {@code timestamp}, and replaced before the next snapshot.
 *
 * @param partition the store's partition that has them. Each replica chooses its own.
 * @param isForScans whether it is a layer of scans, which may be wrong for their private keys
 * @param isDropped whether no snapshot has {@code timestamp} any more. It then gets no new values.
 * @param cutoff the one in force at {@code timestamp}, or null while that is the latest
 */
public record Layer(
    int partition,
    @Fixed long timestamp,
    @Since(ClusterVersions.FOURTH) boolean isForScans,
    boolean isDropped,
    @Nullable ExpiryCutoff cutoff,
    long storedBytes) {
  /** Returns a dropped layer before all snapshots, which the next checkpoint deletes. */
  static Layer createReservation(int partition) {
    return new Layer(partition, -1, false, true, null, 0);
  }

  /** Returns whether {@code other} is this layer at another moment, and not dropped. */
  boolean isSameLayer(Layer other) {
    return other.partition == partition
        && other.timestamp == timestamp
        && other.isForScans == isForScans
        && !other.isDropped;
  }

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

  boolean isNamed() {
    return !isForScans;
  }

  Layer markDropped() {
    return new Layer(partition, timestamp, isForScans, true, cutoff, storedBytes);
  }

  Layer withCutoff(ExpiryCutoff newCutoff) {
    return new Layer(partition, timestamp, isForScans, isDropped, newCutoff, storedBytes);
  }

  Layer withStoredBytes(long byteCount) {
    return new Layer(partition, timestamp, isForScans, isDropped, cutoff, byteCount);
  }
}
