package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction, whose reads return futures.
 *
 * <p>Several reads may be pending at once. Futures complete on the client's event loop, so their
 * callbacks must not block. After any {@link ProbeKvException} the attempt has ended, and every
 * later read or commit fails with the same one. Thread-safe.
 */
public final class AsyncTransaction implements TransactionWriter, AutoCloseable {
  private static final CompletableFuture<?> NO_READS = CompletableFuture.completedFuture(null);

  private final Attempt attempt;
  private final boolean readOnly;
  private WriteBuffer buffer = new WriteBuffer();
  private CompletableFuture<?> pendingReads = NO_READS;
  private @Nullable ProbeKvException localFailure;
  private boolean hasRead;
  private boolean ended;
  private volatile boolean hasReadUncommitted;

  AsyncTransaction(ClientLoop loop, TxnOptions options, boolean idempotent) {
    this.attempt = new Attempt(loop, options, idempotent);
    this.readOnly = options.readOnly();
  }

  /**
   * Reads {@code key} under a shared lock, or at the snapshot if read-only. A missing key is null.
   */
  public CompletableFuture<byte @Nullable []> get(Key key) {
    return read(List.of(key), false, values -> values.get(0));
  }

  public CompletableFuture<byte @Nullable []> get(String key) {
    return get(Key.of(key));
  }

  /** Reads {@code key} under an exclusive lock. A missing key is locked too. */
  public CompletableFuture<byte @Nullable []> getForUpdate(Key key) {
    return read(List.of(key), true, values -> values.get(0));
  }

  public CompletableFuture<byte @Nullable []> getForUpdate(String key) {
    return getForUpdate(Key.of(key));
  }

  /**
   * Reads a counter. A missing key is 0; a value that is not a decimal int64 is {@code
   * CONDITION_FAILED}.
   */
  public CompletableFuture<Long> getLong(Key key) {
    return read(List.of(key), false, values -> WriteBuffer.parseCounter(key, values.get(0)));
  }

  public CompletableFuture<Long> getLong(String key) {
    return getLong(Key.of(key));
  }

  public CompletableFuture<Long> getLongForUpdate(Key key) {
    return read(List.of(key), true, values -> WriteBuffer.parseCounter(key, values.get(0)));
  }

  public CompletableFuture<Long> getLongForUpdate(String key) {
    return getLongForUpdate(Key.of(key));
  }

  /**
   * Reads {@code keys} in one round trip, as {@link #get(Key)} does. The values are in the same
   * order.
   */
  public CompletableFuture<List<byte @Nullable []>> getAll(List<Key> keys) {
    return read(List.copyOf(keys), false, values -> values);
  }

  /** Locks {@code keys} exclusively, in parallel, and reads them in one round trip. */
  public CompletableFuture<List<byte @Nullable []>> getAllForUpdate(List<Key> keys) {
    return read(List.copyOf(keys), true, values -> values);
  }

  /**
   * Reads up to {@code limit} keys that start with {@code prefix}, in a read-only transaction. A
   * page may be short or empty; the scan has ended when its {@code nextCursor} is null.
   *
   * @param cursor empty for the first page, then the previous page's {@code nextCursor}
   */
  public CompletableFuture<TxnReply.Page> scanPage(Key prefix, byte[] cursor, int limit) {
    return sendRead(
        List.of(prefix),
        (handle, begin) -> new TxnRequest.Scan(handle, begin, prefix, cursor, limit),
        TxnReply.Page.class::cast);
  }

  @Override
  public synchronized void write(Write write) {
    requireOpen();
    try {
      if (readOnly) {
        throw new ProbeKvException(
            ErrorCode.ERR, "a read-only transaction cannot write key " + write.key());
      }
      buffer.append(write);
    } catch (ProbeKvException e) {
      throw abortLocally(e);
    }
  }

  /**
   * Commits after the pending reads complete. Reads are valid only if this succeeds, even without
   * writes.
   */
  public synchronized CompletableFuture<@Nullable Void> commit() {
    requireOpen();
    WriteBuffer.View requiredRead = buffer.findRequiredRead();
    CompletableFuture<?> reads =
        requiredRead == null
            ? pendingReads
            : CompletableFuture.allOf(readView(requiredRead, true, values -> values), pendingReads);
    ended = true;
    if (localFailure != null) {
      return CompletableFuture.failedFuture(localFailure);
    }
    List<Write> writes = buffer.getWrites();
    if (writes.isEmpty() && !hasRead) {
      return CompletableFuture.completedFuture(null);
    }
    int slot = hasRead ? 0 : writes.get(0).key().getSlot();
    return reads.thenCompose(
        ignored ->
            attempt.send(
                slot,
                (handle, begin) -> new TxnRequest.Commit(handle, begin, writes),
                reply -> null));
  }

  /**
   * Discards the writes and releases the locks. Does nothing after {@link #commit()}, and never
   * fails.
   */
  public synchronized CompletableFuture<@Nullable Void> rollback() {
    if (ended) {
      return CompletableFuture.completedFuture(null);
    }
    ended = true;
    return attempt.rollback();
  }

  /** Starts {@link #rollback()} without waiting for it. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A rollback never fails.
  public void close() {
    rollback();
  }

  /** Sends a whole transaction, using only the attempt's routing and retries. */
  CompletableFuture<@Nullable Void> execute(Key key, long recordTtlMs, List<Operation> operations) {
    long sizeBytes = key.getBytes().length;
    for (Operation operation : operations) {
      WriteBuffer.requireWithinLimit(Limits.checkOperation(operation));
      sizeBytes += operation.getSizeBytes();
    }
    WriteBuffer.requireWithinLimit(Limits.checkTotals(operations.size(), sizeBytes));
    return attempt.send(
        key.getSlot(),
        (handle, begin) ->
            new TxnRequest.Execute(
                handle, Objects.requireNonNull(begin), key, recordTtlMs, operations),
        reply -> null);
  }

  boolean hasReadUncommitted() {
    return hasReadUncommitted;
  }

  /** Commits without the writes, which proves that the reads were current. */
  synchronized CompletableFuture<@Nullable Void> validateReads() {
    buffer = new WriteBuffer();
    return commit();
  }

  /**
   * Reads the latest committed values outside the transaction, using only its routing and retries.
   */
  CompletableFuture<List<byte @Nullable []>> getCommitted(List<Key> keys) {
    WriteBuffer.requireWithinLimit(Limits.checkKeys(keys));
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : attempt.send(
            keys.get(0).getSlot(),
            (handle, begin) -> new TxnRequest.Get(keys),
            reply -> ((TxnReply.Values) reply).values());
  }

  private synchronized <T extends @Nullable Object> CompletableFuture<T> read(
      List<Key> keys, boolean exclusive, Function<List<byte @Nullable []>, T> decoder) {
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(decoder.apply(List.of()))
        : readView(buffer.createView(keys), exclusive, decoder);
  }

  private <T extends @Nullable Object> CompletableFuture<T> readView(
      WriteBuffer.View view, boolean exclusive, Function<List<byte @Nullable []>, T> decoder) {
    return sendRead(
        view.keys(),
        (handle, begin) ->
            new TxnRequest.Read(handle, begin, exclusive || view.hasPendingAdd(), view.keys()),
        reply -> {
          TxnReply.Values values = (TxnReply.Values) reply;
          if (values.hasUncommitted()) {
            hasReadUncommitted = true;
          }
          return decoder.apply(view.applyWrites(values.values()));
        });
  }

  private synchronized <T extends @Nullable Object> CompletableFuture<T> sendRead(
      List<Key> keys, Attempt.RequestFactory factory, Function<Reply, T> decoder) {
    requireOpen();
    String violation = Limits.checkKeys(keys);
    ProbeKvException failure =
        violation == null
            ? localFailure
            : abortLocally(new ProbeKvException(ErrorCode.ERR, violation));
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    hasRead = true;
    CompletableFuture<T> result = attempt.send(keys.get(0).getSlot(), factory, decoder);
    pendingReads = pendingReads.isDone() ? result : CompletableFuture.allOf(pendingReads, result);
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A rollback never fails.
  private ProbeKvException abortLocally(ProbeKvException cause) {
    if (localFailure == null) {
      localFailure = Objects.requireNonNullElse(attempt.getFirstFailure(), cause);
      attempt.rollback();
    }
    return localFailure;
  }

  private void requireOpen() {
    if (ended) {
      throw new IllegalStateException("commit or rollback was already called on this transaction");
    }
  }
}
