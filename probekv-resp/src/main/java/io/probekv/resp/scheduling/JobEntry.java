package io.probekv.resp.scheduling;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.autocommit.AutocommitExecutor;
import io.probekv.resp.autocommit.RetryLoop;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import io.probekv.resp.command.Job;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One job, from the arrival of its command until its reply is written. */
final class JobEntry {
  final Job job;
  final boolean resp3;
  final long arrivedAtMicros;
  final long arrivedAtMs;

  /** The heap that the command retains. */
  final long sizeBytes;

  /** Its position among all commands of its connection. */
  long sequence;

  /** How long the command may have been in its socket, if {@link JobRunner#needsDating}. */
  OptionalLong unreadMs = OptionalLong.empty();

  /** How long it waited in the read-ahead buffer. */
  long unparsedMs;

  @Nullable RespValue reply;
  long replyBytes;
  boolean isRunning;

  /** The time of its arrival, its start or its end, whichever is latest. */
  long changedAtMs;

  /** The keys on which an earlier command comes first; see {@link KeyQueues}. */
  int blockedKeyCount;

  /** Starts the list of its nodes in those queues. */
  KeyQueues.@Nullable Use firstKeyUse;

  /** Whether only those keys keep it from starting. */
  boolean awaitsKeys;

  /** The reply that the job gets instead of starting, or the cause of its requested abort. */
  Reply.@Nullable Failure refusal;

  /** Drops the job's waiting writes. The token's owner does that for commands with a token. */
  Runnable cancelTask = () -> {};

  /** Tells whether the running job may be waiting for a lock. */
  BooleanSupplier lockWaitCheck = () -> false;

  /** The attempts of a {@code TXN.EXEC} that has started. */
  @Nullable RetryLoop retries;

  /** Known from the start of {@code TXN.BEGIN}. */
  @Nullable TxnToken token;

  /** The connection's next command with the same token. */
  @Nullable JobEntry successor;

  /** The executor of a plain command or block that has started. */
  @Nullable AutocommitExecutor executor;

  /** The executor of a failed batch, which runs this command alone. */
  @Nullable AutocommitExecutor failedBatch;

  /** Whether the {@link ReplyBudget} admitted it. The first entry of a batch is charged for all. */
  boolean isBulkRead;

  long reservedBytes;

  JobEntry(Job job, long sizeBytes, boolean resp3, long arrivedAtMicros) {
    this.arrivedAtMicros = arrivedAtMicros;
    this.arrivedAtMs = arrivedAtMicros / 1000;
    this.changedAtMs = arrivedAtMs;
    this.job = job;
    this.sizeBytes = sizeBytes;
    this.resp3 = resp3;
  }

  /** Returns the most values that the reply can have. */
  int getReadKeyCount() {
    if (job instanceof Job.Plain plain) {
      return plain.command().getReturnedKeyCount();
    }
    if (job instanceof Job.Block block) {
      return block.commands().stream().mapToInt(DataCommand::getReturnedKeyCount).sum();
    }
    if (job instanceof Job.Scan scan) {
      return scan.scan().getCount();
    }
    if (job instanceof Job.Begin begin) {
      return begin.options().firstRead().keys().size();
    }
    TokenMessage.Step step = job instanceof Job.Step stepJob ? stepJob.step() : null;
    if (step instanceof TokenMessage.Read read) {
      return read.keys().size();
    }
    return step instanceof TokenMessage.Scan scan ? scan.limit() : 0;
  }

  void attachExecutor(AutocommitExecutor started) {
    executor = started;
    lockWaitCheck = started::isQueuedForLock;
  }

  boolean isCommit() {
    return job instanceof Job.Step step && step.step() instanceof TokenMessage.Commit;
  }

  boolean isTokenScan() {
    return job instanceof Job.Step step && step.step() instanceof TokenMessage.Scan;
  }

  /** Returns whether the job is a well-formed {@code TXN.ROLLBACK}. */
  boolean isRollback() {
    return job instanceof Job.Step step
        && step.step() instanceof TokenMessage.Rollback
        && step.syntaxError() == null;
  }

  boolean hasCommitted() {
    // A TXN.EXEC replies with its stored result, if it has one.
    return reply != null
        && !(reply instanceof RespValue.SimpleError)
        && (job instanceof Job.Execute || isCommit());
  }

  boolean isPlainWrite() {
    return job instanceof Job.Block
        || (job instanceof Job.Plain plain && plain.command().access() != DataCommand.Access.READ);
  }

  boolean isSnapshotRead() {
    return job instanceof Job.Block block
        ? block.commands().stream().allMatch(command -> command.access() == DataCommand.Access.READ)
        : getReadKeyCount() > 0 && !isLockingRead();
  }

  /** Returns the keys of a plain write, and none for any other job. */
  Set<Key> listPlainWriteKeys() {
    if (!isPlainWrite()) {
      return Set.of();
    }
    List<DataCommand> commands =
        job instanceof Job.Block block ? block.commands() : List.of(((Job.Plain) job).command());
    return commands.stream().flatMap(DataCommand::streamKeys).collect(Collectors.toSet());
  }

  /** Returns whether the job is a {@code TXN.} command that can wait for a lock. */
  boolean mayTakeLocks() {
    return job instanceof Job.Execute || isCommit() || isLockingRead();
  }

  /** Returns whether the job would begin a locking transaction, and has not started. */
  boolean isRefusable() {
    return reply == null && !isRunning && !(job instanceof Job.Step) && mayTakeLocks();
  }

  boolean isPastDeadline(long nowMs) {
    return job instanceof Job.Execute execute
        && execute.timeoutMs() > 0
        && getQueuedMs(nowMs) >= execute.timeoutMs();
  }

  /** Returns the time since the command was read from its socket. */
  long getQueuedMs(long nowMs) {
    return nowMs - arrivedAtMs + unparsedMs;
  }

  /** Returns whether the job takes locks that its transaction keeps after the reply. */
  boolean isLockingRead() {
    if (job instanceof Job.Begin begin) {
      return begin.options().takesLocks();
    }
    return job instanceof Job.Step step
        && step.step() instanceof TokenMessage.Read
        && !step.token().isReadOnly();
  }

  /** Returns whether a transaction holds locks while its client waits for this reply. */
  boolean isAwaitedByLockHolder() {
    return reply instanceof RespValue.Aggregate
        && successor == null
        && refusal == null
        && isLockingRead();
  }
}
