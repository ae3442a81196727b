package io.probekv.core.shard.locking;

import io.probekv.core.runtime.Interval;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.cluster.ShardStats;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds a shard's most requested keys of the last second from a sample of its lock requests. */
final class HotKeySampler {
  /** Prime, so that the sample does not follow the fixed key order of one transaction type. */
  private static final int SAMPLE_PERIOD = 31;

  /** The period after {@link #DENSE_SAMPLE_COUNT} samples in one second. */
  private static final int SPARSE_SAMPLE_PERIOD = 251;

  private static final int DENSE_SAMPLE_COUNT = 512;
  private static final int MAX_SAMPLED_KEYS = 512;
  private static final int MAX_REPORTED_KEYS = 5;

  private static final class Usage {
    int sampleCount;
    long requestCount;
  }

  private final Map<Key, Usage> usageByKey = new LinkedHashMap<>();
  private final Interval reportInterval = new Interval(1000);
  private List<ShardStats.HotKey> hotKeys = List.of();
  private int samplePeriod = SAMPLE_PERIOD;
  private int requestsUntilSample = SAMPLE_PERIOD;
  private int sampleCount;

  List<ShardStats.HotKey> getHotKeys() {
    return hotKeys;
  }

  void recordRequest(KeyView key) {
    if (--requestsUntilSample == 0) {
      recordSample(key.toKey().getBaseKey());
    }
  }

  private void recordSample(Key key) {
    Usage usage =
        usageByKey.size() < MAX_SAMPLED_KEYS
            ? usageByKey.computeIfAbsent(key, unused -> new Usage())
            : usageByKey.get(key);
    if (usage != null) {
      usage.sampleCount++;
      usage.requestCount += samplePeriod;
    }
    samplePeriod = ++sampleCount < DENSE_SAMPLE_COUNT ? SAMPLE_PERIOD : SPARSE_SAMPLE_PERIOD;
    requestsUntilSample = samplePeriod;
  }

  void tick(long nowMs) {
    if (reportInterval.tryStart(nowMs)) {
      hotKeys =
          usageByKey.entrySet().stream()
              .filter(entry -> entry.getValue().sampleCount > 1)
              .sorted(Comparator.comparingLong(entry -> -entry.getValue().requestCount))
              .limit(MAX_REPORTED_KEYS)
              .map(entry -> new ShardStats.HotKey(entry.getKey(), entry.getValue().requestCount))
              .toList();
      usageByKey.clear();
      sampleCount = 0;
    }
  }
}
