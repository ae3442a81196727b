package io.probekv.core.shard.data;

import io.probekv.core.collection.HashIndex;
import io.probekv.protocol.Key;
import io.probekv.protocol.WriteList;
import java.util.List;

/**
 * Loads the entries of a batch of keys into the CPU's cache, and has no other effect. The loads of
 * one pass over the batch are independent, so their misses overlap; those of a lookup do not. See
 * journal/decisions/staged-prefetching.md.
 */
public final class KeyPrefetcher {
  /** Further keys of a batch are ignored, because their entries would evict the first ones. */
  private static final int MAX_KEY_COUNT = 1024;

  private final HashIndex index;
  private final EntryRings rings;
  private final int[] hashes = new int[MAX_KEY_COUNT];
  private final int[] addresses = new int[MAX_KEY_COUNT];

  /** Whether the index lacked each key of the last {@link #prefetchKeys}. */
  private final boolean[] isAbsent = new boolean[MAX_KEY_COUNT];

  private int keyCount;

  KeyPrefetcher(HashIndex index, EntryRings rings) {
    this.index = index;
    this.rings = rings;
  }

  /** Returns the number of keys in the current batch, which is the index of the next one. */
  public int getKeyCount() {
    return keyCount;
  }

  public int getKeyHash(int keyIndex) {
    return hashes[keyIndex];
  }

  public void addKeys(List<Key> keys) {
    for (int i = 0; i < keys.size() && keyCount < MAX_KEY_COUNT; i++) {
      hashes[keyCount++] = keys.get(i).hashCode();
    }
  }

  public void addWrites(WriteList writes) {
    for (int i = 0; i < writes.size() && keyCount < MAX_KEY_COUNT; i++) {
      hashes[keyCount++] = writes.getKeyHash(i);
    }
  }

  /** Adds only the keys that {@code writes} add to. */
  public void addCounters(WriteList writes) {
    for (int i = 0; i < writes.size() && keyCount < MAX_KEY_COUNT; i++) {
      hashes[keyCount] = writes.getKeyHash(i);
      keyCount += writes.locksAsAdd(i) ? 1 : 0;
    }
  }

  /** Loads the entries of the added keys, and ends the batch. Returns a meaningless sum. */
  public int prefetchKeys() {
    int sum = 0;
    for (int i = 0; i < keyCount; i++) {
      sum += index.peekId(hashes[i]);
    }
    // This pass branches on the loaded cells, which would end the overlap in the other two.
    int addressCount = 0;
    for (int i = 0; i < keyCount; i++) {
      int cell = index.findFirst(hashes[i]);
      isAbsent[i] = cell < 0;
      if (cell >= 0) {
        addresses[addressCount++] = index.getId(cell);
      }
    }
    for (int i = 0; i < addressCount; i++) {
      sum += rings.touchEntry(addresses[i]);
    }

    keyCount = 0;
    return sum;
  }

  /** Returns whether a key of the batch that has just ended is known not to be cached. */
  public boolean isAbsent(int keyIndex) {
    return isAbsent[keyIndex];
  }
}
