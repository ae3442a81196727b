package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.snapshot.KeyChanges;
import io.probekv.core.snapshot.Layer;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.core.stripe.StripeIndex;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed keys of one replica: the store, overlaid with the loop's {@link ValueTable}. Values
 * are in {@link StoredValues} form.
 *
 * <p>Callers load keys before they read or add to them. A key that was evicted in between is read
 * from the store on the loop, so a missing load costs time and never a wrong value.
 */
public final class ShardData {
  /** Bounds one checkpoint, and with it the memory of a replica whose store falls behind. */
  public static final long MAX_DIRTY_BYTES = 32 << 20;

  private static final long NO_LIMIT = DirtyEntries.NO_POSITION;
  private static final double NEAR_EVICTION_AGE = 0.75;

  /** The share of {@link #MAX_DIRTY_BYTES}, and of the cache, that bulk writes may fill. */
  private static final double MAX_BULK_SHARE = 0.5;

  private final KeyLoader loader;
  private final ValueTable cache;
  private final UndoLog undoLog;
  private final DirtyEntries dirty = new DirtyEntries();
  private final Store store;
  private final StripeIndex stripeIndex = new StripeIndex();
  private final ExpiryHistory expiryHistory;
  private final ReplacedValues replacedValues;
  private final SnapshotLayers layers;
  private final RecentChanges recentChanges;

  /** Entries before this journal position belong to an earlier replica of the same slots. */
  private final long firstValidPosition;

  /** The store had commits up to this timestamp, without their history, when the replica opened. */
  private long openTimestamp;

  private long maxCommitTimestamp;

  private final LongSupplier evictionLimit = this::getFirstUnwrittenPosition;

  private long firstCheckpointPosition = NO_LIMIT;
  private boolean isClosed;

  public ShardData(
      KeyLoader loader,
      Store store,
      long openTimestamp,
      ExpiryCutoff cutoff,
      ReplacedValues replacedValues) {
    this.layers = replacedValues.getLayers();
    this.replacedValues = replacedValues;
    this.expiryHistory = new ExpiryHistory(cutoff);
    this.loader = loader;
    this.cache = loader.getCache();
    this.undoLog = cache.getUndoLog();
    this.store = store;
    this.openTimestamp = openTimestamp;
    this.firstValidPosition = cache.markGenerationStart();
    recentChanges = new RecentChanges(this, cache);
    cache.addEvictionLimit(evictionLimit);
  }

  public ExpiryHistory getExpiryHistory() {
    return expiryHistory;
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public ReplacedValues getReplacedValues() {
    return replacedValues;
  }

  public RetainedSnapshots getRetainedSnapshots() {
    return replacedValues.getRetainedSnapshots();
  }

  public SnapshotLayers getLayers() {
    return layers;
  }

  /** Returns the newest value, even if it has expired. */
  public byte @Nullable [] readLatest(KeyView key) {
    return readLatest(key, Integer.MAX_VALUE);
  }

  /** Like {@link #readLatest(KeyView)}, but may omit the user's bytes after {@code prefixBytes}. */
  public byte @Nullable [] readLatest(KeyView key, int prefixBytes) {
    TableEntry entry = readEntry(key);
    return ValueFields.copyStored(entry.getBytes(), entry.getValueField(), prefixBytes);
  }

  /** Like {@link #readLatest(KeyView)}, without a copy. */
  public ValueView viewLatest(KeyView key) {
    return readEntry(key);
  }

  /** Like {@link #viewLatest}, but returns null if {@code key} is not cached. */
  public @Nullable ValueView findLatest(KeyView key) {
    TableEntry entry = findEntry(key);
    if (entry != null) {
      cache.recordRead();
    }
    return entry;
  }

  /** Returns the newest value's expiry time, without copying the value. */
  public long readLatestExpiry(KeyView key) {
    return loadEntry(key).getExpiry();
  }

  /** Returns whether {@code key} may have an applied write after {@code timestamp}. */
  public boolean mayHaveChangedAfter(KeyView key, long timestamp) {
    return loadEntry(key).getMaxTimestamp() > timestamp || !hasHistory(timestamp);
  }

  public boolean isCached(KeyView key) {
    return findEntry(key) != null;
  }

  /** Caches {@code key} if the store is known to lack it, and returns whether it is cached. */
  public boolean tryCache(KeyView key) {
    if (isCached(key)) {
      return true;
    }
    if (store.mayContain(StoreKeys.encodeDataKey(key)) || cache.isFull()) {
      return false;
    }
    cache.loadValue(key, null);
    return true;
  }

  /**
   * Caches those of {@code keys} that the store is known to lack, and that fit in the cache.
   * Returns the others.
   */
  public List<Key> findUncachedKeys(List<Key> keys) {
    List<Key> uncachedKeys = new ArrayList<>(0);
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      if (!tryCache(key)) {
        uncachedKeys.add(key);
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

  /** Caches what the store has for {@code key}, unless it is cached. */
  void cacheValue(Key key, byte @Nullable [] stored) {
    if (!isCached(key)) {
      cache.loadValue(key, stored);
    }
  }

  public ExpirySweeper.Deleter createDeleter() {
    // The mark precedes every write that the store may lack.
    ValueTable.Mark mark =
        cache.createMark(Math.min(getFirstUnwrittenPosition(), cache.getEndPosition()));
    return (key, expiry, timestamp) -> deleteExpired(key, expiry, timestamp, mark);
  }

  private boolean deleteExpired(Key key, long expiry, long timestamp, ValueTable.Mark mark) {
    if (isClosed || !cache.hasAllWritesSince(mark)) {
      return false;
    }
    TableEntry entry = findEntry(key);
    if (entry == null || entry.getExpiry() == expiry) {
      replaceValue(key, cache.getNewValue().setStored(null), timestamp, false);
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
    TableEntry entry = readEntry(key);
    requireHistory(timestamp);
    return expiryHistory.filterExpired(
        key, undoLog.readAt(entry, timestamp, prefixBytes), timestamp);
  }

  /** Returns how many writes all reads at a timestamp on this loop have skipped for being later. */
  public long getVisitedVersionCount() {
    return undoLog.getVisitedRecordCount();
  }

  /**
   * Returns whether over {@code maxCount} cached versions of {@code keys} follow {@code timestamp}.
   */
  public boolean exceedsVersionCount(List<Key> keys, long timestamp, long maxCount) {
    long count = 0;
    for (int i = 0; i < keys.size() && count <= maxCount; i++) {
      TableEntry entry = findEntry(keys.get(i));
      count += entry == null ? 0 : undoLog.countRecords(entry, timestamp, maxCount + 1 - count);
    }
    return count > maxCount;
  }

  /**
   * Replaces the value of {@code key}, or deletes it if {@code stored} is null.
   *
   * @param keepsHistory whether earlier snapshots stay readable, if {@code key} is cached
   */
  public void putValue(
      KeyView key, byte @Nullable [] stored, long commitTimestamp, boolean keepsHistory) {
    stripeIndex.recordValue(key, StoredCounters.getStripeCount(stored), commitTimestamp);
    replaceValue(key, cache.getNewValue().setStored(stored), commitTimestamp, keepsHistory);
  }

  /** Like {@link #putValue}, for the put at {@code cursor}. */
  public void applyPut(
      WriteCursor cursor, long expiry, long commitTimestamp, boolean keepsHistory) {
    int stripeCount =
        cursor.getValueKind().isStriped()
            ? StripedCounter.decodeValue(cursor.copyValue()).stripeCount()
            : 0;
    stripeIndex.recordValue(cursor, stripeCount, commitTimestamp);
    NewValue value =
        cache
            .getNewValue()
            .set(
                cursor.getKeyBuffer(),
                cursor.getValueOffset(),
                cursor.getValueLength(),
                expiry,
                cursor.getValueKind());
    replaceValue(cursor, value, commitTimestamp, keepsHistory);
  }

  public void addDelta(KeyView key, long delta, long commitTimestamp) {
    TableEntry entry = loadEntry(key);
    recordWrite(
        key,
        entry,
        commitTimestamp,
        layers.isLate(commitTimestamp) ? stored -> StoredCounters.addDelta(stored, delta) : null);
    if (ValueFields.canAddInPlace(entry.getBytes(), entry.getValueField())) {
      cache.addInPlace(delta, commitTimestamp, dirty);
    } else {
      byte[] sum = StoredCounters.addDelta(entry.copyStored(), delta);
      replaceAsAdd(key, entry, sum, delta, commitTimestamp);
    }
  }

  /** Applies {@code addition}, which was prepared in {@code lossEpoch}, as an add. */
  public void addStripes(Write.AddEpochSums addition, int lossEpoch, long commitTimestamp) {
    Key key = addition.key();
    TableEntry entry = loadEntry(key);
    byte[] before = entry.copyStored();
    Write.AddEpochSums change =
        key.isStripe()
            ? StripeValue.decodeValue(StoredValues.decodeValue(before))
                .assignToEpoch(addition, lossEpoch)
            : addition;
    KeyChanges.Addition applyChange =
        value ->
            StoredCounters.addStripes(
                StoredCounters.addDelta(value, change.delta()),
                change.stripeCount(),
                EpochSums.from(change));
    byte[] stored = applyChange.apply(before);
    recordWrite(key, entry, commitTimestamp, layers.isLate(commitTimestamp) ? applyChange : null);
    stripeIndex.recordValue(key, StoredCounters.getStripeCount(stored), commitTimestamp);
    replaceAsAdd(key, entry, stored, change.delta(), commitTimestamp);
  }

  public long getDirtyBytes() {
    return dirty.getSizeBytes();
  }

  /**
   * Returns whether changes that the store lacks are about to keep the cache above its capacity.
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
    return exceedsShare(dirty.getFirstPosition(), MAX_BULK_SHARE / 2);
  }

  /**
   * Returns whether the changes since the last checkpoint cannot wait for the periodic one. Other
   * replicas' writes and reads age them too, and a replica that applies no entry has no periodic
   * checkpoint.
   */
  public boolean needsCheckpoint() {
    long dirtyBytes = dirty.getSizeBytes();
    return dirtyBytes > MAX_DIRTY_BYTES / 4
        || (dirtyBytes > 0
            && cache.computeAgeBesideResidents(dirty.getFirstPosition()) > MAX_BULK_SHARE)
        || (dirtyBytes > 0 && cache.isFull());
  }

  private boolean exceedsShare(long firstPosition, double share) {
    return dirty.getSizeBytes() > share * MAX_DIRTY_BYTES || computeAge(firstPosition) > share;
  }

  /** Returns 0 if {@code position} is {@link #NO_LIMIT}. */
  private double computeAge(long position) {
    return cache.computeAge(Math.min(position, cache.getEndPosition()));
  }

  /**
   * Returns the changes since the last checkpoint. Its cost on the loop does not grow with them.
   */
  public StoreBatch takeCheckpoint() {
    firstCheckpointPosition = getFirstUnwrittenPosition();
    StoreBatch changes = cache.takeBatch(dirty);
    StoreBatch earlierValues = getRetainedSnapshots().takeCheckpoint();
    return writer -> {
      earlierValues.writeTo(writer);
      changes.writeTo(writer);
    };
  }

  public void onCheckpointWritten() {
    firstCheckpointPosition = NO_LIMIT;
    getRetainedSnapshots().dropLostSnapshots();
    loader.resumeReads();
  }

  /** See {@link ReplacedValues#pinLayer}. */
  public @Nullable PinnedSnapshot pinLayer(Layer layer) {
    return replacedValues.pinLayer(layer, expiryHistory.getLatest());
  }

  public StripeIndex getStripeIndex() {
    return stripeIndex;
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
    return Math.min(dirty.getFirstPosition(), firstCheckpointPosition);
  }

  /** Refuses the unretained snapshots that precede a commit which has been applied. */
  public void discardHistory() {
    openTimestamp = Math.max(openTimestamp, maxCommitTimestamp);
  }

  private boolean hasHistory(long timestamp) {
    return timestamp >= openTimestamp && timestamp >= undoLog.getHorizon();
  }

  void requireHistory(long timestamp) throws SnapshotTooOldException {
    if (!hasHistory(timestamp)) {
      throw new SnapshotTooOldException(timestamp);
    }
  }

  boolean isValid(TableEntry entry) {
    return entry.getJournalPosition() >= firstValidPosition;
  }

  private @Nullable TableEntry findEntry(KeyView key) {
    TableEntry entry = cache.findEntry(key);
    return entry != null && isValid(entry) ? entry : null;
  }

  private TableEntry loadEntry(KeyView key) {
    TableEntry entry = findEntry(key);
    if (entry != null) {
      return entry;
    }
    return cache.loadValue(key, readUncached(key));
  }

  private TableEntry readEntry(KeyView key) {
    TableEntry entry = loadEntry(key);
    cache.recordRead();
    return entry;
  }

  private void replaceValue(
      KeyView key, NewValue value, long commitTimestamp, boolean keepsHistory) {
    TableEntry entry = findEntry(key);
    recordWrite(key, entry, commitTimestamp, null);
    int undoReference =
        entry == null
            ? undoLog.appendUnknown(key, commitTimestamp)
            : cache.appendPutUndo(commitTimestamp, keepsHistory);
    cache.putValue(key, entry != null, value, commitTimestamp, undoReference, dirty);
  }

  /** Replaces the table's current {@code entry} with the result of an add. */
  private void replaceAsAdd(
      KeyView key, TableEntry entry, byte[] sum, long delta, long commitTimestamp) {
    int undoReference = undoLog.appendImage(entry, true, delta, commitTimestamp);
    cache.putValue(
        key, true, cache.getNewValue().setStored(sum), commitTimestamp, undoReference, dirty);
  }

  /**
   * Precedes a write of {@code key}, whose {@code entry} is null if it is not cached.
   *
   * @param lateAddition present for an add that {@link SnapshotLayers#isLate}
   */
  private void recordWrite(
      KeyView key,
      @Nullable TableEntry entry,
      long commitTimestamp,
      KeyChanges.@Nullable Addition lateAddition) {
    recentChanges.trackWrite(key, entry);
    maxCommitTimestamp = Math.max(maxCommitTimestamp, commitTimestamp);
    replacedValues.recordWrite(key, entry, dirty, commitTimestamp, lateAddition);
  }

  /** Returns the value with its stamp. */
  byte @Nullable [] readUncached(KeyView key) {
    byte[] storeKey = StoreKeys.encodeDataKey(key);
    return store.mayContain(storeKey) ? loader.readBlocking(store, storeKey) : null;
  }
}
