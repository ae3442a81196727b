package io.probekv.core.flow;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.protocol.Key;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys of one shard on which locking may thrash. */
public final class CongestedKeys {
  static final long TTL_MS = 30_000;
  private static final int MAX_KEY_COUNT = 2048;

  /** A server leads dozens of shards, and a key may have 4 KiB. */
  private static final int MAX_KEY_BYTES = 512 << 10;

  /**
   * Above this share of queued late requests, each marks its key. Thrashing starts before every key
   * has had a conflict.
   */
  private static final double MIN_CONFLICT_RATE = 0.02;

  private static final int CONFLICT_RATE_WINDOW = 64;

  private final Map<Key, Long> expiryMsByKey = new FilteredKeyMap<>();

  /** The marked keys on which transactions start. Others add no permits. */
  private final Set<Key> firstLockKeys = new LinkedHashSet<>();

  private long keyBytes;
  private long lastThirdLockMs;
  private double conflictRate = 2 * MIN_CONFLICT_RATE;

  /**
   * Notes a transaction's third or later exclusive request. Transactions with two do not thrash.
   */
  public void recordThirdLock(Key key, boolean isQueued, long nowMs) {
    lastThirdLockMs = nowMs;
    conflictRate += ((isQueued ? 1 : 0) - conflictRate) / CONFLICT_RATE_WINDOW;
    if (isQueued || conflictRate > MIN_CONFLICT_RATE) {
      markKey(key, nowMs);
    }
  }

  /**
   * Notes that a first lock on {@code key} met a pool with a backlog. The pool hides conflicts, so
   * this renews the mark for as long as transactions take three locks.
   */
  public void recordBacklog(Key key, long nowMs) {
    if (!containsKey(key) || nowMs - lastThirdLockMs < TTL_MS) {
      markKey(key, nowMs);
      recordFirstLocks(List.of(key));
    }
  }

  /** Notes that a transaction starts on {@code keys}, and returns how many of them are marked. */
  public int recordFirstLocks(List<Key> keys) {
    int markedCount = 0;
    for (Key key : keys) {
      if (containsKey(key)) {
        firstLockKeys.add(key);
        markedCount++;
      }
    }
    return markedCount;
  }

  public boolean containsKey(Key key) {
    return expiryMsByKey.containsKey(key);
  }

  public List<Key> listFirstLockKeys() {
    return List.copyOf(firstLockKeys);
  }

  public int getFirstLockKeyCount() {
    return firstLockKeys.size();
  }

  public void removeExpiredKeys(long nowMs) {
    if (expiryMsByKey.values().removeIf(expiryMs -> expiryMs <= nowMs)) {
      firstLockKeys.retainAll(expiryMsByKey.keySet());
      keyBytes = sumKeyBytes(expiryMsByKey.keySet());
    }
  }

  public void markKey(Key key, long nowMs) {
    if (hasRoom(expiryMsByKey.size(), keyBytes) || containsKey(key)) {
      keyBytes += expiryMsByKey.put(key, nowMs + TTL_MS) == null ? key.getBytes().length : 0;
    }
  }

  /** Returns whether a table of {@code keyCount} keys with {@code keyBytes} takes another. */
  static boolean hasRoom(int keyCount, long keyBytes) {
    return keyCount < MAX_KEY_COUNT && keyBytes < MAX_KEY_BYTES;
  }

  static long sumKeyBytes(Set<Key> keys) {
    return keys.stream().mapToLong(key -> key.getBytes().length).sum();
  }
}
