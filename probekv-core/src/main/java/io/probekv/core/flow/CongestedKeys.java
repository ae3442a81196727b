package io.probekv.core.flow;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.protocol.Key;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys of one shard on which locking may thrash. */
public final class CongestedKeys {
  public static final long TTL_MS = 30_000;
  private static final int MAX_KEY_COUNT = 2048;

  /** A server leads dozens of shards, and a key may have 4 KiB. */
  private static final int MAX_KEY_BYTES = 512 << 10;

  /**
   * Above this share of queued late requests, each marks its key. Thrashing starts before every key
   * has had a conflict.
   */
  private static final double MIN_CONFLICT_RATE = 0.02;

  private static final int CONFLICT_RATE_WINDOW = 64;

  private static final class Mark {
    long expiryMs;

    /**
     * Whether the key is known to be used together with other congested keys. A chance conflict
     * marks one of millions of keys too, and those must add few permits.
     */
    boolean isConfirmed;

    /** Whether a transaction has started on the confirmed key. */
    boolean isCounted;
  }

  private final Map<Key, Mark> marks = new FilteredKeyMap<>();

  /** The marked keys on which transactions start. */
  private final Set<Key> firstLockKeys = new LinkedHashSet<>();

  /** Of the transactions without and with a congested lock, which mostly use different keys. */
  private final double[] conflictRates = {2 * MIN_CONFLICT_RATE, 2 * MIN_CONFLICT_RATE};

  /** The share of recent starts on marked keys that were on unconfirmed ones. */
  private double unconfirmedShare = 1;

  private int countedKeyCount;
  private long keyBytes;
  private long backlogUntilMs = Long.MIN_VALUE;

  /**
   * Notes a transaction's third or later exclusive request. Transactions with two do not thrash.
   */
  public void recordThirdLock(Key key, boolean isQueued, boolean hasCongestedLock, long nowMs) {
    int index = hasCongestedLock ? 1 : 0;
    conflictRates[index] += ((isQueued ? 1 : 0) - conflictRates[index]) / CONFLICT_RATE_WINDOW;
    if (isQueued
        || conflictRates[index] > MIN_CONFLICT_RATE
        || (nowMs < backlogUntilMs && containsKey(key))) {
      markKey(key, hasCongestedLock, nowMs);
    }
  }

  /**
   * Notes that a first lock on {@code key}, which is marked or stalled, met a pool with a backlog.
   * The pool hides conflicts, so any third lock then renews its key's mark. A first lock renews and
   * confirms none, or every key that has once stalled would join the pool until its backlog ends.
   */
  public void recordBacklog(Key key, long nowMs) {
    backlogUntilMs = nowMs + TTL_MS / 2;
    if (!containsKey(key)) {
      markKey(key, false, nowMs);
      recordFirstLocks(List.of(key));
    }
  }

  /** Notes that a transaction starts on {@code keys}. */
  public void recordFirstLocks(List<Key> keys) {

    for (Key key : keys) {
      Mark mark = marks.get(key);
      if (mark != null) {
        firstLockKeys.add(key);
        countedKeyCount += mark.isConfirmed && !mark.isCounted ? 1 : 0;
        mark.isCounted = mark.isConfirmed;
        unconfirmedShare += ((mark.isConfirmed ? 0 : 1) - unconfirmedShare) / CONFLICT_RATE_WINDOW;
      }
    }
  }

  public boolean containsKey(Key key) {
    return marks.containsKey(key);
  }

  public List<Key> listFirstLockKeys() {
    return List.copyOf(firstLockKeys);
  }

  /**
   * Returns the number of keys that add permits. Unconfirmed ones count by their share of starts.
   */
  public int getCountedKeyCount() {
    return countedKeyCount
        + (int) Math.ceil(unconfirmedShare * (firstLockKeys.size() - countedKeyCount));
  }

  public void removeExpiredKeys(long nowMs) {
    if (marks.values().removeIf(mark -> mark.expiryMs <= nowMs)) {
      firstLockKeys.retainAll(marks.keySet());
      countedKeyCount = (int) marks.values().stream().filter(mark -> mark.isCounted).count();
      keyBytes = sumKeyBytes(marks.keySet());
    }
  }

  /** Adds or renews the mark of {@code key}. A confirmed mark stays confirmed. */
  public void markKey(Key key, boolean isConfirmed, long nowMs) {
    Mark mark = marks.get(key);
    if (mark == null) {
      if (!hasRoom(marks.size(), keyBytes)) {
        return;
      }
      mark = new Mark();
      marks.put(key, mark);
      keyBytes += key.getBytes().length;
    }
    mark.expiryMs = nowMs + TTL_MS;
    mark.isConfirmed |= isConfirmed;
  }

  /** Returns whether a table of {@code keyCount} keys with {@code keyBytes} takes another. */
  static boolean hasRoom(int keyCount, long keyBytes) {
    return keyCount < MAX_KEY_COUNT && keyBytes < MAX_KEY_BYTES;
  }

  static long sumKeyBytes(Set<Key> keys) {
    return keys.stream().mapToLong(key -> key.getBytes().length).sum();
  }
}
