package io.probekv.resp.autocommit;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import io.probekv.resp.scan.KeyScan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@code MULTI} block, one {@code SCAN} or one batch of plain commands, each atomically.
 * Stock clients do not expect a plain command to abort, so aborts are retried here.
 *
 * <p>A batch is pipelined commands with the same access. They share one transaction, because one
 * commit per command would limit a connection to one command per replication round. If the shared
 * transaction fails, its commands run one at a time, so that each gets its own result.
 */
public final class AutocommitExecutor {
  /**
   * With the time that a cancellation takes, under 2 s: the shortest default timeout after which a
   * stock client sends the command again.
   */
  private static final int TIMEOUT_MS = 1_600;

  /** A larger command has more time for its own work, but none for retries behind a lock. */
  private static final long BULK_COMMAND_BYTES = 256 << 10;

  private static final long BULK_BYTES_PER_MS = 512;

  /** Within {@link #TIMEOUT_MS}, so that a locked key is reported as such. */
  private static final int LOCK_TIMEOUT_MS = 1_300;

  /**
   * The reports of lock waits of {@link #LOCK_TIMEOUT_MS} span at least this: the first is up to
   * 350 ms late, and they are 250 ms apart.
   */
  private static final int MIN_REPORTED_WAIT_MS = LOCK_TIMEOUT_MS - 600;

  private static final Reply.Failure TOTAL_LOCK_TIMEOUT =
      Reply.Failure.of(
          ErrorCode.LOCK_TIMEOUT,
          "the command's lock waits together exceeded " + LOCK_TIMEOUT_MS + " ms");

  /** Short, so that one locked key does not delay the commands before it. */
  private static final int BATCH_LOCK_TIMEOUT_MS = 100;

  /** Batches lock their shards in parallel, so two with common hot keys often deadlock. */
  private static final int MAX_BATCH_ATTEMPTS = 8;

  private final AutocommitContext context;
  private final ClientIdentity client;
  private final Consumer<RespValue> output;

  /** Later commands of the batch on these keys fail at once, or each would add a timeout. */
  private final Map<Key, Reply.Failure> timeoutsByKey = new HashMap<>();

  private @Nullable AutocommitAttempt currentAttempt;

  /** Null while a batch runs. */
  private @Nullable RetryLoop currentRetries;

  /** The policy of the failed batch, whose deadline its first command keeps. */
  private @Nullable RetryPolicy startedPolicy;

  public AutocommitExecutor(
      AutocommitContext context, ClientIdentity client, Consumer<RespValue> output) {
    this.context = context;
    this.client = client;
    this.output = output;
  }

  /** Emits one reply per command, or else runs {@code onFailure} and has had no effect. */
  public void executeBatch(List<DataCommand> batch, Runnable onFailure) {
    if (batch.size() == 1) {
      executeAlone(batch.get(0), output);
    } else {
      runBatchAttempt(batch, createPolicy(), 1, onFailure);
    }
  }

  /** Passes the reply of one command to {@code onReply}. A failed batch may skip commands. */
  public void executeAlone(DataCommand command, Consumer<RespValue> onReply) {
    Reply.Failure timeout =
        timeoutsByKey.isEmpty()
            ? null
            : command
                .streamKeys()
                .map(timeoutsByKey::get)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
    if (timeout != null) {
      onReply.accept(RespValue.encodeReply(timeout));
      return;
    }
    RetryPolicy policy = startedPolicy == null ? createPolicy(List.of(command)) : startedPolicy;
    startedPolicy = null;
    runWithRetries(
        List.of(command),
        policy,
        replies -> onReply.accept(replies.get(0)),
        failure -> {
          if (failure.code().isRetryable()) {
            Reply.Failure refusal = createFollowerRefusal(failure);
            command.streamKeys().forEach(key -> timeoutsByKey.put(key, refusal));
          }
          onReply.accept(RespValue.encodeReply(failure));
        });
  }

  /** Emits one reply: the array of results, or the error that aborted all of {@code commands}. */
  public void executeBlock(List<DataCommand> commands) {
    runWithRetries(
        commands,
        createPolicy(commands),
        replies -> output.accept(new RespValue.Aggregate(replies)),
        failure -> output.accept(RespValue.encodeReply(failure)));
  }

  /** Emits one page, read at a snapshot of its own. */
  public void executeScan(KeyScan scan) {
    startRetries(
        createPolicy(),
        call -> {
          int timeoutMs = call.getPolicy().getRemainingMs(context.loop.getMonotonicMicros());
          CoordinatorAccess attempt = context.createCommandAttempt(client);
          attempt.setPageDeadline(context.loop.getMonotonicMs() + timeoutMs / 2);
          attempt.sendRequest(
              scan.createRequest(
                  new TxnOptions(true, 0, 0, client.name(), false, false, timeoutMs)),
              reply -> {
                attempt.sendRollback();
                if (reply instanceof TxnReply.Page page) {
                  output.accept(scan.encodePage(page, client.address(), context.loop.getRandom()));
                } else {
                  handleFailure(call, (Reply.Failure) reply);
                }
              });
          return attempt::sendRollback;
        },
        failure -> output.accept(RespValue.encodeReply(failure)));
  }

  /** Drops the commands that have not committed. */
  public void cancel() {
    if (currentAttempt != null) {
      currentAttempt.cancel();
    }
    if (currentRetries != null) {
      currentRetries.cancel();
    }
  }

  /**
   * Ends the running command or block with {@code cause}, unless it commits. Returns false for a
   * batch, whose lock wait is short.
   */
  public boolean tryAbort(Reply.Failure cause) {
    if (currentRetries != null) {
      currentRetries.abort(cause);
    }
    return currentRetries != null;
  }

  public boolean isQueuedForLock() {
    return currentAttempt != null && currentAttempt.isQueuedForLock();
  }

  private RetryPolicy createPolicy() {
    return context.createRetryPolicy(client, TIMEOUT_MS, TIMEOUT_MS, false);
  }

  private RetryPolicy createPolicy(List<DataCommand> commands) {
    long sizeBytes = 0;
    for (DataCommand command : commands) {
      sizeBytes += command.estimateWorkBytes();
    }
    return sizeBytes < BULK_COMMAND_BYTES
        ? createPolicy()
        : context.createRetryPolicy(
            client, TIMEOUT_MS + (int) (sizeBytes / BULK_BYTES_PER_MS), LOCK_TIMEOUT_MS / 2, false);
  }

  private void runBatchAttempt(
      List<DataCommand> batch, RetryPolicy policy, int attemptNumber, Runnable onFailure) {
    AutocommitAttempt attempt =
        new AutocommitAttempt(
            client,
            batch,
            policy,
            BATCH_LOCK_TIMEOUT_MS,
            replies -> replies.forEach(output),
            failure -> {
              ErrorCode code = failure.code();
              if (code == ErrorCode.OUTCOME_UNKNOWN
                  || code == ErrorCode.TXN_TIMEOUT
                  || code == ErrorCode.KILLED) {
                RespValue reply = RespValue.encodeReply(explainTimeout(failure, null));
                batch.forEach(command -> output.accept(reply));
              } else if ((code == ErrorCode.DEADLOCK || code == ErrorCode.ABORTED)
                  && attemptNumber < MAX_BATCH_ATTEMPTS) {
                // The policy keeps the attempt's age.
                policy.recordFailure(
                    failure, context.loop.getMonotonicMicros(), context.loop.getRandom());
                runBatchAttempt(batch, policy, attemptNumber + 1, onFailure);
              } else {
                startedPolicy = policy;
                onFailure.run();
              }
            });
    currentAttempt = attempt;
    context.getGroupCommitter().submitBatch(attempt);
  }

  private void runWithRetries(
      List<DataCommand> commands,
      RetryPolicy policy,
      Consumer<List<RespValue>> onSuccess,
      Consumer<Reply.Failure> onFailure) {
    startRetries(
        policy,
        call -> {
          AutocommitAttempt attempt =
              new AutocommitAttempt(
                  client,
                  commands,
                  policy,
                  LOCK_TIMEOUT_MS,
                  onSuccess,
                  failure -> {
                    // A retry would extend the lock wait beyond its limit.
                    if (failure.code() == ErrorCode.LOCK_TIMEOUT) {
                      onFailure.accept(failure);
                    } else if (failure.code() == ErrorCode.TXN_TIMEOUT
                        && Objects.requireNonNull(currentAttempt).getLockWaitSpanMs()
                            >= MIN_REPORTED_WAIT_MS) {
                      onFailure.accept(TOTAL_LOCK_TIMEOUT);
                    } else {
                      handleFailure(call, failure);
                    }
                  });
          currentAttempt = attempt;
          context.getGroupCommitter().submitCommand(attempt);
          return attempt::abort;
        },
        onFailure);
  }

  /** The turn that starts the server can take seconds, so no command may wait for it. */
  private static void handleFailure(RetryLoop call, Reply.Failure failure) {
    if (failure.getReason() == FailureReason.NOT_STARTED) {
      call.abort(failure);
    }
    call.handleFailure(failure);
  }

  private void startRetries(
      RetryPolicy policy, RetryLoop.AttemptStarter starter, Consumer<Reply.Failure> onFailure) {
    RetryLoop retries =
        new RetryLoop(
            context.loop,
            policy,
            starter,
            (failure, lastAbort) -> onFailure.accept(explainTimeout(failure, lastAbort)));
    currentRetries = retries;
    retries.startAttempt();
  }

  /**
   * Returns the reply to a command that does not run because of an earlier one's {@code failure}.
   * It has waited for no lock.
   */
  private static Reply.Failure createFollowerRefusal(Reply.Failure failure) {
    ErrorCode code = failure.code();
    return Reply.Failure.of(
        code == ErrorCode.LOCK_TIMEOUT || code == ErrorCode.DEADLOCK ? ErrorCode.ABORTED : code,
        "the command did not run, because an earlier one with a common key failed: "
            + failure.message());
  }

  /** The client set no deadline, so it gets the retryable cause instead of {@code TXN_TIMEOUT}. */
  private static Reply.Failure explainTimeout(
      Reply.Failure failure, Reply.@Nullable Failure lastAbort) {
    if (failure.code() != ErrorCode.TXN_TIMEOUT) {
      return failure;
    }
    return lastAbort != null
        ? lastAbort
        : Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message());
  }
}
