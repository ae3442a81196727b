package io.probekv.protocol.client;

import io.probekv.protocol.ReadScope;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.feed.WallClockSample;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a {@link TxnRequest}. Tags 2 to 31. */
public sealed interface TxnReply extends Reply {
  /**
   * One value per requested key, null if the key is missing.
   *
   * @param leaderId the server that served the first key, which corrects the client's routing
   * @param hasUncommitted whether the attempt has read a write that may still abort; see {@link
   *     TxnOptions#readsUncommitted()}
   * @param kinds the values' kinds, for {@link #getKind}
   * @param ttlsMs one per value for {@link #getTtlMs}, or empty if none expires
   * @param attempt present after the first locking read, for {@link TxnRequest.TryLock}
   * @param hasCongestedLock whether the attempt has locked a congested key, for the same request
   */
  @Tag(2)
  record Values(
      List<byte @Nullable []> values,
      int leaderId,
      boolean hasUncommitted,
      byte[] kinds,
      long[] ttlsMs,
      @Nullable AttemptIdentity attempt,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean hasCongestedLock)
      implements TxnReply {
    public static final long[] NO_TTLS = new long[0];

    public Values(
        List<byte @Nullable []> values,
        int leaderId,
        boolean hasUncommitted,
        byte[] kinds,
        long[] ttlsMs,
        @Nullable AttemptIdentity attempt) {
      this(values, leaderId, hasUncommitted, kinds, ttlsMs, attempt, false);
    }

    public Values(
        List<byte @Nullable []> values, int leaderId, boolean hasUncommitted, byte[] kinds) {
      this(values, leaderId, hasUncommitted, kinds, NO_TTLS, null);
    }

    /** Returns a value's remaining lifetime, rounded up, or 0 if it is missing or never expires. */
    public long getTtlMs(int index) {
      return ttlsMs.length == 0 ? 0 : ttlsMs[index];
    }

    public ValueKind getKind(int index) {
      return ValueKind.decodeKind(kinds, index);
    }

    public Values(List<byte @Nullable []> values, int leaderId, boolean hasUncommitted) {
      this(values, leaderId, hasUncommitted, ValueKind.ALL_PLAIN);
    }

    public Values(List<byte @Nullable []> values, int leaderId) {
      this(values, leaderId, false);
    }
  }

  /**
   * Grants a {@link TxnRequest.TryLock}.
   *
   * @param signedLockToken negated if {@link DirectGrant#hasReadAheadOfAge()}
   */
  @Tag(5)
  record Locked(Values values, long signedLockToken) implements TxnReply {}

  /**
   * One page of a scan. It may be short or empty; the scan has ended when {@code nextCursor} is
   * null.
   *
   * @param keyFilterId that of the page's {@link ReadScope}
   */
  @Tag(3)
  record Page(
      List<ScanEntry> entries,
      byte @Nullable [] nextCursor,
      long snapshotTimestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) long keyFilterId)
      implements TxnReply {
    public Page(List<ScanEntry> entries, byte @Nullable [] nextCursor, long snapshotTimestamp) {
      this(entries, nextCursor, snapshotTimestamp, ReadScope.NO_KEY_FILTER);
    }
  }

  /**
   * The server's number of event loops. A shard is on the loop of its id modulo {@code loopCount}.
   * A server reports one loop on a connection that should carry the requests for all of its shards.
   *
   * @param timestamp the cluster's time, {@link #UNSET_TIMESTAMP}, or 0 if it was not requested
   * @param wallClock null if it was not requested, or the cluster's time is not known
   * @param epochId that of the server's cluster epoch
   * @param packetGapMs the time that the server keeps between its packets, as the client should
   */
  @Tag(4)
  record Pong(
      int loopCount,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long timestamp,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable WallClockSample wallClock,
      @Since(value = ClusterVersions.THIRD, ignorable = true) long epochId,
      @Since(value = ClusterVersions.THIRD, ignorable = true) int packetGapMs)
      implements TxnReply {
    /** The timestamp of a server that has not learned the cluster's time yet. */
    public static final long UNSET_TIMESTAMP = 1;

    public Pong(int loopCount, long timestamp, @Nullable WallClockSample wallClock, long epochId) {
      this(loopCount, timestamp, wallClock, epochId, 0);
    }

    public Pong(int loopCount) {
      this(loopCount, 0);
    }

    public Pong(int loopCount, long timestamp) {
      this(loopCount, timestamp, null, 0);
    }
  }
}
