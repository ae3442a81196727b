package io.probekv.core.txn;

import io.probekv.core.flow.Costs;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the distinct keys that a transaction has read with locks. Only a large one pays for a set.
 */
final class LockedKeys {
  /** Bounds the linear searches of {@link #coversWrites}. */
  private static final int MAX_EXCLUSIVE_KEYS = 32;

  private final List<Key> exclusiveKeys = new ArrayList<>(4);
  private Collection<Key> keys = new ArrayList<>(4);
  private long totalBytes;
  private boolean hasStripedKey;

  /**
   * Adds {@code newKeys}, and returns a message if the transaction now exceeds a limit, or null.
   */
  @Nullable String addKeys(Collection<Key> newKeys) {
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

  long estimateCost(long requestBytes) {
    return Costs.estimateTransaction(keys.size(), totalBytes, requestBytes);
  }

  List<Key> listDistinctKeys() {
    return keys.stream().distinct().toList();
  }

  void addExclusiveKeys(List<Key> newKeys) {
    for (int i = 0; i < newKeys.size() && exclusiveKeys.size() < MAX_EXCLUSIVE_KEYS; i++) {
      exclusiveKeys.add(newKeys.get(i));
    }
  }

  void recordStripedKey() {
    hasStripedKey = true;
  }

  /**
   * Returns whether every write is unconditional and its key is known to be locked exclusively. A
   * shard checks the writes to a striped counter against its committed state, so they never count.
   */
  boolean coversWrites(List<Write> writes) {
    for (Write write : writes) {
      if (hasStripedKey || write.asAdd() != null || !exclusiveKeys.contains(write.key())) {
        return false;
      }
    }
    return true;
  }
}
