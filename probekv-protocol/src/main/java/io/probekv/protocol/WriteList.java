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
 * only copies them. A subset, or a list with other stripes, shares the bytes and has its own index.
 *
 * <p>A {@link WriteCursor} reads it without allocating. {@link #get} decodes a new object each
 * time, and is for code that is not on the path of every commit.
 */
public final class WriteList extends AbstractList<Write> implements RandomAccess {
  public static final WriteList EMPTY = new WriteList(new byte[0], 0, new int[0], 0, false, false);

  // Each write has these fields in the index. Its other components lie between its key and its end.
  private static final int KEY_OFFSET = 0;
  private static final int KEY_LENGTH = 1;
  private static final int END_OFFSET = 2;
  private static final int HASH = 3;

  /** The stripe index and the tag, above {@link #HAS_SLOT} and the slot. */
  private static final int FLAGS = 4;

  private static final int FIELD_COUNT = 5;

  /** Marks a computed slot. It is computed on first use; a race only repeats it. */
  private static final int HAS_SLOT = Key.SLOT_COUNT;

  private static final int TAG_SHIFT = 17;
  private static final int TAG_MASK = 7;
  private static final int STRIPE_SHIFT = 20;

  /** The {@link #firstOffset} of a list whose encoding is no range of its bytes. */
  private static final int NO_RANGE = -1;

  /** Up to this many writes, comparing all pairs is cheaper than sorting. */
  private static final int MAX_PAIRWISE_COUNT = 32;

  /** An index starts no larger than this, so a false count cannot allocate more than its writes. */
  private static final int MAX_INITIAL_COUNT = 1024;

  /** The subset of a larger list is a copy, so that it keeps no more memory than its size says. */
  private static final int MAX_SHARED_BYTES = 2048;

  private static final int LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_BYTES = 1024;

  /** Has the writes as {@link InlineWrites} encodes them, but the index overrides their stripes. */
  final byte[] bytes;

  private final int firstOffset;
  private final int[] index;
  private final int sizeBytes;
  private final boolean hasAdditions;

  /** Whether {@link #bytes} is a whole message. */
  private final boolean sharesMessage;

  private WriteList(
      byte[] bytes,
      int firstOffset,
      int[] index,
      int sizeBytes,
      boolean hasAdditions,
      boolean sharesMessage) {
    this.bytes = bytes;
    this.firstOffset = firstOffset;
    this.index = index;
    this.sizeBytes = sizeBytes;
    this.hasAdditions = hasAdditions;
    this.sharesMessage = sharesMessage;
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
    return builder.takeArrays();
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
    boolean isShared = input.isBufferShared();
    int[] index = new int[Math.min(count, MAX_INITIAL_COUNT) * FIELD_COUNT];
    int sizeBytes = 0;
    for (int i = 0; i < count; i++) {
      if (i * FIELD_COUNT == index.length) {
        index = Arrays.copyOf(index, Math.min(count, 2 * i) * FIELD_COUNT);
      }
      int writeBytes = validateWrite(input, isShared ? 0 : startOffset, index, i * FIELD_COUNT);
      if (writeBytes < 0) {
        input.reset(buffer, startOffset, remainingBytes);
        return null;
      }
      sizeBytes += writeBytes;
    }
    return isShared
        ? new WriteList(buffer, startOffset, index, sizeBytes, false, true)
        : new WriteList(
            Arrays.copyOfRange(buffer, startOffset, input.getPosition()),
            0,
            index,
            sizeBytes,
            false,
            false);
  }

  /**
   * Skips one write, and stores its {@code fields} with offsets from {@code baseOffset}. Returns
   * its {@link Write#getSizeBytes}, or -1 unless it is a put, a delete or an add without an
   * addition.
   */
  private static int validateWrite(WireReader input, int baseOffset, int[] index, int fields) {
    int tag = input.readByte();
    if (tag > WriteCursor.ADD_TAG) {
      return -1;
    }
    int keyLength = input.readVarInt();
    int stripeIndex = WireReader.toStripeIndex(keyLength);
    keyLength = stripeIndex == 0 ? keyLength : input.readVarInt();
    int keyOffset = input.skipBytes(keyLength);
    int valueLength = 0;
    if (tag == WriteCursor.PUT_TAG) {
      valueLength = input.readVarInt();
      input.skipBytes(valueLength);
      input.readVarLong(); // ttlMs
      if (WriteCursor.isAddedKind(input.readByte())) {
        return -1;
      }
    } else if (tag == WriteCursor.ADD_TAG) {
      input.readVarLong(); // delta
      input.skipBytes(Long.BYTES); // floor
    }
    int baseHash = KeyHashes.computeBaseHash(input.getBuffer(), keyOffset, keyOffset + keyLength);
    index[fields + KEY_OFFSET] = keyOffset - baseOffset;
    index[fields + KEY_LENGTH] = keyLength;
    index[fields + END_OFFSET] = input.getPosition() - baseOffset;
    index[fields + HASH] = KeyHashes.toStripeHash(baseHash, stripeIndex);
    index[fields + FLAGS] = encodeFlags(tag, stripeIndex);
    return keyLength + valueLength;
  }

  private static int encodeFlags(int tag, int stripeIndex) {
    return stripeIndex << STRIPE_SHIFT | tag << TAG_SHIFT;
  }

  /** Returns these writes in an array of their own, if they share a message's. */
  public WriteList detachBuffer() {
    return sharesMessage ? copyWrites() : this;
  }

  /** Appends the writes, without their count. None may {@link #hasAdditions use an addition}. */
  public void writeBody(WireWriter output) {
    if (firstOffset != NO_RANGE && !isEmpty()) {
      output.writeRaw(bytes, firstOffset, getEndOffset(size() - 1) - firstOffset);
      return;
    }
    for (int i = 0; i < size(); i++) {
      writeElement(output, i);
    }
  }

  void writeElement(WireWriter output, int writeIndex) {
    output.writeByte(getTag(writeIndex));
    output.writeKeyHeader(getKeyLength(writeIndex), getStripeIndex(writeIndex));
    int keyOffset = getKeyOffset(writeIndex);
    output.writeRaw(bytes, keyOffset, getEndOffset(writeIndex) - keyOffset);
  }

  /** Returns whether a write needs an envelope: only those that maintain stripes do. */
  public boolean hasAdditions() {
    return hasAdditions;
  }

  @Override
  public int size() {
    return index.length / FIELD_COUNT;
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

  /** Equals {@link WriteCursor#locksAsAdd}. */
  public boolean locksAsAdd(int writeIndex) {
    return getTag(writeIndex) >= WriteCursor.ADD_TAG;
  }

  /** Equals the {@link Key#hashCode} of a write's key. */
  public int getKeyHash(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + HASH];
  }

  /** Returns the slot of a write's key. */
  public int getSlot(int writeIndex) {
    int flags = index[writeIndex * FIELD_COUNT + FLAGS];
    return (flags & HAS_SLOT) != 0 ? flags & (HAS_SLOT - 1) : computeSlot(writeIndex);
  }

  /** Returns the highest slot of the keys, or 0. */
  public int getMaxSlot() {
    int maxSlot = 0;
    for (int i = 0; i < size(); i++) {
      maxSlot = Math.max(maxSlot, getSlot(i));
    }
    return maxSlot;
  }

  /** Returns false if all keys differ. Equal hashes, and so a true result, are rare otherwise. */
  public boolean mayRepeatKey() {
    if (size() > MAX_PAIRWISE_COUNT) {
      int[] hashes = IntStream.range(0, size()).map(this::getKeyHash).sorted().toArray();
      return IntStream.range(1, size()).anyMatch(i -> hashes[i] == hashes[i - 1]);
    }
    for (int i = HASH + FIELD_COUNT; i < index.length; i += FIELD_COUNT) {
      for (int j = HASH; j < i; j += FIELD_COUNT) {
        if (index[i] == index[j]) {
          return true;
        }
      }
    }
    return false;
  }

  /** Loads the start of the writes into the CPU's cache, and returns a meaningless sum. */
  public int prefetchBytes() {
    if (isEmpty()) {
      return 0;
    }
    int startOffset = getKeyOffset(0);
    int endOffset = Math.min(getEndOffset(size() - 1), startOffset + MAX_PREFETCHED_BYTES);
    int sum = bytes[endOffset - 1];
    for (int offset = startOffset; offset < endOffset; offset += LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Returns the writes at the first {@code count} of {@code writeIndexes}, which must ascend. */
  public WriteList select(int[] writeIndexes, int count, WriteCursor cursor) {
    if (count == 0 || count == size()) {
      return count == 0 ? EMPTY : this;
    }
    int[] selected = new int[count * FIELD_COUNT];
    int selectedBytes = 0;
    boolean selectsAddition = false;
    for (int i = 0; i < count; i++) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        selected[i * FIELD_COUNT + field] = index[writeIndexes[i] * FIELD_COUNT + field];
      }
      selectedBytes += cursor.moveTo(this, writeIndexes[i]).getSizeBytes();
      selectsAddition |= hasAdditions && cursor.isAddition();
    }
    WriteList subset =
        new WriteList(bytes, NO_RANGE, selected, selectedBytes, selectsAddition, sharesMessage);
    return getEndOffset(size() - 1) - getKeyOffset(0) <= MAX_SHARED_BYTES
        ? subset
        : subset.copyWrites();
  }

  int getTag(int writeIndex) {
    return (index[writeIndex * FIELD_COUNT + FLAGS] >>> TAG_SHIFT) & TAG_MASK;
  }

  int getStripeIndex(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + FLAGS] >>> STRIPE_SHIFT;
  }

  int getKeyOffset(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + KEY_OFFSET];
  }

  int getKeyLength(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + KEY_LENGTH];
  }

  int getEndOffset(int writeIndex) {
    return index[writeIndex * FIELD_COUNT + END_OFFSET];
  }

  private int computeSlot(int writeIndex) {
    int start = getKeyOffset(writeIndex);
    int stripeIndex = getStripeIndex(writeIndex);
    int baseHash = KeyHashes.toBaseHash(getKeyHash(writeIndex), stripeIndex);
    int baseSlot =
        KeyHashes.computeBaseSlot(bytes, start, start + getKeyLength(writeIndex), baseHash);
    int slot = KeyHashes.toStripeSlot(baseSlot, stripeIndex);
    index[writeIndex * FIELD_COUNT + FLAGS] |= HAS_SLOT | slot;
    return slot;
  }

  private WriteList copyWrites() {
    int byteCount = 0;
    for (int i = 0; i < size(); i++) {
      byteCount += WriteCursor.MAX_HEADER_BYTES + getEndOffset(i) - getKeyOffset(i);
    }
    Builder builder = new Builder(size(), byteCount);
    for (WriteCursor cursor = new WriteCursor().reset(this); cursor.next(); ) {
      builder.appendCopy(cursor);
    }
    return builder.takeArrays();
  }

  /** Moves some writes of one list to stripes. It copies only the index. */
  public static final class StripeEditor {
    private final WriteList source;
    private int @Nullable [] index;

    public StripeEditor(WriteList source) {
      this.source = source;
    }

    /**
     * Moves a write of the base key {@code counter} to its stripe {@code stripeIndex}, which may be
     * 0.
     */
    public void setStripe(int writeIndex, Key counter, int stripeIndex) {
      if (index == null) {
        index = source.index.clone();
      }
      index[writeIndex * FIELD_COUNT + HASH] =
          KeyHashes.toStripeHash(counter.hashCode(), stripeIndex);
      index[writeIndex * FIELD_COUNT + FLAGS] =
          encodeFlags(source.getTag(writeIndex), stripeIndex)
              | HAS_SLOT
              | KeyHashes.toStripeSlot(counter.getSlot(), stripeIndex);
    }

    /** Returns the result. The editor must not be used afterwards. */
    public WriteList build() {
      return index == null
          ? source
          : new WriteList(
              source.bytes,
              NO_RANGE,
              index,
              source.sizeBytes,
              source.hasAdditions,
              source.sharesMessage);
    }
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
        WireWriter encoded = new WireWriter(INITIAL_BYTES);
        InlineWrites.write(encoded, write);
        // Every write starts with its tag and its key.
        int startOffset = output.size();
        startWrite(encoded.getBuffer()[0], write.key());
        int headerBytes = output.size() - startOffset;
        output.writeRaw(encoded.getBuffer(), headerBytes, encoded.size() - headerBytes);
        hasAdditions = true;
        endWrite(write.getSizeBytes());
      }
    }

    public void appendPut(
        KeyView key, byte[] buffer, int valueOffset, int valueLength, long ttlMs, ValueKind kind) {
      startWrite(WriteCursor.PUT_TAG, key);
      output.writeVarInt(valueLength);
      output.writeRaw(buffer, valueOffset, valueLength);
      output.writeVarLong(ttlMs);
      output.writeByte(kind.toByte());
      hasAdditions |= WriteCursor.isAddedKind(kind.toByte());
      endWrite(key.getKeyLength() + valueLength);
    }

    public void appendDelete(KeyView key) {
      startWrite(WriteCursor.DELETE_TAG, key);
      endWrite(key.getKeyLength());
    }

    public void appendAdd(KeyView key, long delta, long floor) {
      startWrite(WriteCursor.ADD_TAG, key);
      output.writeVarLong(delta);
      output.writeFixedLong(floor);
      endWrite(key.getKeyLength());
    }

    /** Appends the write at {@code cursor}, with its hash and its slot. */
    public void appendCopy(WriteCursor cursor) {
      WriteList source = cursor.getList();
      int writeIndex = cursor.getIndex();
      source.writeElement(output, writeIndex);
      int copiedBytes = source.getEndOffset(writeIndex) - cursor.getKeyOffset();
      indexKey(cursor, output.size() - copiedBytes, source.index[writeIndex * FIELD_COUNT + FLAGS]);
      hasAdditions |= cursor.isAddition();
      endWrite(cursor.getSizeBytes());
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
                  hasAdditions,
                  false);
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

    /** Like {@link #build}, for a builder that is full and then discarded. */
    private WriteList takeArrays() {
      return new WriteList(output.getBuffer(), 0, index, sizeBytes, hasAdditions, false);
    }

    private void startWrite(int tag, KeyView key) {
      output.writeByte(tag);
      output.writeKey(key, key.getStripeIndex());
      indexKey(key, output.size() - key.getKeyLength(), encodeFlags(tag, key.getStripeIndex()));
    }

    private void indexKey(KeyView key, int keyOffset, int flags) {
      int fields = count * FIELD_COUNT;
      if (fields == index.length) {
        index = Arrays.copyOf(index, 2 * fields);
      }
      index[fields + KEY_OFFSET] = keyOffset;
      index[fields + KEY_LENGTH] = key.getKeyLength();
      index[fields + HASH] = key.getKeyHash();
      index[fields + FLAGS] = flags;
    }

    private void endWrite(int writeBytes) {
      index[count++ * FIELD_COUNT + END_OFFSET] = output.size();
      sizeBytes += writeBytes;
    }
  }
}
