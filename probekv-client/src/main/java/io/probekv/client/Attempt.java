package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The wire state of one attempt. Callers may be on any thread; the state changes only on the
 * attempt's loop.
 */
final class Attempt {
  /** Builds a request once the handle is known. Only the first request has {@code begin}. */
  interface RequestFactory {
    TxnRequest createRequest(long handle, @Nullable TxnOptions begin);
  }

  private static final Reply.Failure ROLLED_BACK =
      Reply.Failure.of(ErrorCode.ERR, "the transaction was rolled back");

  private final ClientLoop loop;
  private final TxnOptions options;
  private final boolean idempotent;
  private @Nullable Connection connection;
  private long handle;
  private int routingSlot;
  private boolean openOnServer;
  private volatile @Nullable ProbeKvException firstFailure;

  Attempt(ClientLoop loop, TxnOptions options, boolean idempotent) {
    this.loop = loop;
    this.options = options;
    this.idempotent = idempotent;
  }

  @Nullable ProbeKvException getFirstFailure() {
    return firstFailure;
  }

  /**
   * Sends a request. The first one selects the coordinator by {@code slot}. An exception from
   * {@code decoder} fails the attempt.
   */
  <T extends @Nullable Object> CompletableFuture<T> send(
      int slot, RequestFactory factory, Function<Reply, T> decoder) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> sendOnLoop(slot, factory, reply -> handleReply(slot, reply, decoder, result)),
        result);
    return result;
  }

  private void sendOnLoop(int slot, RequestFactory factory, Consumer<Reply> callback) {
    ProbeKvException failure = firstFailure;
    if (failure != null) {
      callback.accept(failure.toFailure());
      return;
    }
    boolean isFirst = connection == null;
    if (isFirst) {
      routingSlot = slot;
      connection = loop.selectConnection(slot);
      handle = loop.allocateHandle();
    }
    if (connection == null) {
      callback.accept(ClientThreads.CLIENT_CLOSED);
    } else if (isFirst ? connection.getCloseCause() != null : !connection.isResponsive()) {
      Reply cause =
          Objects.requireNonNullElse(
              connection.getCloseCause(),
              Reply.Failure.of(ErrorCode.UNAVAILABLE, "the coordinator stopped replying"));
      // Deferred, so that a caller that starts a transaction from each completion does not recurse.
      loop.schedule(0, () -> callback.accept(cause));
    } else {
      TxnRequest request = factory.createRequest(handle, isFirst ? options : null);
      openOnServer = request instanceof TxnRequest.Read || request instanceof TxnRequest.Scan;
      connection.send(request, idempotent || !Connection.hasWrites(request), callback);
    }
  }

  private <T extends @Nullable Object> void handleReply(
      int slot, Reply reply, Function<Reply, T> decoder, CompletableFuture<T> result) {
    if (reply instanceof Reply.Failure failure) {
      // The coordinator has already ended a refused attempt; a rollback would add to the overload.
      openOnServer &= failure.code() != ErrorCode.OVERLOADED;

      if (firstFailure == null
          && connection != null
          && connection.isResponsive()
          && (failure.code() == ErrorCode.UNAVAILABLE
              || failure.code() == ErrorCode.OUTCOME_UNKNOWN)) {
        // The coordinator may answer pings while it is draining or partitioned from its peers.
        loop.suspectCoordinator(routingSlot, connection.getAddress());
      }
      result.completeExceptionally(abort(new ProbeKvException(failure), () -> {}));
      return;
    }
    if (reply instanceof TxnReply.Values values) {
      loop.getRoutingTable().recordLeader(slot, values.leaderId());
    }
    try {
      result.complete(decoder.apply(reply));
    } catch (ProbeKvException e) {
      result.completeExceptionally(abort(e, () -> {}));
    }
  }

  /** Releases the attempt's locks, unless its commit was sent. */
  CompletableFuture<@Nullable Void> rollback() {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    loop.execute(
        () -> abort(new ProbeKvException(ROLLED_BACK), () -> result.complete(null)), result);
    // A stopped loop has closed its connections, which also rolls back.
    return result.exceptionally(stopped -> null);
  }

  /** Ends the attempt and returns its first failure, which all of its requests report. */
  private ProbeKvException abort(ProbeKvException cause, Runnable onReleased) {
    ProbeKvException failure = Objects.requireNonNullElse(firstFailure, cause);
    firstFailure = failure;
    if (openOnServer && connection != null) {
      openOnServer = false;
      connection.send(new TxnRequest.Rollback(handle), true, reply -> onReleased.run());
    } else {
      onReleased.run();
    }
    return failure;
  }
}
