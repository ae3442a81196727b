package io.probekv.core.txn;

import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.idempotency.IdempotentAttempt;
import io.probekv.core.txn.idempotency.RecordTerms;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt of a {@link TxnRequest.Execute}, which commits in one round.
 *
 * <p>Only an attempt with a {@link CommitWindow} locks its record first. The window is in this
 * server's time, which no other clock can judge, so it is checked when that read returns. A commit
 * needs that lock, however late it arrives. Shards check the window too, since a suspended
 * machine's clock stands still. See journal/bugs/deadline-with-unsynchronized-clocks.md.
 */
final class Execution implements IdempotentAttempt.Host {
  private final ClientSession session;
  private final long requestId;
  private final TxnRequest.Execute request;
  private final IdempotentAttempt attempt;

  /** The end of the window, or 0 without one. */
  private final long deadlineTimestamp;

  Execution(
      ClientSession session,
      Loop loop,
      long requestId,
      TxnRequest.Execute request,
      OperationDigest digester) {
    this.session = session;
    this.requestId = requestId;
    this.request = request;
    CommitWindow window = request.window();
    TxnOptions options = request.begin();
    // A window without a send time counts from the time that the loop has cached.
    deadlineTimestamp =
        window == null
            ? 0
            : computeDeadline(window, session.readClusterTime() - loop.measureTurnMicros());
    boolean isDated = window != null || options.expiryTimestamp() != 0;
    long ttlMs = request.recordTtlMs();
    attempt =
        new IdempotentAttempt(
            loop,
            this,
            request.handle(),
            options,
            new RecordTerms(
                IdempotentRequest.ofExecute(request, digester),
                isDated ? ttlMs : IdempotencyRecord.computeUndatedTtlMs(ttlMs),
                window == null ? 0 : window.minRecordTtlMs(),
                /* duplicateReply= */ null));
  }

  private static long computeDeadline(CommitWindow window, long nowTimestamp) {
    long sendTimestamp = window.sendTimestamp() == 0 ? nowTimestamp : window.sendTimestamp();
    return Math.max(1, sendTimestamp + window.maxDelayMs() * 1000);
  }

  void start() {
    if (deadlineTimestamp == 0) {
      attempt.commitOperations(request.operations(), /* isRecordLocked= */ false);
    } else if (isPastWindow()) {
      reportResult(attempt.createLateRefusal());
    } else {
      attempt.lockRecord(
          request.begin().withoutUncommittedReads().limitTimeout(getRemainingMs()),
          List.of(),
          values -> attempt.commitOperations(request.operations(), /* isRecordLocked= */ true));
    }
  }

  private long getRemainingMs() {
    return (deadlineTimestamp - session.readClusterTime()) / 1000;
  }

  @Override
  public boolean isPastWindow() {
    return deadlineTimestamp != 0 && getRemainingMs() <= 0;
  }

  @Override
  public void sendRequest(TxnRequest step, Consumer<Reply> callback) {
    ReplySink sink = (unused, reply) -> callback.accept(reply);
    if (step instanceof TxnRequest.Commit commit) {
      session.startCommit(requestId, commit, deadlineTimestamp, sink);
    } else {
      session.handleRequest(requestId, step, sink);
    }
  }

  /** If a retry could be blocked again or come too late, the stored outcome replaces a failure. */
  @Override
  public void reportResult(Reply result) {

    if (!(result instanceof Reply.Failure failure)) {
      sendReply(result);
    } else if (failure.code() == ErrorCode.TXN_TIMEOUT && isPastWindow()) {
      attempt.readOutcome(attempt.createLateRefusal(), this::sendReply);
    } else if (isContention(failure.code()) || failure.isLateRefusal()) {
      attempt.readOutcome(failure, this::sendReply);
    } else {
      sendReply(failure);
    }
  }

  private void sendReply(Reply reply) {
    session.sendReply(requestId, reply);
  }

  private static boolean isContention(ErrorCode code) {
    return code == ErrorCode.LOCK_TIMEOUT
        || code == ErrorCode.DEADLOCK
        || code == ErrorCode.ABORTED;
  }
}
