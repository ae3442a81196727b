package io.probekv.protocol.client;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** A request for a report on one server, or about one of its transactions. Tags 64 to 95. */
public sealed interface InspectRequest extends Request {
  /** The reply is {@link InspectReply.Status}. */
  @Tag(64)
  record GetStatus() implements InspectRequest {}

  /**
   * Asks for the {@code limit} locks with the most waiters. The reply is {@link
   * InspectReply.Locks}.
   */
  @Tag(65)
  record GetLocks(int limit) implements InspectRequest {
    public static final int MAX_LIMIT = 1000;
  }

  /** The reply is {@link InspectReply.Version}, also from a server that has not joined yet. */
  @Tag(80)
  record GetVersion() implements InspectRequest {}

  /** The reply is {@link InspectReply.Deadlocks}. */
  @Tag(66)
  record GetDeadlocks() implements InspectRequest {}

  /** Asks for the oldest open transactions. The reply is {@link InspectReply.Transactions}. */
  @Tag(67)
  record GetTransactions() implements InspectRequest {
    public static final int MAX_COUNT = 1000;
  }

  /**
   * Aborts a transaction that this server coordinates. The reply is {@link InspectReply.Killed}.
   */
  @Tag(68)
  record Kill(TxnId txnId) implements InspectRequest {}

  /**
   * Asks for the {@code limit} keys with the most lock waiting. The reply is {@link
   * InspectReply.Contention}.
   */
  @Tag(69)
  record GetContention(int limit) implements InspectRequest {
    public static final int MAX_LIMIT = 1000;
  }

  /**
   * Asks for the latest {@code limit} slow attempts, only those with {@code traceId} unless that is
   * empty. The reply is {@link InspectReply.SlowAttempts}.
   */
  @Tag(90)
  @Since(ClusterVersions.THIRD)
  record GetSlowAttempts(int limit, String traceId) implements InspectRequest {
    public static final int MAX_LIMIT = 1000;
  }

  /**
   * Asks for the recent lock waits of {@code txnIds}. The reply is {@link InspectReply.LockWaits}.
   */
  @Tag(91)
  @Since(ClusterVersions.THIRD)
  record GetLockWaits(List<TxnId> txnIds) implements InspectRequest {}
}
