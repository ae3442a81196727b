package io.probekv.core.expiry;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frees the space of the expired keys in one replica's main partition. Reads already treat them as
 * missing, so each replica deletes them at its own pace and logs nothing.
 *
 * <p>It scans off the loop, within a budget of bytes that grows with time, with the expiring values
 * that are written and with those that it deletes. See journal/decisions/blocking-reads.md.
 */
public final class ExpirySweeper {
  /** Deletes the keys that a read of the store has found after this object's creation. */
  public interface Deleter {
    /**
     * Deletes {@code key}, which had {@code expiry} in the store, unless it has been rewritten.
     * Returns false if that can no longer be known.
     */
    boolean deleteExpired(Key key, long expiry, long timestamp);
  }

  /** The earliest expiry time when no key has one. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int IDLE_BYTES_PER_MS = 1 << 10;

  /** Bytes scanned per expiring byte. Expired values then take about a quarter of the store. */
  private static final int SCAN_FACTOR = 4;

  /** Charges a slow step, such as one over many tombstones, as if it had returned this much. */
  private static final int COST_BYTES_PER_MS = 16 << 10;

  private static final int MIN_STEP_BYTES = 128 << 10;
  private static final int MAX_STEP_BYTES = 4 << 20;
  private static final int MAX_BUDGET_BYTES = 4 * MAX_STEP_BYTES;

  /** These bound the loop's work and the cache's growth for one step. */
  private static final int MAX_STEP_DELETES = 2048;

  private static final int MAX_STEP_DELETED_KEY_BYTES = 256 << 10;

  /** What one scan of the store found. */
  private static final class Step {
    final List<Key> expiredKeys = new ArrayList<>();
    final LongArrayList expiries = new LongArrayList();
    long earliestKeptExpiry = NEVER;
    long scannedBytes;
    long expiredBytes;
    long expiredKeyBytes;
    byte @Nullable [] nextCursor;
  }

  private final Store store;
  private final Supplier<Deleter> createDeleter;
  private final Supplier<KeyRange> getRange;
  private final LongSupplier readMonotonicMicros;
  private long earliestExpiry;
  private long earliestExpiryInPass = NEVER;
  private byte @Nullable [] cursor;
  private long budgetBytes = MIN_STEP_BYTES;
  private long refilledAtMs;
  private boolean isScanning;

  /** {@code getRange} returns the replica's keys, which a split may reduce during a step. */
  public ExpirySweeper(
      Store store,
      Supplier<Deleter> createDeleter,
      Supplier<KeyRange> getRange,
      LongSupplier readMonotonicMicros,
      long earliestExpiry) {
    this.store = store;
    this.createDeleter = createDeleter;
    this.getRange = getRange;
    this.readMonotonicMicros = readMonotonicMicros;
    this.earliestExpiry = earliestExpiry;
    refilledAtMs = readTimeMs();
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

  public void recordExpiringWrite(long sizeBytes) {
    addBudget(SCAN_FACTOR * sizeBytes);
  }

  /**
   * Starts to delete the next keys that expired by {@code cutoff}, if the budget allows. {@code
   * onSwept} runs if that leaves no key with an expiry time.
   */
  public void sweepKeys(ExpiryCutoff cutoff, Runnable onSwept) {
    if (isScanning
        || cutoff.shardTime() == 0
        || (cursor == null && earliestExpiry > cutoff.shardTime())) {
      return;
    }
    long startMs = readTimeMs();
    addBudget((startMs - refilledAtMs) * IDLE_BYTES_PER_MS);
    refilledAtMs = startMs;
    if (budgetBytes < MIN_STEP_BYTES) {
      return;
    }
    if (cursor == null) {
      earliestExpiryInPass = NEVER;
    }
    KeyRange range = cursor == null ? getRange.get() : new KeyRange(cursor, getRange.get().end());
    long maxBytes = Math.min(budgetBytes, MAX_STEP_BYTES);
    Deleter deleter = createDeleter.get();
    isScanning = true;
    store.read(
        () -> scanRange(range, cutoff, maxBytes),
        step -> {
          isScanning = false;
          long costBytes =
              Math.max(step.scannedBytes, (readTimeMs() - startMs) * COST_BYTES_PER_MS);
          addBudget(SCAN_FACTOR * step.expiredBytes - Math.max(costBytes, MIN_STEP_BYTES));
          if (deleteKeys(step, cutoff, deleter) && earliestExpiry == NEVER) {
            onSwept.run();
          }
        });
  }

  /** Runs off the loop. */
  private Step scanRange(KeyRange range, ExpiryCutoff cutoff, long maxBytes) {
    Step step = new Step();
    if (range.isEmpty()) {
      return step;
    }
    try (StoreView view = store.openView()) {
      view.scan(
          range,
          (storeKey, stored) -> {
            if (step.scannedBytes >= maxBytes
                || step.expiredKeys.size() == MAX_STEP_DELETES
                || step.expiredKeyBytes >= MAX_STEP_DELETED_KEY_BYTES) {
              step.nextCursor = storeKey;
              return false;
            }
            examineValue(step, storeKey, stored, cutoff);
            return true;
          });
    }
    return step;
  }

  private static void examineValue(Step step, byte[] storeKey, byte[] stored, ExpiryCutoff cutoff) {
    step.scannedBytes += storeKey.length + stored.length;
    long expiry = StoredValues.getExpiry(stored);
    if (expiry == StoredValues.NO_EXPIRY) {
      return;
    }
    Key key = StoreKeys.decodeDataKey(storeKey);
    if (cutoff.isExpired(key, expiry)) {
      step.expiredKeys.add(key);
      step.expiries.add(expiry);
      step.expiredKeyBytes += storeKey.length;
      step.expiredBytes += storeKey.length + stored.length;
    } else {
      step.earliestKeptExpiry = Math.min(step.earliestKeptExpiry, expiry);
    }
  }

  /** Returns false if {@code step} must be repeated, because a key may have changed unnoticed. */
  private boolean deleteKeys(Step step, ExpiryCutoff cutoff, Deleter deleter) {
    byte[] end = getRange.get().end();
    for (int i = 0; i < step.expiredKeys.size(); i++) {
      Key key = step.expiredKeys.get(i);
      if (Arrays.compareUnsigned(StoreKeys.encodeDataKey(key), end) < 0
          && !deleter.deleteExpired(key, step.expiries.getLong(i), cutoff.timestamp())) {
        return false;
      }
    }
    recordExpiry(step.earliestKeptExpiry);
    cursor = step.nextCursor;
    if (cursor == null) {
      earliestExpiry = earliestExpiryInPass;
    }
    return true;
  }

  private void addBudget(long bytes) {
    budgetBytes = Math.min(MAX_BUDGET_BYTES, budgetBytes + bytes);
  }

  private long readTimeMs() {
    return readMonotonicMicros.getAsLong() / 1000;
  }
}
