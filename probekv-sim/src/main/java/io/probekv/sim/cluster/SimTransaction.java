package io.probekv.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Scripts one attempt on a {@link SimConnection}. Pass the results to {@link
 * SimCluster#awaitReply}.
 */
public final class SimTransaction {
  private final SimConnection connection;
  private final long handle;
  private @Nullable TxnOptions begin;

  SimTransaction(SimConnection connection, long handle, TxnOptions options) {
    this.connection = connection;
    this.handle = handle;
    this.begin = options;
  }

  public static Write createPut(Key key, String value) {
    return new Write.Put(key, value.getBytes(StandardCharsets.UTF_8), 0);
  }

  /**
   * Returns the values of a read's reply as text, with null for a missing key. Throws if it is a
   * failure.
   */
  public static List<String> decodeValues(Reply reply) {
    assertThat(reply).isInstanceOf(TxnReply.Values.class);
    return ((TxnReply.Values) reply)
        .values().stream()
            .map(value -> value == null ? null : new String(value, StandardCharsets.UTF_8))
            .toList();
  }

  /** Returns the code of a failure, or null for any other reply. */
  public static @Nullable ErrorCode getErrorCode(Reply reply) {
    return reply instanceof Reply.Failure failure ? failure.code() : null;
  }

  public CompletableFuture<Reply> readKeys(Key... keys) {
    return connection.sendRequest(new TxnRequest.Read(handle, takeBegin(), false, List.of(keys)));
  }

  public CompletableFuture<Reply> readForUpdate(Key... keys) {
    return connection.sendRequest(new TxnRequest.Read(handle, takeBegin(), true, List.of(keys)));
  }

  public CompletableFuture<Reply> commit(Write... writes) {
    return connection.sendRequest(new TxnRequest.Commit(handle, takeBegin(), List.of(writes)));
  }

  public CompletableFuture<Reply> rollback() {
    return connection.sendRequest(new TxnRequest.Rollback(handle));
  }

  private @Nullable TxnOptions takeBegin() {
    TxnOptions options = begin;
    begin = null;
    return options;
  }
}
