package io.probekv.server.resp;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Ends the lock waits that delay the reply to a lock holder on the same connection. They may be
 * waits for that holder, and the deadlock detector cannot see the order of replies.
 *
 * <p>Earlier reads of open transactions are aborted, since aborting the holder would only make the
 * next waiter a delayed holder. Other jobs finish without their client once they have their locks,
 * so behind those the holder is aborted. A job that is only slow causes no abort, which would add
 * work to an overload.
 */
final class LockHolderMonitor {
  private static final long MAX_DELAY_MS = 200;
  private static final Reply.Failure CAUSE =
      Reply.Failure.of(
          ErrorCode.ABORTED,
          "transactions that share this connection delayed the reply to a lock holder for "
              + MAX_DELAY_MS
              + " ms");

  private final Loop loop;
  private final JobRunner runner;
  private final Collection<ReplySlot> slots;
  private boolean checkScheduled;

  /** {@code slots} is a live view of the connection's unwritten replies, in command order. */
  LockHolderMonitor(Loop loop, JobRunner runner, Collection<ReplySlot> slots) {
    this.loop = loop;
    this.runner = runner;
    this.slots = slots;
  }

  /** Checks the slots periodically, until no lock holder's reply is delayed. */
  void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(MAX_DELAY_MS / 2, this::checkSlots);
    }
  }

  private void checkSlots() {
    checkScheduled = false;
    List<ReplySlot> lockWaiters = new ArrayList<>();
    List<ReplySlot> victims = new ArrayList<>();
    int victimWaiterCount = 0;
    boolean isBlocked = false;
    for (ReplySlot slot : slots) {
      if (slot.reply == null) {
        boolean mayWait =
            slot.lockWaitCheck == null ? isBlocked : slot.lockWaitCheck.getAsBoolean();
        isBlocked |= mayWait;
        if (mayWait && slot.isLockingRead() && slot.refusal == null) {
          lockWaiters.add(slot);
        }
      } else if (slot.isAwaitedByLockHolder()) {
        scheduleCheck();
        if (isBlocked && loop.getMonotonicMs() - slot.completedAtMs >= MAX_DELAY_MS) {
          victimWaiterCount = lockWaiters.size();
          if (lockWaiters.isEmpty()) {
            slot.reply = RespValue.encodeReply(CAUSE);
            victims.add(slot);
          }
        }
      }
    }
    victims.addAll(lockWaiters.subList(0, victimWaiterCount));
    victims.forEach(this::abortVictim);
  }

  private void abortVictim(ReplySlot slot) {
    if (slot.token != null) {
      runner.abortTransaction(slot, CAUSE);
    } else {
      slot.refusal = CAUSE;
    }
  }
}
