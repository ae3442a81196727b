package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The keys of one shard on which locking may thrash. Transactions with two lock requests do not
 * thrash, so only deep requests mark a key: a transaction's third and later exclusive ones.
 */
final class CongestedKeys {
  static final long TTL_MS = 30_000;

  private static final int MIN_DEEP_WAIT_ID = 3;
  private static final int MAX_KEY_COUNT = 2048;

  /**
   * Above this share of queued deep requests, each marks its key. Thrashing starts before every key
   * has had a conflict.
   */
  private static final double MIN_CONFLICT_RATE = 0.02;

  private static final int CONFLICT_RATE_WINDOW = 64;

  private final Map<Key, Long> expiryMsByKey = new HashMap<>();

  /**
   * The marked keys on which transactions start. Others, such as keys that are used once, add no
   * permits.
   */
  private final Set<Key> firstLockKeys = new HashSet<>();

  private final Interval expiryInterval = new Interval(1000);
  private long lastDeepRequestMs;
  private double deepConflictRate = 2 * MIN_CONFLICT_RATE;

  void recordDeepRequest(Key key, boolean isQueued, long nowMs) {
    lastDeepRequestMs = nowMs;
    deepConflictRate += ((isQueued ? 1 : 0) - deepConflictRate) / CONFLICT_RATE_WINDOW;
    if ((isQueued || deepConflictRate > MIN_CONFLICT_RATE)
        && (expiryMsByKey.size() < MAX_KEY_COUNT || containsKey(key))) {
      expiryMsByKey.put(key, nowMs + TTL_MS);
    }
  }

  static boolean isDeepRequest(ShardMessage.Acquire call) {
    return call.waitId() >= MIN_DEEP_WAIT_ID
        && !call.options().first()
        && call.mode() == LockMode.EXCLUSIVE;
  }

  void recordFirstLock(Key markedKey) {
    firstLockKeys.add(markedKey);
  }

  /** Deferral hides a key's conflicts, so a long one or a refusal renews the mark. */
  void recordLongDeferral(Key key, long nowMs) {
    expiryMsByKey.replace(key, Math.min(nowMs, lastDeepRequestMs + TTL_MS) + TTL_MS);
  }

  boolean containsKey(Key key) {
    return expiryMsByKey.containsKey(key);
  }

  int getFirstLockKeyCount() {
    return firstLockKeys.size();
  }

  void removeExpiredKeys(long nowMs) {
    if (expiryInterval.tryStart(nowMs)) {
      expiryMsByKey.values().removeIf(expiryMs -> expiryMs <= nowMs);
      firstLockKeys.retainAll(expiryMsByKey.keySet());
    }
  }
}
