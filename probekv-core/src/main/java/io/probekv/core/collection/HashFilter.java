package io.probekv.core.collection;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of hashes, for a small map among whose lookups most find nothing. It takes a few
 * bytes a key, so it stays in the CPU's cache when the map does not.
 */
public final class HashFilter {
  private static final int HASHES_PER_WORD = 4;
  private static final int BIT_INDEX_WIDTH = 6;

  private long[] words = new long[1];

  /** Includes the hashes that the map has removed since the last rebuild. */
  private int hashCount;

  /** Returns false, and adds nothing, if the filter is full and needs a {@link #rebuild}. */
  public boolean tryAddHash(int hash) {
    if (hashCount == HASHES_PER_WORD * words.length) {
      return false;
    }
    words[getWordIndex(hash)] |= getMask(hash);
    hashCount++;
    return true;
  }

  /** Replaces the content by {@code hashes}, which fill at most half of the filter. */
  public void rebuild(int[] hashes) {
    words = new long[HashCommon.nextPowerOfTwo(2 * hashes.length / HASHES_PER_WORD + 1)];
    hashCount = 0;
    for (int hash : hashes) {
      tryAddHash(hash);
    }
  }

  /** Returns false only if {@code hash} was not added. */
  public boolean mayContainHash(int hash) {
    return (getMask(hash) & ~words[getWordIndex(hash)]) == 0;
  }

  /** Loads the word of {@code hash} into the CPU's cache, and returns a meaningless number. */
  public int prefetchHash(int hash) {
    return (int) words[getWordIndex(hash)];
  }

  private int getWordIndex(int hash) {
    return HashCommon.mix(hash) & (words.length - 1);
  }

  private static long getMask(int hash) {
    return (1L << hash)
        | (1L << (hash >>> BIT_INDEX_WIDTH))
        | (1L << (hash >>> (2 * BIT_INDEX_WIDTH)));
  }
}
