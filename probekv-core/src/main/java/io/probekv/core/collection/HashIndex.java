package io.probekv.core.collection;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds positive ids by a hash, in one array with linear probing. The caller keeps the keys, and
 * compares them only for ids whose whole hash matches:
 *
 * <pre>{@code
 * for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) { index.getId(i) ... }
 * }</pre>
 */
public final class HashIndex {
  private static final int MIN_CAPACITY = 16;
  private static final int RETAINED_CAPACITY = 2048;

  /** Each entry has a hash in its high half and an id in its low half. A free one is 0. */
  private long[] entries = new long[MIN_CAPACITY];

  private int size;

  public int size() {
    return size;
  }

  /** Returns the position of the first entry with {@code hash}, or -1. */
  public int findFirst(int hash) {
    return findNext(hash, HashCommon.mix(hash) - 1);
  }

  /** Returns the position of the entry with {@code hash} that follows {@code position}, or -1. */
  public int findNext(int hash, int position) {
    int mask = entries.length - 1;
    for (int i = (position + 1) & mask; entries[i] != 0; i = (i + 1) & mask) {
      if (getHash(entries[i]) == hash) {
        return i;
      }
    }
    return -1;
  }

  public int getId(int position) {
    return (int) entries[position];
  }

  /**
   * Returns the id at the home position of {@code hash}, which may have another hash, or 0. It has
   * no branch, so the cache misses of successive calls overlap.
   */
  public int peekId(int hash) {
    return (int) entries[HashCommon.mix(hash) & (entries.length - 1)];
  }

  public void addEntry(int hash, int id) {
    if (++size > entries.length / 2) {
      resizeEntries(2 * entries.length);
    }
    insertEntry(encodeEntry(hash, id));
  }

  /** Removes an entry that {@link #addEntry} has added. */
  public void removeEntry(int hash, int id) {
    int mask = entries.length - 1;
    int gap = HashCommon.mix(hash) & mask;
    for (long entry = encodeEntry(hash, id); entries[gap] != entry; gap = (gap + 1) & mask) {
      if (entries[gap] == 0) {
        throw new IllegalArgumentException("no entry has hash " + hash + " and id " + id);
      }
    }
    // Each later entry of the cluster fills the gap unless its home position follows the gap.
    for (int i = (gap + 1) & mask; entries[i] != 0; i = (i + 1) & mask) {
      if (((i - HashCommon.mix(getHash(entries[i]))) & mask) >= ((i - gap) & mask)) {
        entries[gap] = entries[i];
        gap = i;
      }
    }
    entries[gap] = 0;
    size--;
  }

  /** Shrinks a large array that is mostly free. */
  public void trimEntries() {
    if (entries.length > RETAINED_CAPACITY && size < entries.length / 32) {
      resizeEntries(entries.length / 4);
    }
  }

  private void resizeEntries(int capacity) {
    long[] previous = entries;
    entries = new long[capacity];
    for (long entry : previous) {
      if (entry != 0) {
        insertEntry(entry);
      }
    }
  }

  private void insertEntry(long entry) {
    int mask = entries.length - 1;
    int position = HashCommon.mix(getHash(entry)) & mask;
    while (entries[position] != 0) {
      position = (position + 1) & mask;
    }
    entries[position] = entry;
  }

  private static long encodeEntry(int hash, int id) {
    return (long) hash << Integer.SIZE | id;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
