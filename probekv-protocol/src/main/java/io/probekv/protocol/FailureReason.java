package io.probekv.protocol;

/**
 * Distinguishes failures with the same {@link ErrorCode} that a program handles differently. A
 * reply carries its id, so that a release can add a reason that earlier clients do not know.
 */
public enum FailureReason {
  /** The code says all, or this release does not know the reason. */
  UNSPECIFIED(0),
  /** {@code OVERLOADED}, which any new transaction at that coordinator would get. */
  TOO_BUSY(1),
  /** {@code UNAVAILABLE} from a server that is starting, or is not a member of a cluster. */
  NOT_STARTED(2),
  /** {@code UNAVAILABLE} from a server that is shutting down. */
  SHUTTING_DOWN(3),
  /** An idempotency record of the request may already have expired, so it may not commit. */
  RECORD_MAY_HAVE_EXPIRED(4),
  /** The server refused the connection, because the client expects another cluster. */
  WRONG_CLUSTER(5),
  /** The server refused the connection's protocol version. */
  UNSUPPORTED_VERSION(6),
  /** A RESP token was sent by another user than its own. */
  FOREIGN_TOKEN(30),
  /** A shard no longer has the backup's lease on the change feed. */
  FEED_LEASE_ENDED(7),
  /** The cluster's epoch is not that of the consumer's {@link ReadScope}. */
  EPOCH_CHANGED(40),
  /** The user's key patterns are not those of the consumer's {@link ReadScope}. */
  KEY_FILTER_CHANGED(41),
  /** {@code UNAVAILABLE} from a standby, a fenced primary, or keys that are being restored. */
  WRITES_DISABLED(21),
  /** A direct lock request has waited for its key, and must be repeated through the coordinator. */
  DIRECT_WAIT_ENDED(8),
  /** A snapshot already has the requested name. */
  SNAPSHOT_EXISTS(20);

  private static final FailureReason[] VALUES = values();

  private final int id;

  FailureReason(int id) {
    this.id = id;
  }

  public int getId() {
    return id;
  }

  /** Returns {@link #UNSPECIFIED} for an unknown {@code id}. */
  public static FailureReason fromId(int id) {
    for (FailureReason reason : VALUES) {
      if (reason.id == id) {
        return reason;
      }
    }
    return UNSPECIFIED;
  }
}
