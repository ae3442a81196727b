package io.probekv.protocol.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the writes to keys with {@code prefix} or one of {@code otherPrefixes}, of the
 * transactions in one partition. A transaction's id determines its partition, so all its entries
 * are in the same one.
 */
public record FeedFilter(
    Key prefix,
    int partitionIndex,
    int partitionCount,
    @Since(ClusterVersions.THIRD) List<Key> otherPrefixes) {
  public static final FeedFilter ALL = new FeedFilter(Key.of(""), 0, 1, List.of());
  public static final int MAX_PARTITION_COUNT = 1024;
  public static final int MAX_PREFIX_COUNT = 64;

  /** Returns a message that names an invalid component, or null. */
  public @Nullable String findProblem() {
    return Limits.findFirstProblem(
        Limits.checkRange("partition count", partitionCount, 1, MAX_PARTITION_COUNT),
        Limits.checkRange("partition index", partitionIndex, 0, partitionCount - 1),
        Limits.checkRange("prefix count", 1 + otherPrefixes.size(), 1, MAX_PREFIX_COUNT),
        Limits.checkKeys(List.of(prefix)),
        Limits.checkKeys(otherPrefixes));
  }

  public boolean matchesAllKeys() {
    return prefix.getKeyLength() == 0;
  }

  public boolean matchesKey(KeyView key) {
    boolean isMatch = key.hasPrefix(prefix);
    for (int i = 0; i < otherPrefixes.size() && !isMatch; i++) {
      isMatch = key.hasPrefix(otherPrefixes.get(i));
    }
    return isMatch;
  }
}
