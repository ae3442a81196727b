package io.probekv.core.shard.data;

import io.probekv.core.collection.HashIndex;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.WriteList;
import java.util.List;

/**
 * Loads the entries of a batch of keys into the CPU's cache, and has no other effect. The loads of
 * one pass over the batch are independent, so their misses overlap; those of a lookup do not. See
 * journal/measurements/payment-cost.md.
 */
public final class KeyPrefetcher {
  /** Further keys of a batch are ignored, because their entries would evict the first ones. */
  private static final int MAX_KEY_COUNT = 1024;

  private final HashIndex index;
  private final EntryRings rings;

  /** Key hashes, which {@link #prefetchKeys} replaces with addresses. */
  private final int[] items = new int[MAX_KEY_COUNT];

  private int keyCount;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long touchedSum;

  KeyPrefetcher(HashIndex index, EntryRings rings) {
    this.index = index;
    this.rings = rings;
  }

  public void addKey(KeyView key) {
    if (keyCount < MAX_KEY_COUNT) {
      items[keyCount++] = key.getKeyHash();
    }
  }

  public void addKeys(List<Key> keys) {
    for (int i = 0; i < keys.size() && keyCount < MAX_KEY_COUNT; i++) {
      items[keyCount++] = keys.get(i).hashCode();
    }
  }

  public void addWrites(WriteList writes) {
    for (int i = 0; i < writes.size() && keyCount < MAX_KEY_COUNT; i++) {
      items[keyCount++] = writes.getKeyHash(i);
    }
  }

  /** Loads the entries of the keys that were added since the previous call. */
  public void prefetchKeys() {
    long sum = 0;
    for (int i = 0; i < keyCount; i++) {
      sum += index.peekId(items[i]);
    }
    // This pass branches on the loaded cells, which would end the overlap in the previous one.
    int addressCount = 0;
    for (int i = 0; i < keyCount; i++) {
      int cell = index.findFirst(items[i]);
      if (cell >= 0) {
        items[addressCount++] = index.getId(cell);
      }
    }
    for (int i = 0; i < addressCount; i++) {
      sum += rings.touchEntry(items[i]);
    }
    touchedSum = sum;
    keyCount = 0;
  }
}
