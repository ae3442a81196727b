package io.probekv.server.resp;

import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.server.net.LoopContext;
import io.probekv.server.security.Role;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one connection or one commit group a {@link ClientSession} on its loop, subject to a role.
 */
final class SessionAccess implements CoordinatorAccess {
  private static final long ROLLBACK_REQUEST_ID = 0;
  private static final long AWAITED_REQUEST_ID = 1;

  private final LoopContext context;
  private final Supplier<@Nullable Role> role;
  private final Runnable afterCallback;
  private @Nullable ClientSession session;
  private @Nullable Consumer<Reply> pendingCallback;
  private long lastHandle;
  private boolean closed;

  SessionAccess(LoopContext context, Supplier<@Nullable Role> role, Runnable afterCallback) {
    this.context = context;
    this.role = role;
    this.afterCallback = afterCallback;
  }

  @Override
  public long allocateHandle() {
    return ++lastHandle;
  }

  @Override
  public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
    pendingCallback = callback;
    if (session == null) {
      Coordinator coordinator = context.findCoordinator();
      session = coordinator == null ? null : coordinator.openSession(this::handleReply);
    }
    String denial = Objects.requireNonNull(role.get()).checkRequest(request);
    if (denial != null) {
      handleReply(AWAITED_REQUEST_ID, Reply.Failure.of(ErrorCode.ERR, denial));
    } else if (session == null) {
      handleReply(AWAITED_REQUEST_ID, LoopContext.NOT_STARTED);
    } else {
      session.handleRequest(AWAITED_REQUEST_ID, request);
    }
  }

  @Override
  public void sendRollback(long handle) {
    if (session != null) {
      session.handleRequest(ROLLBACK_REQUEST_ID, new TxnRequest.Rollback(handle));
    }
  }

  @Override
  public void recordActivity(long handle) {
    if (session != null) {
      session.recordActivity(handle);
    }
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    if (delayMs == 0) {
      context.getLoop().runAtTurnEnd(() -> runCallback(task));
    } else {
      context.getLoop().schedule(delayMs, () -> runCallback(task));
    }
  }

  @Override
  public long getMonotonicMs() {
    return context.getLoop().getMonotonicMs();
  }

  /** Rolls back the open transaction and drops all callbacks. */
  void close() {
    closed = true;
    if (session != null) {
      session.close();
    }
  }

  private void handleReply(long requestId, Reply reply) {
    if (requestId == AWAITED_REQUEST_ID) {
      Consumer<Reply> callback = Objects.requireNonNull(pendingCallback);
      pendingCallback = null;
      // Deferred, because the callback sends the next request and the coordinator is not reentrant.
      schedule(0, () -> callback.accept(reply));
    }
  }

  private void runCallback(Runnable callback) {
    if (!closed) {
      callback.run();
      afterCallback.run();
    }
  }
}
