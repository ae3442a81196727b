package io.probekv.core.shard.data;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;

/**
 * Loads the versions of a batch of keys into the CPU's cache, and has no other effect. The loads of
 * one pass over the batch are independent, so their misses overlap; those of a lookup do not. See
 * journal/measurements/payment-cost.md.
 */
public final class KeyPrefetcher {
  /** Further keys of a batch are ignored, because their versions would evict the first ones. */
  private static final int MAX_KEY_COUNT = 1024;

  private final VersionCache cache;
  private final int[] keyHashes = new int[MAX_KEY_COUNT];

  /** Positions, and a last element that keeps the compiler from dropping the reads. */
  private final long[] positions = new long[MAX_KEY_COUNT + 1];

  private int keyCount;

  KeyPrefetcher(VersionCache cache) {
    this.cache = cache;
  }

  public void addKeys(List<Key> keys) {
    for (int i = 0; i < keys.size() && keyCount < MAX_KEY_COUNT; i++) {
      keyHashes[keyCount++] = keys.get(i).hashCode();
    }
  }

  public void addWrites(List<Write> writes) {
    for (int i = 0; i < writes.size() && keyCount < MAX_KEY_COUNT; i++) {
      keyHashes[keyCount++] = writes.get(i).key().hashCode();
    }
  }

  /** Loads the hash chains of the keys that were added since the previous call. */
  public void prefetchKeys() {
    int chainCount = keyCount;
    keyCount = 0;
    for (int i = 0; i < chainCount; i++) {
      positions[i] = cache.getChainStart(keyHashes[i]);
    }
    while (chainCount > 0) {
      chainCount = removeEndedChains(chainCount);
      for (int i = 0; i < chainCount; i++) {
        positions[MAX_KEY_COUNT] += cache.getVersion(positions[i]).touchBytes();
      }
      // This pass branches on the loaded bytes, which would end the overlap in the previous one.
      for (int i = 0; i < chainCount; i++) {
        Version version = cache.getVersion(positions[i]);
        positions[i] =
            version.getKeyHash() == keyHashes[i] ? Version.NO_POSITION : version.getNextInBucket();
      }
    }
  }

  /** Keeps those of the first {@code chainCount} chains that continue, and returns their number. */
  private int removeEndedChains(int chainCount) {
    int remainingCount = 0;
    for (int i = 0; i < chainCount; i++) {
      long position = positions[i];
      positions[remainingCount] = position;
      keyHashes[remainingCount] = keyHashes[i];
      remainingCount += cache.isRetained(position) ? 1 : 0;
    }
    return remainingCount;
  }
}
