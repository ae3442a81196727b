package io.probekv.protocol;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A pattern of {@code SCAN MATCH} or of a user's keys, on bytes: {@code *}, {@code ?}, classes such
 * as {@code [^a-c]}, and {@code \} before a literal byte. A match takes one step for each byte of
 * the key: it keeps one bit for each element after the literal prefix, set if the key so far can
 * end there.
 */
public final class GlobPattern {
  /** The most bytes after the literal prefix, so that two longs have a bit for each element. */
  static final int MAX_BYTES_AFTER_PREFIX = 2 * Long.SIZE;

  private static final int BYTE_VALUE_COUNT = 256;

  private final byte[] pattern;
  private final int prefixLength;

  /** For each byte value, two words with the elements that match it. Stars are not elements. */
  private final long[] elementsByByte = new long[2 * BYTE_VALUE_COUNT];

  private final long[] elementsBeforeStar = new long[2];
  private boolean hasLeadingStar;
  private int elementCount;
  private @Nullable String ambiguity;

  /** Throws {@code ERR} if more than {@link #MAX_BYTES_AFTER_PREFIX} follow the literal prefix. */
  public GlobPattern(byte[] pattern) {
    this.pattern = pattern;
    int length = 0;
    while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
      length++;
    }
    prefixLength = length;
    RequestException.requireWithinLimit(
        Limits.checkRange(
            "pattern length from its first wildcard",
            pattern.length - length,
            0,
            MAX_BYTES_AFTER_PREFIX));
    for (int index = length; index < pattern.length; ) {
      index = pattern[index] == '*' ? addStar(index) : addElement(index);
    }
  }

  /** Returns the bytes before the first special one, with which every match starts. */
  public byte[] getLiteralPrefix() {
    return Arrays.copyOf(pattern, prefixLength);
  }

  /** Describes a class that is unlikely to match what its author expects, or returns null. */
  public @Nullable String findAmbiguity() {
    return ambiguity;
  }

  public boolean matches(byte[] key) {
    return matches(key, 0, key.length);
  }

  public boolean matches(byte[] buffer, int offset, int length) {
    int startIndex = offset + prefixLength;
    if (length < prefixLength
        || !Arrays.equals(buffer, offset, startIndex, pattern, 0, prefixLength)) {
      return false;
    }
    if (elementCount == 0) {
      return hasLeadingStar || length == prefixLength;
    }
    long low = 0;
    long high = 0;
    for (int index = startIndex; index < offset + length; index++) {
      int wordIndex = 2 * Byte.toUnsignedInt(buffer[index]);
      long start = hasLeadingStar || index == startIndex ? 1 : 0;
      high =
          ((high << 1 | low >>> (Long.SIZE - 1)) & elementsByByte[wordIndex + 1])
              | (high & elementsBeforeStar[1]);
      low = ((low << 1 | start) & elementsByByte[wordIndex]) | (low & elementsBeforeStar[0]);
    }
    return ((elementCount > Long.SIZE ? high : low) & getBit(elementCount - 1)) != 0;
  }

  // Each of the next three reads the pattern at an index, and returns the index after what it read.

  private int addStar(int index) {
    if (elementCount == 0) {
      hasLeadingStar = true;
    } else {
      elementsBeforeStar[(elementCount - 1) / Long.SIZE] |= getBit(elementCount - 1);
    }
    return index + 1;
  }

  private int addElement(int index) {
    BitSet members = new BitSet(BYTE_VALUE_COUNT);
    int nextIndex = index + 1;
    if (pattern[index] == '[') {
      nextIndex = readClass(nextIndex, members);
    } else if (pattern[index] == '?') {
      members.set(0, BYTE_VALUE_COUNT);
    } else {
      members.set(getByte(isEscape(index) ? nextIndex++ : index));
    }
    members.stream()
        .forEach(
            value -> elementsByByte[2 * value + elementCount / Long.SIZE] |= getBit(elementCount));
    elementCount++;
    return nextIndex;
  }

  /** A class without its closing bracket extends to the end of the pattern. */
  private int readClass(int firstIndex, BitSet members) {
    boolean isNegated = firstIndex < pattern.length && pattern[firstIndex] == '^';
    int index = isNegated ? firstIndex + 1 : firstIndex;
    for (; index < pattern.length && pattern[index] != ']'; index++) {
      if (isEscape(index)) {
        members.set(getByte(++index));
      } else if (index + 2 < pattern.length && pattern[index + 1] == '-') {
        int first = getByte(index);
        index += 2;
        // Redis compares the ends of a range as signed bytes.
        if (pattern[index] == ']' || pattern[index] == '\\' || (first ^ getByte(index)) >= 0x80) {
          ambiguity =
              "has a range that ends in ']' or '\\', or only one of whose ends is ASCII; write a literal '-' as '\\-'";
        }
        members.set(Math.min(first, getByte(index)), Math.max(first, getByte(index)) + 1);
      } else {
        members.set(getByte(index));
      }
    }
    if (index >= pattern.length && ambiguity == null) {
      ambiguity = "has no ']' for its '['";
    }
    if (isNegated) {
      members.flip(0, BYTE_VALUE_COUNT);
    }
    return index + 1;
  }

  private boolean isEscape(int index) {
    return pattern[index] == '\\' && index + 1 < pattern.length;
  }

  private int getByte(int index) {
    return Byte.toUnsignedInt(pattern[index]);
  }

  private static long getBit(int elementIndex) {
    return 1L << (elementIndex % Long.SIZE);
  }
}
