package io.probekv.core.expiry;

import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

  private static final long MAX_LOCKED_KEY_BYTES = 1 << 20;

  /** A read this far behind the latest cutoff belongs to a transaction that may read again. */
  private static final long OLD_READ_MICROS = 1_000_000;

  /** The default limit of the time between two requests of a transaction. */
  private static final long READ_WINDOW_MICROS = 30_000_000;

  /**
   * The one retained copy of a locked value, and the timestamp of the last cutoff that lists it.
   */
  private record SharedValue(ExpiryCutoff.LockedValue value, long lastTimestamp) {}

  private final Map<ExpiryCutoff.LockedValue, SharedValue> sharedValues = new HashMap<>();
  private final TreeMap<Long, ExpiryCutoff> cutoffsByTimestamp = new TreeMap<>();
  private ExpiryCutoff latest;
  private long lockedKeyBytes;
  private long droppedTimestamp;
  private long readWindowEndTimestamp;
  private long minOldReadTimestamp = Long.MAX_VALUE;
  private long previousMinOldReadTimestamp = Long.MAX_VALUE;

  public ExpiryHistory(ExpiryCutoff first) {
    latest = shareValues(first);
    cutoffsByTimestamp.put(first.timestamp(), latest);
  }

  public ExpiryCutoff getLatest() {
    return latest;
  }

  /** Adds {@code cutoff}, unless it is not the newest, as in the replay of a format 1 log. */
  public void addCutoff(ExpiryCutoff cutoff) {
    if (cutoff.timestamp() > latest.timestamp()) {
      latest = shareValues(cutoff);
      cutoffsByTimestamp.put(cutoff.timestamp(), latest);
    }
    if (latest.timestamp() >= readWindowEndTimestamp) {
      readWindowEndTimestamp = latest.timestamp() + READ_WINDOW_MICROS;
      previousMinOldReadTimestamp = minOldReadTimestamp;
      minOldReadTimestamp = Long.MAX_VALUE;
    }
    while (cutoffsByTimestamp.size()
            > (lockedKeyBytes > MAX_LOCKED_KEY_BYTES ? 1 : MAX_CUTOFF_COUNT)
        && cutoffsByTimestamp.higherKey(cutoffsByTimestamp.firstKey())
            <= latest.timestamp() - MIN_SPAN_MICROS) {
      releaseValues(cutoffsByTimestamp.pollFirstEntry().getValue());
    }
  }

  /**
   * Records that the store no longer has the values that {@code cutoff} expired. An earlier read
   * cannot tell them from missing keys, and is refused if it finds either.
   */
  public void recordDroppedValues(ExpiryCutoff cutoff) {
    droppedTimestamp = Math.max(droppedTimestamp, cutoff.timestamp());
    while (cutoffsByTimestamp.firstKey() < droppedTimestamp) {
      releaseValues(cutoffsByTimestamp.pollFirstEntry().getValue());
    }
  }

  /** Returns the oldest snapshot that a long transaction has recently read, or the maximum. */
  public long getMinOldReadTimestamp() {
    return Math.min(minOldReadTimestamp, previousMinOldReadTimestamp);
  }

  private ExpiryCutoff shareValues(ExpiryCutoff cutoff) {
    List<ExpiryCutoff.LockedValue> values = new ArrayList<>(cutoff.lockedValues().size());
    for (ExpiryCutoff.LockedValue decoded : cutoff.lockedValues()) {
      SharedValue shared = sharedValues.get(decoded);
      ExpiryCutoff.LockedValue value = shared == null ? decoded : shared.value();
      lockedKeyBytes += shared == null ? value.key().getBytes().length : 0;
      sharedValues.put(value, new SharedValue(value, cutoff.timestamp()));
      values.add(value);
    }
    return cutoff.withLockedValues(List.copyOf(values));
  }

  private void releaseValues(ExpiryCutoff dropped) {
    for (ExpiryCutoff.LockedValue value : dropped.lockedValues()) {
      if (sharedValues.remove(value, new SharedValue(value, dropped.timestamp()))) {
        lockedKeyBytes -= value.key().getBytes().length;
      }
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
  public byte @Nullable [] filterExpired(Key key, byte @Nullable [] stored, long timestamp)
      throws SnapshotTooOldException {
    if (timestamp < droppedTimestamp) {
      if (stored == null) {
        throw new SnapshotTooOldException(timestamp);
      }
    } else if (timestamp < latest.timestamp() - OLD_READ_MICROS) {
      minOldReadTimestamp = Math.min(minOldReadTimestamp, timestamp);
    }
    long expiry = StoredValues.getExpiry(stored);
    if (expiry == StoredValues.NO_EXPIRY || expiry > findNearest(timestamp).shardTime()) {
      return stored;
    }
    return getCutoffAt(timestamp).filterExpired(key, stored);
  }
}
