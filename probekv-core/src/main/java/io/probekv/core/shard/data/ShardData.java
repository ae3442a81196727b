package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.core.stripe.StripeIndex;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed keys of one replica: the store, overlaid with the versions in the loop's cache.
 * Values are in {@link StoredValues} form.
 *
 * <p>Callers load keys before they read or add to them. A key that was evicted in between is read
 * from the store on the loop, so a missing load costs time and never a wrong value.
 */
public final class ShardData {
  /** Bounds one checkpoint, and with it the memory of a replica whose store falls behind. */
  public static final long MAX_DIRTY_BYTES = 32 << 20;

  private static final long NO_LIMIT = Long.MAX_VALUE;
  private static final double NEAR_EVICTION_AGE = 0.75;

  /** The share of {@link #MAX_DIRTY_BYTES}, and of the cache, that bulk writes may fill. */
  private static final double MAX_BULK_SHARE = 0.5;

  /** Bounds the lookups in the store's memory for one call. Other threads do the rest. */
  private static final int MAX_STORE_LOOKUPS = 64;

  /** The objects that hold one earlier value of a snapshot, while it is read and then pinned. */
  private static final int EARLIER_VALUE_OVERHEAD_BYTES = 150;

  /**
   * Retained snapshots take larger values from the store: one commit can replace the whole cache.
   */
  private static final int MAX_COPIED_VERSION_BYTES = 256;

  private final KeyLoader loader;
  private final VersionCache cache;
  private final Store store;
  private final StripeIndex stripeIndex = new StripeIndex();
  private final ExpiryHistory expiryHistory;
  private final RetainedSnapshots retainedSnapshots;

  /** Versions before this position belong to an earlier replica of the same slots. */
  private final long firstValidPosition;

  /** The store had commits up to this timestamp, without their history, when the replica opened. */
  private long openTimestamp;

  private long maxCommitTimestamp;

  private final LongSupplier evictionLimit = this::getFirstUnwrittenPosition;

  /** The position of the newest version of each key that changed since the last checkpoint. */
  private LongArrayList dirtyPositions = new LongArrayList();

  private long firstDirtyPosition = NO_LIMIT;
  private long firstCheckpointPosition = NO_LIMIT;
  private long dirtyBytes;
  private long visitedVersionCount;
  private boolean isClosed;

  public ShardData(
      KeyLoader loader,
      Store store,
      long openTimestamp,
      ExpiryCutoff cutoff,
      RetainedSnapshots retainedSnapshots) {
    this.retainedSnapshots = retainedSnapshots;
    this.expiryHistory = new ExpiryHistory(cutoff);
    this.loader = loader;
    this.cache = loader.getCache();
    this.store = store;
    this.openTimestamp = openTimestamp;
    this.firstValidPosition = cache.markGenerationStart();
    cache.addEvictionLimit(evictionLimit);
  }

  public ExpiryHistory getExpiryHistory() {
    return expiryHistory;
  }

  public RetainedSnapshots getRetainedSnapshots() {
    return retainedSnapshots;
  }

  /** Returns the newest value, even if it has expired. */
  public byte @Nullable [] readLatest(Key key) {
    return readLatest(key, Integer.MAX_VALUE);
  }

  /** Like {@link #readLatest(Key)}, but may omit the user's bytes after {@code prefixBytes}. */
  public byte @Nullable [] readLatest(Key key, int prefixBytes) {
    return cache.getVersion(loadNewest(key)).copyValue(prefixBytes);
  }

  /** Returns the newest value's expiry time, without copying the value. */
  public long readLatestExpiry(Key key) {
    return cache.getVersion(loadNewest(key)).getExpiry();
  }

  /** Returns whether {@code key} may have an applied write after {@code timestamp}. */
  public boolean mayHaveChangedAfter(Key key, long timestamp) {
    return cache.getVersion(loadNewest(key)).getMaxTimestamp() > timestamp
        || !hasHistory(timestamp);
  }

  public boolean isCached(Key key) {
    return cache.findNewest(key) >= firstValidPosition;
  }

  /** Caches those of {@code keys} that need no disk and fit in the cache. Returns the others. */
  public List<Key> findUncachedKeys(List<Key> keys) {
    List<Key> uncachedKeys = new ArrayList<>(0);
    int lookupCount = 0;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      long position = cache.findNewest(key);
      if (position >= firstValidPosition) {
        continue;
      }
      byte[] storeKey = StoreKeys.encodeDataKey(key);
      Store.Lookup lookup = Store.Lookup.ABSENT;
      if (store.mayContain(storeKey)) {
        lookup = lookupCount++ < MAX_STORE_LOOKUPS ? store.findInMemory(storeKey) : null;
      }
      if (lookup == null || cache.isFull()) {
        uncachedKeys.add(key);
      } else {
        cache.appendVersion(key, lookup.value(), position, 0);
      }
    }
    return uncachedKeys;
  }

  /** Loads {@code keys} off the loop. {@code listener} is not called once this replica closes. */
  public void loadKeys(List<Key> keys, KeyLoader.Listener listener) {
    loader.loadKeys(this, keys, listener);
  }

  Store getStore() {
    return store;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Caches what the store has for {@code key}, unless a version is cached. */
  void cacheValue(Key key, byte @Nullable [] stored) {
    long position = cache.findNewest(key);
    if (position < firstValidPosition) {
      cache.appendVersion(key, stored, position, 0);
    }
  }

  public ExpirySweeper.Deleter createDeleter() {
    // The mark precedes every write that the store may lack.
    VersionCache.Mark mark =
        cache.createMark(Math.min(getFirstUnwrittenPosition(), cache.getEndPosition()));
    return (key, expiry, timestamp) -> deleteExpired(key, expiry, timestamp, mark);
  }

  private boolean deleteExpired(Key key, long expiry, long timestamp, VersionCache.Mark mark) {
    if (isClosed || !cache.hasAllWritesSince(mark)) {
      return false;
    }
    long position = cache.findNewest(key);
    if (position < firstValidPosition || cache.getVersion(position).getExpiry() == expiry) {
      appendCommit(key, null, position, timestamp);
    }
    return true;
  }

  /**
   * Returns the result of exactly the applied commits and cutoffs at or before {@code timestamp}.
   */
  public byte @Nullable [] readAt(Key key, long timestamp) throws SnapshotTooOldException {
    return readAt(key, timestamp, Integer.MAX_VALUE);
  }

  /** Like {@link #readAt(Key, long)}, but may omit the user's bytes after {@code prefixBytes}. */
  public byte @Nullable [] readAt(Key key, long timestamp, int prefixBytes)
      throws SnapshotTooOldException {
    Version version = cache.getVersion(loadNewest(key));
    requireHistory(timestamp);
    boolean hasVisibleAdds = false;
    long visibleDelta = 0;
    EpochSums epochDeltas = EpochSums.EMPTY;
    int stripeCount = 0;
    while (version.getMaxTimestamp() > timestamp) {
      if (!cache.isRetained(version.getPrevious())) {
        throw new SnapshotTooOldException(timestamp);
      }
      Version previous = cache.getVersion(version.getPrevious());
      if (version.isAdd() && version.getCommitTimestamp() <= timestamp) {
        hasVisibleAdds = true;
        visibleDelta += version.getDelta();
        byte[] after = version.copyValue();
        byte[] before = previous.copyValue();
        int listedCount = StoredCounters.getStripeCount(after);
        if (listedCount > StoredCounters.getStripeCount(before)) {
          stripeCount = Math.max(stripeCount, listedCount);
        }
        epochDeltas =
            epochDeltas.add(
                StoredCounters.getEpochSums(after).subtract(StoredCounters.getEpochSums(before)));
      }
      version = previous;
      visitedVersionCount++;
    }

    return hasVisibleAdds
        ? StoredCounters.addStripes(
            StoredCounters.addDelta(version.copyValue(), visibleDelta), stripeCount, epochDeltas)
        : expiryHistory.filterExpired(key, version.copyValue(prefixBytes), timestamp);
  }

  /** Returns how many versions all reads at a timestamp have skipped for being later. */
  public long getVisitedVersionCount() {
    return visitedVersionCount;
  }

  /**
   * Returns whether over {@code maxCount} cached versions of {@code keys} follow {@code timestamp}.
   */
  public boolean exceedsVersionCount(List<Key> keys, long timestamp, long maxCount) {
    long count = 0;
    for (Key key : keys) {
      long position = cache.findNewest(key);
      while (cache.isRetained(position)
          && cache.getVersion(position).getMaxTimestamp() > timestamp) {
        if (++count > maxCount) {
          return true;
        }
        position = cache.getVersion(position).getPrevious();
      }
    }
    return false;
  }

  /**
   * Replaces the value of {@code key}, or deletes it if {@code stored} is null.
   *
   * @param keepsHistory whether earlier snapshots stay readable, if {@code key} is cached
   */
  public void putValue(
      Key key, byte @Nullable [] stored, long commitTimestamp, boolean keepsHistory) {
    stripeIndex.recordValue(key, stored, commitTimestamp);
    long superseded = cache.findNewest(key);
    if (keepsHistory && superseded >= firstValidPosition) {
      superseded = retainNewest(key, superseded);
    }
    appendCommit(key, stored, superseded, commitTimestamp);
  }

  public void addDelta(Key key, long delta, long commitTimestamp) {
    long previous = retainNewest(key, loadNewest(key));
    byte[] sum = StoredCounters.addDelta(cache.getVersion(previous).copyValue(), delta);
    appendCommit(key, sum, previous, commitTimestamp).markAsAdd(delta);
  }

  /** Applies {@code addition}, which was prepared in {@code lossEpoch}, as an add. */
  public void addStripes(Write.AddEpochSums addition, int lossEpoch, long commitTimestamp) {
    Key key = addition.key();
    long previous = retainNewest(key, loadNewest(key));
    byte[] before = cache.getVersion(previous).copyValue();
    Write.AddEpochSums change =
        key.isStripe()
            ? StripeValue.decodeValue(StoredValues.decodeValue(before))
                .assignToEpoch(addition, lossEpoch)
            : addition;
    byte[] stored =
        StoredCounters.addStripes(
            StoredCounters.addDelta(before, change.delta()),
            change.stripeCount(),
            EpochSums.from(change));
    stripeIndex.recordValue(key, stored, commitTimestamp);
    appendCommit(key, stored, previous, commitTimestamp).markAsAdd(change.delta());
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  /**
   * Returns whether versions that the store lacks are about to keep the cache above its capacity.
   */
  public boolean isBlockingEviction() {
    return computeAge(getFirstUnwrittenPosition()) > NEAR_EVICTION_AGE;
  }

  /** Returns whether bulk writes must stop, so that the replica never stops applying others. */
  public boolean isStoreBehind() {
    return exceedsShare(getFirstUnwrittenPosition(), MAX_BULK_SHARE);
  }

  /**
   * Returns whether the changes since the last checkpoint are halfway to {@link #isStoreBehind},
   * which bulk writes would reach before the periodic checkpoint.
   */
  public boolean needsEarlyCheckpoint() {
    return exceedsShare(firstDirtyPosition, MAX_BULK_SHARE / 2);
  }

  /**
   * Returns whether the changes since the last checkpoint cannot wait for the periodic one. Other
   * replicas' writes and reads age them too, and a replica that applies no entry has no periodic
   * checkpoint.
   */
  public boolean needsCheckpoint() {
    return dirtyBytes > MAX_DIRTY_BYTES / 4
        || computeAge(firstDirtyPosition) > MAX_BULK_SHARE
        || (dirtyBytes > 0 && cache.isFull());
  }

  private boolean exceedsShare(long firstPosition, double share) {
    return dirtyBytes > share * MAX_DIRTY_BYTES || computeAge(firstPosition) > share;
  }

  /** Returns 0 if {@code position} is {@link #NO_LIMIT}. */
  private double computeAge(long position) {
    return cache.computeAge(Math.min(position, cache.getEndPosition()));
  }

  /**
   * Returns the changes since the last checkpoint, in slot order, which the store inserts faster.
   */
  public StoreBatch takeCheckpoint() {
    StoreBatch changes = new ChangedVersions(dirtyPositions, cache.shareSegments());
    dirtyPositions = new LongArrayList(dirtyPositions.size());
    firstCheckpointPosition = getFirstUnwrittenPosition();
    firstDirtyPosition = NO_LIMIT;
    dirtyBytes = 0;
    StoreBatch earlierValues = retainedSnapshots.takeCheckpoint();
    return writer -> {
      earlierValues.writeTo(writer);
      changes.writeTo(writer);
    };
  }

  public void onCheckpointWritten() {
    firstCheckpointPosition = NO_LIMIT;
    loader.resumeReads();
  }

  /**
   * Pins the slots from {@code firstSlot} up to {@code endSlot} at {@code timestamp}. The store
   * must already show every commit at or before it.
   */
  public PinnedSnapshot pinSnapshot(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    ExpiryCutoff cutoff = expiryHistory.getCutoffAt(timestamp);
    NavigableMap<byte[], byte[]> earlierValues = new TreeMap<>(Arrays::compareUnsigned);
    readEarlierValues(timestamp, firstSlot, endSlot)
        .forEach(
            (key, stored) ->
                earlierValues.put(
                    StoreKeys.encodeDataKey(key), stored == null ? EarlierValues.ABSENT : stored));
    return new PinnedSnapshot(store.openView(), new EarlierValues.InMemory(earlierValues), cutoff);
  }

  /** Returns whether finding the keys that changed after {@code timestamp} is expensive. */
  public boolean hasManyVersionsAfter(long timestamp) {
    return cache.hasManyVersionsAfter(timestamp);
  }

  /** Returns about the heap that {@link #readEarlierValues} needs, without copying anything. */
  public long estimateEarlierBytes(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    requireHistory(timestamp);
    long[] sizeBytes = {0};
    visitedVersionCount +=
        cache.forEachVersionAfter(
            timestamp,
            version -> {
              if (version.getSlot() < firstSlot || version.getSlot() >= endSlot) {
                return;
              }
              Version previous =
                  cache.isRetained(version.getPrevious())
                      ? cache.getVersion(version.getPrevious())
                      : null;
              if (previous == null || previous.getMaxTimestamp() <= timestamp) {
                sizeBytes[0] +=
                    EARLIER_VALUE_OVERHEAD_BYTES + (previous == null ? 0 : previous.getSizeBytes());
              }
            });
    return sizeBytes[0];
  }

  /** Returns the values at {@code timestamp} of the keys in a range of slots that changed later. */
  public Map<Key, byte @Nullable []> readEarlierValues(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    requireHistory(timestamp);
    Map<Key, byte @Nullable []> valuesByKey = new LinkedHashMap<>();
    for (Key key : listChangedKeys(timestamp, firstSlot, endSlot)) {
      valuesByKey.put(key, readAt(key, timestamp));
    }
    return valuesByKey;
  }

  public StripeIndex getStripeIndex() {
    return stripeIndex;
  }

  /** Lists at least the stripes that the keys in a range of slots had at {@code timestamp}. */
  public List<StripedKey> listStripedKeys(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    requireHistory(timestamp);
    List<StripedKey> keys = new ArrayList<>(stripeIndex.listKeys(firstSlot, endSlot));
    if (stripeIndex.hasMergeAfter(timestamp)) {
      for (Key key : listChangedKeys(timestamp, firstSlot, endSlot)) {
        int stripeCount = StoredCounters.getStripeCount(readAt(key, timestamp));
        if (stripeCount > 0) {
          keys.add(new StripedKey(key, stripeCount));
        }
      }
    }
    return keys;
  }

  private Set<Key> listChangedKeys(long timestamp, int firstSlot, int endSlot) {
    Set<Key> changedKeys = new LinkedHashSet<>();
    visitedVersionCount +=
        cache.forEachVersionAfter(
            timestamp,
            version -> {
              if (version.getSlot() >= firstSlot && version.getSlot() < endSlot) {
                changedKeys.add(version.copyKey());
              }
            });
    return changedKeys;
  }

  public void close() {
    isClosed = true;
    // A checkpoint in progress still reads the segments, and the store writes batches in order.
    store.write(
        writer -> {},
        () -> {
          cache.removeEvictionLimit(evictionLimit);
          loader.resumeReads();
        });
  }

  private long getFirstUnwrittenPosition() {
    return Math.min(firstDirtyPosition, firstCheckpointPosition);
  }

  /** Refuses the unretained snapshots that precede a commit which has been applied. */
  public void discardHistory() {
    openTimestamp = Math.max(openTimestamp, maxCommitTimestamp);
  }

  private boolean hasHistory(long timestamp) {
    return timestamp >= openTimestamp && timestamp >= cache.getMaxEvictedTimestamp();
  }

  private void requireHistory(long timestamp) throws SnapshotTooOldException {
    if (!hasHistory(timestamp)) {
      throw new SnapshotTooOldException(timestamp);
    }
  }

  private long loadNewest(Key key) {
    long position = cache.findNewest(key);
    if (position >= firstValidPosition) {
      return position;
    }
    byte[] storeKey = StoreKeys.encodeDataKey(key);
    Store.Lookup lookup =
        store.mayContain(storeKey) ? store.findInMemory(storeKey) : Store.Lookup.ABSENT;
    byte[] stored = lookup != null ? lookup.value() : loader.readBlocking(store, storeKey);
    return cache.appendVersion(key, stored, position, 0).position();
  }

  /**
   * Copies the newest version, at {@code position}, forward if it would be evicted long before its
   * successor.
   */
  private long retainNewest(Key key, long position) {
    if (cache.computeAge(position) <= NEAR_EVICTION_AGE || position >= firstDirtyPosition) {
      return position;
    }
    long maxTimestamp = cache.getVersion(position).getMaxTimestamp();
    Version copy = cache.appendVersion(key, cache.getVersion(position).copyValue(), position, 0);
    copy.setHistory(position, 0, maxTimestamp);
    return copy.position();
  }

  private Version appendCommit(
      Key key, byte @Nullable [] stored, long superseded, long commitTimestamp) {
    maxCommitTimestamp = Math.max(maxCommitTimestamp, commitTimestamp);
    boolean hasPrevious = superseded >= firstValidPosition;
    long previousTimestamp = hasPrevious ? cache.getVersion(superseded).getMaxTimestamp() : 0;
    int dirtyIndex =
        superseded >= firstDirtyPosition
            ? cache.getVersion(superseded).getDirtyIndex()
            : Integer.MAX_VALUE;
    if (!retainedSnapshots.isEmpty()) {
      boolean copiesValue =
          hasPrevious
              && (dirtyIndex < dirtyPositions.size()
                  || cache.getVersion(superseded).getSizeBytes() <= MAX_COPIED_VERSION_BYTES);
      retainedSnapshots.recordWrite(key, copiesValue ? cache.getVersion(superseded) : null);
      dirtyBytes += hasPrevious ? cache.getVersion(superseded).getSizeBytes() : 0;
    }
    Version version = cache.appendVersion(key, stored, superseded, commitTimestamp);
    version.setHistory(
        hasPrevious ? superseded : Version.NO_POSITION,
        commitTimestamp,
        Math.max(previousTimestamp, commitTimestamp));
    if (dirtyIndex < dirtyPositions.size()) {
      version.setDirtyIndex(dirtyIndex);
      dirtyPositions.set(dirtyIndex, version.position());
    } else {
      version.setDirtyIndex(dirtyPositions.size());
      dirtyPositions.add(version.position());
    }
    firstDirtyPosition = Math.min(firstDirtyPosition, version.position());
    dirtyBytes += version.getSizeBytes();
    return version;
  }
}
