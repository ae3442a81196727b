package io.probekv.core.shard.data;

import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.stripe.EpochSums;
import org.jspecify.annotations.Nullable;

/**
 * How to undo each recent write of one loop, for snapshot reads. A key's records are chained from
 * its {@link TableEntry}, newest first.
 *
 * <p>Every record whose commit follows the <em>horizon</em> is retained, and so is its key's entry.
 * A read at or after the horizon therefore never follows a dangling reference.
 */
final class UndoLog {
  /** Receives the first write of a key after some timestamp. */
  interface ChangeVisitor {
    /** {@code sizeBytes} is about that of the key and of the value that the write replaced. */
    void visitChange(int keyHash, int slot, int sizeBytes);
  }

  /** A larger value is referred to instead of copied, and is never overwritten in place. */
  static final int MAX_IMAGE_BYTES = 256;

  private static final int COMMIT_TIMESTAMP = 0;
  private static final int PREVIOUS_MAX_TIMESTAMP = 8;
  private static final int DELTA = 16;
  private static final int PREVIOUS_REFERENCE = 24;
  private static final int KEY_HASH = 28;
  private static final int SLOT = 32;
  private static final int KEY_LENGTH = 34;

  /** The type in the low byte, below the size of the replaced value's field. */
  private static final int TYPE_AND_SIZE = 36;

  private static final int PAYLOAD = 40;

  /** An add that subtracting its delta undoes. */
  private static final int DELTA_TYPE = 0;

  /** The payload is the replaced value. */
  private static final int IMAGE_TYPE = 1;

  /** The payload is the position of the replaced entry, negated if that is resident. */
  private static final int POSITION_TYPE = 2;

  /** The replaced value was not cached. */
  private static final int UNKNOWN_TYPE = 3;

  private static final int TYPE_MASK = 3;
  private static final int ADD_FLAG = 4;

  // The fields of a segment's header.
  private static final int SEGMENT_RECORD_COUNT = SegmentRing.FIRST_OWNER_FIELD;
  private static final int SEGMENT_MAX_TIMESTAMP = SEGMENT_RECORD_COUNT + Integer.BYTES;

  private final SegmentRing ring;
  private final EntryRings entries;
  private final TableEntry replacedEntry = new TableEntry();
  private long horizon;
  private long visitedRecordCount;

  UndoLog(SegmentPool pool, EntryRings entries) {
    this.ring = new SegmentRing(pool);
    this.entries = entries;
  }

  /** Returns the timestamp below which snapshots are incomplete. */
  long getHorizon() {
    return horizon;
  }

  void raiseHorizon(long timestamp) {
    horizon = Math.max(horizon, timestamp);
  }

  long getUsedBytes() {
    return ring.getUsedBytes();
  }

  /** Returns how many records all reads have examined. */
  long getVisitedRecordCount() {
    return visitedRecordCount;
  }

  // Each of these precedes a write, and returns the reference that the written entry must keep.

  int appendDelta(TableEntry entry, long delta, long commitTimestamp) {
    return toReference(appendRecord(entry, DELTA_TYPE | ADD_FLAG, delta, commitTimestamp));
  }

  int appendImage(TableEntry entry, boolean isAdd, long delta, long commitTimestamp) {
    long position =
        appendRecord(entry, IMAGE_TYPE | (isAdd ? ADD_FLAG : 0), delta, commitTimestamp);
    System.arraycopy(
        entry.getBytes(),
        entry.getValueField(),
        ring.getSegment(position),
        ring.getOffset(position) + PAYLOAD,
        entry.getFieldBytes());
    return toReference(position);
  }

  /** The write must leave {@code entry}, which is at {@code address}, unchanged. */
  int appendPosition(TableEntry entry, int address, long commitTimestamp) {
    long position = appendRecord(entry, POSITION_TYPE, 0, commitTimestamp);
    long entryPosition = entries.getPosition(address);
    Bytes.setLong(
        ring.getSegment(position),
        ring.getOffset(position) + PAYLOAD,
        EntryRings.isResident(address) ? -entryPosition : entryPosition);
    return toReference(position);
  }

  int appendUnknown(KeyView key, long commitTimestamp) {
    return toReference(
        appendHeader(
            key.getKeyHash(), key.getSlot(), key.getKeyLength(), UNKNOWN_TYPE, commitTimestamp));
  }

  /**
   * Returns the stored value that exactly the commits up to {@code timestamp} gave the key of
   * {@code entry}. It may omit the user's bytes after {@code prefixBytes}. {@code timestamp} must
   * not precede the horizon.
   */
  byte @Nullable [] readAt(TableEntry entry, long timestamp, int prefixBytes)
      throws SnapshotTooOldException {
    // The value that the walk has reached is this field, less undoneDelta.
    byte[] valueBytes = entry.getBytes();
    int valueField = entry.getValueField();
    long undoneDelta = 0;
    VisibleAdds visibleAdds = null;
    int reference = entry.getUndoReference();
    for (long maxTimestamp = entry.getMaxTimestamp(); maxTimestamp > timestamp; ) {
      byte[] bytes = ring.getSegment(toPosition(reference));
      int offset = ring.getOffset(toPosition(reference));
      int flags = bytes[offset + TYPE_AND_SIZE];
      long delta = Bytes.getLong(bytes, offset + DELTA);
      if ((flags & ADD_FLAG) != 0 && Bytes.getLong(bytes, offset + COMMIT_TIMESTAMP) <= timestamp) {
        visibleAdds = visibleAdds == null ? new VisibleAdds() : visibleAdds;
        visibleAdds.delta += delta;
        if ((flags & TYPE_MASK) == IMAGE_TYPE) {
          visibleAdds.addStripeChange(
              ValueFields.copyStored(bytes, offset + PAYLOAD, Integer.MAX_VALUE),
              ValueFields.copyStored(valueBytes, valueField, Integer.MAX_VALUE));
        }
      }
      switch (flags & TYPE_MASK) {
        case DELTA_TYPE -> undoneDelta += delta;
        case IMAGE_TYPE -> {
          valueBytes = bytes;
          valueField = offset + PAYLOAD;
          undoneDelta = 0;
        }
        case POSITION_TYPE -> {
          TableEntry replaced = getReplacedEntry(Bytes.getLong(bytes, offset + PAYLOAD), timestamp);
          valueBytes = replaced.getBytes();
          valueField = replaced.getValueField();
          undoneDelta = 0;
        }
        default -> throw new SnapshotTooOldException(timestamp);
      }
      maxTimestamp = Bytes.getLong(bytes, offset + PREVIOUS_MAX_TIMESTAMP);
      reference = Bytes.getInt(bytes, offset + PREVIOUS_REFERENCE);
      visitedRecordCount++;
    }
    if (visibleAdds == null && undoneDelta == 0) {
      return ValueFields.copyStored(valueBytes, valueField, prefixBytes);
    }
    byte[] stored = ValueFields.copyStored(valueBytes, valueField, Integer.MAX_VALUE);
    return visibleAdds == null
        ? StoredCounters.addDelta(stored, -undoneDelta)
        : StoredCounters.addStripes(
            StoredCounters.addDelta(stored, visibleAdds.delta - undoneDelta),
            visibleAdds.stripeCount,
            visibleAdds.epochDeltas);
  }

  /** Counts up to {@code maxCount} of the records that {@link #readAt} would visit. */
  long countRecords(TableEntry entry, long timestamp, long maxCount) {
    long count = 0;
    long minTimestamp = Math.max(timestamp, horizon);
    int reference = entry.getUndoReference();
    for (long maxTimestamp = entry.getMaxTimestamp();
        maxTimestamp > minTimestamp && count < maxCount;
        count++) {
      byte[] bytes = ring.getSegment(toPosition(reference));
      int offset = ring.getOffset(toPosition(reference));
      maxTimestamp = Bytes.getLong(bytes, offset + PREVIOUS_MAX_TIMESTAMP);
      reference = Bytes.getInt(bytes, offset + PREVIOUS_REFERENCE);
    }
    return count;
  }

  /** Returns how many records {@link #forEachChangeAfter} would examine. */
  long countExaminedRecords(long timestamp) {
    long count = 0;
    for (long start = ring.getHead(); start < ring.getTail(); start = ring.getNextSegment(start)) {
      if (getSegmentMaxTimestamp(start) > timestamp) {
        count += Bytes.getInt(ring.getSegment(start), SEGMENT_RECORD_COUNT);
      }
    }
    return count;
  }

  /** Visits the keys of a range of slots that changed after {@code timestamp}. */
  void forEachChangeAfter(long timestamp, int firstSlot, int endSlot, ChangeVisitor visitor) {
    long position = ring.getHead();
    while (position < ring.getTail()) {
      if (getSegmentMaxTimestamp(position) <= timestamp) {
        position = ring.getNextSegment(position);
        continue;
      }
      byte[] bytes = ring.getSegment(position);
      int offset = ring.getOffset(position);
      int slot = Bytes.getChar(bytes, offset + SLOT);
      int typeAndSize = Bytes.getInt(bytes, offset + TYPE_AND_SIZE);
      if (slot >= firstSlot
          && slot < endSlot
          && Bytes.getLong(bytes, offset + COMMIT_TIMESTAMP) > timestamp
          && Bytes.getLong(bytes, offset + PREVIOUS_MAX_TIMESTAMP) <= timestamp) {
        visitor.visitChange(
            Bytes.getInt(bytes, offset + KEY_HASH),
            slot,
            Bytes.getChar(bytes, offset + KEY_LENGTH) + (typeAndSize >>> Byte.SIZE));
      }
      visitedRecordCount++;
      position = ring.getNextRecord(position, computeSize(typeAndSize));
    }
  }

  /** Drops the oldest segment, which must exist. */
  void evictSegment() {
    raiseHorizon(getSegmentMaxTimestamp(ring.getHead()));
    ring.advanceHead(ring.getNextSegment(ring.getHead()));
  }

  /** Returns whether {@link #evictSegment} would lose no history. */
  boolean hasObsoleteSegment() {
    return ring.getUsedBytes() > 0 && getSegmentMaxTimestamp(ring.getHead()) <= horizon;
  }

  private TableEntry getReplacedEntry(long signedPosition, long timestamp)
      throws SnapshotTooOldException {
    SegmentRing entryRing = entries.getRing(signedPosition < 0);
    if (Math.abs(signedPosition) < entryRing.getHead()) {
      throw new SnapshotTooOldException(timestamp);
    }
    return replacedEntry.moveTo(entryRing, Math.abs(signedPosition));
  }

  private long appendRecord(TableEntry entry, int flags, long delta, long commitTimestamp) {
    long position =
        appendHeader(
            entry.getKeyHash(),
            entry.getSlot(),
            entry.getKeyLength(),
            entry.getFieldBytes() << Byte.SIZE | flags,
            commitTimestamp);
    byte[] bytes = ring.getSegment(position);
    int offset = ring.getOffset(position);
    Bytes.setLong(bytes, offset + PREVIOUS_MAX_TIMESTAMP, entry.getMaxTimestamp());
    Bytes.setLong(bytes, offset + DELTA, delta);
    Bytes.setInt(bytes, offset + PREVIOUS_REFERENCE, entry.getUndoReference());
    return position;
  }

  private long appendHeader(
      int keyHash, int slot, int keyLength, int typeAndSize, long commitTimestamp) {
    long position = ring.appendRecord(computeSize(typeAndSize));
    byte[] bytes = ring.getSegment(position);
    int offset = ring.getOffset(position);
    Bytes.setLong(bytes, offset + COMMIT_TIMESTAMP, commitTimestamp);
    Bytes.setLong(bytes, offset + PREVIOUS_MAX_TIMESTAMP, 0);
    Bytes.setInt(bytes, offset + KEY_HASH, keyHash);
    Bytes.setChar(bytes, offset + SLOT, slot);
    Bytes.setChar(bytes, offset + KEY_LENGTH, keyLength);
    Bytes.setInt(bytes, offset + TYPE_AND_SIZE, typeAndSize);
    Bytes.setInt(bytes, SEGMENT_RECORD_COUNT, Bytes.getInt(bytes, SEGMENT_RECORD_COUNT) + 1);
    Bytes.setLong(
        bytes,
        SEGMENT_MAX_TIMESTAMP,
        Math.max(Bytes.getLong(bytes, SEGMENT_MAX_TIMESTAMP), commitTimestamp));
    return position;
  }

  private long getSegmentMaxTimestamp(long position) {
    return Bytes.getLong(ring.getSegment(position), SEGMENT_MAX_TIMESTAMP);
  }

  private static int computeSize(int typeAndSize) {
    return switch (typeAndSize & TYPE_MASK) {
      case IMAGE_TYPE -> PAYLOAD + Bytes.alignUp(typeAndSize >>> Byte.SIZE, Long.BYTES);
      case POSITION_TYPE -> PAYLOAD + Long.BYTES;
      default -> PAYLOAD;
    };
  }

  private static int toReference(long position) {
    return (int) (position / Long.BYTES);
  }

  private static long toPosition(int reference) {
    return Integer.toUnsignedLong(reference) * Long.BYTES;
  }

  /** The adds that a snapshot includes, but that were applied after a write that it does not. */
  private static final class VisibleAdds {
    long delta;
    int stripeCount;
    EpochSums epochDeltas = EpochSums.EMPTY;

    void addStripeChange(byte @Nullable [] before, byte @Nullable [] after) {
      int listedCount = StoredCounters.getStripeCount(after);
      if (listedCount > StoredCounters.getStripeCount(before)) {
        stripeCount = Math.max(stripeCount, listedCount);
      }
      epochDeltas =
          epochDeltas.add(
              StoredCounters.getEpochSums(after).subtract(StoredCounters.getEpochSums(before)));
    }
  }
}
