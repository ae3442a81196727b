package io.probekv.core.expiry;

import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values have expired, from {@code timestamp} until the next cutoff. It is logged, so
 * every replica and every repeat of a snapshot read agrees.
 *
 * @param shardTime values with an expiry time at or before this shard time have expired
 * @param lockedValues exceptions: a lock holder has read them, and must keep seeing them
 * @param timeOffset this and every later cutoff has a timestamp above its {@code shardTime} plus
 *     this offset, which therefore converts a timestamp to an expiry time; or 0
 */
public record ExpiryCutoff(
    @Fixed long timestamp,
    long shardTime,
    List<LockedValue> lockedValues,
    @Since(ClusterVersions.THIRD) long timeOffset) {
  public ExpiryCutoff(long timestamp, long shardTime, List<LockedValue> lockedValues) {
    this(timestamp, shardTime, lockedValues, 0);
  }

  /**
   * The value of {@code key} that has the expiry time {@code expiry}. The holder's own write of the
   * key is not exempt: it may have expired under an earlier cutoff, and would return.
   */
  public record LockedValue(Key key, long expiry) {
    /** Exempts every value of the key, as the cutoffs of format 2 did. */
    public static final long ANY_EXPIRY = StoredValues.NO_EXPIRY;
  }

  /** Bounds the size of a cutoff. Further locked keys lower its {@code shardTime} instead. */
  public static final int MAX_LOCKED_VALUES = 64;

  /** How far the logged time offset may be from a leader's. */
  private static final long MAX_OFFSET_LAG_MICROS = 10_000;

  /** Expires nothing. */
  public static final ExpiryCutoff INITIAL = new ExpiryCutoff(0, 0, List.of());

  /** Returns whether a value of {@code key} with the expiry time {@code expiry} has expired. */
  public boolean isExpired(Key key, long expiry) {
    return expiry != StoredValues.NO_EXPIRY && expiry <= shardTime && !isLocked(key, expiry);
  }

  /** Returns a shard time up to which all values have expired, without an exception. */
  public long computeExpiredTime() {
    long expiredTime = shardTime;
    for (LockedValue locked : lockedValues) {
      expiredTime = Math.min(expiredTime, Math.max(0, locked.expiry() - 1));
    }
    return expiredTime;
  }

  public boolean isOffsetFarBelow(long otherOffset) {
    return otherOffset > timeOffset + MAX_OFFSET_LAG_MICROS;
  }

  public ExpiryCutoff withLockedValues(List<LockedValue> values) {
    return new ExpiryCutoff(timestamp, shardTime, values, timeOffset);
  }

  private boolean isLocked(Key key, long expiry) {
    for (LockedValue locked : lockedValues) {
      if ((locked.expiry() == expiry || locked.expiry() == LockedValue.ANY_EXPIRY)
          && locked.key().equals(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code stored}, or null if it has expired. */
  public byte @Nullable [] filterExpired(Key key, byte @Nullable [] stored) {
    return isExpired(key, StoredValues.getExpiry(stored)) ? null : stored;
  }
}
