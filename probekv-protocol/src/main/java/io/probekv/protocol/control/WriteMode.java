package io.probekv.protocol.control;

import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;

/**
 * Whether a shard accepts transactions that lock or write. The shard's log decides it, and the
 * child of a split inherits it. Snapshot reads are not affected.
 *
 * @param ownerId the restore or standby that set it. An owner that has set {@link Kind#READ_WRITE}
 *     can set no other kind, so its delayed requests have no effect.
 * @param prefix the mode applies to the keys that start with it; see {@link #coversKey}
 * @param detail the owner's own description
 * @param coversMarkers whether it also applies to {@link #RESTORE_MARKER_PREFIX}. A restore of
 *     release 1.2.0 writes a marker outside its prefix in a transaction.
 */
public record WriteMode(
    Kind kind,
    @Fixed long ownerId,
    Key prefix,
    String detail,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean coversMarkers) {
  public WriteMode(Kind kind, long ownerId, Key prefix, String detail) {
    this(kind, ownerId, prefix, detail, false);
  }

  /** Why writes are refused. */
  public enum Kind {
    READ_WRITE,
    RESTORING,
    STANDBY,
    /** A standby has taken over from this cluster. */
    FENCED
  }

  public static final WriteMode INITIAL = of(Kind.READ_WRITE, 0);
  public static final int MAX_DETAIL_LENGTH = 4096;

  /** Starts the key that a restore keeps until it succeeds. */
  public static final Key RESTORE_MARKER_PREFIX = Key.of("{probekv:restore}:");

  /** Returns a mode for all keys. */
  public static WriteMode of(Kind kind, long ownerId) {
    return new WriteMode(kind, ownerId, Key.of(""), "");
  }

  public boolean isRestricted() {
    return kind != Kind.READ_WRITE;
  }

  /** Returns whether {@code key} has the prefix, or is a marker, which every restore writes. */
  public boolean coversKey(KeyView key) {
    return key.hasPrefix(prefix) || (coversMarkers && key.hasPrefix(RESTORE_MARKER_PREFIX));
  }

  /** Returns whether {@code next} may replace this mode; see {@link ShardRequest.SetWriteMode}. */
  public boolean allowsChange(WriteMode next, long replacedOwnerId) {
    return isRestricted()
        ? ownerId == next.ownerId || ownerId == replacedOwnerId
        : ownerId != next.ownerId || !next.isRestricted();
  }

  /** Returns the state of the cluster, for messages. */
  public String describeCluster() {
    return switch (kind) {
      case READ_WRITE -> "the cluster accepts writes";
      case RESTORING -> "a restore is incomplete";
      case STANDBY -> "the cluster is a standby";
      case FENCED -> "the cluster was fenced by the promotion of its standby";
    };
  }
}
