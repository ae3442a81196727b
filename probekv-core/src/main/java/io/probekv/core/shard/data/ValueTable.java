package io.probekv.core.shard.data;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of one loop's recent keys: at once its read cache and its write-back buffer.
 * Everything is in a few large arrays, so the collector sees no object per key.
 *
 * <p>An index finds each key's {@link TableEntry} in one of two rings. A small value is
 * <em>resident</em>, and changes in place. The <em>journal</em> has the other values, and a copy of
 * each changed resident entry for the next checkpoint. An {@link UndoLog} has the history, and an
 * {@link Evictor} bounds all three. See journal/decisions/value-table.md.
 *
 * <p>The table has one current entry, which {@link #findEntry} sets and the writing methods use.
 */
public final class ValueTable {
  /** Truncated addresses and undo references distinguish twice as much. */
  private static final long MAX_CAPACITY_BYTES = 16L << 30;

  /** The rings leave at most so many segments partly unused. */
  private static final int PARTIAL_SEGMENT_COUNT = 5;

  /**
   * The index has a cell for each cache line of the capacity, of which the rings get less than this
   * share. It grows only while unwritten changes keep the table far above its capacity, which the
   * limits on those allow only in a small one.
   */
  private static final double MAX_INDEX_LOAD = 0.92;

  /** Any counter, or 15 bytes without a TTL. */
  private static final int MAX_SMALL_FIELD_BYTES = ValueFields.STORED_HEADER_BYTES + 16;

  private static final int MAX_SMALL_ENTRY_BYTES = 4 * TableEntry.LINE_BYTES;

  // A value that was overwritten or read is likely to be used again. Keeping a small one saves as
  // much as keeping a large one, for less space.
  private static final int SMALL_REUSE_CREDIT = 4;
  private static final int LARGE_REUSE_CREDIT = 1;

  /** A journal position, and the number of replicas that had opened when it was taken. */
  record Mark(long position, int generation) {}

  private final SegmentPool pool;
  private final EntryRings rings;
  private final SegmentRing journal;
  private final HashIndex index;
  private final UndoLog undoLog;
  private final Evictor evictor;
  private final KeyPrefetcher prefetcher;
  private final TableEntry entry = new TableEntry();
  private final TableEntry copy = new TableEntry();
  private final NewValue newValue = new NewValue();

  /** The index cell of the current entry, or -1 if the last lookup failed. */
  private int cell;

  private int generation;

  public ValueTable(long requestedBytes) {
    long capacityBytes = Math.min(requestedBytes, MAX_CAPACITY_BYTES);
    index = new HashIndex((int) (capacityBytes / TableEntry.LINE_BYTES), MAX_INDEX_LOAD);
    pool = new SegmentPool(capacityBytes - index.getAllocatedBytes());
    rings = new EntryRings(pool);
    journal = rings.journal;
    undoLog = new UndoLog(pool, rings);
    long unusedBytes =
        index.getAllocatedBytes() + (long) PARTIAL_SEGMENT_COUNT * pool.getSegmentBytes();
    evictor =
        new Evictor(
            rings, index, undoLog, capacityBytes - Math.min(unusedBytes, capacityBytes / 3));
    prefetcher = new KeyPrefetcher(index, rings);
  }

  /** Returns the size of the arrays, which exceeds the capacity only if eviction is blocked. */
  public long getAllocatedBytes() {
    return pool.getAllocatedBytes() + index.getAllocatedBytes();
  }

  UndoLog getUndoLog() {
    return undoLog;
  }

  KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  NewValue getNewValue() {
    return newValue;
  }

  /** Keeps the journal from the position that {@code limit} supplies. */
  void addEvictionLimit(LongSupplier limit) {
    evictor.addEvictionLimit(limit);
  }

  void removeEvictionLimit(LongSupplier limit) {
    evictor.removeEvictionLimit(limit);
  }

  /** Returns whether changes that the store lacks keep the table above its capacity. */
  boolean isFull() {
    return evictor.isOverLimit();
  }

  /** Returns a journal position that is not above that of any future write. */
  long getEndPosition() {
    return journal.getTail();
  }

  /** Returns a journal position above that of every existing entry, and of no future one. */
  long markGenerationStart() {
    generation++;
    if (index.size() > 0) {
      // A loaded entry has the tail as its position, so an empty entry advances that.
      long position = journal.appendRecord(TableEntry.LINE_BYTES);
      copy.moveTo(journal, position).initialize(Key.of(""), position);
      copy.setCredit(TableEntry.UNINDEXED);
      newValue.setStored(null).moveTo(copy);
    }
    return journal.getTail();
  }

  Mark createMark(long position) {
    return new Mark(position, generation);
  }

  /**
   * Returns whether every write at or after {@code mark} is still cached. What a concurrent read of
   * the store returned for a key is then current, unless the key is cached.
   */
  boolean hasAllWritesSince(Mark mark) {
    return mark.generation() == generation
        && evictor.getLastDroppedWritePosition() < mark.position();
  }

  /** Returns the share of the journal's largest size that was appended after {@code position}. */
  double computeAge(long position) {
    return (double) (journal.getTail() - position) / evictor.getMaxJournalBytes();
  }

  /** Likewise, of the size that the journal can have without evicting resident entries. */
  double computeAgeBesideResidents(long position) {
    return (double) (journal.getTail() - position)
        / Math.max(
            evictor.getMaxJournalBytes() / 8,
            evictor.getMaxJournalBytes() - rings.resident.getUsedBytes());
  }

  /** Makes the entry of {@code key} current. It is valid until the next call of this table. */
  @Nullable TableEntry findEntry(KeyView key) {
    int hash = key.getKeyHash();
    for (cell = index.findFirst(hash); cell >= 0; cell = index.findNext(hash, cell)) {
      if (rings.moveEntry(entry, index.getId(cell)).hasKeyBytes(key)) {
        return entry;
      }
    }
    return null;
  }

  void forEachEntryWithHash(int hash, Consumer<TableEntry> visitor) {
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      visitor.accept(rings.moveEntry(copy, index.getId(i)));
    }
  }

  /** Records that the value of the current entry was read. */
  void recordRead() {
    if (EntryRings.isResident(index.getId(cell))) {
      int credit = getReuseCredit(entry.getFieldBytes());
      if (entry.getCredit() < credit) {
        entry.setCredit(credit);
      }
    }
  }

  /** Caches what the store has for {@code key}, which has no valid entry, and returns its entry. */
  TableEntry loadValue(KeyView key, byte @Nullable [] stamped) {
    NewValue value = newValue.setStored(StoredValues.removeStamp(stamped));
    evictor.makeRoom();
    if (findEntry(key) != null) {
      retireEntry();
    }
    int credit = value.isMissing() ? 0 : getReuseCredit(value.getFieldBytes());
    appendEntry(key, value);
    entry.setCredit(credit);
    entry.setHistory(-StoredValues.getStamp(stamped), 0);
    return entry;
  }

  /** Adds to the current entry, which must allow {@link ValueFields#addDelta}. */
  void addInPlace(long delta, long commitTimestamp, DirtyEntries dirty) {
    int undoReference = undoLog.appendDelta(entry, delta, commitTimestamp);
    if (!EntryRings.isResident(index.getId(cell)) && !dirty.contains(entry)) {
      // A checkpoint may be reading the journal's entry.
      int sizeBytes = entry.getSizeBytes();
      boolean isResident = isSmall(entry.getFieldBytes(), sizeBytes);
      SegmentRing ring = rings.getRing(isResident);
      long position = ring.appendRecord(sizeBytes);
      entry.copyTo(ring, position, sizeBytes, entry.getCredit());
      retireEntry();
      entry.moveTo(ring, position).clearWritten();
      index.setId(cell, EntryRings.toAddress(isResident, position));
    }
    ValueFields.addDelta(entry.getBytes(), entry.getValueField(), delta);
    entry.setCredit(getReuseCredit(entry.getFieldBytes()));
    finishWrite(Math.max(entry.getMaxTimestamp(), commitTimestamp), undoReference, dirty);
  }

  /**
   * Appends the undo record of a put to the current entry.
   *
   * @param keepsHistory whether to copy a large value that would be evicted long before the record
   */
  int appendPutUndo(long commitTimestamp, boolean keepsHistory) {
    int address = index.getId(cell);
    return entry.getFieldBytes() <= UndoLog.MAX_IMAGE_BYTES
            || (keepsHistory && evictor.isNearEviction(address))
        ? undoLog.appendImage(entry, false, 0, commitTimestamp)
        : undoLog.appendPosition(entry, address, commitTimestamp);
  }

  /**
   * Writes {@code key}, which was the last one passed to {@link #findEntry}.
   *
   * @param hasValidEntry false if that found nothing, or an entry of an earlier replica
   */
  void putValue(
      KeyView key,
      boolean hasValidEntry,
      NewValue value,
      long commitTimestamp,
      int undoReference,
      DirtyEntries dirty) {
    long maxTimestamp = Math.max(hasValidEntry ? entry.getMaxTimestamp() : 0, commitTimestamp);
    int fieldBytes = value.getFieldBytes();
    boolean isReused = hasValidEntry && !entry.isMissing() && !value.isMissing();
    boolean isDirty = hasValidEntry && dirty.contains(entry);
    if (hasValidEntry
        && (isDirty || EntryRings.isResident(index.getId(cell)))
        && entry.getFieldBytes() <= UndoLog.MAX_IMAGE_BYTES
        && entry.getSizeBytes() == TableEntry.computeSize(key.getKeyLength(), fieldBytes)) {
      value.moveTo(entry);
    } else {
      if (isDirty) {
        copy.moveTo(journal, entry.getJournalPosition()).clearWritten();
      }
      if (cell >= 0) {
        retireEntry();
      }
      appendEntry(key, value);
    }
    entry.setCredit(isReused ? getReuseCredit(fieldBytes) : 0);
    finishWrite(maxTimestamp, undoReference, dirty);
  }

  /** Removes the entries of {@code dirty}, and returns them as a batch. */
  StoreBatch takeBatch(DirtyEntries dirty) {
    return dirty.takeBatch(journal);
  }

  /** Makes the journal have the current entry, as one of {@code dirty}. */
  private void finishWrite(long maxTimestamp, int undoReference, DirtyEntries dirty) {
    entry.setHistory(maxTimestamp, undoReference);
    int address = index.getId(cell);
    int sizeBytes = entry.getSizeBytes();
    boolean isResident = EntryRings.isResident(address);
    if (!dirty.contains(entry)) {
      long position = isResident ? journal.appendRecord(sizeBytes) : rings.getPosition(address);
      entry.markWritten(position);
      dirty.addEntry(position, sizeBytes);
    }
    if (isResident) {
      entry.copyTo(journal, entry.getJournalPosition(), sizeBytes, TableEntry.UNINDEXED);
    }
    evictor.makeRoom();
  }

  /** Makes a new entry current. It takes the cell of the previous current entry, if any. */
  private void appendEntry(KeyView key, NewValue value) {
    int sizeBytes = TableEntry.computeSize(key.getKeyLength(), value.getFieldBytes());
    boolean isResident = !value.isMissing() && isSmall(value.getFieldBytes(), sizeBytes);
    SegmentRing ring = rings.getRing(isResident);
    long position = ring.appendRecord(sizeBytes);
    entry.moveTo(ring, position).initialize(key, isResident ? journal.getTail() : position);
    value.moveTo(entry);
    int address = EntryRings.toAddress(isResident, position);
    if (cell < 0) {
      cell = index.addEntry(key.getKeyHash(), address);
    } else {
      index.setId(cell, address);
    }
  }

  private void retireEntry() {
    entry.setCredit(TableEntry.UNINDEXED);
    if (EntryRings.isResident(index.getId(cell))) {
      rings.residentGarbageBytes += entry.getSizeBytes();
    }
  }

  private static boolean isSmall(int fieldBytes, int entryBytes) {
    return fieldBytes <= MAX_SMALL_FIELD_BYTES && entryBytes <= MAX_SMALL_ENTRY_BYTES;
  }

  private static int getReuseCredit(int fieldBytes) {
    return fieldBytes <= UndoLog.MAX_IMAGE_BYTES ? SMALL_REUSE_CREDIT : LARGE_REUSE_CREDIT;
  }
}
