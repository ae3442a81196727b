package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a split once nothing is locked in the slots that move. Until then it defers the calls
 * that would take a transaction's first lock there, and it times out if the locks there are not
 * released.
 */
final class Splitter {
  /** Bounds the delay of deferred calls, whose wait the deadlock detector cannot see. */
  private static final long DRAIN_TIMEOUT_MS = 400;

  /** The attempt is given up at the first tick with this many deferred calls. */
  private static final int MAX_DEFERRED_CALLS = 50_000;

  private final Leadership leadership;
  private final LockService locks;
  private final Consumer<ShardMessage.LockingCall> callHandler;
  private final List<ShardMessage.LockingCall> deferredCalls = new ArrayList<>();
  private final Interval attemptInterval = new Interval(5 * DRAIN_TIMEOUT_MS);
  private ShardCommand.@Nullable Split pendingSplit;
  private long deadlineMs;

  Splitter(
      Leadership leadership, LockService locks, Consumer<ShardMessage.LockingCall> callHandler) {
    this.leadership = leadership;
    this.locks = locks;
    this.callHandler = callHandler;
  }

  void requestSplit(ShardCommand.Split split) {
    long nowMs = leadership.loop.getMonotonicMs();
    if (pendingSplit == null
        && split.splitSlot() > leadership.state.getFirstSlot()
        && split.splitSlot() < leadership.endSlot
        && attemptInterval.tryStart(nowMs)) {
      pendingSplit = split;
      deadlineMs = nowMs + DRAIN_TIMEOUT_MS;
      tick();
    }
  }

  /** Returns whether {@code call} was deferred. */
  boolean deferCall(ShardMessage.LockingCall call) {
    if (pendingSplit == null || Leadership.getMaxSlot(call) < pendingSplit.splitSlot()) {
      return false;
    }
    ShardTransaction transaction = locks.findTransaction(call.txnId());
    return (transaction == null || transaction.maxSlot < pendingSplit.splitSlot())
        && deferredCalls.add(call);
  }

  void tick() {
    ShardCommand.Split split = pendingSplit;
    if (split == null) {
      return;
    }
    if (locks.getTransactions().stream()
        .allMatch(transaction -> transaction.maxSlot < split.splitSlot())) {
      leadership.endSlot = split.splitSlot();
      leadership.log.appendCommand(split, CommandLog.NO_CALLBACK);
    } else if (leadership.loop.getMonotonicMs() < deadlineMs
        && deferredCalls.size() < MAX_DEFERRED_CALLS) {
      return;
    }
    pendingSplit = null;
    deferredCalls.forEach(callHandler);
    deferredCalls.clear();
  }
}
