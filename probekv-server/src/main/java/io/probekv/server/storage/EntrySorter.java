package io.probekv.server.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Sorts references to the entries of an {@link EntryRing} by key. It belongs to one thread. */
final class EntrySorter {
  /** This many entries are loaded into the CPU's cache at once, so that their misses overlap. */
  private static final int PREFETCH_COUNT = 64;

  private static final int RADIX = 1 << Byte.SIZE;
  private static final int PREFIX_BITS = 3 * Byte.SIZE;

  private final EntryRing ring;
  private final LongComparator comparator;
  private final int[] nextIndexes = new int[RADIX + 1];
  private long[] scratch = LongArrays.EMPTY_ARRAY;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedByteSum;

  EntrySorter(EntryRing ring) {
    this.ring = ring;
    comparator = ring::compareKeys;
  }

  /**
   * Passes the newest entry of each key to {@code visitor}, in the order of the keys.
   *
   * @param references the entries from the oldest to the newest; their order is destroyed
   */
  void visitNewestEntries(LongArrayList references, LongConsumer visitor) {
    int count = references.size();
    scratch = LongArrays.grow(scratch, count, 0);
    long[] sorted = references.elements();
    long[] copy = scratch;
    for (int shift = Integer.SIZE; shift < Integer.SIZE + PREFIX_BITS; shift += Byte.SIZE) {
      sortByByte(sorted, copy, count, shift);
      long[] output = copy;
      copy = sorted;
      sorted = output;
    }
    // The merge sort below needs a second array with the same contents.
    System.arraycopy(sorted, 0, copy, 0, count);
    for (int start = 0, end = 0, touchedEnd = 0; start < count; start = end) {
      while (end < count
          && EntryRing.getPrefix(sorted[end]) == EntryRing.getPrefix(sorted[start])) {
        end++;
      }
      if (end > touchedEnd) {
        int limit = Math.min(count, start + PREFETCH_COUNT);
        for (touchedEnd = Math.max(start, touchedEnd); touchedEnd < limit; touchedEnd++) {
          touchedByteSum += ring.touchEntry(sorted[touchedEnd]);
        }
      }
      LongArrays.mergeSort(sorted, start, end, comparator, copy);
      for (int i = start; i < end; i++) {
        if (i + 1 == end || ring.compareKeys(sorted[i], sorted[i + 1]) != 0) {
          visitor.accept(sorted[i]);
        }
      }
    }
  }

  /** A stable counting sort by the byte at {@code shift}. */
  private void sortByByte(long[] input, long[] output, int count, int shift) {
    Arrays.fill(nextIndexes, 0);
    for (int i = 0; i < count; i++) {
      nextIndexes[(int) (input[i] >>> shift & (RADIX - 1)) + 1]++;
    }
    for (int digit = 1; digit < RADIX; digit++) {
      nextIndexes[digit] += nextIndexes[digit - 1];
    }
    for (int i = 0; i < count; i++) {
      output[nextIndexes[(int) (input[i] >>> shift & (RADIX - 1))]++] = input[i];
    }
  }
}
