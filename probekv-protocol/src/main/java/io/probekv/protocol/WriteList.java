package io.probekv.protocol;

import io.probekv.protocol.wire.InlineWrites;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, validated list of writes in their encoded form. Its bytes on the wire and on disk
 * are those of a {@code List<Write>}, so passing it from a request to a prepare and to a log entry
 * only copies them.
 *
 * <p>A {@link WriteCursor} reads it without allocating. {@link #get} decodes a new object each
 * time, and is for code that is not on the path of every commit.
 */
public final class WriteList extends AbstractList<Write> implements RandomAccess {
  public static final WriteList EMPTY = new WriteList(new byte[0], 0, new int[0], 0, false);

  // Each write has these fields in the index.
  private static final int END_OFFSET = 0;
  private static final int HASH = 1;
  private static final int SLOT = 2;
  private static final int FIELD_COUNT = 3;

  /** Marks a computed slot. It is computed on first use; a race only repeats it. */
  private static final int HAS_SLOT = Key.SLOT_COUNT;

  /** Up to this many writes, comparing all pairs is cheaper than sorting. */
  private static final int MAX_PAIRWISE_COUNT = 32;

  /** An index starts no larger than this, so a false count cannot allocate more than its writes. */
  private static final int MAX_INITIAL_COUNT = 1024;

  /** Has the writes from {@link #firstOffset} on, as {@link InlineWrites} encodes them. */
  final byte[] bytes;

  private final int firstOffset;
  private final int[] index;
  private final int sizeBytes;
  private final boolean hasAdditions;

  private WriteList(
      byte[] bytes, int firstOffset, int[] index, int sizeBytes, boolean hasAdditions) {
    this.bytes = bytes;
    this.firstOffset = firstOffset;
    this.index = index;
    this.sizeBytes = sizeBytes;
    this.hasAdditions = hasAdditions;
  }

  /** Encodes {@code writes}, unless they are a {@code WriteList} already. */
  public static WriteList copyOf(List<? extends Write> writes) {
    if (writes instanceof WriteList encoded) {
      return encoded;
    }
    if (writes.isEmpty()) {
      return EMPTY;
    }
    long byteCount = 0;
    for (int i = 0; i < writes.size(); i++) {
      byteCount += writes.get(i).getSizeBytes() + WriteCursor.MAX_OVERHEAD_BYTES;
    }
    Builder builder = new Builder(writes.size(), Math.toIntExact(byteCount));
    for (int i = 0; i < writes.size(); i++) {
      builder.append(writes.get(i));
    }
    // The builder is discarded, so the list takes over its arrays.
    return new WriteList(
        builder.output.getBuffer(), 0, builder.index, builder.sizeBytes, builder.hasAdditions);
  }

  /**
   * Validates the next {@code count} writes of {@code input}. Returns null, and consumes nothing,
   * if one of them uses an addition, which only the envelope's reader can decode.
   */
  public static @Nullable WriteList tryRead(WireReader input, int count) {
    if (count == 0) {
      return EMPTY;
    }
    int startOffset = input.getPosition();
    int remainingBytes = input.getRemainingBytes();
    byte[] buffer = input.getBuffer();
    int[] index = new int[Math.min(count, MAX_INITIAL_COUNT) * FIELD_COUNT];
    int sizeBytes = 0;
    for (int i = 0; i < count; i++) {
      if (i * FIELD_COUNT == index.length) {
        index = Arrays.copyOf(index, Math.min(count, 2 * i) * FIELD_COUNT);
      }
      int writeBytes = validateWrite(input, index, i * FIELD_COUNT);
      if (writeBytes < 0) {
        input.reset(buffer, startOffset, remainingBytes);
        return null;
      }
      index[i * FIELD_COUNT + END_OFFSET] = input.getPosition() - startOffset;
      sizeBytes += writeBytes;
    }
    return input.isBufferShared()
        ? new WriteList(buffer, startOffset, index, sizeBytes, false)
        : new WriteList(
            Arrays.copyOfRange(buffer, startOffset, input.getPosition()),
            0,
            index,
            sizeBytes,
            false);
  }

  /**
   * Skips one write, and stores its hash among its {@code fields}. Returns its {@link
   * Write#getSizeBytes}, or -1 unless it is a put, a delete or an add without an addition.
   */
  private static int validateWrite(WireReader input, int[] index, int fields) {
    int tag = input.readByte();
    if (tag > WriteCursor.ADD_TAG) {
      return -1;
    }
    int keyLength = input.readVarInt();
    int stripeIndex = WireReader.toStripeIndex(keyLength);
    keyLength = stripeIndex == 0 ? keyLength : input.readVarInt();
    int keyOffset = input.skipBytes(keyLength);
    int baseHash = KeyHashes.computeBaseHash(input.getBuffer(), keyOffset, keyOffset + keyLength);
    index[fields + HASH] = KeyHashes.toStripeHash(baseHash, stripeIndex);
    if (tag == WriteCursor.PUT_TAG) {
      int valueLength = input.readVarInt();
      input.skipBytes(valueLength);
      input.readVarLong(); // ttlMs
      return WriteCursor.isAddedKind(input.readByte()) ? -1 : keyLength + valueLength;
    }
    if (tag == WriteCursor.ADD_TAG) {
      input.readVarLong(); // delta
      input.skipBytes(Long.BYTES); // floor
    }
    return keyLength;
  }

  /** Returns these writes in an array of their own, if they share a message's. */
  public WriteList detachBuffer() {
    return firstOffset == 0
        ? this
        : new WriteList(
            Arrays.copyOfRange(bytes, firstOffset, getEndOffset()),
            0,
            index,
            sizeBytes,
            hasAdditions);
  }

  /** Appends the writes, without their count. None may {@link #hasAdditions use an addition}. */
  public void writeBody(WireWriter output) {
    output.writeRaw(bytes, firstOffset, getEndOffset() - firstOffset);
  }

  /** Returns whether a write needs an envelope: only those that maintain stripes do. */
  public boolean hasAdditions() {
    return hasAdditions;
  }

  @Override
  public int size() {
    return index.length / FIELD_COUNT;
  }

  /** Returns the highest slot of the keys, or 0. It uses {@code cursor} for uncomputed ones. */
  public int getMaxSlot(WriteCursor cursor) {
    int maxSlot = 0;
    for (int i = 0; i < size(); i++) {
      maxSlot = Math.max(maxSlot, getSlot(i, cursor));
    }
    return maxSlot;
  }

  /** Returns the slot of a write's key. It uses {@code cursor} if that is not computed yet. */
  public int getSlot(int writeIndex, WriteCursor cursor) {
    int markedSlot = index[writeIndex * FIELD_COUNT + SLOT];
    return markedSlot != 0 ? markedSlot & ~HAS_SLOT : cursor.moveTo(this, writeIndex).getSlot();
  }

  /** Returns false if all keys differ. Equal hashes, and so a true result, are rare otherwise. */
  public boolean mayRepeatKey() {
    if (size() > MAX_PAIRWISE_COUNT) {
      int[] hashes = IntStream.range(0, size()).map(this::getKeyHash).sorted().toArray();
      return IntStream.range(1, size()).anyMatch(i -> hashes[i] == hashes[i - 1]);
    }
    for (int i = 1; i < size(); i++) {
      for (int j = 0; j < i; j++) {
        if (getKeyHash(i) == getKeyHash(j)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the sum of {@link Write#getSizeBytes}. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public Write get(int writeIndex) {
    Objects.checkIndex(writeIndex, size());
    return new WriteCursor().moveTo(this, writeIndex).toWrite();
  }

  /** Returns the writes at the first {@code count} of {@code writeIndexes}, which must ascend. */
  public WriteList select(int[] writeIndexes, int count, WriteCursor cursor) {
    if (count == 0 || count == size()) {
      return count == 0 ? EMPTY : this;
    }
    int byteCount = 0;
    for (int i = 0; i < count; i++) {
      byteCount += getEndOffset(writeIndexes[i]) - getStartOffset(writeIndexes[i]);
    }
    Builder builder = new Builder(count, byteCount);
    for (int i = 0; i < count; i++) {
      builder.appendCopy(cursor.moveTo(this, writeIndexes[i]));
    }
    return new WriteList(
        builder.output.getBuffer(), 0, builder.index, builder.sizeBytes, builder.hasAdditions);
  }

  int getStartOffset(int writeIndex) {
    return writeIndex == 0 ? firstOffset : getEndOffset(writeIndex - 1);
  }

  int getEndOffset() {
    return getStartOffset(size());
  }

  int getEndOffset(int writeIndex) {
    return firstOffset + index[writeIndex * FIELD_COUNT + END_OFFSET];
  }

  /** Like {@link WriteCursor#locksAsAdd}, without reading the rest of the write. */
  public boolean locksAsAdd(int writeIndex) {
    return bytes[getStartOffset(writeIndex)] >= WriteCursor.ADD_TAG;
  }

  /** Equals the {@link Key#hashCode} of a write's key. */
  public int getKeyHash(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + HASH];
  }

  /** Returns the slot of the key at {@code cursor}, which is on this list. */
  int getSlot(WriteCursor cursor) {
    int field = cursor.getIndex() * FIELD_COUNT + SLOT;
    if (index[field] == 0) {
      int start = cursor.getKeyOffset();
      int baseHash = KeyHashes.toBaseHash(cursor.getKeyHash(), cursor.getStripeIndex());
      int baseSlot =
          KeyHashes.computeBaseSlot(bytes, start, start + cursor.getKeyLength(), baseHash);
      index[field] = HAS_SLOT | KeyHashes.toStripeSlot(baseSlot, cursor.getStripeIndex());
    }
    return index[field] & ~HAS_SLOT;
  }

  /** Encodes writes into a buffer that it reuses after each {@link #build}. */
  public static final class Builder {
    /** A larger buffer is not kept for the next list. */
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private static final int INITIAL_COUNT = 4;
    private static final int INITIAL_BYTES = 256;

    private WireWriter output;
    private int[] index;
    private int count;
    private int sizeBytes;
    private boolean hasAdditions;

    public Builder() {
      this(INITIAL_COUNT, INITIAL_BYTES);
    }

    private Builder(int writeCapacity, int byteCapacity) {
      output = new WireWriter(byteCapacity);
      index = new int[writeCapacity * FIELD_COUNT];
    }

    public int size() {
      return count;
    }

    public void append(Write write) {
      if (write instanceof Write.Add add) {
        appendAdd(add.key(), add.delta(), add.floor());
      } else if (write instanceof Write.Put put) {
        appendPut(put.key(), put.value(), 0, put.value().length, put.ttlMs(), put.kind());
      } else if (write instanceof Write.Delete) {
        appendDelete(write.key());
      } else {
        InlineWrites.write(output, write);
        hasAdditions = true;
        endWrite(write.getSizeBytes(), write.key().hashCode(), 0);
      }
    }

    public void appendPut(
        KeyView key, byte[] buffer, int valueOffset, int valueLength, long ttlMs, ValueKind kind) {
      startWrite(WriteCursor.PUT_TAG, key, key.getStripeIndex());
      output.writeVarInt(valueLength);
      output.writeRaw(buffer, valueOffset, valueLength);
      output.writeVarLong(ttlMs);
      output.writeByte(kind.toByte());
      hasAdditions |= WriteCursor.isAddedKind(kind.toByte());
      endWrite(key.getKeyLength() + valueLength, key.getKeyHash(), 0);
    }

    public void appendDelete(KeyView key) {
      startWrite(WriteCursor.DELETE_TAG, key, key.getStripeIndex());
      endWrite(key.getKeyLength(), key.getKeyHash(), 0);
    }

    public void appendAdd(KeyView key, long delta, long floor) {
      appendAdd(key, key.getStripeIndex(), delta, floor);
    }

    /** Appends an add to stripe {@code stripeIndex} of the counter that {@code key} belongs to. */
    public void appendAdd(KeyView key, int stripeIndex, long delta, long floor) {
      startWrite(WriteCursor.ADD_TAG, key, stripeIndex);
      output.writeVarLong(delta);
      output.writeFixedLong(floor);
      int baseHash = KeyHashes.toBaseHash(key.getKeyHash(), key.getStripeIndex());
      endWrite(key.getKeyLength(), KeyHashes.toStripeHash(baseHash, stripeIndex), 0);
    }

    /** Likewise, and derives the stripe's slot from that of the base key {@code counter}. */
    public void appendAddWithSlot(Key counter, int stripeIndex, long delta, long floor) {
      appendAdd(counter, stripeIndex, delta, floor);
      index[(count - 1) * FIELD_COUNT + SLOT] =
          HAS_SLOT | KeyHashes.toStripeSlot(counter.getSlot(), stripeIndex);
    }

    /** Appends the write at {@code cursor}, with its hash and its slot. */
    public void appendCopy(WriteCursor cursor) {
      WriteList source = cursor.getList();
      int startOffset = source.getStartOffset(cursor.getIndex());
      int fields = cursor.getIndex() * FIELD_COUNT;
      output.writeRaw(
          source.bytes, startOffset, source.getEndOffset(cursor.getIndex()) - startOffset);
      hasAdditions |= cursor.isAddition();
      endWrite(cursor.getSizeBytes(), source.index[fields + HASH], source.index[fields + SLOT]);
    }

    /** Returns the appended writes, and empties this builder. */
    public WriteList build() {
      WriteList list =
          count == 0
              ? EMPTY
              : new WriteList(
                  output.toByteArray(),
                  0,
                  Arrays.copyOf(index, count * FIELD_COUNT),
                  sizeBytes,
                  hasAdditions);
      clear();
      return list;
    }

    public void clear() {
      if (output.getBuffer().length > MAX_RETAINED_BYTES) {
        output = new WireWriter(INITIAL_BYTES);
        index = new int[INITIAL_COUNT * FIELD_COUNT];
      }
      output.truncate(0);
      count = 0;
      sizeBytes = 0;
      hasAdditions = false;
    }

    private void startWrite(int tag, KeyView key, int stripeIndex) {
      output.writeByte(tag);
      output.writeKey(key, stripeIndex);
    }

    private void endWrite(int writeBytes, int hash, int markedSlot) {
      int fields = count++ * FIELD_COUNT;
      if (fields == index.length) {
        index = Arrays.copyOf(index, 2 * fields);
      }
      index[fields + END_OFFSET] = output.size();
      index[fields + HASH] = hash;
      index[fields + SLOT] = markedSlot;
      sizeBytes += writeBytes;
    }
  }
}
