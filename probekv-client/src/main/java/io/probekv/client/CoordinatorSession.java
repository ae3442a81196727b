package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of a {@link TransactionAttempt} on its coordinator: the connection, the handle,
 * the direct locks, and which requests have been written. Used only on the attempt's loop.
 */
final class CoordinatorSession {
  private final ClientLoop loop;
  private final TransactionOptions options;
  private final RetryPolicy retries;
  private final boolean readsUncommitted;
  private final ClientLoop.ErrorHandler errorHandler;

  /** Null before the first request. */
  private @Nullable Connection connection;

  private @Nullable DirectLocks directLocks;

  /**
   * Why an earlier request was not sent. No later one may be, since it would lack {@code begin}.
   */
  private Reply.@Nullable Failure sendFailure;

  private long handle;
  private long firstRequestId;
  private long lastRequestId;
  private int routingSlot;
  private boolean isOpen;

  /** {@code errorHandler} receives what the callback of a request throws. */
  CoordinatorSession(
      ClientLoop loop,
      TransactionOptions options,
      RetryPolicy retries,
      boolean readsUncommitted,
      ClientLoop.ErrorHandler errorHandler) {
    this.loop = loop;
    this.options = options;
    this.retries = retries;
    this.readsUncommitted = readsUncommitted;
    this.errorHandler = errorHandler;
  }

  boolean readsUncommitted() {
    return readsUncommitted;
  }

  /** Returns whether the coordinator keeps the transaction until a commit or rollback. */
  boolean isOpen() {
    return isOpen;
  }

  void setOpen(boolean isOpen) {
    this.isOpen = isOpen;
  }

  boolean hasCoordinator() {
    return connection != null;
  }

  boolean isResponsive() {
    return connection != null && connection.isResponsive();
  }

  boolean isDisconnected() {
    return loop.isClosed() || (connection != null && connection.getCloseCause() != null);
  }

  int getRoutingSlot() {
    return routingSlot;
  }

  /** Makes the leader of {@code slot} the coordinator, unless there is one. */
  void proposeSlot(int slot) {
    if (connection == null) {
      routingSlot = slot;
    }
  }

  /**
   * Returns the next request, or null if it cannot be sent, which {@code callback} is then told.
   */
  @Nullable TxnRequest createRequest(RequestFactory factory, Consumer<Reply> callback) {
    boolean isFirst = connection == null;
    if (isFirst) {
      connection = loop.selectConnection(routingSlot);
      handle = loop.allocateHandle();
    }
    if (connection == null) {
      callback.accept(ClientThreads.CLIENT_CLOSED);
      return null;
    }
    long nowMicros = isFirst ? loop.getNowMicros() : 0;
    Reply.Failure cause =
        sendFailure != null ? sendFailure : findSendFailure(connection, isFirst, nowMicros);
    if (cause != null) {
      sendFailure = cause;
      // Deferred, so that a caller that starts a transaction from each completion does not recurse.
      long failedHandle = handle;
      loop.schedule(0, () -> deliverReply(failedHandle, callback, cause));
      return null;
    }
    return factory.createRequest(
        handle,
        isFirst
            ? options.toAttemptOptions(
                retries.getAge(),
                readsUncommitted,
                retries.getRemainingMs(nowMicros),
                retries.getRetryRemainingMs(nowMicros))
            : null);
  }

  /** Like {@link #createRequest} for an open transaction, without a check of the connection. */
  TxnRequest createLaterRequest(RequestFactory factory) {
    return factory.createRequest(handle, null);
  }

  /**
   * Sends {@code request} to the coordinator, and returns its id.
   *
   * @param isRepeatable whether giving it up costs the caller no more than a retry
   * @param isOnlyRequest whether the attempt has no other pending request
   */
  long sendRequest(
      TxnRequest request, boolean isRepeatable, boolean isOnlyRequest, Consumer<Reply> callback) {
    boolean abandonable = options.idempotent() || !Connection.hasWrites(request);
    Connection coordinator = Objects.requireNonNull(connection);
    boolean isFirst = lastRequestId == 0;
    long sentHandle = handle;
    Consumer<Reply> onReply =
        reply -> {
          if (isFirst) {
            coordinator.getStartThrottle().recordFirstReply(reply, loop.getNowMicros());
          }
          deliverReply(sentHandle, callback, reply);
        };
    long requestId =
        isRepeatable
            ? coordinator.sendRepeatable(addGrants(request), isUrgent(isOnlyRequest), onReply)
            : coordinator.send(addGrants(request), abandonable, isUrgent(isOnlyRequest), onReply);
    // On a closed connection the callback has run, and may have restarted the transaction.
    if (sentHandle == handle) {
      lastRequestId = requestId;
      firstRequestId = isFirst ? requestId : firstRequestId;
    }
    return requestId;
  }

  /** See {@link DirectLocks#trySend}. */
  boolean trySendDirectly(TxnRequest.Read read, Consumer<@Nullable Reply> onResult) {
    // Only the coordinator checks a read against the expiry.
    return directLocks != null
        && options.getExpiryTimestamp() == 0
        && directLocks.trySend(
            read,
            Objects.requireNonNull(connection),
            reply -> loop.runGuarded(() -> onResult.accept(reply), errorHandler));
  }

  /** Takes the reply to a read whose first key is in {@code slot}. */
  void recordValues(int slot, TxnReply.Values values) {
    loop.getRoutingTable().recordLeader(slot, values.leaderId());
    if (values.attempt() != null) {
      directLocks = new DirectLocks(loop, values.attempt(), options);
    }
    if (directLocks != null && values.hasCongestedLock()) {
      directLocks.recordCongestedLock();
    }
  }

  /** Takes the failure that ends the attempt. */
  void recordFailure(Reply.Failure cause) {
    // The coordinator has already ended a refused attempt; a rollback would add to the overload.
    isOpen &= cause.code() != ErrorCode.OVERLOADED;
    if (cause.getReason() == FailureReason.SHUTTING_DOWN && connection != null) {
      loop.markStopping(connection.getAddress());
    }
    suspectCoordinator(cause.code());
  }

  /** Abandons the transaction after {@code cause}. The next request begins another. */
  void restart(ErrorCode cause) {
    suspectCoordinator(cause);
    connection = null;
    sendFailure = null;
    handle = 0;
    firstRequestId = 0;
    lastRequestId = 0;
    isOpen = false;
  }

  /**
   * Cancels the commit that is the last request. Returns true if it was never written. Otherwise
   * its own reply tells whether the cancellation came in time.
   */
  boolean cancelCommit() {
    if (connection == null || connection.tryWithdraw(lastRequestId)) {
      return true;
    }
    connection.send(new TxnRequest.Rollback(handle), true, reply -> {});
    return false;
  }

  /** Drops a request, without its callback, if it has not been written. */
  void withdrawRequest(long requestId) {
    if (connection != null && firstRequestId != 0) {
      connection.tryWithdraw(requestId);
    }
  }

  /**
   * Rolls back what the written requests have left open. Returns false, without a call of {@code
   * onReleased}, if that is nothing.
   */
  boolean tryRollBack(boolean isOnlyRequest, Consumer<Reply> onReleased) {
    if (connection == null || firstRequestId == 0) {
      return false;
    }
    boolean needsRollback =
        connection.mayHaveWritten(firstRequestId)
            && (isOpen || !connection.mayHaveWritten(lastRequestId));
    isOpen = false;
    firstRequestId = 0;
    if (needsRollback) {
      connection.send(
          addGrants(new TxnRequest.Rollback(handle)), true, isUrgent(isOnlyRequest), onReleased);
    }
    return needsRollback;
  }

  private Reply.@Nullable Failure findSendFailure(
      Connection selected, boolean isFirst, long nowMicros) {
    if (selected.getCloseCause() != null) {
      return selected.getCloseCause();
    }
    if (isFirst) {
      return selected.getStartThrottle().findRefusal(nowMicros, loop.getRuntime().getRandom());
    }
    return selected.isResponsive()
        ? null
        : Reply.Failure.of(ErrorCode.UNAVAILABLE, "the coordinator stopped replying");
  }

  /** An urgent request may pass earlier ones, so it must be the attempt's only request. */
  private boolean isUrgent(boolean isOnlyRequest) {
    return isOnlyRequest && directLocks != null && directLocks.hasCongestedLock();
  }

  /** Ignores the replies of a transaction whose snapshot another has resumed. */
  private void deliverReply(long sentHandle, Consumer<Reply> callback, Reply reply) {
    if (sentHandle == handle) {
      try {
        callback.accept(reply);
      } catch (Throwable e) {
        loop.reportError(e, errorHandler);
      }
    }
  }

  private TxnRequest addGrants(TxnRequest request) {
    return directLocks == null ? request : directLocks.addGrants(request);
  }

  private void suspectCoordinator(ErrorCode code) {
    if ((code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN)
        && connection != null
        && connection.isResponsive()) {
      // The coordinator may answer pings while it is draining or partitioned from its peers.
      loop.suspectCoordinator(routingSlot, connection.getAddress());
    }
  }
}
