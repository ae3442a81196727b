package io.probekv.bench.history;

import io.probekv.protocol.Key;
import java.util.List;

/** The kinds of key in a checked history. Each value reveals which transactions it depends on. */
public enum KeyKind {
  /**
   * The ids of the latest appenders. An append reads the list, so every version names its
   * predecessor.
   */
  LIST('l'),
  /** Overwritten or deleted, without a read, by every appender of one list. */
  MIRROR('m'),
  /**
   * Each add has its own base-4 digit, so a value shows the exact set of adds, and one applied
   * twice.
   */
  COUNTER('c'),
  /** A balance with floor 0. */
  ACCOUNT('a'),
  /** A balance without a floor that funds the accounts. With them it sums to 0. */
  ISSUER('i'),
  /** Written once, by one transaction. */
  RECORD('r');

  private static final List<KeyKind> KINDS = List.of(values());
  private final char suffix;

  KeyKind(char suffix) {
    this.suffix = suffix;
  }

  char getSuffix() {
    return suffix;
  }

  boolean isBalance() {
    return this == ACCOUNT || this == ISSUER;
  }

  /** Returns the kind that the last byte of {@code key} names. */
  static KeyKind of(Key key) {
    for (KeyKind kind : KINDS) {
      if (kind.suffix == key.getBytes()[key.getBytes().length - 1]) {
        return kind;
      }
    }
    throw new HistoryViolation("unwritten key", "no transaction wrote " + key);
  }
}
