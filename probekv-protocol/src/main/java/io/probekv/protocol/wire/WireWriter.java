package io.probekv.protocol.wire;

import io.probekv.protocol.KeyView;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growable output buffer. Fixed-width integers are big-endian; varints are unsigned LEB128. */
public final class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  /** The additions of the value that is being written, or null until a value has met one. */
  @Nullable EnvelopeWriter envelope;

  /** The number of the envelope's section that this buffer holds. */
  int sectionNumber = Addition.BODY_SECTION;

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Returns the backing array, which is valid up to {@link #size()} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int size() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public void writeByte(int value) {
    reserveBytes(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeFixedInt(int value) {
    reserveBytes(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
  }

  /** Overwrites 4 bytes at {@code offset}, such as a length prefix that was reserved earlier. */
  public void setFixedInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public void writeFixedLong(long value) {
    reserveBytes(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
  }

  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  public void writeVarLong(long value) {
    reserveBytes(WireReader.MAX_VARINT_BYTES);
    byte[] bytes = buffer;
    int offset = size;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      bytes[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[offset] = (byte) remaining;
    size = offset + 1;
  }

  /** Writes {@code value} with a length prefix. */
  public void writeBytes(byte[] value) {
    writeVarInt(value.length);
    writeRaw(value, 0, value.length);
  }

  /** Writes the bytes of {@code key} as those of stripe {@code stripeIndex}. */
  public void writeKey(KeyView key, int stripeIndex) {
    writeKeyHeader(key.getKeyLength(), stripeIndex);
    writeRaw(key.getKeyBuffer(), key.getKeyOffset(), key.getKeyLength());
  }

  /** Writes what precedes the bytes of a key. */
  public void writeKeyHeader(int keyLength, int stripeIndex) {
    if (stripeIndex != 0) {
      writeVarInt(WireReader.STRIPE_MARKER + stripeIndex);
    }
    writeVarInt(keyLength);
  }

  public void writeString(String value) {
    int startSize = size;
    writeVarInt(value.length());
    reserveBytes(value.length());
    for (int i = 0; i < value.length(); i++) {
      if (value.charAt(i) > Byte.MAX_VALUE) {
        size = startSize;
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
        return;
      }
      buffer[size++] = (byte) value.charAt(i);
    }
  }

  /** Writes {@code length} bytes without a length prefix. */
  public void writeRaw(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  /** Moves the bytes from {@code suffixOffset} on to {@code targetOffset}, ahead of those there. */
  void moveSuffix(int suffixOffset, int targetOffset) {
    int length = size - suffixOffset;
    reserveBytes(length);
    System.arraycopy(buffer, targetOffset, buffer, targetOffset + length, size - targetOffset);
    System.arraycopy(buffer, size, buffer, targetOffset, length);
  }

  EnvelopeWriter getOrCreateEnvelope() {
    if (envelope == null) {
      envelope = new EnvelopeWriter();
    }
    return envelope;
  }

  boolean hasNonZeroByte(int startOffset) {
    for (int offset = startOffset; offset < size; offset++) {
      if (buffer[offset] != 0) {
        return true;
      }
    }
    return false;
  }

  boolean hasBytesAt(int offset, byte[] expected) {
    return WireReader.startsWith(buffer, offset, size, expected);
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - size < byteCount) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
  }
}
