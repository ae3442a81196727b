package io.probekv.core.shard.data;

import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.ValueKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A movable view of one key and its newest value in a {@link ValueTable}. An entry fills whole
 * cache lines, and a counter with a key of up to 28 bytes fills one.
 */
final class TableEntry implements ValueView {
  static final int LINE_BYTES = 64;

  /** The credit of a copy that the index does not refer to. */
  static final int UNINDEXED = -1;

  private static final int MAX_TIMESTAMP = 0;

  /** The line number of the journal position, above the 16 bits of the slot. */
  private static final int POSITION_AND_SLOT = 8;

  private static final int UNDO_REFERENCE = 16;
  private static final int KEY_HASH = 20;

  /** Includes {@link #WRITTEN_FLAG}. */
  private static final int KEY_LENGTH = 24;

  /** The only field that changes while a checkpoint reads the entry. */
  private static final int CREDIT = 26;

  private static final int KEY = 27;
  private static final int WRITTEN_FLAG = 1 << 15;
  private static final int SLOT_MASK = Key.SLOT_COUNT - 1;
  private static final int POSITION_SHIFT = Character.SIZE - 6;

  private byte[] bytes = {};
  private int offset;

  static int computeSize(int keyLength, int fieldBytes) {
    return Bytes.alignUp(KEY + keyLength + fieldBytes, LINE_BYTES);
  }

  TableEntry moveTo(SegmentRing ring, long position) {
    bytes = ring.getSegment(position);
    offset = ring.getOffset(position);
    return this;
  }

  /** Writes the key, with no history. The caller writes the value and the credit. */
  void initialize(KeyView key, long journalPosition) {
    int keyLength = key.getKeyLength();
    if (keyLength >= WRITTEN_FLAG) {
      throw new IllegalArgumentException("key length " + keyLength + " is not below 32768");
    }
    setHistory(0, 0);
    Bytes.setLong(
        bytes, offset + POSITION_AND_SLOT, journalPosition << POSITION_SHIFT | key.getSlot());
    Bytes.setInt(bytes, offset + KEY_HASH, key.getKeyHash());
    Bytes.setChar(bytes, offset + KEY_LENGTH, keyLength);
    System.arraycopy(key.getKeyBuffer(), key.getKeyOffset(), bytes, offset + KEY, keyLength);
  }

  /** Copies the entry to {@code position}, and gives the copy {@code credit}. */
  void copyTo(SegmentRing ring, long position, int sizeBytes, int credit) {
    byte[] segment = ring.getSegment(position);
    int targetOffset = ring.getOffset(position);
    System.arraycopy(bytes, offset, segment, targetOffset, sizeBytes);
    segment[targetOffset + CREDIT] = (byte) credit;
  }

  @Override
  public byte[] getBytes() {
    return bytes;
  }

  int getSizeBytes() {
    return computeSize(getKeyLength(), getFieldBytes());
  }

  /**
   * Returns the largest commit timestamp that the value includes, or its negated stamp if it was
   * read from the store. Adds apply out of timestamp order.
   */
  long getMaxTimestamp() {
    return Bytes.getLong(bytes, offset + MAX_TIMESTAMP);
  }

  /** Refers to the undo record of the last write. Valid while snapshots can precede that write. */
  int getUndoReference() {
    return Bytes.getInt(bytes, offset + UNDO_REFERENCE);
  }

  void setHistory(long maxTimestamp, int undoReference) {
    Bytes.setLong(bytes, offset + MAX_TIMESTAMP, maxTimestamp);
    Bytes.setInt(bytes, offset + UNDO_REFERENCE, undoReference);
  }

  /**
   * Returns the position in the journal of a written entry or of its copy, and otherwise the
   * journal's tail when the entry was loaded.
   */
  long getJournalPosition() {
    return (Bytes.getLong(bytes, offset + POSITION_AND_SLOT) & ~SLOT_MASK) >>> POSITION_SHIFT;
  }

  /** Returns whether a write produced the value, and no later one of its checkpoint replaced it. */
  boolean isWritten() {
    return (Bytes.getChar(bytes, offset + KEY_LENGTH) & WRITTEN_FLAG) != 0;
  }

  void markWritten(long journalPosition) {
    Bytes.setLong(bytes, offset + POSITION_AND_SLOT, journalPosition << POSITION_SHIFT | getSlot());
    Bytes.setChar(bytes, offset + KEY_LENGTH, getKeyLength() | WRITTEN_FLAG);
  }

  void clearWritten() {
    Bytes.setChar(bytes, offset + KEY_LENGTH, getKeyLength());
  }

  /** Returns how many more times the entry is kept instead of evicted, or {@link #UNINDEXED}. */
  int getCredit() {
    return bytes[offset + CREDIT];
  }

  void setCredit(int credit) {
    bytes[offset + CREDIT] = (byte) credit;
  }

  int getKeyHash() {
    return Bytes.getInt(bytes, offset + KEY_HASH);
  }

  int getSlot() {
    return Bytes.getChar(bytes, offset + POSITION_AND_SLOT);
  }

  int getKeyOffset() {
    return offset + KEY;
  }

  int getKeyLength() {
    return Bytes.getChar(bytes, offset + KEY_LENGTH) & ~WRITTEN_FLAG;
  }

  boolean hasKeyBytes(KeyView key) {
    return key.hasKeyBytes(bytes, offset + KEY, getKeyLength());
  }

  Key copyKey() {
    return Key.wrapInSlot(Arrays.copyOfRange(bytes, offset + KEY, getValueField()), getSlot());
  }

  /** Returns the offset of the value, for {@link ValueFields}. */
  int getValueField() {
    return offset + KEY + getKeyLength();
  }

  int getFieldBytes() {
    return ValueFields.getSizeBytes(bytes, getValueField());
  }

  @Override
  public boolean isMissing() {
    return ValueFields.isMissing(bytes, getValueField());
  }

  @Override
  public boolean isCounter() {
    return ValueFields.isCounter(bytes, getValueField());
  }

  @Override
  public long getCounter() {
    return ValueFields.getCounter(bytes, getValueField());
  }

  @Override
  public ValueKind getKind() {
    return isMissing() || isCounter()
        ? ValueKind.PLAIN
        : StoredValues.getKind(bytes, getValueField() + ValueFields.STORED_HEADER_BYTES);
  }

  @Override
  public int getValueOffset() {
    return getValueField()
        + ValueFields.STORED_HEADER_BYTES
        + StoredValues.getHeaderBytes(getExpiry());
  }

  @Override
  public int getValueLength() {
    if (isMissing() || isCounter()) {
      return isMissing() ? 0 : Decimals.countBytes(getCounter());
    }
    return getValueField() + getFieldBytes() - getValueOffset();
  }

  @Override
  public byte @Nullable [] copyValue() {
    if (isMissing() || isCounter()) {
      return isMissing() ? null : Decimals.formatLong(getCounter());
    }
    return Arrays.copyOfRange(bytes, getValueOffset(), getValueField() + getFieldBytes());
  }

  @Override
  public long getExpiry() {
    return ValueFields.getExpiry(bytes, getValueField());
  }

  byte @Nullable [] copyStored() {
    return ValueFields.copyStored(bytes, getValueField(), Integer.MAX_VALUE);
  }
}
