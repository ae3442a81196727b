package io.probekv.core.txn.state;

import io.probekv.core.flow.Costs;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.DirectGrant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The locks of one transaction, and what it has read under them. */
public final class HeldLocks {
  /** Bounds the linear searches of {@link #coversPut}. */
  private static final int MAX_EXCLUSIVE_KEYS = 32;

  private final LockTokens tokens = new LockTokens();
  private List<Key> exclusiveKeys = List.of();

  /**
   * The first read's own list, then a copy that grows. It becomes a set only if its repeated keys
   * would exceed a limit.
   */
  private Collection<Key> keys = List.of();

  private boolean ownsKeys;
  private long totalBytes;
  private boolean hasStripedKey;
  private Map<Key, GatheredCounter> gatheredCounters = Map.of();
  private boolean hasDependencies;
  private boolean hasCongestedLock;

  /**
   * Whether it has direct locks, which read writes up to its age, and that age came from a
   * coordinator whose clock leads this one's.
   */
  private boolean hasDirectReadsAheadOfClock;

  /** Returns the live list. */
  public LockTokens getTokens() {
    return tokens;
  }

  /** Loads its first exclusive key into the CPU's cache, and returns a meaningless number. */
  public int prefetchKeys() {
    return exclusiveKeys.isEmpty() ? 0 : exclusiveKeys.get(0).getKeyLength();
  }

  /** Returns the striped counters that it has locked and read. */
  public Map<Key, GatheredCounter> getGatheredCounters() {
    return gatheredCounters;
  }

  public void addGatheredCounters(Map<Key, GatheredCounter> counters) {
    if (gatheredCounters.isEmpty()) {
      gatheredCounters = counters;
    } else {
      gatheredCounters.putAll(counters);
    }
  }

  /** Returns whether it has read a write whose outcome or commit timestamp it does not know. */
  public boolean hasDependencies() {
    return hasDependencies;
  }

  public void recordDependencies(boolean grantHasDependencies) {
    hasDependencies |= grantHasDependencies;
  }

  /** Returns whether it has locked a congested key, and so has passed admission. */
  public boolean hasCongestedLock() {
    return hasCongestedLock;
  }

  public void recordCongestion(boolean grantHasCongestedKey) {
    hasCongestedLock |= grantHasCongestedKey;
  }

  public void recordDirectGrant(DirectGrant grant, boolean isAgeAheadOfClock) {
    hasDirectReadsAheadOfClock |= isAgeAheadOfClock;
    hasDependencies |= grant.hasReadAheadOfAge();
    if (grant.exclusive()) {
      addExclusiveKeys(grant.keys());
    }
  }

  /**
   * Returns whether a write that it has read may have a timestamp after the coordinator's clock.
   */
  public boolean mayHaveReadAheadOfClock() {
    return hasDependencies || hasDirectReadsAheadOfClock;
  }

  /** Notes that the coordinator's clock has passed every write that it has read. */
  public void markReadsBehindClock() {
    hasDependencies = false;
    hasDirectReadsAheadOfClock = false;
  }

  /**
   * Adds {@code newKeys}, and returns a message if the transaction now exceeds a limit, or null.
   */
  public @Nullable String addKeys(List<Key> newKeys) {
    boolean isFirstRead = keys.isEmpty() && !ownsKeys;
    if (!ownsKeys) {
      keys = isFirstRead ? newKeys : new ArrayList<>(keys);
      ownsKeys = !isFirstRead;
    }
    for (int i = 0; i < newKeys.size(); i++) {
      Key key = newKeys.get(i);
      totalBytes += isFirstRead || keys.add(key) ? key.getBytes().length : 0;
    }
    String problem = Limits.checkTotals(keys.size(), totalBytes);
    if (problem == null || keys instanceof Set) {
      return problem;
    }
    List<Key> keysWithRepeats = List.copyOf(keys);
    keys = new HashSet<>();
    ownsKeys = true;
    totalBytes = 0;
    return addKeys(keysWithRepeats);
  }

  public long estimateCost(long requestBytes) {
    return Costs.estimateTransaction(keys.size(), totalBytes, requestBytes);
  }

  public List<Key> listDistinctKeys() {
    return keys.stream().distinct().toList();
  }

  public void addExclusiveKeys(List<Key> newKeys) {
    int addedCount = Math.min(newKeys.size(), MAX_EXCLUSIVE_KEYS - exclusiveKeys.size());
    if (exclusiveKeys.isEmpty() && addedCount == newKeys.size()) {
      exclusiveKeys = newKeys;
    } else if (addedCount > 0) {
      List<Key> allKeys = new ArrayList<>(exclusiveKeys.size() + addedCount);
      allKeys.addAll(exclusiveKeys);
      allKeys.addAll(newKeys.subList(0, addedCount));
      exclusiveKeys = allKeys;
    }
  }

  public void recordStripedKey() {
    hasStripedKey = true;
  }

  /**
   * Returns whether a put or delete of {@code key} is known to need no further lock. A shard checks
   * the writes to a striped counter against its committed state, so they never count.
   */
  public boolean coversPut(KeyView key) {
    for (int i = 0; i < exclusiveKeys.size() && !hasStripedKey; i++) {
      if (exclusiveKeys.get(i).hasSameKey(key)) {
        return true;
      }
    }
    return false;
  }
}
