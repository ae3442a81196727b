package io.probekv.core.shard.locking;

import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The calls that wait for admission, for a load or for locks, in the order of their deadlines. */
final class CallWaits {
  private final Loop loop;
  private final WithdrawnWaits withdrawnWaits = new WithdrawnWaits();
  private final TreeSet<CallWait> waitsByDeadline =
      new TreeSet<>(
          Comparator.comparingLong((CallWait wait) -> wait.deadlineMs)
              .thenComparingLong(wait -> wait.transaction.lockToken)
              .thenComparingInt(wait -> wait.call.waitId()));

  CallWaits(Loop loop) {
    this.loop = loop;
  }

  CallWait addWait(ShardTransaction transaction, ShardMessage.LockingCall call) {
    CallWait wait =
        new CallWait(transaction, call, loop.getMonotonicMs() + call.options().timeoutMs());
    wait.withdrawnWait = withdrawnWaits.removeEntry(call.txnId());
    transaction.addWait(wait);
    waitsByDeadline.add(wait);
    return wait;
  }

  void removeWait(CallWait wait) {
    wait.transaction.removeWait(wait);
    waitsByDeadline.remove(wait);
  }

  void removeWaits(ShardTransaction transaction) {
    if (transaction.hasWaits()) {
      transaction.getWaits().forEach(waitsByDeadline::remove);
      transaction.clearWaits();
    }
  }

  /**
   * Suspends the timeout of {@code wait} for a load of up to {@code maxLoadMs}, and returns the
   * action that resumes it.
   */
  Runnable suspendForLoad(CallWait wait, long maxLoadMs) {
    long remainingMs = wait.deadlineMs - loop.getMonotonicMs();
    boolean isWithdrawable = wait.isWithdrawable;
    wait.isLoading = true;
    setDeadline(wait, loop.getMonotonicMs() + maxLoadMs, false);
    return () -> {
      wait.isLoading = false;
      setDeadline(wait, loop.getMonotonicMs() + remainingMs, isWithdrawable);
    };
  }

  /** Lets {@code wait} withdraw its attempt after {@code timeoutMs}, instead of timing out. */
  void scheduleWithdrawal(CallWait wait, long timeoutMs) {
    setDeadline(wait, loop.getMonotonicMs() + timeoutMs, true);
  }

  /**
   * Returns the key that blocks {@code wait}, whose withdrawal is due. If no transaction blocks it,
   * it gets its lock timeout instead, and the result is null.
   */
  @Nullable Key tryWithdrawWait(CallWait wait) {
    List<Waiter> waiters = wait.transaction.listWaiters();
    if (waiters.isEmpty()) {
      // An earlier withdrawal of this tick has granted its locks, or it waits for no transaction.
      setDeadline(wait, wait.deadlineMs + wait.call.options().timeoutMs(), false);
      return null;
    }
    withdrawnWaits.addEntry(waiters.get(0));
    return waiters.get(0).getLock().getKey();
  }

  /** Returns the wait with the earliest deadline if that is at most {@code nowMs}, or null. */
  @Nullable CallWait findExpiredWait(long nowMs) {
    return waitsByDeadline.isEmpty() || waitsByDeadline.first().deadlineMs > nowMs
        ? null
        : waitsByDeadline.first();
  }

  void removeExpiredWithdrawals(long nowMs) {
    withdrawnWaits.removeExpiredEntries(nowMs);
  }

  private void setDeadline(CallWait wait, long deadlineMs, boolean isWithdrawable) {
    waitsByDeadline.remove(wait);
    wait.isWithdrawable = isWithdrawable;
    wait.deadlineMs = deadlineMs;
    waitsByDeadline.add(wait);
  }
}
