package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.IdempotencyRecord.ResultType;
import io.probekv.protocol.Key;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.IdempotentRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key under which one call of {@code runIdempotent} stores its function's result. A decline
 * ends the attempt without writes, so the call's later attempts store it instead of running the
 * function.
 */
final class IdempotencyKey {
  private final Key key;
  private final IdempotentRequest request;
  private final TransactionOptions options;

  /** The call's decline, once an attempt has validated it. */
  private volatile @Nullable ProbeKvException decline;

  /** Whether the latest attempt has found a record. */
  private volatile boolean hasFoundRecord;

  IdempotencyKey(Key key, TransactionOptions options) {
    this.key = key;
    request = IdempotentRequest.ofTransaction(key, options.getRequestDigest());
    this.options = options;
  }

  /** Returns whether another attempt must store {@code failure}, with which a valid one ended. */
  boolean tryDeferDecline(Throwable failure) {
    if (!hasFoundRecord
        && failure instanceof ProbeKvException error
        && error.getCode() == ErrorCode.CONDITION_FAILED) {
      decline = error;
      return true;
    }
    return false;
  }

  /** Returns the decline that the latest attempt has written, or null. */
  @Nullable ProbeKvException findWrittenDecline() {
    return hasFoundRecord ? null : decline;
  }

  /** Returns the stored result, or else runs {@code function} on this thread and stores its own. */
  <T extends @Nullable Object> T runOnce(
      Transaction transaction, Function<Transaction, T> function) {
    AsyncTransaction delegate = transaction.getDelegate();
    IdempotencyRecord stored = transaction.awaitResult(() -> lockRecord(delegate));
    return stored != null || decline != null
        ? settleCall(delegate, stored)
        : storeResult(delegate, function.apply(transaction));
  }

  <T extends @Nullable Object> CompletableFuture<T> runOnceAsync(
      AsyncTransaction transaction, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return lockRecord(transaction)
        .thenCompose(
            stored ->
                stored != null || decline != null
                    ? CompletableFuture.completedFuture(this.<T>settleCall(transaction, stored))
                    : function
                        .apply(transaction)
                        .thenApply(result -> storeResult(transaction, result)));
  }

  /** Returns the result in {@code stored}, or else writes the call's decline. */
  // The call reports a written decline instead of this result.
  @SuppressWarnings({"TypeParameterUnusedInFormals", "NullAway"})
  private <T extends @Nullable Object> T settleCall(
      AsyncTransaction transaction, @Nullable IdempotencyRecord stored) {
    if (stored != null) {
      return decodeResult(stored);
    }
    writeRecord(
        transaction, request.createDeclineRecord(Objects.requireNonNull(decline).getDetail()));
    return null;
  }

  private void writeRecord(AsyncTransaction transaction, IdempotencyRecord record) {
    transaction.write(record.toWrite(key, options.getStoredRecordTtlMs()));
  }

  private CompletableFuture<@Nullable IdempotencyRecord> lockRecord(AsyncTransaction transaction) {
    return transaction.getStoredForUpdate(
        key, values -> decodeRecord(values.values().get(0), values.getKind(0)));
  }

  private @Nullable IdempotencyRecord decodeRecord(byte @Nullable [] value, ValueKind kind) {
    hasFoundRecord = value != null;
    return value == null ? null : request.decodeRecord(value, kind);
  }

  private <T extends @Nullable Object> T storeResult(AsyncTransaction transaction, T result) {
    if (transaction.hasWrite(key)) {
      throw new ProbeKvException(
          ErrorCode.ERR,
          "the function wrote its idempotency key "
              + key
              + ", where runIdempotent stores the result; use another key for the data");
    }
    writeRecord(transaction, encodeResult(options.getRequestDigest(), result));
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
