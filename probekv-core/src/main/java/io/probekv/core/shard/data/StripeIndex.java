package io.probekv.core.shard.data;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.protocol.Key;
import io.probekv.protocol.StripedKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one replica whose latest value is a {@link io.probekv.protocol.StripedCounter}.
 * Checkpoints store it.
 */
public final class StripeIndex {
  private final Map<Key, Integer> stripeCounts = new FilteredKeyMap<>();
  private long lastMergeTimestamp;

  /** Returns a view of each striped key's stripe count. */
  public Map<Key, Integer> getStripeCounts() {
    return Collections.unmodifiableMap(stripeCounts);
  }

  public void addKeys(List<StripedKey> keys) {
    keys.forEach(striped -> stripeCounts.put(striped.key(), striped.stripeCount()));
  }

  /** Lists the striped keys from {@code firstSlot} up to {@code endSlot}. */
  public List<StripedKey> listKeys(int firstSlot, int endSlot) {
    return stripeCounts.entrySet().stream()
        .filter(
            entry -> entry.getKey().getSlot() >= firstSlot && entry.getKey().getSlot() < endSlot)
        .map(entry -> new StripedKey(entry.getKey(), entry.getValue()))
        .toList();
  }

  public void removeKeysFrom(int firstSlot) {
    stripeCounts.keySet().removeIf(key -> key.getSlot() >= firstSlot);
  }

  /** Returns whether a stripe that existed at {@code timestamp} may be missing from this index. */
  boolean hasMergeAfter(long timestamp) {
    return lastMergeTimestamp > timestamp;
  }

  void recordValue(Key key, byte @Nullable [] stored, long commitTimestamp) {
    int stripeCount = StoredValues.getStripeCount(stored);
    if (stripeCount == 0 && stripeCounts.isEmpty()) {
      return;
    }
    Integer previous =
        stripeCount == 0 ? stripeCounts.remove(key) : stripeCounts.put(key, stripeCount);
    if (previous != null && previous > stripeCount) {
      lastMergeTimestamp = Math.max(lastMergeTimestamp, commitTimestamp);
    }
  }
}
