package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.IdempotencyRecord.ResultType;
import io.probekv.protocol.Key;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.IdempotentRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key under which one call of {@code runIdempotent} stores its function's result. A decline
 * ends the attempt without writes, so the call's later attempts store it instead of running the
 * function.
 */
final class IdempotencyKey {
  private final IdempotentRequest request;
  private final TransactionOptions options;

  /** The call's decline, once an attempt has validated it. */
  private volatile @Nullable ProbeKvException decline;

  /** Whether the latest attempt has found a record. */
  private volatile boolean hasFoundRecord;

  IdempotencyKey(Key key, TransactionOptions options) {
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

  /** Like {@link #runOnceAsync}, and runs {@code function} on this thread. */
  <T extends @Nullable Object> CompletableFuture<T> runOnce(
      Transaction transaction, Function<Transaction, T> function) {
    AsyncTransaction delegate = transaction.getDelegate();
    return continueLocked(
        delegate,
        transaction.awaitResult(() -> lockRecord(delegate)),
        unused -> CompletableFuture.completedFuture(function.apply(transaction)));
  }

  /** Returns the stored result, or else runs {@code function} and stores its own. */
  <T extends @Nullable Object> CompletableFuture<T> runOnceAsync(
      AsyncTransaction transaction, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return lockRecord(transaction)
        .thenCompose(stored -> continueLocked(transaction, stored, function));
  }

  @SuppressWarnings("NullAway") // The call reports a written decline instead of the null.
  private <T extends @Nullable Object> CompletableFuture<T> continueLocked(
      AsyncTransaction transaction,
      @Nullable IdempotencyRecord stored,
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    if (stored != null) {
      return CompletableFuture.completedFuture(decodeResult(stored));
    }
    ProbeKvException validated = decline;
    if (validated != null) {
      writeRecord(transaction, request.createDeclineRecord(validated.getDetail()));
      return CompletableFuture.completedFuture(null);
    }
    return function.apply(transaction).thenApply(result -> storeResult(transaction, result));
  }

  private void writeRecord(AsyncTransaction transaction, IdempotencyRecord record) {
    transaction.write(record.toWrite(request.key(), options.getStoredRecordTtlMs()));
  }

  private CompletableFuture<@Nullable IdempotencyRecord> lockRecord(AsyncTransaction transaction) {
    return transaction.getStoredForUpdate(
        request.key(), values -> decodeRecord(values.values().get(0), values.getKind(0)));
  }

  private @Nullable IdempotencyRecord decodeRecord(byte @Nullable [] value, ValueKind kind) {
    hasFoundRecord = value != null;
    return value == null ? null : request.decodeRecord(value, kind);
  }

  private <T extends @Nullable Object> T storeResult(AsyncTransaction transaction, T result) {
    if (transaction.hasWrite(request.key())) {
      throw new ProbeKvException(
          ErrorCode.ERR,
          "the function wrote its idempotency key "
              + request.key()
              + ", where runIdempotent stores the result; use another key for the data");
    }
    writeRecord(transaction, encodeResult(request, result));
    return result;
  }

  static IdempotencyRecord encodeResult(IdempotentRequest request, @Nullable Object result) {
    if (result == null) {
      return request.createCommitRecord();
    }
    if (result instanceof byte[] bytes) {
      return request.createRecord(ResultType.BYTES, bytes);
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
    return request.createRecord(type, Utf8.encodeText(result.toString()));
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
              throw new ProbeKvException(IdempotentRequest.findDecline(record));
        };
    return (T) result;
  }
}
