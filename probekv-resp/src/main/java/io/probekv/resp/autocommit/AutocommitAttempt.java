package io.probekv.resp.autocommit;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at plain commands of one connection that commit together. It ends in exactly one
 * callback, unless it is cancelled.
 */
final class AutocommitAttempt {
  final ClientIdentity client;
  final List<DataCommand> commands;
  final RetryPolicy policy;

  /** 0 for the server's default. */
  final int lockTimeoutMs;

  /** Whether its commands are independent, and run again separately after a failure. */
  boolean isBatch;

  final Consumer<List<RespValue>> onSuccess;
  final Consumer<Reply.Failure> onFailure;

  /** The keys that it locks exclusively, possibly with repeats. */
  final List<Key> exclusiveKeys = new ArrayList<>();

  private int keyCount;
  private long sizeBytes;
  private boolean cancelled;
  private boolean aborted;
  private @Nullable PlainTransaction transaction;

  AutocommitAttempt(
      ClientIdentity client,
      List<DataCommand> commands,
      RetryPolicy policy,
      int lockTimeoutMs,
      Consumer<List<RespValue>> onSuccess,
      Consumer<Reply.Failure> onFailure) {
    this.client = client;
    this.commands = commands;
    this.policy = policy;
    this.lockTimeoutMs = lockTimeoutMs;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    commands.forEach(this::recordKeys);
  }

  int getKeyCount() {
    return keyCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Records the {@code started} transaction that runs the attempt. */
  void attachTransaction(PlainTransaction started) {
    transaction = started;
    if (aborted) {
      started.cancel();
    }
  }

  boolean isQueuedForLock() {
    return transaction != null && transaction.isQueuedForLock();
  }

  long getLockWaitSpanMs() {
    return transaction == null ? 0 : transaction.getLockWaitSpanMs();
  }

  /** Makes the attempt fail with {@code ABORTED}, unless its writes can no longer be cancelled. */
  void abort() {
    aborted = true;
    if (transaction != null) {
      transaction.cancel();
    }
  }

  /** Drops the attempt's writes, unless they can no longer be cancelled. */
  void cancel() {
    cancelled = true;
    abort();
  }

  private void recordKeys(DataCommand command) {
    // A conditional SET lists its key in both.
    keyCount += Math.max(command.readKeys().size(), command.writes().size());
    for (Key key : command.readKeys()) {
      sizeBytes += key.getBytes().length;
      if (command.access() == DataCommand.Access.READ_FOR_UPDATE) {
        exclusiveKeys.add(key);
      }
    }
    for (Write write : command.writes()) {
      sizeBytes += write.getSizeBytes();
      if (write instanceof Write.Put) {
        exclusiveKeys.add(write.key());
      }
    }
  }
}
