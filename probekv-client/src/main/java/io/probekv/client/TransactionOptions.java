package io.probekv.client;

import io.probekv.protocol.Limits;
import io.probekv.protocol.client.TxnOptions;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The settings of a transaction. Start from {@link #DEFAULT} or {@link #READ_ONLY}.
 *
 * @param readOnly reads one snapshot, takes no locks and cannot write
 * @param label appears in deadlock cycles and lock listings
 * @param lockTimeout the limit of one lock wait, or zero for the server's default
 * @param age 0, or {@link ProbeKvException#getAge()} of an earlier attempt whose priority to keep
 * @param retryTimeout no retry starts later than this after the first attempt
 * @param maxAttempts 1 disables retries
 * @param idempotent the function locks and checks a record of its own commit before anything else,
 *     so the client may retry after {@code OUTCOME_UNKNOWN}
 * @param recordTtl how long {@code runIdempotent} keeps its record, or zero for no expiry
 * @param abortListener called for every failed attempt, the last included; must not block
 */
public record TransactionOptions(
    boolean readOnly,
    String label,
    Duration lockTimeout,
    long age,
    Duration retryTimeout,
    int maxAttempts,
    boolean idempotent,
    Duration recordTtl,
    Consumer<ProbeKvException> abortListener) {
  public static final TransactionOptions DEFAULT = createDefaults(false);
  public static final TransactionOptions READ_ONLY = createDefaults(true);

  public TransactionOptions {
    Arguments.requireRange("label length", label.length(), 0, Limits.MAX_LABEL_LENGTH);
    Arguments.requireRange(
        "lockTimeout in ms",
        lockTimeout.toMillis(),
        lockTimeout.isZero() ? 0 : 1,
        Integer.MAX_VALUE);
    Arguments.requireRange("retryTimeout in ms", retryTimeout.toMillis(), 0, Integer.MAX_VALUE);
    Arguments.requireRange("maxAttempts", maxAttempts, 1, Integer.MAX_VALUE);
    Arguments.requireRange(
        "recordTtl in ms", recordTtl.toMillis(), recordTtl.isZero() ? 0 : 1, Limits.MAX_TTL_MS);
  }

  private static TransactionOptions createDefaults(boolean readOnly) {
    return new TransactionOptions(
        readOnly,
        "",
        Duration.ZERO,
        0,
        Duration.ofSeconds(30),
        Integer.MAX_VALUE,
        false,
        Duration.ZERO,
        failure -> {});
  }

  public TransactionOptions withLabel(String value) {
    return new TransactionOptions(
        readOnly,
        value,
        lockTimeout,
        age,
        retryTimeout,
        maxAttempts,
        idempotent,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withLockTimeout(Duration value) {
    return new TransactionOptions(
        readOnly,
        label,
        value,
        age,
        retryTimeout,
        maxAttempts,
        idempotent,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withAge(long value) {
    return new TransactionOptions(
        readOnly,
        label,
        lockTimeout,
        value,
        retryTimeout,
        maxAttempts,
        idempotent,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withRetryTimeout(Duration value) {
    return new TransactionOptions(
        readOnly,
        label,
        lockTimeout,
        age,
        value,
        maxAttempts,
        idempotent,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withMaxAttempts(int value) {
    return new TransactionOptions(
        readOnly,
        label,
        lockTimeout,
        age,
        retryTimeout,
        value,
        idempotent,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withIdempotent(boolean value) {
    return new TransactionOptions(
        readOnly,
        label,
        lockTimeout,
        age,
        retryTimeout,
        maxAttempts,
        value,
        recordTtl,
        abortListener);
  }

  public TransactionOptions withRecordTtl(Duration value) {
    return new TransactionOptions(
        readOnly,
        label,
        lockTimeout,
        age,
        retryTimeout,
        maxAttempts,
        idempotent,
        value,
        abortListener);
  }

  public TransactionOptions withAbortListener(Consumer<ProbeKvException> value) {
    return new TransactionOptions(
        readOnly, label, lockTimeout, age, retryTimeout, maxAttempts, idempotent, recordTtl, value);
  }

  TxnOptions toAttemptOptions(long attemptAge, boolean readsUncommitted) {
    return new TxnOptions(
        readOnly, attemptAge, (int) lockTimeout.toMillis(), label, idempotent, readsUncommitted);
  }
}
