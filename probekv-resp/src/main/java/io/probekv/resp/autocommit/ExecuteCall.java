package io.probekv.resp.autocommit;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.Job;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The attempts of one {@code TXN.EXEC}. It ends in exactly one outcome, unless it is cancelled. */
public final class ExecuteCall {
  /** Covers a failover. A client that gives up sooner can safely send the command again. */
  private static final int DEFAULT_TIMEOUT_MS = 10_000;

  private static final int RECORD_READ_TIMEOUT_MS = 250;

  private final AutocommitContext context;
  private final Job.Execute execute;
  private final Consumer<Reply> onOutcome;
  private final RetryLoop retries;
  private final int timeoutMs;
  private final long deadlineMs;
  private final boolean hasWindow;
  private @Nullable CoordinatorAccess attempt;

  /**
   * {@code queuedMs} is the time since the command was read. If {@code unreadMs}, its time in the
   * socket before that, is present, the attempts have a {@link CommitWindow} from its arrival.
   */
  public ExecuteCall(
      AutocommitContext context,
      Job.Execute execute,
      long queuedMs,
      OptionalLong unreadMs,
      Consumer<Reply> onOutcome) {
    this.context = context;
    this.execute = execute;
    this.onOutcome = onOutcome;
    timeoutMs = execute.timeoutMs() == 0 ? DEFAULT_TIMEOUT_MS : execute.timeoutMs();
    deadlineMs = context.loop.getMonotonicMs() - queuedMs + timeoutMs;
    hasWindow = unreadMs.isPresent();
    long ttlMs = execute.lifetime().ttlMs();
    RetryPolicy.Settings settings =
        new RetryPolicy.Settings(
            execute.client().name(),
            timeoutMs,
            timeoutMs,
            Integer.MAX_VALUE,
            true,
            hasWindow ? ttlMs : IdempotencyRecord.computeUndatedTtlMs(ttlMs));
    retries =
        new RetryLoop(
            context.loop,
            context.createRetryPolicy(settings, queuedMs),
            this::startAttempt,
            (failure, lastAbort) -> reportFailure(failure));
    retries.getPolicy().backdateRequest(unreadMs.orElse(0));
  }

  /** Starts the first attempt, and returns what retries it. */
  public RetryLoop start() {
    if (context.loop.getMonotonicMs() >= deadlineMs) {
      reportFailure(
          Reply.Failure.of(ErrorCode.TXN_TIMEOUT, RetryPolicy.describeTimeout(timeoutMs))
              .toUnknownOutcome());
    } else {
      retries.startAttempt();
    }
    return retries;
  }

  public boolean isQueuedForLock() {
    return attempt != null && attempt.isQueuedForLock();
  }

  private Runnable startAttempt(RetryLoop call) {
    RetryPolicy policy = call.getPolicy();
    int remainingMs = policy.getRemainingMs(context.loop.getMonotonicMicros());
    CommitWindow window =
        hasWindow ? policy.createCommitWindow(context.loop.getMonotonicMicros()) : null;
    CoordinatorAccess started = context.createCommandAttempt(execute.client());
    attempt = started;
    started.sendRequest(
        createRequest(
            new TxnOptions(
                false,
                policy.getAge(),
                0,
                execute.client().name(),
                true,
                false,
                remainingMs,
                execute.lifetime().expiryTimestamp(),
                execute.traceId()),
            window == null ? null : window.withSendTimestamp(0)),
        reply -> {
          if (reply instanceof Reply.Failure failure
              && failure.code() != ErrorCode.CONDITION_FAILED
              && failure.code() != ErrorCode.IDEMPOTENCY_MISMATCH) {
            call.handleFailure(failure);
          } else {
            policy.recordCommit();
            onOutcome.accept(reply);
          }
        });
    return started::sendRollback;
  }

  private TxnRequest.Execute createRequest(TxnOptions options, @Nullable CommitWindow window) {
    return new TxnRequest.Execute(
        CoordinatorAccess.HANDLE,
        options,
        execute.idempotencyKey(),
        execute.lifetime().computeStoredTtlMs(),
        execute.operations(),
        window,
        execute.digest(),
        /* isDigestDecisive= */ true,
        execute.result());
  }

  /** Returns the reply to {@code execute}, whose call has ended with {@code outcome}. */
  public static RespValue encodeOutcome(Job.Execute execute, Reply outcome) {
    if (outcome instanceof Reply.Failure) {
      return RespValue.encodeReply(outcome);
    }
    byte[] result = IdempotentRequest.selectResult(outcome, execute.result());
    return result == null ? RespValue.OK : new RespValue.BulkString(result);
  }

  /** Reports {@code failure}, or the stored outcome if the deadline has just passed. */
  private void reportFailure(Reply.Failure failure) {
    long readTimeoutMs =
        RECORD_READ_TIMEOUT_MS - Math.max(0, context.loop.getMonotonicMs() - deadlineMs);
    if (failure.getOwnFailure().code() != ErrorCode.TXN_TIMEOUT || readTimeoutMs <= 0) {
      onOutcome.accept(failure);
      return;
    }
    context
        .createCommandAttempt(execute.client())
        .sendRequest(
            new TxnRequest.Get(List.of(execute.idempotencyKey()), (int) readTimeoutMs),
            reply ->
                onOutcome.accept(
                    reply instanceof TxnReply.Values values
                        ? decodeOutcome(values, failure)
                        : failure));
  }

  private Reply decodeOutcome(TxnReply.Values stored, Reply.Failure unknown) {
    byte[] value = stored.values().get(0);
    return value == null
        ? unknown
        : IdempotentRequest.ofExecute(
                createRequest(TxnOptions.DEFAULT, null), new OperationDigest())
            .decodeOutcome(value, stored.getKind(0));
  }
}
