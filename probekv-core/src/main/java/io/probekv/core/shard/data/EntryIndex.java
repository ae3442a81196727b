package io.probekv.core.shard.data;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Maps key hashes to the nonzero addresses of entries, in one array with linear probing. A cell has
 * the whole hash, so neither a miss nor a removal reads an entry.
 *
 * <p>It is allocated for a full table. It grows only while unwritten changes keep a table far above
 * its capacity, which the limits on those allow only in a small one.
 */
final class EntryIndex {
  static final int NOT_FOUND = -1;

  private static final double MAX_LOAD = 0.92;

  private long[] cells;
  private int size;

  EntryIndex(int cellCount) {
    cells = new long[cellCount];
  }

  boolean isEmpty() {
    return size == 0;
  }

  long getAllocatedBytes() {
    return (long) cells.length * Long.BYTES;
  }

  /** Returns the first cell with {@code hash}, or {@link #NOT_FOUND}. */
  int findFirst(int hash) {
    return findFrom(hash, getHome(hash));
  }

  int findNext(int hash, int cell) {
    return findFrom(hash, getNext(cell));
  }

  /** Returns the cell of an entry that is in this index. */
  int getCell(int hash, int address) {
    int cell = findFirst(hash);
    while (getAddress(cell) != address) {
      cell = findNext(hash, cell);
    }
    return cell;
  }

  int getAddress(int cell) {
    return (int) cells[cell];
  }

  void setAddress(int cell, int address) {
    cells[cell] = encodeCell(getHash(cells[cell]), address);
  }

  /** Loads the first cell of {@code hash} into the CPU's cache, without a branch on its content. */
  long touchHome(int hash) {
    return cells[getHome(hash)];
  }

  /** Returns the new cell. Other cells move only if the index grows. */
  int addAddress(int hash, int address) {
    if (++size > cells.length * MAX_LOAD) {
      long[] previous = cells;
      cells = new long[2 * previous.length];
      for (long content : previous) {
        if (content != 0) {
          insertCell(content);
        }
      }
    }
    return insertCell(encodeCell(hash, address));
  }

  void removeCell(int cell) {
    int gap = cell;
    // A later cell of the cluster fills the gap unless its home follows the gap.
    for (int i = getNext(gap); cells[i] != 0; i = getNext(i)) {
      if (getDistance(getHome(getHash(cells[i])), i) >= getDistance(gap, i)) {
        cells[gap] = cells[i];
        gap = i;
      }
    }
    cells[gap] = 0;
    size--;
  }

  private int findFrom(int hash, int firstCell) {
    for (int i = firstCell; cells[i] != 0; i = getNext(i)) {
      if (getHash(cells[i]) == hash) {
        return i;
      }
    }
    return NOT_FOUND;
  }

  private int insertCell(long content) {
    int cell = getHome(getHash(content));
    while (cells[cell] != 0) {
      cell = getNext(cell);
    }
    cells[cell] = content;
    return cell;
  }

  /** The high bits of a hash are often the slot, of which a loop has only a range. */
  private int getHome(int hash) {
    return (int) ((Integer.toUnsignedLong(HashCommon.murmurHash3(hash)) * cells.length) >>> 32);
  }

  private int getNext(int cell) {
    return cell + 1 == cells.length ? 0 : cell + 1;
  }

  private int getDistance(int fromCell, int toCell) {
    return toCell >= fromCell ? toCell - fromCell : toCell - fromCell + cells.length;
  }

  private static long encodeCell(int hash, int address) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(address);
  }

  private static int getHash(long content) {
    return (int) (content >>> Integer.SIZE);
  }
}
