package io.probekv.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.WriteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a call has learned about its locks. Two transactions that read a key and then write it
 * deadlock, so a retry reads exclusively the keys that an earlier attempt upgraded.
 */
final class LockHistory {
  private final Set<Key> upgradedKeys;

  // Both stay null until the first shared read, so most payments allocate neither.
  private @Nullable List<Key> sharedKeys;
  private @Nullable List<Key> exclusiveKeys;

  LockHistory() {
    this(Set.of());
  }

  private LockHistory(Set<Key> upgradedKeys) {
    this.upgradedKeys = upgradedKeys;
  }

  /** Records a read of this attempt, and returns whether it must lock exclusively. */
  boolean recordRead(List<Key> keys, boolean exclusive) {
    if (exclusive) {
      if (exclusiveKeys != null) {
        exclusiveKeys.addAll(keys);
      }
      return true;
    }
    if (keys.stream().anyMatch(upgradedKeys::contains)) {
      return true;
    }
    if (sharedKeys == null) {
      sharedKeys = new ArrayList<>();
      exclusiveKeys = new ArrayList<>();
    }
    sharedKeys.addAll(keys);
    return false;
  }

  /** Returns the history of the next attempt, given the writes of this one. */
  LockHistory createNext(WriteBuffer writes) {
    if (sharedKeys == null || exclusiveKeys == null) {
      return new LockHistory(upgradedKeys);
    }
    Set<Key> lockedKeys = new HashSet<>(exclusiveKeys);
    Set<Key> next = new HashSet<>(upgradedKeys);
    sharedKeys.stream()
        .filter(key -> writes.hasWrite(key) || lockedKeys.contains(key))
        .forEach(next::add);
    return new LockHistory(next);
  }
}
