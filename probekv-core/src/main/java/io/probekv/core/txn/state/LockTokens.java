package io.probekv.core.txn.state;

import java.util.Arrays;

/**
 * The shards that a transaction has asked for locks, sorted by id, each with its lock token, or 0
 * before the first grant.
 */
public final class LockTokens {
  private static final long[] NO_ENTRIES = {};

  /** A shard id at each even index, followed by its token. */
  private long[] entries = NO_ENTRIES;

  private int shardCount;

  public int size() {
    return shardCount;
  }

  public boolean isEmpty() {
    return shardCount == 0;
  }

  public int getShardId(int index) {
    return (int) entries[2 * index];
  }

  public long getToken(int index) {
    return entries[2 * index + 1];
  }

  public boolean containsShard(int shardId) {
    return findIndex(shardId) >= 0;
  }

  /** Returns 0 if {@code shardId} has granted no lock. */
  public long findToken(int shardId) {
    int index = findIndex(shardId);
    return index < 0 ? 0 : getToken(index);
  }

  /** Adds {@code shardId} without a token if it is absent, and returns its index. */
  public int addShard(int shardId) {
    int index = findIndex(shardId);
    if (index >= 0) {
      return index;
    }
    int offset = 2 * ~index;
    if (2 * shardCount == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(2, 4 * shardCount));
    }
    System.arraycopy(entries, offset, entries, offset + 2, 2 * shardCount++ - offset);
    entries[offset] = shardId;
    entries[offset + 1] = 0;
    return ~index;
  }

  /** Returns the previous token of {@code shardId}, or 0. */
  public long putToken(int shardId, long token) {
    int index = addShard(shardId);
    long previousToken = getToken(index);
    entries[2 * index + 1] = token;
    return previousToken;
  }

  public void removeShard(int shardId) {
    int offset = 2 * findIndex(shardId);
    if (offset >= 0) {
      System.arraycopy(entries, offset + 2, entries, offset, 2 * --shardCount - offset);
    }
  }

  /** Returns the index of {@code shardId}, or the complement of its insertion index. */
  private int findIndex(int shardId) {
    int low = 0;
    int high = shardCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getShardId(middle) == shardId) {
        return middle;
      } else if (getShardId(middle) < shardId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }
}
