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

  /** Both halves of the secret of a refused attempt. */
  private static final long REFUSED_SECRET = 0x7265_6675_7365_6400L;

  /** Returns the token of an attempt that was refused on arrival. It has only an age, no owner. */
  public static TxnToken ofRefusal(long age) {
    return new TxnToken(0, 0, age, REFUSED_SECRET, REFUSED_SECRET);
  }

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

  public boolean isRefusal() {
    return secretHigh == REFUSED_SECRET && secretLow == REFUSED_SECRET;
  }

  public boolean isReadOnly() {
    return age == 0;
  }
}
