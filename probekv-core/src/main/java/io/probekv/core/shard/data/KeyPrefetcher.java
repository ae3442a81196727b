package io.probekv.core.shard.data;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the entries of one batch of keys into the CPU's cache, and has no other effect. The loads
 * of one pass over the batch are independent, so their misses overlap; those of a lookup do not.
 * See journal/decisions/staged-prefetching.md.
 *
 * <p>An instance serves one batch. A reference that is stored in an older object would cost a
 * collector barrier, whose fence ends the overlap.
 */
public final class KeyPrefetcher {
  /** Further keys of a batch are ignored, because their entries would evict the first ones. */
  static final int MAX_KEY_COUNT = 1024;

  private final HashIndex index;
  private final EntryRings rings;
  private final Store store;

  /**
   * Key hashes, which {@link #prefetchKeys} replaces with addresses. The loop's batches share it.
   */
  private final int[] items;

  private final List<Key> requestedKeys = new ArrayList<>();
  private final List<WriteList> requestedWrites = new ArrayList<>();
  private final List<WriteList> preparedWrites = new ArrayList<>();
  private int keyCount;

  KeyPrefetcher(HashIndex index, EntryRings rings, Store store, int[] items) {
    this.index = index;
    this.rings = rings;
    this.store = store;
    this.items = items;
  }

  /** Adds the keys of a request. The store's filter is asked about those that are not cached. */
  public void addKeys(List<Key> keys) {
    for (int i = 0; i < keys.size() && requestedKeys.size() < MAX_KEY_COUNT; i++) {
      requestedKeys.add(keys.get(i));
    }
  }

  /** Like {@link #addKeys}. */
  public void addRequestedWrites(WriteList writes) {
    requestedWrites.add(writes);
  }

  /** Adds writes that are about to be applied. They may have left the CPU's cache themselves. */
  public void addPreparedWrites(WriteList writes) {
    preparedWrites.add(writes);
  }

  /** Loads the entries of all added keys, and returns a meaningless sum of what it has read. */
  public int prefetchKeys() {
    int sum = 0;
    for (int i = 0; i < preparedWrites.size(); i++) {
      sum += preparedWrites.get(i).size();
    }
    for (int i = 0; i < preparedWrites.size(); i++) {
      sum += preparedWrites.get(i).prefetchBytes();
    }
    collectHashes();
    for (int i = 0; i < keyCount; i++) {
      sum += index.peekId(items[i]);
    }
    // This pass branches on the loaded cells, which would end the overlap in the previous one.
    for (int i = 0; i < keyCount; i++) {
      int cell = index.findFirst(items[i]);
      items[i] = cell < 0 ? 0 : index.getId(cell);
    }
    for (int i = 0; i < keyCount; i++) {
      sum += items[i] == 0 ? 0 : rings.touchEntry(items[i]);
    }
    prefetchFilter();
    return sum;
  }

  /** The requested keys come first, in the order of {@link #prefetchFilter}. */
  private void collectHashes() {
    for (int i = 0; i < requestedKeys.size(); i++) {
      items[keyCount++] = requestedKeys.get(i).hashCode();
    }
    collectHashes(requestedWrites);
    collectHashes(preparedWrites);
  }

  private void collectHashes(List<WriteList> lists) {
    for (int i = 0; i < lists.size(); i++) {
      WriteList writes = lists.get(i);
      for (int j = 0; j < writes.size() && keyCount < MAX_KEY_COUNT; j++) {
        items[keyCount++] = writes.getKeyHash(j);
      }
    }
  }

  private void prefetchFilter() {
    List<byte[]> storeKeys = new ArrayList<>();
    int itemIndex = 0;
    for (; itemIndex < requestedKeys.size(); itemIndex++) {
      if (items[itemIndex] == 0) {
        storeKeys.add(StoreKeys.encodeDataKey(requestedKeys.get(itemIndex)));
      }
    }
    WriteCursor cursor = new WriteCursor();
    for (int i = 0; i < requestedWrites.size(); i++) {
      WriteList writes = requestedWrites.get(i);
      for (int j = 0; j < writes.size() && itemIndex < keyCount; j++) {
        if (items[itemIndex++] == 0) {
          storeKeys.add(StoreKeys.encodeDataKey(cursor.moveTo(writes, j)));
        }
      }
    }
    if (storeKeys.size() > 1) {
      store.prefetchKeys(storeKeys);
    }
  }
}
