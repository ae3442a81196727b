package io.probekv.core.shard.data;

import io.probekv.protocol.Key;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica's recently applied {@link ExpiryCutoff}s, for reads at earlier timestamps. */
public final class ExpiryHistory {
  /**
   * The history spans at least this, and no replica deletes a key so soon after its expiry. A more
   * recent snapshot can therefore be retained.
   */
  public static final long MIN_SPAN_MICROS = 5_000_000;

  /** Covers about 7 minutes of periodic cutoffs. */
  private static final int MAX_CUTOFF_COUNT = 4096;

  private final TreeMap<Long, ExpiryCutoff> cutoffsByTimestamp = new TreeMap<>();
  private ExpiryCutoff latest;

  public ExpiryHistory(ExpiryCutoff first) {
    latest = first;
    cutoffsByTimestamp.put(first.timestamp(), first);
  }

  public ExpiryCutoff getLatest() {
    return latest;
  }

  /** Adds {@code cutoff}, unless it is not the newest, as in the replay of a format 1 log. */
  public void addCutoff(ExpiryCutoff cutoff) {
    if (cutoff.timestamp() > latest.timestamp()) {
      latest = cutoff;
      cutoffsByTimestamp.put(cutoff.timestamp(), cutoff);
    }
    while (cutoffsByTimestamp.size() > MAX_CUTOFF_COUNT
        && cutoffsByTimestamp.higherKey(cutoffsByTimestamp.firstKey())
            <= latest.timestamp() - MIN_SPAN_MICROS) {
      cutoffsByTimestamp.pollFirstEntry();
    }
  }

  /** Returns the cutoff in force at {@code timestamp}, or else the oldest retained one. */
  public ExpiryCutoff findNearest(long timestamp) {
    Map.Entry<Long, ExpiryCutoff> entry = cutoffsByTimestamp.floorEntry(timestamp);
    return (entry != null ? entry : cutoffsByTimestamp.firstEntry()).getValue();
  }

  public ExpiryCutoff getCutoffAt(long timestamp) throws SnapshotTooOldException {
    ExpiryCutoff cutoff = findNearest(timestamp);
    if (cutoff.timestamp() > timestamp) {
      throw new SnapshotTooOldException(timestamp);
    }
    return cutoff;
  }

  /** Returns {@code stored}, or null if it had expired at {@code timestamp}. */
  byte @Nullable [] filterExpired(Key key, byte @Nullable [] stored, long timestamp)
      throws SnapshotTooOldException {
    long expiry = StoredValues.getExpiry(stored);
    if (expiry == StoredValues.NO_EXPIRY || expiry > findNearest(timestamp).shardTime()) {
      return stored;
    }
    return getCutoffAt(timestamp).filterExpired(key, stored);
  }
}
