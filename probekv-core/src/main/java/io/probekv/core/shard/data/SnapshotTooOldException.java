package io.probekv.core.shard.data;

/** A snapshot read needs a version that this replica no longer has. */
public final class SnapshotTooOldException extends Exception {
  private static final long serialVersionUID = 1L;

  SnapshotTooOldException(long timestamp) {
    super("no longer retains the versions for snapshot timestamp " + timestamp, null, false, false);
  }
}
