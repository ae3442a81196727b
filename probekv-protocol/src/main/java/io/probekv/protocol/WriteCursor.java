package io.probekv.protocol;

import io.probekv.protocol.wire.InlineWrites;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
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

  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final int PLAIN_CODE = ValueKind.PLAIN.toByte();
  private static final int LAST_ORIGINAL_KIND_CODE = ValueKind.STRIPED.toByte();

  // A cursor lives long, so each reference that it stores costs a collector barrier with a fence.
  private final WireReader input = new WireReader(WriteList.EMPTY.bytes);
  private WriteList list = WriteList.EMPTY;
  private int index;
  private int tag;
  private int stripeIndex;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private long ttlMs;
  private int kindCode;
  private long delta;
  private long floor;

  /** Positions this cursor before the first of {@code writes}. */
  public WriteCursor reset(WriteList writes) {
    moveBefore(writes, 0);
    return this;
  }

  /** Advances to the next write, and returns whether there is one. */
  public boolean next() {
    if (!input.hasRemaining()) {
      if (list.bytes.length > MAX_RETAINED_BYTES) {
        reset(WriteList.EMPTY);
      }
      return false;
    }
    readWrite();
    return true;
  }

  /** Positions this cursor on a write. {@link #next} continues after it. */
  public WriteCursor moveTo(WriteList writes, int writeIndex) {
    moveBefore(writes, writeIndex);
    readWrite();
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
    return delta;
  }

  /** Valid if the write {@link #locksAsAdd}. */
  public long getFloor() {
    return floor;
  }

  /** Returns 0 unless the write is a put with a TTL. */
  public long getTtlMs() {
    return ttlMs;
  }

  /** Returns {@link ValueKind#PLAIN} unless the write is a put. */
  public ValueKind getValueKind() {
    return ValueKind.fromByte(kindCode);
  }

  /** Returns the offset of a put's value in {@link #getKeyBuffer}. */
  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(list.bytes, valueOffset, valueOffset + valueLength);
  }

  /** Equals {@link Write#getSizeBytes}. */
  public int getSizeBytes() {
    return keyLength + valueLength;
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
    return list.getSlot(this);
  }

  @Override
  public int getStripeIndex() {
    return stripeIndex;
  }

  @Override
  public Key toKey() {
    return Key.copyOf(this);
  }

  public Write toWrite() {
    return switch (tag) {
      case PUT_TAG -> new Write.Put(toKey(), copyValue(), ttlMs, getValueKind());
      case DELETE_TAG -> new Write.Delete(toKey());
      case ADD_TAG -> new Write.Add(toKey(), delta, floor);
      default -> InlineWrites.read(list.bytes, list.getStartOffset(index));
    };
  }

  /** Appends the write's encoding; of an add, that for its base key and without a floor. */
  public void writeClientForm(WireWriter output) {
    if (isAdd()) {
      output.writeByte(ADD_TAG);
      output.writeKey(this, 0);
      output.writeVarLong(delta);
      output.writeFixedLong(Write.NO_FLOOR);
    } else {
      int startOffset = list.getStartOffset(index);
      output.writeRaw(list.bytes, startOffset, list.getEndOffset(index) - startOffset);
    }
  }

  /** Returns whether the write's encoding in a message needs an envelope. */
  boolean isAddition() {
    return isStripeChange() || isAddedKind(kindCode);
  }

  static boolean isAddedKind(int kindCode) {
    return kindCode > LAST_ORIGINAL_KIND_CODE;
  }

  @SuppressWarnings("ReferenceEquality") // It only avoids a redundant store.
  private void moveBefore(WriteList writes, int writeIndex) {
    if (list != writes) {
      list = writes;
    }
    index = writeIndex - 1;
    int startOffset = writes.getStartOffset(writeIndex);
    input.reset(writes.bytes, startOffset, writes.getEndOffset() - startOffset);
  }

  private void readWrite() {
    index++;
    tag = input.readByte();
    keyLength = input.readVarInt();
    stripeIndex = WireReader.toStripeIndex(keyLength);
    if (stripeIndex != 0) {
      keyLength = input.readVarInt();
    }
    keyOffset = input.skipBytes(keyLength);
    valueLength = 0;
    ttlMs = 0;
    kindCode = PLAIN_CODE;
    if (tag == ADD_TAG) {
      delta = input.readVarLong();
      floor = input.readFixedLong();
    } else if (tag == PUT_TAG) {
      readValue();
      ttlMs = input.readVarLong();
      kindCode = input.readByte();
    } else if (tag != DELETE_TAG) {
      readStripeChange();
    }
  }

  private void readValue() {
    valueLength = input.readVarInt();
    valueOffset = input.skipBytes(valueLength);
  }

  private void readStripeChange() {
    input.readVarInt(); // currentCount
    input.readVarInt(); // stripeCount
    delta = input.readVarLong();
    input.readVarLong(); // movedDelta
    floor = isStripe() ? Write.AddStripes.STRIPE_BIAS : Write.NO_FLOOR;
    if (tag == ADD_EPOCH_SUMS_TAG) {
      readValue();
    }
  }
}
