package io.probekv.server.resp;

import java.util.Arrays;

/**
 * A pattern of {@code SCAN MATCH} on bytes: {@code *}, {@code ?}, classes such as {@code [^a-c]},
 * and {@code \} before a literal byte. A match takes at most pattern length times key length steps.
 */
final class GlobPattern {
  private static final int NO_MATCH = -1;

  private final byte[] pattern;
  private final int prefixLength;

  GlobPattern(byte[] pattern) {
    this.pattern = pattern;
    int length = 0;
    while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
      length++;
    }
    prefixLength = length;
  }

  /** Returns the bytes before the first special one, with which every match starts. */
  byte[] getLiteralPrefix() {
    return Arrays.copyOf(pattern, prefixLength);
  }

  boolean matches(byte[] key) {
    int patternIndex = 0;
    int keyIndex = 0;
    int indexAfterStar = NO_MATCH;
    int starKeyIndex = 0;
    while (keyIndex < key.length) {
      if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
        indexAfterStar = ++patternIndex;
        starKeyIndex = keyIndex;
        continue;
      }
      patternIndex = matchByte(patternIndex, key[keyIndex++]);
      if (patternIndex == NO_MATCH) {
        if (indexAfterStar == NO_MATCH) {
          return false;
        }
        patternIndex = indexAfterStar;
        keyIndex = ++starKeyIndex;
      }
    }
    while (patternIndex < pattern.length && pattern[patternIndex] == '*') {
      patternIndex++;
    }
    return patternIndex == pattern.length;
  }

  /** Returns the index after the element at {@code index} if it matches {@code actual}. */
  private int matchByte(int index, byte actual) {
    if (index == pattern.length) {
      return NO_MATCH;
    }
    if (pattern[index] == '[') {
      return matchClass(index + 1, actual);
    }
    if (pattern[index] == '\\' && index + 1 < pattern.length) {
      return pattern[index + 1] == actual ? index + 2 : NO_MATCH;
    }
    return pattern[index] == '?' || pattern[index] == actual ? index + 1 : NO_MATCH;
  }

  /** A class without its closing bracket extends to the end of the pattern. */
  private int matchClass(int firstIndex, byte actual) {
    boolean isNegated = firstIndex < pattern.length && pattern[firstIndex] == '^';
    boolean isMember = false;
    int index = isNegated ? firstIndex + 1 : firstIndex;
    for (; index < pattern.length && pattern[index] != ']'; index++) {
      if (pattern[index] == '\\' && index + 1 < pattern.length) {
        isMember |= pattern[++index] == actual;
      } else if (index + 2 < pattern.length && pattern[index + 1] == '-') {
        int start = Byte.compareUnsigned(actual, pattern[index]);
        index += 2;
        isMember |= start * Byte.compareUnsigned(actual, pattern[index]) <= 0;
      } else {
        isMember |= pattern[index] == actual;
      }
    }
    return isMember == isNegated ? NO_MATCH : Math.min(index + 1, pattern.length);
  }
}
