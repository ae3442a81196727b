package io.probekv.client;

import io.probekv.protocol.Key;

/**
 * The keys whose direct lock was recently refused, in a fixed table. A refusal costs two more hops
 * while the transaction holds its other locks.
 */
final class ContendedKeys {
  private static final int TABLE_SIZE = 1 << 12;
  private static final long LIFETIME_MICROS = 1_000_000;

  private final int[] hashes = new int[TABLE_SIZE];
  private final long[] addedAtMicros = new long[TABLE_SIZE];

  void add(Key key, long nowMicros) {
    hashes[getIndex(key)] = key.hashCode();
    addedAtMicros[getIndex(key)] = nowMicros;
  }

  boolean contains(Key key, long nowMicros) {
    int index = getIndex(key);
    return hashes[index] == key.hashCode() && nowMicros - addedAtMicros[index] < LIFETIME_MICROS;
  }

  private static int getIndex(Key key) {
    return key.hashCode() & (TABLE_SIZE - 1);
  }
}
