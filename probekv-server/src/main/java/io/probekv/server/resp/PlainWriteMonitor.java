package io.probekv.server.resp;

import static io.probekv.server.resp.StallMonitor.MAX_DELAY_MS;
import static io.probekv.server.resp.StallMonitor.MAX_SUSPECT_DELAY_MS;
import static io.probekv.server.resp.StallMonitor.WAITER_CAUSE;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long a plain write that waits for a lock stalls its connection. Stock clients do not
 * retry a plain write, so it is given up later than a {@code TXN.} command:
 *
 * <ul>
 *   <li>A lock holder whose reply it delays is aborted instead, but only once for each key.
 *   <li>Its own pipeline does not count as delayed, only commands that arrive while it waits.
 *   <li>Once the queue is full, the holder's commit may be unread. So the queued writes that need
 *       the lock fail together.
 * </ul>
 *
 * <p>Plain commands run one after another, so later writes to the key must then fail sooner. See
 * journal/resp-stalls.md.
 */
final class PlainWriteMonitor {
  /** A pipeline's commands arrive within this time after the first has started. */
  private static final long MAX_PIPELINE_MS = 25;

  private static final Reply.Failure HOLDER_CAUSE =
      Reply.Failure.of(
          ErrorCode.ABORTED,
          "a plain write on this connection delayed a lock holder for " + MAX_DELAY_MS + " ms");

  private final Loop loop;
  private final JobRunner runner;
  private final Queue<ReplySlot> slots;

  /** The only key of a write that was just given up. */
  private final SuspectKeys lockedKeys = new SuspectKeys(200);

  private final SuspectKeys suspectKeys = new SuspectKeys(1_000);

  /** The keys of writes for which a lock holder was aborted. Its retry must not be. */
  private final SuspectKeys contestedKeys = new SuspectKeys(60_000);

  /** Saves a search of the queue for each refusal. */
  private @Nullable ReplySlot delayedSlot;

  PlainWriteMonitor(Loop loop, JobRunner runner, Queue<ReplySlot> slots) {
    this.loop = loop;
    this.runner = runner;
    this.slots = slots;
  }

  /** Checks {@code write}, which is the first of the slots and has run for {@code runningMs}. */
  void checkWrite(ReplySlot write, long runningMs, boolean isQueueFull) {
    if (runningMs < MAX_SUSPECT_DELAY_MS || write.refusal != null) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    Set<Key> keys = write.listPlainWriteKeys();
    contestedKeys.removeExpired(nowMs);
    boolean isSuspect = isSuspect(write);
    boolean yieldsToHolders = isSuspect || contestedKeys.containsAny(keys);
    long maxDelayMs = yieldsToHolders ? MAX_SUSPECT_DELAY_MS : MAX_DELAY_MS;
    List<ReplySlot> holders =
        slots.stream()
            .filter(slot -> slot.isAwaitedByLockHolder() && nowMs - slot.changedAtMs >= maxDelayMs)
            .toList();
    if (!holders.isEmpty() && yieldsToHolders) {
      abortWrite(write, keys, isQueueFull);
    } else if (!holders.isEmpty() && runningMs >= MAX_DELAY_MS) {
      contestedKeys.addKeys(keys, nowMs);
      for (ReplySlot slot : holders) {
        slot.reply = RespValue.encodeReply(HOLDER_CAUSE);
        runner.abortJob(slot, HOLDER_CAUSE);
      }
    } else if (isBlocked(write, runningMs)
        && findDelayedSlot(write, isSuspect ? Long.MIN_VALUE : write.changedAtMs + MAX_PIPELINE_MS)
            != null) {
      abortWrite(write, keys, isQueueFull);
    } else if (isQueueFull
        && runningMs >= maxDelayMs
        && (yieldsToHolders || !runner.tryAbortLockHolders(HOLDER_CAUSE))
        && isBlocked(write, runningMs)) {
      abortWrite(write, keys, true);
    }
  }

  /** Returns whether {@code slot} is a plain write that presumably waits for a lock. */
  boolean isBlocked(ReplySlot slot, long runningMs) {
    return runningMs >= MAX_SUSPECT_DELAY_MS
        && slot.isPlainWrite()
        && (isSuspect(slot) || (runningMs >= MAX_DELAY_MS && slot.lockWaitCheck.getAsBoolean()));
  }

  /** Returns whether {@code slot} is a plain write that must not share a transaction. */
  boolean isSuspect(ReplySlot slot) {
    if (suspectKeys.isEmpty()) {
      return false;
    }
    suspectKeys.removeExpired(loop.getMonotonicMs());
    return suspectKeys.containsAny(slot.listPlainWriteKeys());
  }

  /**
   * Returns the reply that {@code write}, the first of the slots, gets instead of starting, or
   * null.
   */
  Reply.@Nullable Failure findRefusal(ReplySlot write) {
    if (write.refusal != null) {
      return write.refusal;
    }
    lockedKeys.removeExpired(loop.getMonotonicMs());
    if (lockedKeys.isEmpty() || !lockedKeys.containsAny(write.listPlainWriteKeys())) {
      return null;
    }
    if (delayedSlot == null || delayedSlot.equals(write)) {
      delayedSlot = findDelayedSlot(write, Long.MIN_VALUE);
    }
    return delayedSlot == null ? null : WAITER_CAUSE;
  }

  /** Takes each slot whose reply is written. */
  void recordReply(ReplySlot slot) {
    if (slot.equals(delayedSlot)) {
      delayedSlot = null;
    }
    if (!suspectKeys.isEmpty() && !(slot.reply instanceof RespValue.SimpleError)) {
      Set<Key> keys = slot.listPlainWriteKeys();
      keys.forEach(suspectKeys::removeKey);
      keys.forEach(lockedKeys::removeKey);
    }
  }

  void abortWrite(ReplySlot write, Set<Key> keys, boolean isQueueFull) {
    if (write.executor != null && write.executor.tryAbort(WAITER_CAUSE)) {
      write.refusal = WAITER_CAUSE;
      suspectKeys.addKeys(keys, loop.getMonotonicMs());
      if (keys.size() == 1) {
        lockedKeys.addKeys(keys, loop.getMonotonicMs());
      }
      if (isQueueFull) {
        refuseQueuedWrites(keys);
      }
    }
  }

  private void refuseQueuedWrites(Set<Key> keys) {
    for (ReplySlot slot : slots) {
      if (!Collections.disjoint(keys, slot.listPlainWriteKeys())) {
        slot.refusal = WAITER_CAUSE;
      }
    }
  }

  /**
   * Returns a command that arrived from {@code firstArrivalMs} on and does not need the locks of
   * {@code write}.
   */
  private @Nullable ReplySlot findDelayedSlot(ReplySlot write, long firstArrivalMs) {
    Set<Key> keys = write.listPlainWriteKeys();
    for (ReplySlot slot : slots) {
      if (slot.arrivedAtMs >= firstArrivalMs
          && !slot.listPlainWriteKeys().containsAll(keys)
          && (slot.reply != null || !KeyQueues.listKeyUses(slot.job).keySet().containsAll(keys))) {
        return slot;
      }
    }
    return null;
  }
}
