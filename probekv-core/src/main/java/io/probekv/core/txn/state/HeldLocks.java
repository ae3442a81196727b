package io.probekv.core.txn.state;

import io.probekv.core.flow.Costs;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.DirectGrant;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The locks of one transaction, and what it has read under them. */
public final class HeldLocks {
  /** Bounds the linear searches of {@link #coversWrites}. */
  private static final int MAX_EXCLUSIVE_KEYS = 32;

  private final Int2LongOpenHashMap tokens = new Int2LongOpenHashMap(2);
  private final List<Key> exclusiveKeys = new ArrayList<>(4);

  /** Becomes a set only if its repeated keys would exceed a limit. */
  private Collection<Key> keys = new ArrayList<>(4);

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

  /**
   * Returns the live map of the shards that were asked for locks, each with its lock token, or 0
   * before the first grant.
   */
  public Int2LongOpenHashMap getTokens() {
    return tokens;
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
  public @Nullable String addKeys(Collection<Key> newKeys) {
    for (Key key : newKeys) {
      totalBytes += keys.add(key) ? key.getBytes().length : 0;
    }
    String problem = Limits.checkTotals(keys.size(), totalBytes);
    if (problem == null || keys instanceof Set) {
      return problem;
    }
    Collection<Key> keysWithRepeats = keys;
    keys = new HashSet<>();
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
    for (int i = 0; i < newKeys.size() && exclusiveKeys.size() < MAX_EXCLUSIVE_KEYS; i++) {
      exclusiveKeys.add(newKeys.get(i));
    }
  }

  public void recordStripedKey() {
    hasStripedKey = true;
  }

  /**
   * Returns whether every write is unconditional and its key is known to be locked exclusively. A
   * shard checks the writes to a striped counter against its committed state, so they never count.
   */
  public boolean coversWrites(List<Write> writes) {
    for (Write write : writes) {
      if (hasStripedKey || write.asAdd() != null || !exclusiveKeys.contains(write.key())) {
        return false;
      }
    }
    return true;
  }
}
