package io.probekv.server.resp.autocommit;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.server.resp.attempt.CoordinatorAccess;
import io.probekv.server.resp.command.Job;
import java.util.List;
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
  private final int remainingMs;
  private @Nullable CoordinatorAccess attempt;

  /** {@code queuedMs} is the time since the command's arrival. */
  public ExecuteCall(
      AutocommitContext context, Job.Execute execute, long queuedMs, Consumer<Reply> onOutcome) {
    this.context = context;
    this.execute = execute;
    this.onOutcome = onOutcome;
    remainingMs =
        execute.timeoutMs() == 0
            ? DEFAULT_TIMEOUT_MS
            : (int) Math.max(0, execute.timeoutMs() - queuedMs);
    retries =
        new RetryLoop(
            context.loop,
            context.createRetryPolicy(execute.client(), remainingMs, remainingMs, true),
            this::startAttempt,
            (failure, lastAbort) -> reportFailure(failure));
  }

  /** Starts the first attempt, and returns what retries it. */
  public RetryLoop start() {
    if (remainingMs > 0) {
      retries.startAttempt();
    } else {
      reportFailure(
          Reply.Failure.of(
              ErrorCode.TXN_TIMEOUT, RetryPolicy.describeTimeout(execute.timeoutMs())));
    }
    return retries;
  }

  public boolean isQueuedForLock() {
    return attempt != null && attempt.isQueuedForLock();
  }

  private Runnable startAttempt(RetryLoop call) {
    RetryPolicy policy = call.getPolicy();
    int timeoutMs = policy.getRemainingMs(context.loop.getMonotonicMicros());
    CoordinatorAccess started = context.createCommandAttempt(execute.client());
    attempt = started;
    started.sendRequest(
        new TxnRequest.Execute(
            CoordinatorAccess.HANDLE,
            new TxnOptions(
                false, policy.getAge(), 0, execute.client().name(), true, false, timeoutMs),
            execute.idempotencyKey(),
            execute.recordTtlMs(),
            execute.operations()),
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

  /**
   * Clients resend automatically, so an earlier copy of the command may have committed. {@code
   * TXN_TIMEOUT} is final and would deny that, so it needs a read that finds no record.
   */
  private void reportFailure(Reply.Failure failure) {
    if (failure.code() != ErrorCode.TXN_TIMEOUT) {
      onOutcome.accept(failure);
      return;
    }
    Reply unknown =
        Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "send the command again; " + failure.message());
    if (execute.timeoutMs() == 0) {
      onOutcome.accept(unknown);
      return;
    }
    context
        .createCommandAttempt(execute.client())
        .sendRequest(
            new TxnRequest.Get(List.of(execute.idempotencyKey()), RECORD_READ_TIMEOUT_MS),
            reply ->
                onOutcome.accept(
                    reply instanceof TxnReply.Values values
                        ? decodeOutcome(values, failure)
                        : unknown));
  }

  private Reply decodeOutcome(TxnReply.Values stored, Reply.Failure timeout) {
    byte[] value = stored.values().get(0);
    if (value == null) {
      return timeout;
    }
    try {
      IdempotencyRecord record =
          IdempotencyRecord.decodeRecord(
              execute.idempotencyKey(),
              value,
              stored.getKind(0),
              new OperationDigest().computeDigest(execute.operations()));
      return record.type() == IdempotencyRecord.ResultType.CONDITION_FAILED
          ? Reply.Failure.of(ErrorCode.CONDITION_FAILED, record.getPayloadText())
          : new Reply.Ok();
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
  }
}
