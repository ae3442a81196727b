package io.probekv.core.shard.locking;

import io.probekv.core.runtime.Interval;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.cluster.ShardStats;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds a shard's most requested keys of the last second from a sample of its lock requests. */
final class HotKeySampler {
  /** Prime, so that the sample does not follow the fixed key order of one transaction type. */
  private static final int SAMPLE_PERIOD = 31;

  private static final int MAX_SAMPLED_KEYS = 512;
  private static final int MAX_REPORTED_KEYS = 5;

  private final Map<Key, Integer> sampleCounts = new LinkedHashMap<>();
  private final Interval reportInterval = new Interval(1000);
  private List<ShardStats.HotKey> hotKeys = List.of();
  private int requestsUntilSample = SAMPLE_PERIOD;

  List<ShardStats.HotKey> getHotKeys() {
    return hotKeys;
  }

  void recordRequest(KeyView key) {
    if (--requestsUntilSample == 0) {
      requestsUntilSample = SAMPLE_PERIOD;
      Key baseKey = key.toKey().getBaseKey();
      if (sampleCounts.size() < MAX_SAMPLED_KEYS || sampleCounts.containsKey(baseKey)) {
        sampleCounts.merge(baseKey, 1, Integer::sum);
      }
    }
  }

  void tick(long nowMs) {
    if (reportInterval.tryStart(nowMs)) {
      hotKeys =
          sampleCounts.entrySet().stream()
              .filter(entry -> entry.getValue() > 1)
              .sorted(Map.Entry.<Key, Integer>comparingByValue().reversed())
              .limit(MAX_REPORTED_KEYS)
              .map(
                  entry ->
                      new ShardStats.HotKey(
                          entry.getKey(), (long) entry.getValue() * SAMPLE_PERIOD))
              .toList();
      sampleCounts.clear();
    }
  }
}
