package io.probekv.bench.history;

import io.probekv.bench.driver.Namespace;
import io.probekv.protocol.Key;
import org.jspecify.annotations.Nullable;

/** Names the keys of one history. They are spread over {@code tagCount} hash tags. */
public record KeySpace(String name, int tagCount) {
  /** Returns the prefix of all keys. */
  public Key getPrefix() {
    return Namespace.CHECK.createKey(name + ":");
  }

  /** Returns the prefix of the keys whose index equals {@code index} modulo the tag count. */
  public Key getTagPrefix(int index) {
    return Namespace.CHECK.createKey(formatTagPrefix(index));
  }

  public Key getKey(KeyKind kind, int index) {
    return Namespace.CHECK.createKey(formatTagPrefix(index) + index + kind.getSuffix());
  }

  /**
   * Returns the mirror of a list, which has the next hash tag, or null: only odd lists have one.
   */
  @Nullable Key findMirrorKey(int listIndex) {
    return listIndex % 2 == 0 ? null : getKey(KeyKind.MIRROR, listIndex + 1);
  }

  /** It is outside {@link #getPrefix}, so that no scan returns it. */
  Key getIdempotencyKey(int attemptId) {
    return Namespace.CHECK.createKey(
        name + ".once:{" + name + "." + attemptId % tagCount + "}" + attemptId);
  }

  static int parseIndex(Key key) {
    String text = key.toString();
    return Integer.parseInt(text.substring(text.lastIndexOf('}') + 1, text.length() - 1));
  }

  private String formatTagPrefix(int index) {
    return name + ":{" + name + "." + index % tagCount + "}";
  }
}
