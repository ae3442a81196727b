package io.probekv.server.resp;

import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import org.jspecify.annotations.Nullable;

/** One job, from the arrival of its command until its reply is written. */
final class ReplySlot {
  final Job job;
  final boolean resp3;

  /** The heap that the command retains, and later also its reply. */
  long sizeBytes;

  @Nullable RespValue reply;
  long completedAtMs;

  /** Drops the job's waiting writes. The token's owner does that for commands with a token. */
  Runnable cancelTask = () -> {};

  /** Known from the start of {@code TXN.BEGIN}. */
  @Nullable TxnToken token;

  /** The connection's next command with the same token. */
  @Nullable ReplySlot successor;

  ReplySlot(Job job, long sizeBytes, boolean resp3) {
    this.job = job;
    this.sizeBytes = sizeBytes;
    this.resp3 = resp3;
  }

  /** Returns whether the job takes locks that its transaction keeps after the reply. */
  boolean isLockingRead() {
    if (job instanceof Job.Begin begin) {
      BeginOptions options = begin.options();
      return options.idempotencyKey() != null
          || !(options.attemptOptions().readOnly() || options.firstRead().keys().isEmpty());
    }
    return job instanceof Job.Step step
        && step.step() instanceof TokenMessage.Read
        && !step.token().isReadOnly();
  }

  /** Returns whether a transaction holds locks while its client waits for this reply. */
  boolean isAwaitedByLockHolder() {
    return reply instanceof RespValue.Aggregate && successor == null && isLockingRead();
  }
}
