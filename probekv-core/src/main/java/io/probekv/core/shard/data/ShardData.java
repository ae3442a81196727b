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
import io.probekv.protocol.stripe.StripedKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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

  /**
   * Bounds the log record that completes a retained snapshot, and so the changes tracked for it.
   */
  public static final int MAX_EARLIER_BYTES = 4 << 20;

  /** Examining this many undo records takes about a millisecond. */
  private static final int MAX_CHEAP_RECORD_COUNT = 90_000;

  /**
   * Retained snapshots take larger values from the store: one commit can replace the whole cache.
   */
  private static final int MAX_COPIED_ENTRY_BYTES = 256;

  private final KeyLoader loader;
  private final ValueTable cache;
  private final UndoLog undoLog;
  private final DirtyEntries dirty = new DirtyEntries();
  private final Store store;
  private final StripeIndex stripeIndex = new StripeIndex();
  private final ExpiryHistory expiryHistory;
  private final RetainedSnapshots retainedSnapshots;
  private final SnapshotLayers layers;
  private final List<SnapshotChanges> trackedChanges = new ArrayList<>();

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
      RetainedSnapshots retainedSnapshots,
      SnapshotLayers layers) {
    this.layers = layers;
    this.retainedSnapshots = retainedSnapshots;
    this.expiryHistory = new ExpiryHistory(cutoff);
    this.loader = loader;
    this.cache = loader.getCache();
    this.undoLog = cache.getUndoLog();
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
    cache.loadValue(key, cache.getNewValue().setStored(null));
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
      cache.loadValue(key, cache.getNewValue().setStored(StoredValues.removeStamp(stored)));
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
    return pinSnapshot(readChanges(timestamp, firstSlot, endSlot));
  }

  /** Likewise, with {@code changes} that were read in this turn. */
  public PinnedSnapshot pinSnapshot(SnapshotChanges changes) {
    NavigableMap<byte[], byte[]> earlierValues = new TreeMap<>(Arrays::compareUnsigned);
    changes
        .getValues()
        .forEach(
            (key, stored) ->
                earlierValues.put(
                    StoreKeys.encodeDataKey(key), stored == null ? EarlierValues.ABSENT : stored));
    return new PinnedSnapshot(
        store.openView(),
        new EarlierValues.InMemory(earlierValues),
        changes.getTimestamp(),
        changes.getCutoff());
  }

  /** Pins a named snapshot. The store must already show every commit at or before it. */
  public PinnedSnapshot pinLayer(Layer layer) {
    List<EarlierValues> layerValues = new ArrayList<>();
    for (int partition : layers.listPartitions(layer.timestamp())) {
      layerValues.add(new EarlierValues.Stored(new byte[0], partition));
    }
    return new PinnedSnapshot(
        store.openView(),
        new EarlierValues.Layered(layerValues),
        layer.timestamp(),
        Objects.requireNonNullElse(layer.cutoff(), expiryHistory.getLatest()));
  }

  /** Returns whether finding the keys that changed after {@code timestamp} is expensive. */
  public boolean hasManyVersionsAfter(long timestamp) {
    return undoLog.countExaminedRecords(timestamp) > MAX_CHEAP_RECORD_COUNT;
  }

  /** Returns about the heap that {@link #readChanges} needs, without copying anything. */
  public long estimateEarlierBytes(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    requireHistory(timestamp);
    long[] sizeBytes = {0};
    undoLog.forEachChangeAfter(
        timestamp,
        firstSlot,
        endSlot,
        (keyHash, slot, changeBytes) ->
            sizeBytes[0] += SnapshotChanges.VALUE_OVERHEAD_BYTES + changeBytes);
    return sizeBytes[0];
  }

  /** Returns what has changed in a range of slots after {@code timestamp}. */
  public SnapshotChanges readChanges(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    SnapshotChanges changes =
        new SnapshotChanges(
            firstSlot,
            endSlot,
            timestamp,
            expiryHistory.getCutoffAt(timestamp),
            listStripedKeys(timestamp, firstSlot, endSlot));
    for (Key key : listChangedKeys(timestamp, firstSlot, endSlot)) {
      changes.addValue(key, readAt(key, timestamp));
    }
    return changes;
  }

  /**
   * Adds the values that later writes replace to {@code changes}, up to {@link #MAX_EARLIER_BYTES}.
   * Returns false if it is already larger. Every commit at or before its timestamp must be applied.
   */
  public boolean trackChanges(SnapshotChanges changes) {
    return changes.getSizeBytes() <= MAX_EARLIER_BYTES && trackedChanges.add(changes);
  }

  /** Returns false if {@code changes} has missed a write. */
  public boolean stopTracking(SnapshotChanges changes) {
    return trackedChanges.remove(changes);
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
    undoLog.forEachChangeAfter(
        timestamp,
        firstSlot,
        endSlot,
        (keyHash, slot, changeBytes) ->
            cache.forEachEntryWithHash(
                keyHash,
                entry -> {
                  if (isValid(entry)
                      && entry.getSlot() == slot
                      && entry.getMaxTimestamp() > timestamp) {
                    changedKeys.add(entry.copyKey());
                  }
                }));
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
    return Math.min(dirty.getFirstPosition(), firstCheckpointPosition);
  }

  /** Refuses the unretained snapshots that precede a commit which has been applied. */
  public void discardHistory() {
    openTimestamp = Math.max(openTimestamp, maxCommitTimestamp);
  }

  private boolean hasHistory(long timestamp) {
    return timestamp >= openTimestamp && timestamp >= undoLog.getHorizon();
  }

  private void requireHistory(long timestamp) throws SnapshotTooOldException {
    if (!hasHistory(timestamp)) {
      throw new SnapshotTooOldException(timestamp);
    }
  }

  private boolean isValid(TableEntry entry) {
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
    return cache.loadValue(key, cache.getNewValue().setStored(readUncached(key)));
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
    if (!trackedChanges.isEmpty()) {
      trackWrite(key, entry);
    }
    if (layers.isRecording()) {
      recordChange(key, entry, commitTimestamp, lateAddition);
    }
    maxCommitTimestamp = Math.max(maxCommitTimestamp, commitTimestamp);
    if (!retainedSnapshots.isEmpty()) {
      boolean copiesValue =
          entry != null
              && (dirty.contains(entry) || entry.getSizeBytes() <= MAX_COPIED_ENTRY_BYTES);
      retainedSnapshots.recordWrite(key.toKey(), copiesValue ? entry : null);
      dirty.addBytes(entry == null ? 0 : entry.getSizeBytes());
    }
  }

  private void recordChange(
      KeyView key,
      @Nullable TableEntry entry,
      long commitTimestamp,
      KeyChanges.@Nullable Addition lateAddition) {
    long previousTimestamp = entry == null ? 0 : entry.getMaxTimestamp();
    boolean isNewKey = entry != null && entry.isMissing() && !dirty.contains(entry);
    KeyChanges changes = layers.findChanges(commitTimestamp, previousTimestamp, isNewKey);
    if (changes != null) {
      byte[] replaced =
          entry != null && dirty.contains(entry)
              ? Objects.requireNonNullElse(entry.copyStored(), KeyChanges.MISSING)
              : null;
      changes.addChange(key.toKey(), commitTimestamp, previousTimestamp, replaced, lateAddition);
      dirty.addBytes(key.getKeyLength() + (replaced == null ? 0 : replaced.length));
    }
  }

  private void trackWrite(KeyView key, @Nullable TableEntry entry) {
    for (int i = trackedChanges.size() - 1; i >= 0; i--) {
      SnapshotChanges changes = trackedChanges.get(i);
      if (changes.needsValue(key)) {
        changes.addValue(key.toKey(), entry != null ? entry.copyStored() : readUncached(key));
        if (changes.getSizeBytes() > MAX_EARLIER_BYTES) {
          trackedChanges.remove(i);
        }
      }
    }
  }

  private byte @Nullable [] readUncached(KeyView key) {
    byte[] storeKey = StoreKeys.encodeDataKey(key);
    return store.mayContain(storeKey)
        ? StoredValues.removeStamp(loader.readBlocking(store, storeKey))
        : null;
  }
}
