package io.probekv.core.stripe;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.stripe.StripedKey;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys of one replica whose latest value is a {@link
 * io.probekv.protocol.stripe.StripedCounter}. Checkpoints store it.
 */
public final class StripeIndex {
  private final FilteredKeyMap<Integer> stripeCounts = new FilteredKeyMap<>();

  /** How many of each key's stripes every member of the shard is known to have in its log. */
  private final Map<Key, Integer> confirmedCounts = new LinkedHashMap<>();

  /** The counts that the leader is about to confirm. They are not replicated. */
  private final Map<Key, Integer> candidateCounts = new LinkedHashMap<>();

  private long lastMergeTimestamp;

  /** Returns a view of each striped key's stripe count. */
  public Map<Key, Integer> getStripeCounts() {
    return Collections.unmodifiableMap(stripeCounts);
  }

  public boolean isStriped(KeyView key) {
    return stripeCounts.findValue(key) != null;
  }

  public void addKeys(List<StripedKey> keys) {
    keys.forEach(striped -> stripeCounts.put(striped.key(), striped.stripeCount()));
  }

  /** Lists the striped keys from {@code firstSlot} up to {@code endSlot}. */
  public List<StripedKey> listKeys(int firstSlot, int endSlot) {
    return listRange(stripeCounts, firstSlot, endSlot);
  }

  public List<StripedKey> listConfirmed(int firstSlot, int endSlot) {
    return listRange(confirmedCounts, firstSlot, endSlot);
  }

  public int getConfirmedCount(Key key) {
    return confirmedCounts.getOrDefault(key, 0);
  }

  public void confirmStripes(List<StripedKey> keys) {
    for (StripedKey striped : keys) {
      confirmedCounts.merge(striped.key(), striped.stripeCount(), Math::max);
      removeMergedStripes(confirmedCounts, striped.key());
    }
  }

  /** Makes the unconfirmed stripes the candidates, and returns whether there are any. */
  public boolean selectCandidates() {
    candidateCounts.clear();
    stripeCounts.forEach(
        (key, count) -> {
          if (count > getConfirmedCount(key)) {
            candidateCounts.put(key, count);
          }
        });
    return !candidateCounts.isEmpty();
  }

  /** Returns the candidates that have existed ever since their selection. */
  public List<StripedKey> listCandidates() {
    return listRange(candidateCounts, 0, Key.SLOT_COUNT);
  }

  private void removeMergedStripes(Map<Key, Integer> counts, Key key) {
    Integer stripeCount = stripeCounts.get(key);
    counts.computeIfPresent(
        key,
        (unused, count) -> stripeCount == null ? null : (Integer) Math.min(count, stripeCount));
  }

  private static List<StripedKey> listRange(Map<Key, Integer> counts, int firstSlot, int endSlot) {
    return counts.entrySet().stream()
        .filter(
            entry -> entry.getKey().getSlot() >= firstSlot && entry.getKey().getSlot() < endSlot)
        .map(entry -> new StripedKey(entry.getKey(), entry.getValue()))
        .toList();
  }

  public void removeKeysFrom(int firstSlot) {
    stripeCounts.keySet().removeIf(key -> key.getSlot() >= firstSlot);
    confirmedCounts.keySet().retainAll(stripeCounts.keySet());
  }

  /** Returns whether a stripe that existed at {@code timestamp} may be missing from this index. */
  public boolean hasMergeAfter(long timestamp) {
    return lastMergeTimestamp > timestamp;
  }

  /** Records a write of a value that lists {@code stripeCount} stripes. */
  public void recordValue(KeyView view, int stripeCount, long commitTimestamp) {
    if (stripeCount == 0 && !stripeCounts.mayContainHash(view.getKeyHash())) {
      return;
    }
    Key key = view.toKey();
    Integer previous =
        stripeCount == 0 ? stripeCounts.remove(key) : stripeCounts.put(key, stripeCount);
    if (previous != null && previous > stripeCount) {
      removeMergedStripes(confirmedCounts, key);
      removeMergedStripes(candidateCounts, key);
      lastMergeTimestamp = Math.max(lastMergeTimestamp, commitTimestamp);
    }
  }
}
