package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.stream.IntStream;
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

  // Where the components start in the text, which is hexadecimal.
  private static final int LOOP_OFFSET = 2 * Integer.BYTES;
  private static final int AGE_OFFSET = LOOP_OFFSET + 2 * Short.BYTES;
  private static final int SECRET_HIGH_OFFSET = AGE_OFFSET + 2 * Long.BYTES;
  private static final int SECRET_LOW_OFFSET = SECRET_HIGH_OFFSET + 2 * Long.BYTES;

  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  /** The value of each byte as a digit, or -1. */
  private static final int[] DIGIT_VALUES =
      IntStream.range(0, 256)
          .map(c -> HexFormat.isHexDigit(c) ? HexFormat.fromHexDigit(c) : -1)
          .toArray();

  /** Both halves of the secret of a refused attempt. */
  private static final long REFUSED_SECRET = 0x7265_6675_7365_6400L;

  /** Returns the token of an attempt that was refused on arrival. It has only an age, no owner. */
  public static TxnToken ofRefusal(long age) {
    return new TxnToken(0, 0, age, REFUSED_SECRET, REFUSED_SECRET);
  }

  /** Parses the result of {@link #format}, or returns null. */
  public static @Nullable TxnToken tryParse(byte[] text) {
    int invalidBits = text.length == 2 * SIZE_BYTES ? 0 : -1;
    for (int i = 0; i < text.length && invalidBits >= 0; i++) {
      invalidBits |= DIGIT_VALUES[text[i] & 0xFF];
    }
    return invalidBits < 0
        ? null
        : new TxnToken(
            (int) parseHex(text, 0, LOOP_OFFSET),
            (int) parseHex(text, LOOP_OFFSET, AGE_OFFSET),
            parseHex(text, AGE_OFFSET, SECRET_HIGH_OFFSET),
            parseHex(text, SECRET_HIGH_OFFSET, SECRET_LOW_OFFSET),
            parseHex(text, SECRET_LOW_OFFSET, text.length));
  }

  /** Returns the text that clients see. */
  public String format() {
    return new String(formatBytes(), StandardCharsets.US_ASCII);
  }

  /** Returns {@link #format} in ASCII. */
  public byte[] formatBytes() {
    byte[] text = new byte[2 * SIZE_BYTES];
    formatHex(serverId, text, 0, LOOP_OFFSET);
    formatHex(loopIndex, text, LOOP_OFFSET, AGE_OFFSET);
    formatHex(age, text, AGE_OFFSET, SECRET_HIGH_OFFSET);
    formatHex(secretHigh, text, SECRET_HIGH_OFFSET, SECRET_LOW_OFFSET);
    formatHex(secretLow, text, SECRET_LOW_OFFSET, text.length);
    return text;
  }

  public boolean isRefusal() {
    return secretHigh == REFUSED_SECRET && secretLow == REFUSED_SECRET;
  }

  public boolean isReadOnly() {
    return age == 0;
  }

  private static long parseHex(byte[] text, int startOffset, int endOffset) {
    long value = 0;
    for (int i = startOffset; i < endOffset; i++) {
      value = value << 4 | DIGIT_VALUES[text[i]];
    }
    return value;
  }

  private static void formatHex(long value, byte[] text, int startOffset, int endOffset) {
    long rest = value;
    for (int i = endOffset - 1; i >= startOffset; i--, rest >>>= 4) {
      text[i] = DIGITS[(int) rest & 0xF];
    }
  }
}
