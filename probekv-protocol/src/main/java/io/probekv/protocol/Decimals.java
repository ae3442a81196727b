package io.probekv.protocol;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Counter values: signed 64-bit integers stored as canonical ASCII decimal text. */
public final class Decimals {
  private static final int MAX_LENGTH = 20;

  private Decimals() {}

  public static byte[] formatLong(long value) {
    int length = value < 0 ? 2 : 1;
    for (long rest = value / 10; rest != 0; rest /= 10) {
      length++;
    }
    byte[] text = new byte[length];
    text[0] = '-';
    long rest = value;
    do {
      text[--length] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    } while (rest != 0);
    return text;
  }

  /**
   * Parses {@code value}. A missing value is 0; the result is empty if it is not a canonical int64.
   */
  public static OptionalLong parseLong(byte @Nullable [] value) {
    if (value == null) {
      return OptionalLong.of(0);
    }
    int start = value.length > 0 && value[0] == '-' ? 1 : 0;
    if (value.length == start
        || value.length > MAX_LENGTH
        || (value[start] == '0' && value.length > 1)) {
      return OptionalLong.empty();
    }
    long negated = 0;
    for (int i = start; i < value.length; i++) {
      int digit = value[i] - '0';
      if (digit < 0 || digit > 9 || negated < (Long.MIN_VALUE + digit) / 10) {
        return OptionalLong.empty();
      }
      negated = negated * 10 - digit;
    }
    if (start == 1) {
      return OptionalLong.of(negated);
    }
    return negated == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(-negated);
  }
}
