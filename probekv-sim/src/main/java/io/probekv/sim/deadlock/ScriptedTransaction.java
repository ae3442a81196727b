package io.probekv.sim.deadlock;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt that a scenario drives step by step. */
final class ScriptedTransaction {

  private final SimTransaction transaction;
  private final CompletableFuture<Reply> outcome = new CompletableFuture<>();

  ScriptedTransaction(SimTransaction transaction) {

    this.transaction = transaction;
  }

  CompletableFuture<Reply> lockExclusive(Key... keys) {
    return observeRead(transaction.readForUpdate(keys));
  }

  CompletableFuture<Reply> lockShared(Key... keys) {
    return observeRead(transaction.readKeys(keys));
  }

  /**
   * Requests {@code keys} in exclusive mode and writes them once they are granted. Returns the
   * read's reply.
   */
  CompletableFuture<Reply> lockAndCommit(Key... keys) {
    CompletableFuture<Reply> read = lockExclusive(keys);
    runOnGrant(
        read,
        () ->
            commitWrites(
                Arrays.stream(keys)
                    .map(key -> SimTransaction.createPut(key, "1"))
                    .toArray(Write[]::new)));
    return read;
  }

  void commitWrites(Write... writes) {
    var unused = transaction.commit(writes).thenAccept(outcome::complete);
  }

  void rollBack() {
    var unused = transaction.rollback().thenAccept(outcome::complete);
  }

  static void runOnGrant(CompletableFuture<Reply> read, Runnable action) {
    var unused =
        read.thenAccept(
            reply -> {
              if (reply instanceof TxnReply.Values) {
                action.run();
              }
            });
  }

  void runOnOutcome(Consumer<Reply> action) {
    var unused = outcome.thenAccept(action);
  }

  boolean hasEnded() {
    return outcome.isDone();
  }

  /** Returns the first failure, or null if there has been none. */
  Reply.@Nullable Failure getFailure() {
    return outcome.getNow(null) instanceof Reply.Failure failure ? failure : null;
  }

  @Nullable ErrorCode getErrorCode() {
    return getFailure() == null ? null : getFailure().code();
  }

  private CompletableFuture<Reply> observeRead(CompletableFuture<Reply> read) {
    return read.thenApply(
        reply -> {
          if (reply instanceof Reply.Failure) {
            outcome.complete(reply);
          }
          return reply;
        });
  }
}
