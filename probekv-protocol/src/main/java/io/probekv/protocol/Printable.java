package io.probekv.protocol;

/** Keeps users' text from acting as line breaks or terminal commands in logs and replies. */
public final class Printable {
  private Printable() {}

  /** Replaces each control or formatting character of {@code text} with a hexadecimal escape. */
  public static String escapeText(String text) {
    if (isPrintableAscii(text)) {
      return text;
    }
    StringBuilder escaped = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      switch (Character.getType(next)) {
        case Character.CONTROL,
            Character.FORMAT,
            Character.LINE_SEPARATOR,
            Character.PARAGRAPH_SEPARATOR ->
            escaped.append(String.format("\\x%02x", (int) next));
        default -> escaped.append(next);
      }
    }
    return escaped.toString();
  }

  /**
   * Returns at most {@code maxLength} chars of {@code text}, without splitting a surrogate pair.
   */
  public static String truncateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    boolean splitsPair = maxLength > 0 && Character.isHighSurrogate(text.charAt(maxLength - 1));
    return text.substring(0, splitsPair ? maxLength - 1 : maxLength);
  }

  private static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
