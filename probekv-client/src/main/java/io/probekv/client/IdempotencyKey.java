package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.IdempotencyRecord.ResultType;
import io.probekv.protocol.Key;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.ValueKind;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The key under which {@code runIdempotent} stores its function's result. */
record IdempotencyKey(Key key, TransactionOptions options) {
  /** Returns the stored result, or else runs {@code function} on this thread and stores its own. */
  <T extends @Nullable Object> T runOnce(
      Transaction transaction, Function<Transaction, T> function) {
    AsyncTransaction delegate = transaction.getDelegate();
    IdempotencyRecord stored = transaction.awaitResult(() -> lockRecord(delegate));
    return stored != null
        ? decodeResult(stored)
        : storeResult(delegate, function.apply(transaction));
  }

  <T extends @Nullable Object> CompletableFuture<T> runOnceAsync(
      AsyncTransaction transaction, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return lockRecord(transaction)
        .thenCompose(
            stored ->
                stored != null
                    ? CompletableFuture.completedFuture(IdempotencyKey.<T>decodeResult(stored))
                    : function
                        .apply(transaction)
                        .thenApply(result -> storeResult(transaction, result)));
  }

  private CompletableFuture<@Nullable IdempotencyRecord> lockRecord(AsyncTransaction transaction) {
    return transaction.getStoredForUpdate(
        key, values -> decodeRecord(values.values().get(0), values.getKind(0)));
  }

  private @Nullable IdempotencyRecord decodeRecord(byte @Nullable [] value, ValueKind kind) {
    return value == null
        ? null
        : IdempotencyRecord.decodeRecord(key, value, kind, options.getRequestDigest());
  }

  private <T extends @Nullable Object> T storeResult(AsyncTransaction transaction, T result) {
    if (transaction.hasWrite(key)) {
      throw new ProbeKvException(
          ErrorCode.ERR,
          "the function wrote its idempotency key "
              + key
              + ", where runIdempotent stores the result; use another key for the data");
    }
    transaction.write(
        encodeResult(options.getRequestDigest(), result)
            .toWrite(key, options.recordTtl().toMillis()));
    return result;
  }

  static IdempotencyRecord encodeResult(byte[] digest, @Nullable Object result) {
    if (result == null) {
      return IdempotencyRecord.ofCommit(digest);
    }
    if (result instanceof byte[] bytes) {
      return new IdempotencyRecord(digest, ResultType.BYTES, bytes);
    }
    ResultType type =
        switch (result.getClass().getTypeName()) {
          case "java.lang.String" -> ResultType.STRING;
          case "java.lang.Long" -> ResultType.LONG;
          case "java.lang.Integer" -> ResultType.INTEGER;
          case "java.lang.Boolean" -> ResultType.BOOLEAN;
          default ->
              throw new IllegalArgumentException(
                  "runIdempotent cannot store a "
                      + result.getClass().getTypeName()
                      + "; expected null, byte[], String, Long, Integer or Boolean");
        };
    return new IdempotencyRecord(digest, type, Utf8.encodeText(result.toString()));
  }

  // The caller's function returned a T when the record was written, and T may be nullable.
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"})
  static <T extends @Nullable Object> T decodeResult(IdempotencyRecord record) {
    Object result =
        switch (record.type()) {
          case NONE -> null;
          case BYTES -> record.payload();
          case STRING -> record.getPayloadText();
          case LONG -> Long.valueOf(record.getPayloadText());
          case INTEGER -> Integer.valueOf(record.getPayloadText());
          case BOOLEAN -> Boolean.valueOf(record.getPayloadText());
          case CONDITION_FAILED ->
              throw new ProbeKvException(ErrorCode.CONDITION_FAILED, record.getPayloadText());
        };
    return (T) result;
  }
}
