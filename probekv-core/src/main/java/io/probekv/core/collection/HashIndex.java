package io.probekv.core.collection;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds nonzero ids by a hash, in one array with linear probing. The caller keeps the keys, and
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
  private long[] entries;

  private final double maxLoad;
  private int size;

  public HashIndex() {
    this(MIN_CAPACITY, 0.5);
  }

  /** The array doubles, in one step, once over the share {@code maxLoad} of it is used. */
  public HashIndex(int capacity, double maxLoad) {
    entries = new long[Math.max(MIN_CAPACITY, capacity)];
    this.maxLoad = maxLoad;
  }

  public long getAllocatedBytes() {
    return (long) entries.length * Long.BYTES;
  }

  public int size() {
    return size;
  }

  /** Returns the position of the first entry with {@code hash}, or -1. */
  public int findFirst(int hash) {
    return findFrom(hash, getInitialPosition(hash));
  }

  /** Returns the position of the entry with {@code hash} that follows {@code position}, or -1. */
  public int findNext(int hash, int position) {
    return findFrom(hash, getNext(position));
  }

  /** Returns the position of an entry that {@link #addEntry} has added. */
  public int getPosition(int hash, int id) {
    int position = getInitialPosition(hash);
    for (long entry = encodeEntry(hash, id);
        entries[position] != entry;
        position = getNext(position)) {
      if (entries[position] == 0) {
        throw new IllegalArgumentException("no entry has hash " + hash + " and id " + id);
      }
    }
    return position;
  }

  public void setId(int position, int id) {
    entries[position] = encodeEntry(getHash(entries[position]), id);
  }

  public int getId(int position) {
    return (int) entries[position];
  }

  /**
   * Returns the id at the initial position of {@code hash}, which may have another hash, or 0. It
   * has no branch, so the cache misses of successive calls overlap.
   */
  public int peekId(int hash) {
    return (int) entries[getInitialPosition(hash)];
  }

  /** Returns the position of the new entry. */
  public int addEntry(int hash, int id) {
    if (++size > entries.length * maxLoad) {
      resizeEntries(2 * entries.length);
    }
    return insertEntry(encodeEntry(hash, id));
  }

  /** Removes an entry that {@link #addEntry} has added. */
  public void removeEntry(int hash, int id) {
    removePosition(getPosition(hash, id));
  }

  public void removePosition(int position) {
    int gap = position;
    // Each later entry of the cluster fills the gap unless its initial position follows the gap.
    for (int i = getNext(gap); entries[i] != 0; i = getNext(i)) {
      if (getDistance(getInitialPosition(getHash(entries[i])), i) >= getDistance(gap, i)) {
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

  private int findFrom(int hash, int firstPosition) {
    for (int i = firstPosition; entries[i] != 0; i = getNext(i)) {
      if (getHash(entries[i]) == hash) {
        return i;
      }
    }
    return -1;
  }

  private int insertEntry(long entry) {
    int position = getInitialPosition(getHash(entry));
    while (entries[position] != 0) {
      position = getNext(position);
    }
    entries[position] = entry;
    return position;
  }

  /** Scales the mixed hash to the capacity, which need not be a power of two. */
  private int getInitialPosition(int hash) {
    return (int) ((Integer.toUnsignedLong(HashCommon.mix(hash)) * entries.length) >>> Integer.SIZE);
  }

  private int getNext(int position) {
    return position + 1 == entries.length ? 0 : position + 1;
  }

  private int getDistance(int from, int to) {
    return to >= from ? to - from : to - from + entries.length;
  }

  private static long encodeEntry(int hash, int id) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(id);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
