package io.probekv.server.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.zip.CRC32C;

/**
 * A Bloom filter with all bits of a key in one word, so that a lookup costs one cache miss.
 * RocksDB's own filters cost several for each sorted run. Thread-safe.
 */
final class KeyFilter {
  private static final int BITS_PER_KEY = 4;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final int GROUP_SIZE = 256;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;

  KeyFilter(long sizeBytes) {
    words = new long[Math.toIntExact(sizeBytes / Long.BYTES)];
  }

  /** Returns the number of keys at which about a fifth of absent keys pass the filter. */
  long getCapacity() {
    return 16L * words.length;
  }

  void addKey(byte[] key, int offset, int length) {
    long hash = hashKey(key, offset, length);
    var unused = (long) WORDS.getAndBitwiseOr(words, getWordIndex(hash), getMask(hash));
  }

  /** Adds one thread's keys in groups, so that their misses in the CPU's cache overlap. */
  final class Adder {
    private final long[] hashes = new long[GROUP_SIZE];
    private final long[] missingBits = new long[GROUP_SIZE];
    private int keyCount;

    /** The filter may lack the key until {@link #flushKeys} returns. */
    void addKey(byte[] key, int offset, int length) {
      hashes[keyCount++] = hashKey(key, offset, length);
      if (keyCount == GROUP_SIZE) {
        flushKeys();
      }
    }

    void flushKeys() {
      // An atomic update is a barrier, so the plain reads come first.
      for (int i = 0; i < keyCount; i++) {
        missingBits[i] = getMask(hashes[i]) & ~words[getWordIndex(hashes[i])];
      }
      for (int i = 0; i < keyCount; i++) {
        if (missingBits[i] != 0) {
          var unused = (long) WORDS.getAndBitwiseOr(words, getWordIndex(hashes[i]), missingBits[i]);
        }
      }
      keyCount = 0;
    }
  }

  boolean mayContain(byte[] key) {
    long hash = hashKey(key, 0, key.length);
    long mask = getMask(hash);
    return ((long) WORDS.getAcquire(words, getWordIndex(hash)) & mask) == mask;
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long getMask(long hash) {
    long mask = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      mask |= 1L << (hash >>> (i * BIT_INDEX_WIDTH));
    }
    return mask;
  }

  private static long hashKey(byte[] key, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, offset, length);
    return HashCommon.murmurHash3(checksum.getValue());
  }
}
