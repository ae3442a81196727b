package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.protocol.snapshot.SnapshotReference;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The settings of a transaction. Immutable; start from {@link #DEFAULT} or {@link #READ_ONLY}. */
public final class TransactionOptions {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  public static final TransactionOptions DEFAULT = new TransactionOptions(new Values());

  /** Reads one snapshot, takes no locks and cannot write. */
  public static final TransactionOptions READ_ONLY = DEFAULT.copyWith(v -> v.readOnly = true);

  /** Changed only before the constructor has published it through a final field. */
  private static final class Values implements Cloneable {
    boolean readOnly;
    String label = "";
    String traceId = "";
    Duration lockTimeout = Duration.ZERO;
    long age;
    Duration timeout = Duration.ZERO;
    @Nullable Duration retryTimeout;
    int maxAttempts = Integer.MAX_VALUE;
    boolean idempotent;
    boolean boundedConcurrency;
    Duration recordTtl = Duration.ZERO;
    @Nullable Instant recordExpiry;
    byte[] requestDigest = IdempotencyRecord.NO_DIGEST;
    List<Key> initialLocks = List.of();
    @Nullable SnapshotReference snapshot;
    @Nullable LongConsumer commitListener;
    Consumer<ProbeKvException> abortListener = failure -> {};

    @Override
    public Values clone() {
      try {
        return (Values) super.clone();
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }
  }

  private final Values values;

  private TransactionOptions(Values values) {
    this.values = values;
  }

  /** Sets the label, which appears in deadlock cycles and lock listings. */
  public TransactionOptions withLabel(String value) {
    Arguments.requireRange("label length", value.length(), 0, Limits.MAX_LABEL_LENGTH);
    return copyWith(v -> v.label = value);
  }

  /** Sets the id under which the servers' slow log shows the call, such as that of its trace. */
  public TransactionOptions withTraceId(String value) {
    Arguments.requireRange("traceId length", value.length(), 0, Limits.MAX_LABEL_LENGTH);
    return copyWith(v -> v.traceId = value);
  }

  /**
   * Sets the deadline of the whole call, with every wait and retry; zero means none. The call then
   * fails with {@code TXN_TIMEOUT}, or with {@code OUTCOME_UNKNOWN} if it may have committed.
   */
  public TransactionOptions withTimeout(Duration value) {
    Arguments.requireZeroOrMillis("timeout", value, Integer.MAX_VALUE);
    return copyWith(v -> v.timeout = value);
  }

  /** Sets the limit of one lock wait; zero means the server's default. */
  public TransactionOptions withLockTimeout(Duration value) {
    Arguments.requireZeroOrMillis("lockTimeout", value, Integer.MAX_VALUE);
    return copyWith(v -> v.lockTimeout = value);
  }

  /** Keeps the priority of an earlier attempt, given its {@link ProbeKvException#getAge()}. */
  public TransactionOptions withAge(long value) {
    return copyWith(v -> v.age = value);
  }

  /**
   * Starts no retry later than {@code value} after the call. If positive, it also shortens the lock
   * timeout to the time that is left when an attempt starts. It ends no other work.
   */
  public TransactionOptions withRetryTimeout(Duration value) {
    Arguments.requireRange("retryTimeout in ms", value.toMillis(), 0, Integer.MAX_VALUE);
    return copyWith(v -> v.retryTimeout = value);
  }

  /** Limits the attempts; 1 disables retries. */
  public TransactionOptions withMaxAttempts(int value) {
    Arguments.requireRange("maxAttempts", value, 1, Integer.MAX_VALUE);
    return copyWith(v -> v.maxAttempts = value);
  }

  /**
   * Declares that the function locks and checks a record of its own commit before anything else, so
   * that the client may retry after {@code OUTCOME_UNKNOWN}.
   */
  public TransactionOptions withIdempotent(boolean value) {
    return value == values.idempotent ? this : copyWith(v -> v.idempotent = value);
  }

  /**
   * Declares that the caller limits its pending asynchronous calls, as a batch job does. Like
   * blocking calls, they then bypass the call queue and retry {@code OVERLOADED} without a budget.
   */
  public TransactionOptions withBoundedConcurrency(boolean value) {
    return copyWith(v -> v.boundedConcurrency = value);
  }

  /**
   * Sets how long {@code runIdempotent} and {@code execute} keep a record; zero means forever. The
   * call must commit within half of it, so repeats are safe during the first half. With {@link
   * #withIdempotent}, it declares the TTL of the function's own record. It replaces {@link
   * #withRecordExpiry}.
   */
  public TransactionOptions withRecordTtl(Duration value) {
    Arguments.requireZeroOrMillis("recordTtl", value, Limits.MAX_TTL_MS);
    return copyWith(
        v -> {
          v.recordTtl = value;
          v.recordExpiry = null;
        });
  }

  /**
   * Makes {@code runIdempotent} and {@code execute} keep their record at least until {@code value},
   * after which no copy of the request applies. Pass the same time with every repeat, since the
   * first one's record may end then. With {@link #withIdempotent}, the function's own record must
   * live that long. It replaces {@link #withRecordTtl}.
   */
  public TransactionOptions withRecordExpiry(Instant value) {
    if (value.isBefore(Instant.ofEpochMilli(1))
        || value.isAfter(Instant.ofEpochMilli(Limits.MAX_EXPIRY_MS))) {
      throw new IllegalArgumentException("recordExpiry " + value + " is not between 1970 and 2100");
    }
    return copyWith(
        v -> {
          v.recordTtl = Duration.ZERO;
          v.recordExpiry = value;
        });
  }

  /**
   * Identifies the request of {@code runIdempotent} or {@code execute}, in up to 256 bytes. A call
   * whose key holds a record with another digest fails with {@code IDEMPOTENCY_MISMATCH}. One with
   * the same digest gets the stored outcome, even if its operations differ.
   */
  public TransactionOptions withRequestDigest(byte[] value) {
    Arguments.requireRange(
        "requestDigest length", value.length, 0, IdempotencyRecord.MAX_DIGEST_BYTES);
    return copyWith(v -> v.requestDigest = value.clone());
  }

  /**
   * Makes {@code runIdempotent} lock and read up to 64 {@code keys} exclusively, in the same round
   * trip as its record. The function's reads of these keys then need none. Other calls ignore it.
   */
  public TransactionOptions withInitialLocks(Key... keys) {
    Arguments.requireRange("initialLocks count", keys.length, 0, InitialLocks.MAX_KEY_COUNT);
    List<Key> copiedKeys = List.of(keys);
    return copyWith(v -> v.initialLocks = copiedKeys);
  }

  /** Sets the listener of every failed attempt. It runs on an event loop, and must not block. */
  public TransactionOptions withAbortListener(Consumer<ProbeKvException> value) {
    Objects.requireNonNull(value, "abortListener");
    return copyWith(v -> v.abortListener = value);
  }

  /**
   * Makes the transaction read-only, at the named snapshot {@code name}. Its reads fail with {@code
   * ERR} if there is none. The cursors of its scans stay valid in later transactions.
   */
  public TransactionOptions withSnapshot(String name) {
    return withSnapshot(name, 0);
  }

  /**
   * Likewise, but only if that snapshot has {@code timestamp}. Workers that pass it cannot mix two
   * snapshots that had the same name, and save a round trip between servers.
   */
  public TransactionOptions withSnapshot(String name, long timestamp) {
    String problem = SnapshotReference.checkName(name);
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    return copyWith(
        v -> {
          v.readOnly = true;
          v.snapshot = new SnapshotReference(name, timestamp);
        });
  }

  /**
   * Passes the timestamp of the call's commit to {@code value}, before the call returns. It is not
   * called if the call wrote nothing, or only found the record of an earlier commit. It runs on an
   * event loop, and must not block.
   */
  public TransactionOptions withCommitListener(LongConsumer value) {
    Objects.requireNonNull(value, "commitListener");
    return copyWith(v -> v.commitListener = value);
  }

  /** Returns options with which the coordinator reports the timestamp of a commit. */
  TransactionOptions requestCommitTimestamp() {
    return values.readOnly || values.commitListener != null
        ? this
        : withCommitListener(timestamp -> {});
  }

  @Nullable SnapshotReference getSnapshot() {
    return values.snapshot;
  }

  @Nullable LongConsumer getCommitListener() {
    return values.commitListener;
  }

  public boolean readOnly() {
    return values.readOnly;
  }

  public String label() {
    return values.label;
  }

  public String traceId() {
    return values.traceId;
  }

  public Duration timeout() {
    return values.timeout;
  }

  public Duration lockTimeout() {
    return values.lockTimeout;
  }

  public long age() {
    return values.age;
  }

  /** Returns the retry timeout: by default the timeout, or 30 s if there is none. */
  public Duration retryTimeout() {
    return Objects.requireNonNullElse(
        values.retryTimeout, hasTimeout() ? values.timeout : DEFAULT_RETRY_TIMEOUT);
  }

  public int maxAttempts() {
    return values.maxAttempts;
  }

  public boolean idempotent() {
    return values.idempotent;
  }

  public boolean boundedConcurrency() {
    return values.boundedConcurrency;
  }

  public Duration recordTtl() {
    return values.recordTtl;
  }

  public @Nullable Instant recordExpiry() {
    return values.recordExpiry;
  }

  public List<Key> initialLocks() {
    return values.initialLocks;
  }

  public Consumer<ProbeKvException> abortListener() {
    return values.abortListener;
  }

  byte[] getRequestDigest() {
    return values.requestDigest;
  }

  /** Returns the TTL of the record's write. */
  long getStoredRecordTtlMs() {
    return values.recordExpiry != null
        ? IdempotencyRecord.UNTIL_EXPIRY_TTL_MS
        : values.recordTtl.toMillis();
  }

  /** Returns the {@link TxnOptions#expiryTimestamp} of every attempt. */
  long getExpiryTimestamp() {
    Instant expiry = values.recordExpiry;
    return expiry == null || !idempotent()
        ? 0
        : expiry.getEpochSecond() * 1_000_000 + expiry.getNano() / 1000;
  }

  boolean hasTimeout() {
    return !values.timeout.isZero();
  }

  Reply.Failure createTimeoutFailure() {
    return Reply.Failure.of(
        ErrorCode.TXN_TIMEOUT, RetryPolicy.describeTimeout((int) timeout().toMillis()));
  }

  RetryPolicy createRetryPolicy(long nowMicros, @Nullable RetryBudget budget) {
    return new RetryPolicy(
        new RetryPolicy.Settings(
            label(),
            (int) timeout().toMillis(),
            (int) retryTimeout().toMillis(),
            maxAttempts(),
            idempotent(),
            recordTtl().toMillis()),
        age(),
        nowMicros,
        budget);
  }

  TxnOptions toAttemptOptions(
      long attemptAge, boolean readsUncommitted, int remainingMs, int retryRemainingMs) {
    return new TxnOptions(
        readOnly(),
        attemptAge,
        computeLockTimeoutMs(retryRemainingMs),
        label(),
        idempotent(),
        readsUncommitted,
        remainingMs,
        getExpiryTimestamp(),
        traceId(),
        values.snapshot,
        values.commitListener != null);
  }

  private int computeLockTimeoutMs(int retryRemainingMs) {
    int lockTimeoutMs = (int) lockTimeout().toMillis();
    boolean isLimited =
        values.retryTimeout != null
            && !values.retryTimeout.isZero()
            && retryRemainingMs
                < (lockTimeoutMs > 0 ? lockTimeoutMs : TxnOptions.DEFAULT_LOCK_TIMEOUT_MS);
    return isLimited ? retryRemainingMs : lockTimeoutMs;
  }

  private TransactionOptions copyWith(Consumer<Values> change) {
    Values copy = values.clone();
    change.accept(copy);
    return new TransactionOptions(copy);
  }
}
