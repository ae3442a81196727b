package io.probekv.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The cursor of a scan that is limited to a range of slots: a marker byte, the range's last slot in
 * 2 bytes, and the cursor of an unlimited scan. Such scans can run in parallel, and one that fails
 * is repeated alone.
 */
public final class SlotCursor {
  private static final byte MARKER = 2;
  private static final byte UNLIMITED_MARKER = 1;
  private static final int HEADER_BYTES = 3;

  private SlotCursor() {}

  /** Returns the first cursor of a scan from {@code firstSlot} up to {@code endSlot}. */
  public static byte[] ofRange(int firstSlot, int endSlot) {
    if (firstSlot < 0 || firstSlot >= endSlot || endSlot > Key.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "slots " + firstSlot + " up to " + endSlot + " are not a range within " + Key.SLOT_COUNT);
    }
    return addLimit(ofPosition(firstSlot, new byte[0]), endSlot);
  }

  /** Returns the unlimited cursor at {@code keyBytes} in {@code slot}. */
  public static byte[] ofPosition(int slot, byte[] keyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + keyBytes.length)
        .put(UNLIMITED_MARKER)
        .putChar((char) slot)
        .put(keyBytes)
        .array();
  }

  /** Returns the first cursors of {@code count} scans that together read every slot once. */
  public static List<byte[]> divideSlots(int count) {
    if (count < 1 || count > Key.SLOT_COUNT) {
      throw new IllegalArgumentException("count " + count + " is outside 1 to " + Key.SLOT_COUNT);
    }
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                ofRange(
                    (int) (i * Key.SLOT_COUNT / count), (int) ((i + 1) * Key.SLOT_COUNT / count)))
        .toList();
  }

  public static boolean isLimited(byte[] cursor) {
    return cursor.length >= 2 * HEADER_BYTES && cursor[0] == MARKER;
  }

  /** Returns the slot that {@code cursor} reads next. */
  public static int getSlot(byte[] cursor) {
    return cursor.length < HEADER_BYTES
        ? 0
        : ByteBuffer.wrap(cursor).getChar(isLimited(cursor) ? HEADER_BYTES + 1 : 1);
  }

  public static int getEndSlot(byte[] cursor) {
    return isLimited(cursor) ? ByteBuffer.wrap(cursor).getChar(1) + 1 : Key.SLOT_COUNT;
  }

  public static byte[] addLimit(byte[] cursor, int endSlot) {
    return ByteBuffer.allocate(HEADER_BYTES + cursor.length)
        .put(MARKER)
        .putChar((char) (endSlot - 1))
        .put(cursor)
        .array();
  }

  public static byte[] removeLimit(byte[] cursor) {
    return isLimited(cursor) ? Arrays.copyOfRange(cursor, HEADER_BYTES, cursor.length) : cursor;
  }
}
