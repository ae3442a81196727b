package io.probekv.core.shard.data;

import io.probekv.protocol.Key;
import io.probekv.protocol.wire.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values have expired, from {@code timestamp} until the next cutoff. It is logged, so
 * every replica and every repeat of a snapshot read agrees.
 *
 * @param shardTime values with an expiry time at or before this shard time have expired
 * @param lockedKeys exceptions: a lock holder has read them, and must keep seeing them
 */
public record ExpiryCutoff(@Fixed long timestamp, long shardTime, List<Key> lockedKeys) {
  /** Expires nothing. */
  public static final ExpiryCutoff INITIAL = new ExpiryCutoff(0, 0, List.of());

  /** Returns whether a value of {@code key} with the expiry time {@code expiry} has expired. */
  public boolean isExpired(Key key, long expiry) {
    return expiry != StoredValues.NO_EXPIRY && expiry <= shardTime && !lockedKeys.contains(key);
  }

  /** Returns {@code stored}, or null if it has expired. */
  public byte @Nullable [] filterExpired(Key key, byte @Nullable [] stored) {
    return isExpired(key, StoredValues.getExpiry(stored)) ? null : stored;
  }
}
