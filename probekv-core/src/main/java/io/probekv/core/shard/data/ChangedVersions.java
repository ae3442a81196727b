package io.probekv.core.shard.data;

import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongFunction;

/** The versions of a checkpoint. It writes them in slot order, which the store inserts faster. */
final class ChangedVersions implements StoreBatch {
  /** This many versions are loaded into the CPU's cache at once, so that their misses overlap. */
  private static final int GROUP_SIZE = 64;

  private final LongArrayList positions;
  private final LongFunction<Version> versions;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedByteSum;

  ChangedVersions(LongArrayList positions, LongFunction<Version> versions) {
    this.positions = positions;
    this.versions = versions;
  }

  @Override
  public void writeTo(StoreWriter writer) {
    long[] sorted = sortPositions();
    for (int start = 0; start < sorted.length; start += GROUP_SIZE) {
      int end = Math.min(start + GROUP_SIZE, sorted.length);
      for (int i = start; i < end; i++) {
        touchedByteSum += versions.apply(sorted[i]).touchBytes();
      }
      for (int i = start; i < end; i++) {
        versions.apply(sorted[i]).writeTo(writer);
      }
    }
  }

  /** A counting sort by slot. */
  private long[] sortPositions() {
    char[] slots = new char[positions.size()];
    int minSlot = Character.MAX_VALUE;
    int maxSlot = 0;
    for (int i = 0; i < slots.length; i++) {
      slots[i] = (char) versions.apply(positions.getLong(i)).getSlot();
      minSlot = Math.min(minSlot, slots[i]);
      maxSlot = Math.max(maxSlot, slots[i]);
    }
    int[] nextIndexes = new int[Math.max(0, maxSlot - minSlot + 2)];
    for (char slot : slots) {
      nextIndexes[slot - minSlot + 1]++;
    }
    for (int i = 1; i < nextIndexes.length; i++) {
      nextIndexes[i] += nextIndexes[i - 1];
    }
    long[] sorted = new long[slots.length];
    for (int i = 0; i < slots.length; i++) {
      sorted[nextIndexes[slots[i] - minSlot]++] = positions.getLong(i);
    }
    return sorted;
  }
}
