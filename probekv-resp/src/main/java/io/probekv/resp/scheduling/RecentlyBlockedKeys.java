package io.probekv.resp.scheduling;

import io.probekv.protocol.Key;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.Set;

/**
 * The keys of one connection's recently aborted lock waiters, which no commit has used since. A
 * shard reports a wait only after 250 ms, and without these every later waiter would stall the
 * connection for as long. Only hashes are kept, which bounds the memory.
 */
final class RecentlyBlockedKeys {

  private static final int MAX_KEY_COUNT = 1_024;

  /** The oldest entry is first. */
  private final Int2LongLinkedOpenHashMap addedAtMsByHash = new Int2LongLinkedOpenHashMap(0);

  private final long lifetimeMs;

  RecentlyBlockedKeys(long lifetimeMs) {
    this.lifetimeMs = lifetimeMs;
  }

  boolean isEmpty() {
    return addedAtMsByHash.isEmpty();
  }

  boolean containsAny(Set<Key> keys) {
    return keys.stream().anyMatch(key -> addedAtMsByHash.containsKey(key.hashCode()));
  }

  void addKeys(Set<Key> keys, long nowMs) {
    for (Key key : keys) {
      addedAtMsByHash.putAndMoveToLast(key.hashCode(), nowMs);
      if (addedAtMsByHash.size() > MAX_KEY_COUNT) {
        addedAtMsByHash.removeFirstLong();
      }
    }
  }

  void removeKey(Key key) {
    addedAtMsByHash.remove(key.hashCode());
  }

  void removeExpired(long nowMs) {
    while (!isEmpty() && nowMs - addedAtMsByHash.get(addedAtMsByHash.firstIntKey()) > lifetimeMs) {
      addedAtMsByHash.removeFirstLong();
    }
  }
}
