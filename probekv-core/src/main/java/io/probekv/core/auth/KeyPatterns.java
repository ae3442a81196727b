package io.probekv.core.auth;

import io.probekv.protocol.GlobPattern;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Printable;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.Utf8;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a user: all, or those that match one of its glob patterns. Immutable. */
public final class KeyPatterns {
  public static final KeyPatterns ALL = new KeyPatterns("", new GlobPattern[0]);

  /** Each takes 4 KiB, and may be tried on every key. */
  private static final int MAX_PATTERN_COUNT = 64;

  private final String text;
  private final GlobPattern[] patterns;

  private KeyPatterns(String text, GlobPattern[] patterns) {
    this.text = text;
    this.patterns = patterns;
  }

  /** Parses patterns that are separated by commas, or throws {@link IllegalArgumentException}. */
  public static KeyPatterns parseList(String text) {
    List<String> texts = List.of(text.strip().split("\\h*,\\h*", -1));
    if (texts.size() > MAX_PATTERN_COUNT) {
      throw new IllegalArgumentException(
          Limits.describeExcess("key pattern count", texts.size(), MAX_PATTERN_COUNT));
    }
    return new KeyPatterns(
        String.join(",", texts),
        texts.stream().map(KeyPatterns::parsePattern).toArray(GlobPattern[]::new));
  }

  private static GlobPattern parsePattern(String text) {
    String name = "key pattern '" + Printable.escapeText(text) + "'";
    // U+FFFD stands for bytes that were not UTF-8.
    if (!text.matches("[^\\h\\v\\p{Cc}\\p{Cf}\\uFFFD\"'\\u2018-\\u201F]+")) {
      throw new IllegalArgumentException(
          name
              + " must be UTF-8 text that is not empty and has no spaces, quotes or control characters; '?' matches such a byte");
    }
    GlobPattern pattern;
    try {
      pattern = new GlobPattern(Utf8.encodeText(text));
    } catch (RequestException e) {
      throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
    }
    if (pattern.findAmbiguity() != null) {
      throw new IllegalArgumentException(
          name + " " + pattern.findAmbiguity() + "; a comma ends a pattern");
    }
    return pattern;
  }

  public boolean isLimited() {
    return patterns.length > 0;
  }

  public boolean allows(KeyView key) {
    for (GlobPattern pattern : patterns) {
      if (pattern.matches(key.getKeyBuffer(), key.getKeyOffset(), key.getKeyLength())) {
        return true;
      }
    }
    return !isLimited();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyPatterns keys && text.equals(keys.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  /** Returns the argument of {@link #parseList}, or the empty string for {@link #ALL}. */
  @Override
  public String toString() {
    return text;
  }
}
