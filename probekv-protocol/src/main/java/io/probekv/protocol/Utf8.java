package io.probekv.protocol;

import java.nio.charset.StandardCharsets;

/** Encodes text so that different strings never give the same bytes. */
public final class Utf8 {
  private Utf8() {}

  /**
   * Returns {@code text} in UTF-8.
   *
   * @throws IllegalArgumentException if it has an unpaired surrogate, which {@link String#getBytes}
   *     would replace with a question mark
   */
  public static byte[] encodeText(String text) {
    for (int i = 0; i < text.length(); i++) {
      char unit = text.charAt(i);
      if (Character.isSurrogate(unit)) {
        if (text.codePointAt(i) == unit) {
          throw new IllegalArgumentException(
              "the string has the unpaired surrogate U+%04X at index %d".formatted((int) unit, i));
        }
        i++;
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
