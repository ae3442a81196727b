package io.probekv.resp.scheduling;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.protocol.retry.RecordDeadline;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.autocommit.AutocommitExecutor;
import io.probekv.resp.autocommit.ExecuteCall;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import io.probekv.resp.command.Job;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the jobs of one connection, and reports the reply of each. */
final class JobRunner {
  private final RespService service;
  private final long connectionId;
  private final BiConsumer<JobEntry, RespValue> onReply;
  private final Consumer<List<JobEntry>> onBatchFailure;
  private boolean isClosed;

  /** {@code onBatchFailure} receives the entries that must be started again, one at a time. */
  JobRunner(
      RespService service,
      long connectionId,
      BiConsumer<JobEntry, RespValue> onReply,
      Consumer<List<JobEntry>> onBatchFailure) {
    this.service = service;
    this.connectionId = connectionId;
    this.onReply = onReply;
    this.onBatchFailure = onBatchFailure;
  }

  /** Returns the failure of {@code begin} if the coordinator's start queue has no room, or null. */
  Reply.@Nullable Failure tryRefuseStart(Job.Begin begin) {
    return service.attempts.tryRefuseStart(begin.options().attemptOptions().timeoutMs());
  }

  /** Returns the job that answers {@code begin} with {@code failure}, and stores no outcome. */
  static Job.Immediate createRefusal(Job.Begin begin, Reply.Failure failure) {
    TxnToken token = TxnToken.ofRefusal(begin.options().attemptOptions().age());
    return new Job.Immediate(encodeBeginReply(token, failure));
  }

  /** Runs the plain commands of {@code entries}, which have the same client and access. */
  void startBatch(List<JobEntry> entries) {
    Iterator<JobEntry> unanswered = entries.iterator();
    AutocommitExecutor executor =
        new AutocommitExecutor(
            service.getAutocommitContext(),
            ((Job.Plain) entries.get(0).job).client(),
            reply -> onReply.accept(unanswered.next(), reply));
    List<DataCommand> commands = new ArrayList<>(entries.size());
    entries.forEach(entry -> commands.add(((Job.Plain) entry.job).command()));
    entries.get(0).attachExecutor(executor);
    entries.get(entries.size() - 1).cancelTask = executor::cancel;
    executor.executeBatch(
        commands,
        () -> {
          entries.forEach(entry -> entry.failedBatch = executor);
          onBatchFailure.accept(entries);
        });
  }

  /**
   * Returns whether {@code job} must commit within a window from its arrival, because another copy
   * may have stored the record for no more than the job's TTL. A Java call does, and so does a
   * server of cluster version 2. After that version, a TTL of an hour outlasts every wait.
   */
  boolean needsDating(Job job) {
    long ttlMs =
        job instanceof Job.Execute execute
            ? execute.lifetime().ttlMs()
            : job instanceof Job.Begin begin ? begin.options().lifetime().ttlMs() : 0;
    return ttlMs > 0
        && (ttlMs < IdempotencyRecord.MIN_UNDATED_TTL_MS
            || service.attempts.mayHaveVersion2Servers());
  }

  /** Returns {@code job} with the key of the record that it writes, if this loop owns its token. */
  Job addRecordKey(Job job) {
    return job instanceof Job.Step step && mayWriteRecord(step)
        ? step.withRecordKey(service.getTokenTable().findIdempotencyKey(step.token()))
        : job;
  }

  /** Returns whether {@code job} may write a record whose key {@link #addRecordKey} cannot find. */
  boolean hasUnknownRecordKey(Job job) {
    return job instanceof Job.Step step
        && mayWriteRecord(step)
        && !service.getTokenTable().hasTransaction(step.token());
  }

  private static boolean mayWriteRecord(Job.Step job) {
    return job.step() instanceof TokenMessage.Commit || job.step() instanceof TokenMessage.Decline;
  }

  void startJob(JobEntry entry) {
    Consumer<Reply> callback = reply -> onReply.accept(entry, RespValue.encodeReply(reply));
    entry.lockWaitCheck =
        () -> entry.token != null && service.getTokenRouter().isQueuedForLock(entry.token);
    if (entry.refusal != null && entry.job instanceof Job.Begin begin) {
      onReply.accept(entry, createRefusal(begin, entry.refusal).reply());
    } else if (entry.refusal != null) {
      callback.accept(
          entry.job instanceof Job.Execute ? entry.refusal.toUnknownOutcome() : entry.refusal);
    } else if (entry.failedBatch != null) {
      entry.attachExecutor(entry.failedBatch);
      entry.failedBatch.executeAlone(
          ((Job.Plain) entry.job).command(), reply -> onReply.accept(entry, reply));
    } else if (entry.job instanceof Job.Block block) {
      createExecutor(entry, block.client()).executeBlock(block.commands());
    } else if (entry.job instanceof Job.Scan scan) {
      createExecutor(entry, scan.client()).executeScan(scan.scan());
    } else if (entry.job instanceof Job.ReadFeed feed) {
      entry.cancelTask =
          service.feedSource.startRead(
              feed.client(), feed.read(), reply -> onReply.accept(entry, reply));
    } else if (entry.job instanceof Job.Begin begin) {
      long windowMs =
          entry.unreadMs.isEmpty()
              ? Long.MAX_VALUE
              : RecordDeadline.computeWindowMs(begin.options().lifetime().ttlMs(), 0)
                  - entry.getQueuedMs(service.loop.getMonotonicMs())
                  - entry.unreadMs.getAsLong();
      entry.token =
          service
              .getTokenRouter()
              .beginTransaction(
                  connectionId,
                  begin.client(),
                  begin.options(),
                  windowMs,
                  reply ->
                      onReply.accept(
                          entry, encodeBeginReply(Objects.requireNonNull(entry.token), reply)));
    } else if (entry.job instanceof Job.Execute execute) {
      ExecuteCall call =
          new ExecuteCall(
              service.getAutocommitContext(),
              execute,
              entry.getQueuedMs(service.loop.getMonotonicMs()),
              entry.unreadMs,
              outcome -> {
                service.executePacer.recordOutcome(outcome);
                onReply.accept(entry, ExecuteCall.encodeOutcome(execute, outcome));
              });
      entry.lockWaitCheck = call::isQueuedForLock;
      entry.retries = call.start();
      entry.cancelTask = entry.retries::cancel;
    } else {
      startStep((Job.Step) entry.job, callback);
    }
  }

  private void startStep(Job.Step job, Consumer<Reply> callback) {
    if (job.syntaxError() != null && job.step() instanceof TokenMessage.Commit) {
      // A denied commit may be a resend. Once the transaction has ended, it only reads the outcome.
      executeStep(
          job,
          new TokenMessage.Rollback(job.syntaxError()),
          reply -> {
            if (reply instanceof Reply.Ok) {
              executeStep(job, job.step(), callback);
            } else {
              callback.accept(reply);
            }
          });
    } else {
      executeStep(job, job.step(), reply -> callback.accept(selectReply(job, reply)));
    }
  }

  private void executeStep(Job.Step job, TokenMessage.Step step, Consumer<Reply> callback) {
    if (!isClosed) {
      service
          .getTokenRouter()
          .executeStep(connectionId, job.client().principal(), job.token(), step, callback);
    }
  }

  /** Aborts the transaction of {@code entry}, a step or another started {@code TXN.} command. */
  void abortJob(JobEntry entry, Reply.Failure cause) {
    if (entry.retries != null) {
      entry.retries.abort(cause);
      return;
    }
    rollBackToken(entry, new TokenMessage.Rollback(cause), reply -> {});
  }

  /**
   * Rolls back the transaction of {@code holder}, a finished read. Its reply is replaced if it is
   * unwritten when the owner confirms that.
   */
  void abortHolder(JobEntry holder, TokenMessage.Rollback rollback) {
    holder.refusal = rollback.cause();
    rollBackToken(
        holder,
        rollback,
        reply -> {
          if (reply instanceof Reply.Ok) {
            holder.reply =
                holder.job instanceof Job.Begin
                    ? encodeBeginReply(Objects.requireNonNull(holder.token), rollback.cause())
                    : RespValue.encodeReply(rollback.cause());
          } else if (rollback.isOnlyForBlocker()) {
            holder.refusal = null;
          }
        });
  }

  /** Rolls back the token of {@code entry}. {@code callback} gets the reply of its owner. */
  private void rollBackToken(
      JobEntry entry, TokenMessage.Rollback rollback, Consumer<Reply> callback) {
    ClientIdentity client =
        entry.job instanceof Job.Begin begin ? begin.client() : ((Job.Step) entry.job).client();
    service
        .getTokenRouter()
        .executeStep(
            connectionId,
            client.principal(),
            Objects.requireNonNull(entry.token),
            rollback,
            callback);
  }

  /** Returns whether an open transaction may have sent its latest command on this connection. */
  boolean hasOpenTransactions() {
    return service.getTokenRouter().mayHaveTransactions(connectionId);
  }

  /**
   * Aborts this loop's locking transactions whose latest command was on this connection, and
   * returns whether there was one. Other loops abort theirs later, if they block others.
   */
  boolean tryAbortLockHolders(TokenMessage.Rollback rollback) {
    service.getTokenRouter().abortForwardedBlockers(connectionId, rollback.cause());
    return service.getTokenTable().tryAbortLockHolders(connectionId, rollback);
  }

  void closeConnection() {
    isClosed = true;
    service.getTokenRouter().closeConnection(connectionId);
  }

  private AutocommitExecutor createExecutor(JobEntry entry, ClientIdentity client) {
    AutocommitExecutor executor =
        new AutocommitExecutor(
            service.getAutocommitContext(), client, reply -> onReply.accept(entry, reply));
    entry.attachExecutor(executor);
    entry.cancelTask = executor::cancel;
    return executor;
  }

  /** A syntax error implies the transaction's end, so it needs the owner's confirmation. */
  private static Reply selectReply(Job.Step step, Reply ownerReply) {
    if (ownerReply instanceof Reply.Failure failure
        && failure.getReason() == FailureReason.FOREIGN_TOKEN) {
      step.client().guard().recordDenial(failure.message());
    }
    boolean isUnknown =
        ownerReply instanceof Reply.Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN;
    return step.syntaxError() == null || isUnknown ? ownerReply : step.syntaxError();
  }

  private static RespValue encodeBeginReply(TxnToken token, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      // The client has no other way to learn the token, which carries the age.
      String hint =
          failure.code().isRetryable() ? "; begin again with RETRY " + token.format() : "";
      return RespValue.encodeReply(Reply.Failure.of(failure.code(), failure.message() + hint));
    }
    List<RespValue> elements = RespValue.encodeValues((TxnReply.Values) reply);
    elements.add(0, new RespValue.BulkString(token.formatBytes()));
    return new RespValue.Aggregate(elements);
  }
}
