package io.probekv.protocol.wire;

import io.probekv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireWriter} wrote. Bad input throws {@link MalformedMessageException}. */
public final class WireReader {
  /** Plus a stripe's index, it precedes that stripe's bytes. No frame holds a key this long. */
  static final int STRIPE_MARKER = 1 << 27;

  static final int MAX_VARINT_BYTES = 10;

  private static final byte[] NO_BYTES = {};

  private byte[] buffer;
  private int limit;
  private int position;
  private boolean isBufferShared;

  /**
   * The reader whose {@link #remainingElementCount} this one uses: itself, unless it is a slice.
   */
  private WireReader root = this;

  private long remainingElementCount = Long.MAX_VALUE;

  /** The envelope whose body or section this reader reads, or null outside one. */
  @Nullable EnvelopeReader envelope;

  int sectionNumber = Addition.BODY_SECTION;

  public WireReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public WireReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /** Continues with another range, so that one reader serves many buffers. */
  public void reset(byte[] newBuffer, int offset, int length) {
    position = Objects.checkFromIndexSize(offset, length, newBuffer.length);
    if (buffer != newBuffer) {
      buffer = newBuffer;
    }
    limit = offset + length;
  }

  /**
   * Lets the values that this reader decodes refer to its buffer instead of copying from it. The
   * buffer must never change, and each such value keeps all of it from being collected. Their lists
   * may be unmodifiable.
   */
  public WireReader shareBuffer() {
    isBufferShared = true;
    return this;
  }

  public boolean isBufferShared() {
    return root.isBufferShared;
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns a reader of the remaining bytes, with a position of its own. */
  public WireReader duplicate() {
    return new WireReader(buffer, position, getRemainingBytes());
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readFixedInt() {
    return (int) WireWriter.INT.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readFixedLong() {
    return (long) WireWriter.LONG.get(buffer, skipBytes(Long.BYTES));
  }

  public int readVarInt() {
    if (position < limit && buffer[position] >= 0) {
      return buffer[position++];
    }
    return readMultiByteVarInt();
  }

  private int readMultiByteVarInt() {
    long value = readMultiByteVarLong();
    if ((value >>> Integer.SIZE) != 0) {
      throw new MalformedMessageException("varint " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  public long readVarLong() {
    if (position < limit && buffer[position] >= 0) {
      return buffer[position++];
    }
    return readMultiByteVarLong();
  }

  private long readMultiByteVarLong() {
    byte[] bytes = buffer;
    int offset = position;
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = bytes[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw offset - position == MAX_VARINT_BYTES
        ? new MalformedMessageException("varint exceeds " + MAX_VARINT_BYTES + " bytes")
        : createTruncationError(offset - position + 1);
  }

  /** Reads an element count. It is at most the remaining input, which bounds any allocation. */
  public int readCount() {
    int count = readVarInt();
    requireBytes(count);
    root.remainingElementCount -= count;
    if (hasExceededElementLimit()) {
      throw createElementLimitError(count);
    }
    return count;
  }

  private MalformedMessageException createElementLimitError(int count) {
    return new MalformedMessageException(
        "a list of "
            + count
            + " elements exceeds the "
            + (root.remainingElementCount + count)
            + " that the message may still have");
  }

  /** Makes {@link #readCount} throw once later counts add up to over {@code maxCount}. */
  public void limitElements(int maxCount) {
    root.remainingElementCount = maxCount;
  }

  public boolean hasExceededElementLimit() {
    return root.remainingElementCount < 0;
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public byte[] readRaw(int length) {
    int offset = skipBytes(length);
    return length == 0 ? NO_BYTES : Arrays.copyOfRange(buffer, offset, offset + length);
  }

  /** Returns the stripe index that a key's first varint marks, or 0 if it is the key's length. */
  public static int toStripeIndex(int firstVarInt) {
    return firstVarInt > STRIPE_MARKER && firstVarInt <= STRIPE_MARKER + Key.MAX_STRIPE_COUNT
        ? firstVarInt - STRIPE_MARKER
        : 0;
  }

  public String readString() {
    int length = readVarInt();
    return length == 0 ? "" : new String(buffer, skipBytes(length), length, StandardCharsets.UTF_8);
  }

  /** Advances by {@code byteCount} and returns the previous position. */
  public int skipBytes(int byteCount) {
    requireBytes(byteCount);
    position += byteCount;
    return position - byteCount;
  }

  /** Like {@link #readBytes}, without a copy. */
  WireReader readSlice() {
    int length = readVarInt();
    WireReader slice = new WireReader(buffer, skipBytes(length), length);
    slice.root = root;
    return slice;
  }

  /** Consumes {@code prefix} if the remaining input starts with it. */
  boolean trySkipPrefix(byte[] prefix) {
    boolean isPresent = startsWith(buffer, position, limit, prefix);
    if (isPresent) {
      position += prefix.length;
    }
    return isPresent;
  }

  static boolean startsWith(byte[] buffer, int offset, int limit, byte[] prefix) {
    return limit - offset >= prefix.length
        && buffer[offset] == prefix[0]
        && Arrays.equals(buffer, offset, offset + prefix.length, prefix, 0, prefix.length);
  }

  private void requireBytes(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw createTruncationError(byteCount);
    }
  }

  private MalformedMessageException createTruncationError(int expectedBytes) {
    return new MalformedMessageException(
        "expected "
            + Integer.toUnsignedString(expectedBytes)
            + " bytes, but "
            + getRemainingBytes()
            + " remain");
  }
}
