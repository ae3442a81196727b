package io.probekv.protocol;

import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Counter values: signed 64-bit integers stored as canonical ASCII decimal text. */
public final class Decimals {
  public static final int MAX_LENGTH = 20;

  /** What {@link #tryParseLong} returns for text that is not canonical, and for this number. */
  public static final long NOT_PARSED = Long.MIN_VALUE;

  /** No text of this length overflows. */
  private static final int MAX_SAFE_LENGTH = 18;

  private static final byte[] MIN_VALUE_TEXT = formatLong(Long.MIN_VALUE);

  private Decimals() {}

  public static byte[] formatLong(long value) {
    byte[] text = new byte[countBytes(value)];
    writeLong(value, text, 0);
    return text;
  }

  /** Returns the length of the text of {@code value}. */
  public static int countBytes(long value) {
    int length = value < 0 ? 2 : 1;
    for (long rest = value / 10; rest != 0; rest /= 10) {
      length++;
    }
    return length;
  }

  /** Writes the text of {@code value} at {@code offset}, and returns its end offset. */
  public static int writeLong(long value, byte[] output, int offset) {
    int endOffset = offset + countBytes(value);
    output[offset] = '-';
    int position = endOffset;
    long rest = value;
    do {
      output[--position] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    } while (rest != 0);
    return endOffset;
  }

  /**
   * Parses {@code value}. A missing value is 0; the result is empty if it is not a canonical int64.
   */
  public static OptionalLong parseLong(byte @Nullable [] value) {
    long number = value == null ? 0 : tryParseLong(value, 0, value.length);
    return number != NOT_PARSED || Arrays.equals(value, MIN_VALUE_TEXT)
        ? OptionalLong.of(number)
        : OptionalLong.empty();
  }

  /** Parses a range of {@code buffer}, or returns {@link #NOT_PARSED}. */
  public static long tryParseLong(byte[] buffer, int offset, int length) {
    if (length == 0 || length > MAX_LENGTH) {
      return NOT_PARSED;
    }
    int start = buffer[offset] == '-' ? 1 : 0;
    if (length == start || (buffer[offset + start] == '0' && length > 1)) {
      return NOT_PARSED;
    }
    long negated = 0;
    for (int i = start; i < length; i++) {
      int digit = buffer[offset + i] - '0';
      if (digit < 0
          || digit > 9
          || (i >= MAX_SAFE_LENGTH && negated < (Long.MIN_VALUE + digit) / 10)) {
        return NOT_PARSED;
      }
      negated = negated * 10 - digit;
    }
    return start == 1 ? negated : -negated;
  }
}
