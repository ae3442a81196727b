package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys of one shard on which locking may thrash. Transactions with two lock requests do not
 * thrash, so the evidence comes from deep requests: a transaction's third and later exclusive ones.
 */
final class CongestedKeys {
  static final long TTL_MS = 30_000;

  /**
   * For a conflict of another request. Those of short transactions must not add up to many keys.
   */
  private static final long SHORT_TTL_MS = 3000;

  private static final int MIN_DEEP_WAIT_ID = 3;
  private static final int MAX_KEY_COUNT = 2048;

  /**
   * Above this share of queued deep requests, each marks its key. Thrashing starts before every key
   * has had a conflict.
   */
  private static final double MIN_CONFLICT_RATE = 0.02;

  private static final int CONFLICT_RATE_WINDOW = 64;

  private final Map<Key, Long> expiryMsByKey = new HashMap<>();
  private final Interval expiryInterval = new Interval(1000);
  private long hasDeepRequestsUntilMs = Long.MIN_VALUE;

  private double deepConflictRate = 2 * MIN_CONFLICT_RATE;

  /** Records the request of the exclusive {@code call} for {@code key}. */
  void recordRequest(ShardMessage.Acquire call, Key key, boolean isQueued, long nowMs) {
    if (call.waitId() >= MIN_DEEP_WAIT_ID && !call.options().first()) {
      hasDeepRequestsUntilMs = nowMs + TTL_MS;

      deepConflictRate += ((isQueued ? 1 : 0) - deepConflictRate) / CONFLICT_RATE_WINDOW;
      if (isQueued || deepConflictRate > MIN_CONFLICT_RATE) {
        markKey(key, nowMs + TTL_MS);
      }
    } else if (isQueued && nowMs < hasDeepRequestsUntilMs) {
      markKey(key, nowMs + SHORT_TTL_MS);
    }
  }

  /** Deferral hides a key's conflicts, so a long one or a refusal renews the mark. */
  void recordLongDeferral(Key key, long nowMs) {
    markKey(key, Math.min(nowMs, hasDeepRequestsUntilMs) + TTL_MS);
  }

  boolean containsKey(Key key) {
    return expiryMsByKey.containsKey(key);
  }

  int getKeyCount() {
    return expiryMsByKey.size();
  }

  void removeExpiredKeys(long nowMs) {
    if (expiryInterval.tryStart(nowMs)) {
      expiryMsByKey.values().removeIf(expiryMs -> expiryMs <= nowMs);
    }
  }

  private void markKey(Key key, long expiryMs) {
    if (expiryMsByKey.size() < MAX_KEY_COUNT || containsKey(key)) {
      expiryMsByKey.merge(key, expiryMs, Math::max);
    }
  }
}
