package io.probekv.core.txn;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the distinct keys that a transaction has read with locks. Only a large one pays for a set.
 */
final class LockedKeys {
  private Collection<Key> keys = new ArrayList<>(4);
  private long totalBytes;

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
}
