package io.probekv.core.storage;

import java.util.Arrays;

/**
 * Store keys from {@code start} (inclusive) to {@code end} (exclusive): all metadata or all data.
 */
public record KeyRange(byte[] start, byte[] end) {
  /** Returns the keys that start with {@code prefix}, which has a byte other than 0xFF. */
  public static KeyRange ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return new KeyRange(prefix, end);
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(start, end) >= 0;
  }

  public boolean containsRange(KeyRange other) {
    return Arrays.compareUnsigned(start, other.start) <= 0
        && Arrays.compareUnsigned(other.end, end) <= 0;
  }

  public KeyRange withMinStart(byte[] minStart) {
    return Arrays.compareUnsigned(minStart, start) > 0 ? new KeyRange(minStart, end) : this;
  }

  public KeyRange withMaxEnd(byte[] maxEnd) {
    return Arrays.compareUnsigned(maxEnd, end) < 0 ? new KeyRange(start, maxEnd) : this;
  }
}
