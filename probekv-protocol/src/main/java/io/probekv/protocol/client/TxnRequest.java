package io.probekv.protocol.client;

import io.probekv.protocol.Condition;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to a coordinator. Tags 0 to 31.
 *
 * <p>The client names each attempt by a {@code handle} that it never reuses on the connection. The
 * attempt's first request carries {@code begin}, and several reads may be pending at once. The
 * coordinator forgets an attempt when it fails, so a later request for that handle gets {@code
 * TXN_TIMEOUT}; a client reports the first failure that it received.
 */
public sealed interface TxnRequest extends Request {
  /** A request that may report direct grants, which become locks of its attempt first. */
  sealed interface GrantCarrier extends TxnRequest {
    long handle();

    List<DirectGrant> grants();

    GrantCarrier withGrants(List<DirectGrant> newGrants);
  }

  /**
   * Locks and reads {@code keys}, or reads them at the snapshot. The reply is {@link
   * TxnReply.Values}.
   */
  @Tag(0)
  record Read(
      long handle,
      @Nullable TxnOptions begin,
      boolean exclusive,
      List<Key> keys,
      List<DirectGrant> grants)
      implements GrantCarrier {
    public Read(long handle, @Nullable TxnOptions begin, boolean exclusive, List<Key> keys) {
      this(handle, begin, exclusive, keys, List.of());
    }

    @Override
    public Read withGrants(List<DirectGrant> newGrants) {
      return new Read(handle, begin, exclusive, keys, newGrants);
    }
  }

  /**
   * Locks and reads {@code keys} for an attempt that another server coordinates, if the receiving
   * loop leads their shard and can grant them soon. The reply is {@link TxnReply.Locked}, or a
   * failure that leaves the attempt unchanged. After a failure with an age, the client should roll
   * the attempt back and retry.
   *
   * @param stepCount the attempt's lock requests so far, with this one; a hint for load control
   * @param hasCongestedLock whether a reply has said so. Otherwise a congested key needs a permit.
   * @param mayTakePermit whether the shard may grant that permit. The client has no lock timeout
   *     below {@link #MIN_LOCK_TIMEOUT_MS}, and passes {@code hasCongestedLock} on.
   */
  @Tag(7)
  record TryLock(
      int shardId,
      AttemptIdentity attempt,
      String label,
      int stepCount,
      boolean exclusive,
      List<Key> keys,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean hasCongestedLock,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean mayTakePermit)
      implements TxnRequest {
    public static final int MAX_KEY_COUNT = 8;

    /**
     * An attempt with a shorter lock timeout needs no permit and never waits directly. Its timeout
     * limits thrashing by itself, and a deferral would only make it fail.
     */
    public static final int MIN_LOCK_TIMEOUT_MS = 250;

    public TryLock(
        int shardId,
        AttemptIdentity attempt,
        String label,
        int stepCount,
        boolean exclusive,
        List<Key> keys) {
      this(shardId, attempt, label, stepCount, exclusive, keys, false, false);
    }

    public TryLock withoutPermit() {
      return new TryLock(
          shardId, attempt, label, stepCount, exclusive, keys, hasCongestedLock, false);
    }
  }

  /**
   * Commits {@code writes}, as a {@code WriteBuffer} merges them, if all {@code conditions} hold.
   * No read may be pending. The reply is {@link Reply.Ok}. That reply and {@code CONDITION_FAILED}
   * both prove that the attempt's reads were valid, so a commit without writes validates a decline.
   */
  @Tag(1)
  record Commit(
      long handle,
      @Nullable TxnOptions begin,
      WriteList writes,
      List<Condition> conditions,
      List<DirectGrant> grants)
      implements GrantCarrier {
    public Commit(
        long handle,
        @Nullable TxnOptions begin,
        List<Write> writes,
        List<Condition> conditions,
        List<DirectGrant> grants) {
      this(handle, begin, WriteList.copyOf(writes), conditions, grants);
    }

    public Commit(
        long handle, @Nullable TxnOptions begin, List<Write> writes, List<Condition> conditions) {
      this(handle, begin, writes, conditions, List.of());
    }

    @Override
    public Commit withGrants(List<DirectGrant> newGrants) {
      return new Commit(handle, begin, writes, conditions, newGrants);
    }

    public Commit(long handle, @Nullable TxnOptions begin, List<Write> writes) {
      this(handle, begin, writes, List.of());
    }
  }

  /**
   * One attempt of a whole transaction, whose outcome is stored under {@code idempotencyKey} with a
   * digest of {@code operations}. The reply is that outcome, or else {@code IDEMPOTENCY_MISMATCH}
   * or the failure of this attempt. A commit is {@link Reply.Ok} if the stored result is {@code
   * result}, and otherwise {@link TxnReply.Values} with the stored one.
   *
   * @param recordTtlMs the record's least lifetime, or 0 to keep it forever. It is at least an hour
   *     if the request has neither a window nor a {@link TxnOptions#expiryTimestamp}.
   * @param window null unless the call has a deadline in its coordinator's time
   * @param requestDigest the caller's own identification of the request; may be empty
   * @param isDigestDecisive whether a record with that digest is this request's, whatever its
   *     operations
   * @param result what a commit stores in the record, or null
   */
  @Tag(6)
  record Execute(
      long handle,
      TxnOptions begin,
      Key idempotencyKey,
      long recordTtlMs,
      List<Operation> operations,
      @Since(value = ClusterVersions.SECOND, ignorable = true) @Nullable CommitWindow window,
      @Since(value = ClusterVersions.SECOND, ignorable = true) byte[] requestDigest,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isDigestDecisive,
      @Since(ClusterVersions.THIRD) byte @Nullable [] result)
      implements TxnRequest {
    public Execute(
        long handle,
        TxnOptions begin,
        Key idempotencyKey,
        long recordTtlMs,
        List<Operation> operations,
        @Nullable CommitWindow window,
        byte[] requestDigest) {
      this(
          handle,
          begin,
          idempotencyKey,
          recordTtlMs,
          operations,
          window,
          requestDigest,
          false,
          null);
    }

    public Execute(
        long handle,
        TxnOptions begin,
        Key idempotencyKey,
        long recordTtlMs,
        List<Operation> operations) {
      this(
          handle,
          begin,
          idempotencyKey,
          recordTtlMs,
          operations,
          null,
          IdempotencyRecord.NO_DIGEST);
    }

    public Execute withWindow(CommitWindow newWindow) {
      return new Execute(
          handle,
          begin,
          idempotencyKey,
          recordTtlMs,
          operations,
          newWindow,
          requestDigest,
          isDigestDecisive,
          result);
    }
  }

  /**
   * Ends an attempt; its pending reads fail. A pending commit is cancelled unless all its prepares
   * are logged, and its own reply tells which. The reply is {@link Reply.Ok}.
   */
  @Tag(2)
  record Rollback(long handle, List<DirectGrant> grants) implements GrantCarrier {
    public Rollback(long handle) {
      this(handle, List.of());
    }

    @Override
    public Rollback withGrants(List<DirectGrant> newGrants) {
      return new Rollback(handle, newGrants);
    }
  }

  /**
   * Reads {@code keys} at one snapshot that includes every acknowledged commit to them, without
   * locks. {@code timeoutMs} is as in {@link TxnOptions}.
   */
  @Tag(3)
  record Get(List<Key> keys, int timeoutMs) implements TxnRequest {
    public Get(List<Key> keys) {
      this(keys, 0);
    }
  }

  /**
   * Reads up to {@code limit} keys that start with {@code prefix}, in a read-only transaction, in
   * {@link Key} order. A prefix with a hash tag reads one slot; any other reads every shard.
   *
   * @param cursor empty for the first page, then {@link TxnReply.Page#nextCursor()}
   * @param bounds the same for every page
   */
  @Tag(4)
  record Scan(
      long handle,
      @Nullable TxnOptions begin,
      Key prefix,
      byte[] cursor,
      int limit,
      ScanBounds bounds)
      implements TxnRequest {
    public Scan(long handle, @Nullable TxnOptions begin, Key prefix, byte[] cursor, int limit) {
      this(handle, begin, prefix, cursor, limit, ScanBounds.NONE);
    }

    /** Returns the slot in which this page starts. */
    public int getFirstSlot() {
      return prefix.hasHashTag() ? prefix.getSlot() : SlotCursor.getSlot(cursor);
    }

    public int getEndSlot() {
      return prefix.hasHashTag() ? prefix.getSlot() + 1 : SlotCursor.getEndSlot(cursor);
    }
  }

  /**
   * A {@link Scan} whose snapshot outlives its servers. Before a reply with a next cursor, the
   * replicas of its slots retain the snapshot, until the attempt commits, rolls back or stops
   * renewing it.
   *
   * @param resumedTimestamp 0, or in an attempt's first request the {@link
   *     TxnReply.Page#snapshotTimestamp()} of a failed attempt. It fails with {@code ABORTED} if
   *     that snapshot is not retained.
   * @param leaseId random and equal for all resumptions, because timestamps are not unique; or 0
   */
  @Tag(9)
  record LongScan(
      Scan scan,
      long resumedTimestamp,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long leaseId)
      implements TxnRequest {
    public LongScan(Scan scan, long resumedTimestamp) {
      this(scan, resumedTimestamp, 0);
    }
  }

  /**
   * Restarts the idle timeout of a read-only attempt. The reply is {@link Reply.Ok}, whether or not
   * it is open.
   */
  @Tag(8)
  record KeepAlive(long handle) implements TxnRequest {}

  /**
   * Makes the coordinator's later timestamps exceed {@code timestamp}, and so the cluster's. The
   * reply is {@link Reply.Ok}.
   */
  @Tag(10)
  @Since(ClusterVersions.THIRD)
  record RaiseTime(long timestamp) implements TxnRequest {}

  /**
   * Checks that the coordinator responds. The reply is {@link TxnReply.Pong}.
   *
   * @param requestsTimestamp whether the reply has the cluster's time
   */
  @Tag(5)
  record Ping(
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean requestsTimestamp,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          boolean requestsWallClock)
      implements TxnRequest {
    public Ping(boolean requestsTimestamp) {
      this(requestsTimestamp, false);
    }

    public Ping() {
      this(false);
    }
  }
}
