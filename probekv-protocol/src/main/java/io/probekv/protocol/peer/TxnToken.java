package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Names one attempt of a RESP transaction, and the event loop that owns it.
 *
 * @param age the attempt's age, which a retry inherits; 0 if it is read-only
 * @param secretHigh with {@code secretLow}, 128 bits from a secure random generator
 */
public record TxnToken(
    int serverId, int loopIndex, @Fixed long age, @Fixed long secretHigh, @Fixed long secretLow) {
  private static final int SIZE_BYTES = Integer.BYTES + Short.BYTES + 3 * Long.BYTES;

  /** Parses the result of {@link #format}, or returns null. */
  public static @Nullable TxnToken tryParse(byte[] text) {
    if (text.length != 2 * SIZE_BYTES) {
      return null;
    }
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(HexFormat.of().parseHex(new String(text, StandardCharsets.ISO_8859_1)));
      return new TxnToken(
          bytes.getInt(), bytes.getChar(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    } catch (IllegalArgumentException notHexadecimal) {
      return null;
    }
  }

  /** Returns the text that clients see. */
  public String format() {
    ByteBuffer bytes = ByteBuffer.allocate(SIZE_BYTES).putInt(serverId).putChar((char) loopIndex);
    return HexFormat.of()
        .formatHex(bytes.putLong(age).putLong(secretHigh).putLong(secretLow).array());
  }

  public boolean isReadOnly() {
    return age == 0;
  }
}
