package io.probekv.protocol.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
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
  /**
   * Locks and reads {@code keys}, or reads them at the snapshot. The reply is {@link
   * TxnReply.Values}.
   */
  @Tag(0)
  record Read(long handle, @Nullable TxnOptions begin, boolean exclusive, List<Key> keys)
      implements TxnRequest {}

  /**
   * Commits {@code writes}, at most one per key. No read may be pending. The reply is {@link
   * Reply.Ok}.
   */
  @Tag(1)
  record Commit(long handle, @Nullable TxnOptions begin, List<Write> writes)
      implements TxnRequest {}

  /**
   * Ends an attempt unless it is committing; its pending reads fail. The reply is {@link Reply.Ok}.
   */
  @Tag(2)
  record Rollback(long handle) implements TxnRequest {}

  /**
   * Reads {@code keys} at one snapshot that includes every acknowledged commit to them, without
   * locks.
   */
  @Tag(3)
  record Get(List<Key> keys) implements TxnRequest {}

  /**
   * Reads up to {@code limit} keys that start with {@code prefix}, in a read-only transaction, in
   * {@link Key} order. A prefix with a hash tag reads one slot; any other reads every shard.
   *
   * @param cursor empty for the first page, then {@link TxnReply.Page#nextCursor()}
   */
  @Tag(4)
  record Scan(long handle, @Nullable TxnOptions begin, Key prefix, byte[] cursor, int limit)
      implements TxnRequest {}

  /** Checks that the coordinator responds. The reply is {@link TxnReply.Pong}. */
  @Tag(5)
  record Ping() implements TxnRequest {}
}
