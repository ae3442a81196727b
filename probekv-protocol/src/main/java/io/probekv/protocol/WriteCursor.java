package io.probekv.protocol;

import io.probekv.protocol.wire.InlineWrites;
import io.probekv.protocol.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads the writes of a {@link WriteList} without allocating. It is also a view of the current
 * write's key. One cursor serves any number of lists, one at a time:
 *
 * <pre>{@code
 * for (cursor.reset(writes); cursor.next(); ) { ... }
 * }</pre>
 *
 * <p>A cursor references its list until it is reset, and a large one until {@link #next} returns
 * false.
 */
public final class WriteCursor implements KeyView {
  // The tags of the variants of Write.
  static final int PUT_TAG = 0;
  static final int DELETE_TAG = 1;
  static final int ADD_TAG = 2;
  private static final int ADD_STRIPES_TAG = 3;
  private static final int ADD_EPOCH_SUMS_TAG = 4;

  /** Bounds what a put, a delete or an add needs beyond its key and value. */
  static final int MAX_OVERHEAD_BYTES = 36;

  /** Bounds the tag, the stripe and the length that precede a key. */
  static final int MAX_HEADER_BYTES = 10;

  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final int PLAIN_CODE = ValueKind.PLAIN.toByte();
  private static final int LAST_ORIGINAL_KIND_CODE = ValueKind.STRIPED.toByte();

  private static final VarHandle FIXED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private WriteList list = WriteList.EMPTY;
  private int index;
  private int tag;
  private int keyOffset;
  private int keyLength;

  /** Positions this cursor before the first of {@code writes}. */
  public WriteCursor reset(WriteList writes) {
    setList(writes);
    index = -1;
    return this;
  }

  /** Advances to the next write, and returns whether there is one. */
  public boolean next() {
    if (index + 1 >= list.size()) {
      if (list.bytes.length > MAX_RETAINED_BYTES) {
        reset(WriteList.EMPTY);
      }
      return false;
    }
    readKey(index + 1);
    return true;
  }

  /** Positions this cursor on a write. {@link #next} continues after it. */
  public WriteCursor moveTo(WriteList writes, int writeIndex) {
    setList(writes);
    readKey(writeIndex);
    return this;
  }

  public WriteList getList() {
    return list;
  }

  /** Returns the index of the current write in its list. */
  public int getIndex() {
    return index;
  }

  public boolean isPut() {
    return tag == PUT_TAG;
  }

  public boolean isDelete() {
    return tag == DELETE_TAG;
  }

  /** Returns whether the write is a {@link Write.Add}. */
  public boolean isAdd() {
    return tag == ADD_TAG;
  }

  /** Returns whether the write has a {@link Write#asAddStripes}. */
  public boolean isStripeChange() {
    return tag >= ADD_STRIPES_TAG;
  }

  /** Returns whether the write has a {@link Write#asAdd}, with this delta and floor. */
  public boolean locksAsAdd() {
    return tag >= ADD_TAG;
  }

  /** Valid if the write {@link #locksAsAdd}. */
  public long getDelta() {
    int offset = getKeyEnd();
    // A stripe change has two counts before its delta.
    return readVarLong(isAdd() ? offset : skipVarLong(skipVarLong(offset)));
  }

  /** Valid if the write {@link #locksAsAdd}. */
  public long getFloor() {
    if (isAdd()) {
      return (long) FIXED_LONG.get(list.bytes, list.getEndOffset(index) - Long.BYTES);
    }
    return isStripe() ? Write.AddStripes.STRIPE_BIAS : Write.NO_FLOOR;
  }

  /** Returns 0 unless the write is a put with a TTL. */
  public long getTtlMs() {
    return isPut() ? readVarLong(getValueOffset() + getValueLength()) : 0;
  }

  /** Returns {@link ValueKind#PLAIN} unless the write is a put. */
  public ValueKind getValueKind() {
    return ValueKind.fromByte(getKindCode());
  }

  /** Returns the offset of a put's value in {@link #getKeyBuffer}. */
  public int getValueOffset() {
    return skipVarLong(getValueField());
  }

  public int getValueLength() {
    return isPut() || tag == ADD_EPOCH_SUMS_TAG ? (int) readVarLong(getValueField()) : 0;
  }

  public byte[] copyValue() {
    int offset = getValueOffset();
    return Arrays.copyOfRange(list.bytes, offset, offset + getValueLength());
  }

  /** Equals {@link Write#getSizeBytes}. */
  public int getSizeBytes() {
    return keyLength + getValueLength();
  }

  @Override
  public byte[] getKeyBuffer() {
    return list.bytes;
  }

  @Override
  public int getKeyOffset() {
    return keyOffset;
  }

  @Override
  public int getKeyLength() {
    return keyLength;
  }

  @Override
  public int getKeyHash() {
    return list.getKeyHash(index);
  }

  @Override
  public int getSlot() {
    return list.getSlot(index);
  }

  @Override
  public int getStripeIndex() {
    return list.getStripeIndex(index);
  }

  @Override
  public Key toKey() {
    return Key.copyOf(this);
  }

  public Write toWrite() {
    return switch (tag) {
      case PUT_TAG -> new Write.Put(toKey(), copyValue(), getTtlMs(), getValueKind());
      case DELETE_TAG -> new Write.Delete(toKey());
      case ADD_TAG -> new Write.Add(toKey(), getDelta(), getFloor());
      default -> {
        WireWriter output = new WireWriter(list.getEndOffset(index) - keyOffset + MAX_HEADER_BYTES);
        list.writeElement(output, index);
        yield InlineWrites.read(output.getBuffer(), 0);
      }
    };
  }

  /** Appends the write's encoding; of an add, that for its base key and without a floor. */
  public void writeClientForm(WireWriter output) {
    if (isAdd()) {
      output.writeByte(ADD_TAG);
      output.writeKey(this, 0);
      output.writeVarLong(getDelta());
      output.writeFixedLong(Write.NO_FLOOR);
    } else {
      list.writeElement(output, index);
    }
  }

  /** Returns whether the write's encoding in a message needs an envelope. */
  boolean isAddition() {
    return isStripeChange() || isAddedKind(getKindCode());
  }

  static boolean isAddedKind(int kindCode) {
    return kindCode > LAST_ORIGINAL_KIND_CODE;
  }

  /** A cursor lives long, so storing a reference costs a collector barrier with a fence. */
  @SuppressWarnings("ReferenceEquality")
  private void setList(WriteList writes) {
    if (list != writes) {
      list = writes;
    }
  }

  private void readKey(int writeIndex) {
    index = writeIndex;
    tag = list.getTag(writeIndex);
    keyOffset = list.getKeyOffset(writeIndex);
    keyLength = list.getKeyLength(writeIndex);
  }

  private int getKeyEnd() {
    return keyOffset + keyLength;
  }

  private int getKindCode() {
    return isPut() ? list.bytes[list.getEndOffset(index) - 1] & 0xFF : PLAIN_CODE;
  }

  /** Returns the offset of the value's length. Four varints precede the sums of a stripe change. */
  private int getValueField() {
    return isPut() ? getKeyEnd() : skipVarLong(skipVarLong(skipVarLong(skipVarLong(getKeyEnd()))));
  }

  /** The list is validated, so the varint at {@code offset} is complete. */
  private long readVarLong(int offset) {
    byte[] bytes = list.bytes;
    long value = 0;
    for (int i = offset, shift = 0; ; i++, shift += 7) {
      value |= (long) (bytes[i] & 0x7F) << shift;
      if (bytes[i] >= 0) {
        return value;
      }
    }
  }

  private int skipVarLong(int offset) {
    byte[] bytes = list.bytes;
    int lastOffset = offset;
    while (bytes[lastOffset] < 0) {
      lastOffset++;
    }
    return lastOffset + 1;
  }
}
