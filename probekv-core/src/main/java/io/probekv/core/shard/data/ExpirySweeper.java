package io.probekv.core.shard.data;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Frees the space of one replica's expired keys. Reads already treat them as missing, so each
 * replica deletes them at its own pace and logs nothing.
 */
public final class ExpirySweeper {
  /** The earliest expiry time when no key has one. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int BYTES_PER_STEP = 128 << 10;

  private final Store store;
  private final ShardData data;
  private long earliestExpiry;
  private long earliestExpiryInPass = NEVER;
  private byte @Nullable [] cursor;
  private int remainingStepBytes;

  public ExpirySweeper(Store store, ShardData data, long earliestExpiry) {
    this.store = store;
    this.data = data;
    this.earliestExpiry = earliestExpiry;
  }

  /** Returns a lower bound on the expiry time of every key. */
  public long getEarliestExpiry() {
    return earliestExpiry;
  }

  /**
   * Accounts for keys that a checkpoint added to the store, of which the first expires at {@code
   * expiry}.
   */
  public void recordExpiry(long expiry) {
    earliestExpiry = Math.min(earliestExpiry, expiry);
    earliestExpiryInPass = Math.min(earliestExpiryInPass, expiry);
  }

  /** Examines the next keys of {@code range}, and deletes those that expired by {@code cutoff}. */
  public void sweepKeys(KeyRange range, ExpiryCutoff cutoff) {
    if (cursor == null) {
      if (earliestExpiry > cutoff.shardTime()) {
        return;
      }
      earliestExpiryInPass = NEVER;
    }
    KeyRange remaining = cursor == null ? range : new KeyRange(cursor, range.end());
    cursor = null;
    remainingStepBytes = BYTES_PER_STEP;
    if (Arrays.compareUnsigned(remaining.start(), remaining.end()) < 0) {
      try (StoreView view = store.openView()) {
        view.scan(remaining, (storeKey, stored) -> visitKey(storeKey, stored, cutoff));
      }
    }
    if (cursor == null) {
      earliestExpiry = earliestExpiryInPass;
    }
  }

  private boolean visitKey(byte[] storeKey, byte[] stored, ExpiryCutoff cutoff) {
    if (remainingStepBytes <= 0) {
      cursor = storeKey;
      return false;
    }
    remainingStepBytes -= storeKey.length + stored.length;
    long expiry = StoredValues.getExpiry(stored);
    if (expiry != StoredValues.NO_EXPIRY) {
      Key key = StoreKeys.decodeDataKey(storeKey);
      if (!cutoff.isExpired(key, expiry)) {
        recordExpiry(expiry);
      } else if (StoredValues.getExpiry(data.peekLatest(key)) == expiry) {
        data.putValue(key, null, cutoff.timestamp(), false);
      }
    }
    return true;
  }
}
