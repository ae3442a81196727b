package io.probekv.protocol.client;

import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one attempt, sent with its first request.
 *
 * @param readOnly reads a snapshot and takes no locks
 * @param age the age of the failed attempt that this one retries, or 0; smaller is older
 * @param lockTimeoutMs the limit of one lock wait, or 0 for the server's default
 * @param label appears in deadlock cycles and lock listings; may be empty
 * @param idempotent the client retries after {@code OUTCOME_UNKNOWN}, so the coordinator fails the
 *     attempt sooner when a shard is silent
 * @param readsUncommitted locking reads may return the writes of a transaction that is still
 *     committing. The client must report nothing from this attempt, not even an application's
 *     exception, until a commit of it succeeds.
 * @param timeoutMs the time left until the call's deadline, or 0 if it has none. At the deadline
 *     the attempt fails with {@code TXN_TIMEOUT}, or with {@code OUTCOME_UNKNOWN} if its prepares
 *     can no longer be cancelled in time.
 * @param expiryTimestamp 0, or the timestamp after which the attempt can neither lock nor prepare.
 *     An idempotency record that it writes with a TTL expires only after that timestamp.
 * @param traceId appears in the slow log; may be empty
 * @param snapshot the named snapshot that a read-only attempt reads, or null
 * @param reportsTimestamp whether the reply to a commit with writes has its timestamp
 */
public record TxnOptions(
    boolean readOnly,
    long age,
    int lockTimeoutMs,
    String label,
    boolean idempotent,
    boolean readsUncommitted,
    int timeoutMs,
    @Since(ClusterVersions.THIRD) long expiryTimestamp,
    @Since(value = ClusterVersions.THIRD, ignorable = true) String traceId,
    @Since(ClusterVersions.THIRD) @Nullable SnapshotReference snapshot,
    @Since(value = ClusterVersions.THIRD, ignorable = true) boolean reportsTimestamp) {
  /** The lock timeout of a server whose settings name no other. */
  public static final int DEFAULT_LOCK_TIMEOUT_MS = 10_000;

  public static final TxnOptions DEFAULT = new TxnOptions(false, 0, 0, "");
  public static final TxnOptions READ_ONLY = new TxnOptions(true, 0, 0, "");

  /** Creates the options of an attempt that is not idempotent and reads only committed values. */
  public TxnOptions(boolean readOnly, long age, int lockTimeoutMs, String label) {
    this(readOnly, age, lockTimeoutMs, label, false, false);
  }

  /** Creates the options of an attempt that reads no named snapshot, and reports no timestamp. */
  public TxnOptions(
      boolean readOnly,
      long age,
      int lockTimeoutMs,
      String label,
      boolean idempotent,
      boolean readsUncommitted,
      int timeoutMs,
      long expiryTimestamp,
      String traceId) {
    this(
        readOnly,
        age,
        lockTimeoutMs,
        label,
        idempotent,
        readsUncommitted,
        timeoutMs,
        expiryTimestamp,
        traceId,
        null,
        false);
  }

  /** Creates the options of an attempt without a trace id. */
  public TxnOptions(
      boolean readOnly,
      long age,
      int lockTimeoutMs,
      String label,
      boolean idempotent,
      boolean readsUncommitted,
      int timeoutMs,
      long expiryTimestamp) {
    this(
        readOnly,
        age,
        lockTimeoutMs,
        label,
        idempotent,
        readsUncommitted,
        timeoutMs,
        expiryTimestamp,
        "");
  }

  /** Creates the options of an attempt without an expiry. */
  public TxnOptions(
      boolean readOnly,
      long age,
      int lockTimeoutMs,
      String label,
      boolean idempotent,
      boolean readsUncommitted,
      int timeoutMs) {
    this(readOnly, age, lockTimeoutMs, label, idempotent, readsUncommitted, timeoutMs, 0);
  }

  /** Creates the options of an attempt without a deadline. */
  public TxnOptions(
      boolean readOnly,
      long age,
      int lockTimeoutMs,
      String label,
      boolean idempotent,
      boolean readsUncommitted) {
    this(readOnly, age, lockTimeoutMs, label, idempotent, readsUncommitted, 0);
  }

  /**
   * Returns the options of a transaction that continues this call after {@code elapsedMs}, and
   * reads only committed values.
   */
  public TxnOptions createFollowUp(long inheritedAge, long elapsedMs) {
    int remainingMs = timeoutMs == 0 ? 0 : (int) Math.max(1, timeoutMs - elapsedMs);
    return copyWith(inheritedAge, false, remainingMs, expiryTimestamp, traceId, snapshot);
  }

  public TxnOptions withoutUncommittedReads() {
    return copyWith(age, false, timeoutMs, expiryTimestamp, traceId, snapshot);
  }

  public TxnOptions withExpiry(long timestamp) {
    return copyWith(age, readsUncommitted, timeoutMs, timestamp, traceId, snapshot);
  }

  public TxnOptions withTraceId(String id) {
    return id.equals(traceId)
        ? this
        : copyWith(age, readsUncommitted, timeoutMs, expiryTimestamp, id, snapshot);
  }

  public TxnOptions withSnapshot(@Nullable SnapshotReference named) {
    return named == null && snapshot == null
        ? this
        : copyWith(age, readsUncommitted, timeoutMs, expiryTimestamp, traceId, named);
  }

  /**
   * Returns these options with a deadline that is at most {@code maxMs}, and at least 1 ms, away.
   */
  public TxnOptions limitTimeout(long maxMs) {
    long limitMs = Math.max(1, Math.min(maxMs, timeoutMs == 0 ? Integer.MAX_VALUE : timeoutMs));
    return timeoutMs < 0
        ? this
        : copyWith(age, readsUncommitted, (int) limitMs, expiryTimestamp, traceId, snapshot);
  }

  private TxnOptions copyWith(
      long newAge,
      boolean newReadsUncommitted,
      int newTimeoutMs,
      long newExpiryTimestamp,
      String newTraceId,
      @Nullable SnapshotReference newSnapshot) {
    return new TxnOptions(
        readOnly,
        newAge,
        lockTimeoutMs,
        label,
        idempotent,
        newReadsUncommitted,
        newTimeoutMs,
        newExpiryTimestamp,
        newTraceId,
        newSnapshot,
        reportsTimestamp);
  }
}
