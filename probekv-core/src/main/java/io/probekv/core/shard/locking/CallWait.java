package io.probekv.core.shard.locking;

import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/** A call that waits for admission, a load or locks. One that is granted at once has none. */
final class CallWait {
  final ShardTransaction transaction;
  final ShardMessage.LockingCall call;
  long deadlineMs;
  int queuedKeyCount;
  boolean hasReloaded;

  /** Whether it waits for the store. {@code deadlineMs} is then that of the load. */
  boolean isLoading;

  /** Whether it has waited for a permit while no other transaction held one of its locks. */
  boolean hasAwaitedOnlyPermit;

  /** Whether its deadline withdraws the attempt, instead of failing the transaction. */
  boolean isWithdrawable;

  /** The wait of the previous attempt, which this call may continue. */
  WithdrawnWaits.@Nullable Entry withdrawnWait;

  CallWait(ShardTransaction transaction, ShardMessage.LockingCall call, long deadlineMs) {
    this.transaction = transaction;
    this.call = call;
    this.deadlineMs = deadlineMs;
  }

  boolean isPending() {
    return transaction.findWait(call.waitId()) == this;
  }
}
