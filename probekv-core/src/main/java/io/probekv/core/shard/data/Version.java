package io.probekv.core.shard.data;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key, as a view of its bytes in a {@link VersionCache} segment.
 *
 * <p>A position is a segment number and an offset, so positions increase in write order. The bucket
 * link and the credit are the only fields that change once a checkpoint can read the version.
 */
record Version(byte[] segment, long position) {
  static final int OFFSET_BITS = 22;

  /** Lower than every valid position. */
  static final long NO_POSITION = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int CACHE_LINE_BYTES = 64;
  private static final int NEXT_IN_BUCKET = 0;
  private static final int KEY_HASH = 8;
  private static final int STORE_KEY_LENGTH = 12;
  private static final int VALUE_LENGTH = 16;
  private static final int DIRTY_INDEX = 20;
  private static final int PREVIOUS = 24;
  private static final int COMMIT_TIMESTAMP = 32;
  private static final int MAX_TIMESTAMP = 40;
  private static final int DELTA = 48;
  private static final int IS_ADD = 56;
  private static final int CREDIT = 57;
  private static final int HEADER_BYTES = 58;
  private static final int KEY = HEADER_BYTES + StoreKeys.DATA_HEADER_BYTES;

  static int computeSize(Key key, byte @Nullable [] stored) {
    return KEY + key.getBytes().length + (stored == null ? 0 : stored.length);
  }

  /** Writes a version with no history, which is visible at every timestamp. */
  void initialize(Key key, byte @Nullable [] stored) {
    byte[] keyBytes = key.getBytes();
    int offset = getOffset();
    setInt(KEY_HASH, key.hashCode());
    setInt(STORE_KEY_LENGTH, StoreKeys.DATA_HEADER_BYTES + keyBytes.length);
    setInt(VALUE_LENGTH, stored == null ? 0 : stored.length);
    setDirtyIndex(Integer.MAX_VALUE);
    setHistory(NO_POSITION, 0, 0);
    segment[offset + IS_ADD] = 0;
    setCredit(0);
    StoreKeys.writeDataKey(key.getSlot(), keyBytes, segment, offset + HEADER_BYTES);
    if (stored != null) {
      System.arraycopy(stored, 0, segment, offset + KEY + keyBytes.length, stored.length);
    }
  }

  void setHistory(long previous, long commitTimestamp, long maxTimestamp) {
    setLong(PREVIOUS, previous);
    setLong(COMMIT_TIMESTAMP, commitTimestamp);
    setLong(MAX_TIMESTAMP, maxTimestamp);
  }

  /** Returns how many more times the version is copied forward instead of being evicted. */
  int getCredit() {
    return segment[getOffset() + CREDIT];
  }

  void setCredit(int credit) {
    segment[getOffset() + CREDIT] = (byte) credit;
  }

  boolean hasValue() {
    return getInt(VALUE_LENGTH) != 0;
  }

  int getKeyHash() {
    return getInt(KEY_HASH);
  }

  /**
   * Copies this version, which the store has, without its history. {@code target} may overlap it.
   */
  void copyTo(Version target) {
    System.arraycopy(segment, getOffset(), target.segment, target.getOffset(), getSizeBytes());
    target.setDirtyIndex(Integer.MAX_VALUE);
    target.setHistory(NO_POSITION, 0, target.getMaxTimestamp());
    target.segment[target.getOffset() + IS_ADD] = 0;
  }

  void markAsAdd(long delta) {
    segment[getOffset() + IS_ADD] = 1;
    setLong(DELTA, delta);
  }

  boolean isAdd() {
    return segment[getOffset() + IS_ADD] != 0;
  }

  long getDelta() {
    return getLong(DELTA);
  }

  /** Returns the position of the version that was applied before this one. */
  long getPrevious() {
    return getLong(PREVIOUS);
  }

  long getCommitTimestamp() {
    return getLong(COMMIT_TIMESTAMP);
  }

  /**
   * Returns the largest commit timestamp that the value includes. Adds apply out of timestamp
   * order.
   */
  long getMaxTimestamp() {
    return getLong(MAX_TIMESTAMP);
  }

  long getNextInBucket() {
    return getLong(NEXT_IN_BUCKET);
  }

  void setNextInBucket(long next) {
    setLong(NEXT_IN_BUCKET, next);
  }

  int getDirtyIndex() {
    return getInt(DIRTY_INDEX);
  }

  void setDirtyIndex(int index) {
    setInt(DIRTY_INDEX, index);
  }

  int getSizeBytes() {
    return HEADER_BYTES + getInt(STORE_KEY_LENGTH) + getInt(VALUE_LENGTH);
  }

  /** Loads the first two cache lines of this version, which hold a small one, into the CPU. */
  int touchBytes() {
    return segment[getOffset()]
        + segment[Math.min(getOffset() + CACHE_LINE_BYTES, segment.length - 1)];
  }

  boolean hasKey(Key key) {
    return getInt(KEY_HASH) == key.hashCode()
        && Arrays.equals(
            segment, getOffset() + KEY, getValueOffset(), key.getBytes(), 0, key.getBytes().length);
  }

  int getSlot() {
    return StoreKeys.decodeSlot(segment, getOffset() + HEADER_BYTES);
  }

  Key copyKey() {
    return Key.wrapInSlot(
        Arrays.copyOfRange(segment, getOffset() + KEY, getValueOffset()), getSlot());
  }

  /** Returns the stored value, or null if the key is missing. A stored value is never empty. */
  byte @Nullable [] copyValue() {
    return copyValue(Integer.MAX_VALUE);
  }

  /** Like {@link #copyValue()}, but may omit the user's bytes after {@code prefixBytes}. */
  byte @Nullable [] copyValue(int prefixBytes) {
    if (getInt(VALUE_LENGTH) == 0) {
      return null;
    }
    int offset = getValueOffset();
    long limit =
        prefixBytes == Integer.MAX_VALUE
            ? prefixBytes
            : StoredValues.computeReadLimit(segment, offset, prefixBytes);
    int length = (int) Math.min(getInt(VALUE_LENGTH), StoredValues.MAX_HEADER_BYTES + limit);
    return Arrays.copyOfRange(segment, offset, offset + length);
  }

  long getExpiry() {
    return getInt(VALUE_LENGTH) == 0
        ? StoredValues.NO_EXPIRY
        : StoredValues.getExpiry(segment, getValueOffset());
  }

  void writeTo(StoreWriter writer) {
    int keyOffset = getOffset() + HEADER_BYTES;
    if (getInt(VALUE_LENGTH) == 0) {
      writer.delete(Arrays.copyOfRange(segment, keyOffset, getValueOffset()));
    } else {
      writer.put(
          segment,
          keyOffset,
          getInt(STORE_KEY_LENGTH),
          segment,
          getValueOffset(),
          getInt(VALUE_LENGTH));
    }
  }

  private int getOffset() {
    return (int) position & ((1 << OFFSET_BITS) - 1);
  }

  private int getValueOffset() {
    return getOffset() + HEADER_BYTES + getInt(STORE_KEY_LENGTH);
  }

  private int getInt(int field) {
    return (int) INT.get(segment, getOffset() + field);
  }

  private void setInt(int field, int value) {
    INT.set(segment, getOffset() + field, value);
  }

  private long getLong(int field) {
    return (long) LONG.get(segment, getOffset() + field);
  }

  private void setLong(int field, long value) {
    LONG.set(segment, getOffset() + field, value);
  }
}
