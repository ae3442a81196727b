package io.probekv.core.storage;

/** A snapshot read needs a version that this replica no longer has. */
public final class SnapshotTooOldException extends Exception {
  private static final long serialVersionUID = 1L;

  public SnapshotTooOldException(long timestamp) {
    super("no longer retains the versions for snapshot timestamp " + timestamp, null, false, false);
  }
}
