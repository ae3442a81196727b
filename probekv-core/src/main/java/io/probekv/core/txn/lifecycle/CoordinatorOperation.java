package io.probekv.core.txn.lifecycle;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.state.HeldLocks;
import io.probekv.core.txn.state.PendingRequest;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/** One client request in progress. It sends rounds of calls to shards, and ends with one reply. */
public abstract class CoordinatorOperation extends PendingRequest {
  public static final Reply OK = new Reply.Ok();

  protected final Transaction transaction;
  protected final CoordinatorContext context;
  protected final HeldLocks locks;

  private int pendingCallCount;

  protected CoordinatorOperation(Transaction transaction, long requestId) {
    this(transaction, requestId, 0);
  }

  protected CoordinatorOperation(Transaction transaction, long requestId, long payloadBytes) {
    super(requestId, payloadBytes);
    this.transaction = transaction;
    this.context = transaction.getContext();
    this.locks = transaction.getLocks();
  }

  public final Transaction getTransaction() {
    return transaction;
  }

  /** Runs the operation, or aborts its transaction if the request has a {@code problem}. */
  public final void start(@Nullable String problem) {
    boolean mayRun = transaction.addRequest(this);
    if (problem != null) {
      transaction.abort(ErrorCode.ERR, problem);
    } else if (transaction.tryChargeMemory(this, getCostBytes()) && mayRun) {
      transaction.runWhenAdmitted(this);
    }
  }

  @Override
  public final void handleResponse(
      ShardCall call, int senderId, CoordinatorMessage.Response response) {
    pendingCallCount--;
    onResponse(call, senderId, response);
    if (pendingCallCount == 0 && !transaction.hasEnded()) {
      onRoundCompleted();
    }
  }

  @Override
  public final void refuse(String reason) {
    transaction.abort(ErrorCode.OVERLOADED, reason);
  }

  public final ShardCall sendCall(ShardMessage.Call message) {
    return startCall(message, 0, false);
  }

  /** Sends a call whose waits for locks the deadlock detector follows. */
  protected final ShardCall sendLockingCall(ShardMessage.Call message) {
    return startCall(message, 0, true);
  }

  protected final ShardCall sendCallToServer(int serverId, ShardMessage.Call message) {
    return startCall(message, serverId, false);
  }

  /**
   * Returns whether shards may refuse or defer its next lock. An internal transaction relieves
   * their load.
   */
  protected final boolean isSubjectToAdmission() {
    return locks.getTokens().isEmpty() && !transaction.getSession().isInternal();
  }

  /** Returns how a call of {@link #sendLockingCall} waits. */
  protected final ShardMessage.LockOptions createLockOptions(boolean first) {
    return createLockOptions(first, context.detector().createAttachment(transaction));
  }

  protected final ShardMessage.LockOptions createLockOptions(
      boolean first, @Nullable ProbeAttachment probes) {
    int timeoutMs = transaction.getOptions().timeoutMs();
    return new ShardMessage.LockOptions(
        transaction.getAge(),
        transaction.getLabel(),
        transaction.getLockTimeoutMs(),
        timeoutMs == 0 ? 0 : (int) Math.max(1, timeoutMs - transaction.getElapsedMs()),
        first,
        probes,
        locks.hasCongestedLock(),
        transaction.isLarge());
  }

  /** Takes a response that is neither a redirect nor an unhandled rejection. */
  protected abstract void onResponse(
      ShardCall call, int senderId, CoordinatorMessage.Response response);

  /** Every call sent so far is answered. */
  protected abstract void onRoundCompleted();

  private ShardCall startCall(ShardMessage.Call message, int fixedServerId, boolean takesLocks) {
    ShardCall call =
        new ShardCall(
            context,
            this,
            message,
            fixedServerId,
            takesLocks,
            transaction.getOptions().idempotent());
    pendingCallCount++;
    transaction.getCalls().addWait(call);
    call.sendMessage();
    return call;
  }
}
