package io.probekv.protocol;

/** One step of a commit. Conditions see the state before the writes, and writes apply in order. */
public sealed interface Operation permits Write, Condition {
  Key key();

  /** Returns the bytes that count toward {@link Limits#MAX_TRANSACTION_BYTES}. */
  default int getSizeBytes() {
    return key().getBytes().length;
  }
}
