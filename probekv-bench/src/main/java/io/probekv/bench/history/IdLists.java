package io.probekv.bench.history;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Printable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The value format of lists, mirrors and records: comma-separated elements that end with the
 * writer's id.
 */
final class IdLists {
  /**
   * Older elements are dropped beyond this; the chain of appenders' reads still gives their order.
   */
  private static final int MAX_RETAINED_CHARS = 24;

  private IdLists() {}

  static byte[] appendId(byte @Nullable [] list, int id) {
    String text = list == null ? "" : formatValue(list) + ",";
    if (text.length() > MAX_RETAINED_CHARS) {
      text = text.substring(text.indexOf(',', text.length() - MAX_RETAINED_CHARS) + 1);
    }
    return (text + id).getBytes(StandardCharsets.ISO_8859_1);
  }

  static byte[] createPaddedValue(int id, int paddingBytes) {
    return ("x".repeat(paddingBytes) + "," + id).getBytes(StandardCharsets.ISO_8859_1);
  }

  /**
   * Returns the id of the writer of {@code list}: 0 if it is missing, and -1 if it is malformed.
   */
  static int parseWriterId(byte @Nullable [] list) {
    if (list == null) {
      return 0;
    }
    int start = list.length;
    while (start > 0 && list[start - 1] != ',') {
      start--;
    }
    long id = Decimals.parseLong(Arrays.copyOfRange(list, start, list.length)).orElse(-1);
    return id > 0 && id <= Integer.MAX_VALUE ? (int) id : -1;
  }

  /** Returns the last 40 bytes of {@code value} as printable text. */
  static String formatValue(byte @Nullable [] value) {
    if (value == null) {
      return "nil";
    }
    int start = Math.max(0, value.length - 40);
    return Printable.escapeText(
        new String(value, start, value.length - start, StandardCharsets.ISO_8859_1));
  }
}
