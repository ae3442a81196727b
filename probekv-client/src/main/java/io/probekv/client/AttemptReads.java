package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one {@link TransactionAttempt}, and what they have observed. Callers may be on any
 * thread; the state changes only on the attempt's loop.
 */
final class AttemptReads implements ScanRecovery.Owner {
  private final TransactionAttempt attempt;
  private final ClientLoop loop;
  private final TransactionOptions options;
  private final RetryPolicy retries;
  private final CoordinatorSession session;
  private final List<Read<?>> pendingReads = new ArrayList<>(2);

  /** The reads that another thread has queued for the loop. A commit must not pass them. */
  private final AtomicInteger queuedReadCount = new AtomicInteger();

  private @Nullable ScanRecovery scanRecovery;
  private boolean awaitsBarrier;
  private boolean hasObservedValues;
  private boolean isRecordLocked;
  private boolean hasReadUncommitted;

  AttemptReads(
      TransactionAttempt attempt,
      ClientLoop loop,
      TransactionOptions options,
      RetryPolicy retries,
      CoordinatorSession session) {
    this.attempt = attempt;
    this.loop = loop;
    this.options = options;
    this.retries = retries;
    this.session = session;
  }

  boolean hasPendingReads() {
    return !pendingReads.isEmpty() || queuedReadCount.get() > 0;
  }

  boolean hasObservedValues() {
    return hasObservedValues;
  }

  boolean hasReadUncommitted() {
    return hasReadUncommitted;
  }

  /** The reads of a snapshot are valid without its coordinator. */
  boolean survivesFailure(Reply.Failure refusal) {
    return scanRecovery != null && scanRecovery.survivesFailure(refusal);
  }

  void stopKeepAlive() {
    if (scanRecovery != null) {
      scanRecovery.stopKeepAlive();
    }
  }

  void failPendingReads() {
    for (int i = 0; i < pendingReads.size(); i++) {
      attempt.failWhenEnded(pendingReads.get(i).result);
    }
  }

  /** Withdraws the unwritten reads, and rolls back what the written requests have left open. */
  void releaseLocks(Consumer<Reply> onReleased) {
    for (int i = 0; i < pendingReads.size(); i++) {
      session.withdrawRequest(pendingReads.get(i).requestId);
    }
    if (!session.tryRollBack(pendingReads.size() <= 1, onReleased)) {
      onReleased.accept(TransactionAttempt.ROLLED_BACK);
    }
  }

  /**
   * Sends a read. The first request selects the coordinator by {@code slot}. A {@link
   * RequestException} from {@code decoder} declines the attempt.
   */
  <T extends @Nullable Object> CompletableFuture<T> read(
      int slot, RequestFactory factory, Function<Reply, T> decoder) {
    return queueRead(new Read<>(slot, factory, decoder, false));
  }

  /** Like {@link #read}, for keys that the attempt has locked, and whose {@code values} it has. */
  <T extends @Nullable Object> CompletableFuture<T> repeatRead(
      Reply values, Function<Reply, T> decoder) {
    Read<T> read = new Read<>(0, TransactionAttempt.VALIDATION, decoder, false);
    read.knownReply = values;
    return queueRead(read);
  }

  /** Locks {@code keys} exclusively, and holds later reads back until that is done. */
  @SuppressWarnings("FutureReturnValueIgnored") // The later reads report a failure.
  void lockBeforeLaterReads(List<Key> keys) {
    RequestFactory factory = (handle, begin) -> new TxnRequest.Read(handle, begin, true, keys);
    queueRead(new Read<>(keys.get(0).getSlot(), factory, reply -> reply, true));
  }

  private <T extends @Nullable Object> CompletableFuture<T> queueRead(Read<T> read) {
    queuedReadCount.incrementAndGet();
    attempt.runOnLoop(read);
    return read.result;
  }

  /** Until this call, on the loop, any read may be that of the idempotency record. */
  void markRecordLocked() {
    isRecordLocked = true;
  }

  /** Suspends the server's idle timeout until the attempt ends, or until {@link #endScan}. */
  void beginScan() {
    attempt.runOnLoop(
        () -> {
          if (!attempt.hasEnded()) {
            getScanRecovery().beginScan();
          }
        });
  }

  void endScan() {
    attempt.runOnLoop(
        () -> {
          if (scanRecovery != null) {
            scanRecovery.endScan();
          }
        });
  }

  private ScanRecovery getScanRecovery() {
    if (scanRecovery == null) {
      scanRecovery = new ScanRecovery(loop, options, this);
    }
    return scanRecovery;
  }

  @Override
  public void sendIfIdle(RequestFactory factory, Consumer<Reply> callback) {
    if (session.isOpen() && pendingReads.isEmpty()) {
      sendRequest(session.createLaterRequest(factory), callback);
    }
  }

  @Override
  public boolean canRestart() {
    return !attempt.hasEnded() && !attempt.hasStartedCommit() && !loop.isClosed();
  }

  @Override
  public void restartTransaction(ErrorCode cause, RequestFactory firstRequest, long delayMicros) {
    session.restart(cause);
    awaitsBarrier = true;
    pendingReads.removeIf(read -> read.factory == firstRequest);
    for (Read<?> read : pendingReads) {
      read.isSent = false;
      read.requestId = 0;
    }
    Read<Reply> barrier = new Read<>(session.getRoutingSlot(), firstRequest, reply -> reply, true);
    pendingReads.add(0, barrier);
    loop.schedule(
        delayMicros,
        attempt.guardTask(
            () -> {
              awaitsBarrier = false;
              barrier.send();
            }));
  }

  /** Returns the request's id. */
  long sendRequest(TxnRequest request, Consumer<Reply> callback) {
    boolean isRepeatable =
        (options.idempotent() || request instanceof TxnRequest.Get)
            && scanRecovery == null
            && retries.allowsRetry();
    long requestId = session.sendRequest(request, isRepeatable, pendingReads.size() <= 1, callback);
    if (scanRecovery != null) {
      scanRecovery.recordRequest();
    }
    return requestId;
  }

  private final class Read<T extends @Nullable Object> implements Runnable, Consumer<Reply> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final int slot;
    private final RequestFactory factory;
    private final Function<Reply, T> decoder;
    private final boolean isBarrier;
    private boolean isSent;
    private long requestId;
    private @Nullable TxnRequest sentScan;

    /** The reply, if no request is needed. */
    private @Nullable Reply knownReply;

    Read(int slot, RequestFactory factory, Function<Reply, T> decoder, boolean isBarrier) {
      this.isBarrier = isBarrier;
      this.slot = slot;
      this.factory = factory;
      this.decoder = decoder;
    }

    @Override
    public void run() {
      queuedReadCount.decrementAndGet();
      if (attempt.hasEnded() || attempt.isDeclined()) {
        attempt.failWhenEnded(result);
        attempt.sendCommitIfReady();
        return;
      }
      if (knownReply != null) {
        completeRead(knownReply);
        return;
      }
      pendingReads.add(this);
      send();
    }

    private void send() {
      if (isSent || awaitsBarrier || attempt.hasEnded()) {
        return;
      }
      isSent = true;
      awaitsBarrier = isBarrier;
      session.proposeSlot(slot);
      TxnRequest request = session.createRequest(factory, this);
      if (request instanceof TxnRequest.Scan scan) {
        sentScan = getScanRecovery().createRequest(scan);
        request = sentScan;
      }
      if (request != null && !trySendDirectly(request)) {
        session.setOpen(!(request instanceof TxnRequest.Get));
        requestId = sendRequest(request, this);
      }
    }

    private boolean trySendDirectly(TxnRequest request) {
      return pendingReads.size() == 1
          && request instanceof TxnRequest.Read read
          && session.trySendDirectly(read, this::onDirectResult);
    }

    private void onDirectResult(@Nullable Reply reply) {
      if (reply != null) {
        accept(reply);
        return;
      }
      TxnRequest request = attempt.hasEnded() ? null : session.createRequest(factory, this);
      if (request != null) {
        requestId = sendRequest(request, this);
      }
    }

    @Override
    public void accept(Reply reply) {
      if (attempt.hasEnded()) {
        return;
      }
      if (reply instanceof Reply.Failure refusal) {
        Reply.Failure cause =
            scanRecovery == null || !session.hasCoordinator()
                ? refusal
                : scanRecovery.recoverRead(factory, sentScan, refusal, session.isResponsive());
        if (cause != null) {
          attempt.handleFailure(cause);
        }
        return;
      }
      if (!isRecordLocked && retries.isPastRecordDeadline(loop.getNowMicros())) {
        attempt.fail(
            Reply.Failure.of(
                ErrorCode.TXN_TIMEOUT,
                FailureReason.RECORD_MAY_HAVE_EXPIRED,
                IdempotencyRecord.MAY_HAVE_EXPIRED));
        return;
      }
      if (scanRecovery != null) {
        scanRecovery.recordReply(factory, sentScan, reply, pendingReads.size());
      }
      if (reply instanceof TxnReply.Values values) {
        hasReadUncommitted |= values.hasUncommitted();
        session.recordValues(slot, values);
      }
      hasObservedValues |= session.isOpen();
      pendingReads.remove(this);
      if (isBarrier) {
        awaitsBarrier = false;
        List.copyOf(pendingReads).forEach(Read::send);
      }
      completeRead(reply);
    }

    private void completeRead(Reply reply) {
      try {
        result.complete(decoder.apply(reply));
      } catch (RequestException e) {
        attempt.decline(e);
        attempt.failWhenEnded(result);
      } catch (Throwable e) {
        attempt.failWhenEnded(result);
        throw e;
      }
      attempt.sendCommitIfReady();
    }
  }
}
