package io.probekv.server.resp;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TxnToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when each job of one connection starts, and writes the replies in command order.
 *
 * <p>Stock clients run many transactions on one connection, so an earlier command may be waiting
 * for a lock that a later one releases. The deadlock detector cannot see that wait. Hence:
 *
 * <ul>
 *   <li>A command with a token waits only for earlier commands with that token.
 *   <li>{@code TXN.BEGIN} and {@code TXN.EXEC}, which hold no locks yet, start in order, after
 *       earlier plain commands and after {@code TXN.} commands with a conflicting key.
 *   <li>A plain command starts after all earlier commands have finished.
 *   <li>The reply to a lock holder waits a bounded time for earlier replies.
 * </ul>
 */
final class JobScheduler {
  /** The connection. */
  interface Output {
    /** No job starts, and no reply is written, while this is false. */
    boolean isWritable();

    void writeReply(RespValue reply, boolean resp3);

    /** Runs when nothing more can be started or written for now. */
    void onAdvanced();
  }

  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_RUNNING_JOBS = 256;
  private static final long LOCK_HOLDER_WAIT_MS = 200;
  private static final Reply.Failure BLOCKED_CONNECTION =
      Reply.Failure.of(
          ErrorCode.ABORTED,
          "transactions that share this connection delayed the reply to a lock holder for "
              + LOCK_HOLDER_WAIT_MS
              + " ms");

  private final Loop loop;
  private final Output output;
  private final JobRunner runner;

  /** Every slot whose reply is not yet written, in command order. */
  private final ArrayDeque<ReplySlot> slots = new ArrayDeque<>();

  /** The jobs without a token that have not started, in command order. */
  private final ArrayDeque<ReplySlot> waitingSlots = new ArrayDeque<>();

  /** The jobs with a token that have no unfinished predecessor, and have not started. */
  private final ArrayDeque<ReplySlot> readySteps = new ArrayDeque<>();

  private final Map<TxnToken, ReplySlot> lastStepByToken = new HashMap<>();
  private final PendingKeys pendingKeys = new PendingKeys();
  private int runningCount;
  private int runningPlainCount;
  private long bufferedBytes;
  private long runningBytes;
  private boolean advancing;
  private boolean checkScheduled;
  private boolean closed;

  JobScheduler(RespService service, long connectionId, Output output) {
    this.loop = service.loop;
    this.output = output;
    this.runner = new JobRunner(service, connectionId, this::completeJob);
  }

  /** Adds a job, which starts in a later {@link #advance}. */
  void enqueueJob(Job job, long sizeBytes, boolean resp3) {
    ReplySlot slot = new ReplySlot(job, sizeBytes, resp3);
    slots.add(slot);
    bufferedBytes += sizeBytes;
    if (job instanceof Job.Immediate immediate) {
      slot.reply = immediate.reply();
    } else if (job instanceof Job.Step step) {
      slot.token = step.token();
      pendingKeys.addJob(job);
      ReplySlot predecessor = lastStepByToken.put(step.token(), slot);
      if (predecessor != null) {
        predecessor.successor = slot;
      }
      if (predecessor == null || predecessor.reply != null) {
        readySteps.add(slot);
      }
    } else {
      waitingSlots.add(slot);
    }
  }

  /** Writes the replies that are due, and starts the jobs that may start. */
  void advance() {
    if (advancing || closed) {
      return;
    }
    advancing = true;
    boolean hasProgressed = true;
    while (hasProgressed && !closed && output.isWritable()) {
      hasProgressed = tryWriteReply() || tryStartStep() || tryStartWaitingJob();
    }
    advancing = false;
    output.onAdvanced();
  }

  boolean isIdle() {
    return slots.isEmpty();
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the bytes of the jobs that wait to start, and of the replies that wait. */
  long getQueuedBytes() {
    return bufferedBytes - runningBytes;
  }

  /** Drops the waiting writes, and rolls back the transactions whose latest command was here. */
  void close() {
    if (!closed) {
      closed = true;
      slots.stream().filter(slot -> slot.reply == null).forEach(slot -> slot.cancelTask.run());
      runner.closeConnection();
    }
  }

  private boolean tryWriteReply() {
    ReplySlot slot = slots.peek();
    if (slot == null || slot.reply == null) {
      return false;
    }
    slots.remove();
    bufferedBytes -= slot.sizeBytes;
    if (slot.job instanceof Job.Step) {
      lastStepByToken.remove(slot.token, slot);
    }
    output.writeReply(slot.reply, slot.resp3);
    return true;
  }

  private boolean tryStartStep() {
    ReplySlot slot = readySteps.poll();
    if (slot != null) {
      runner.startJob(markStarted(slot));
    }
    return slot != null;
  }

  private boolean tryStartWaitingJob() {
    ReplySlot slot = waitingSlots.peek();
    if (slot == null || !(slot.equals(slots.peek()) || mayOvertake(slot.job))) {
      return false;
    }
    if (slot.job instanceof Job.Plain plain) {
      runner.startBatch(takeBatch(plain));
    } else {
      pendingKeys.addJob(slot.job);
      runner.startJob(markStarted(waitingSlots.remove()));
    }
    return true;
  }

  private boolean mayOvertake(Job job) {
    return !isPlain(job)
        && runningPlainCount == 0
        && runningCount < MAX_RUNNING_JOBS
        && !pendingKeys.hasConflict(job);
  }

  /** Takes the first job, and as many of the next as can share its transaction. */
  private List<ReplySlot> takeBatch(Job.Plain first) {
    List<ReplySlot> batch = new ArrayList<>();
    long sizeBytes = 0;
    for (ReplySlot slot : slots) {
      sizeBytes += slot.sizeBytes;
      if (!(slot.job instanceof Job.Plain plain)
          || plain.command().access() != first.command().access()
          || (sizeBytes > MAX_BATCH_BYTES && !batch.isEmpty())) {
        break;
      }
      batch.add(markStarted(waitingSlots.remove()));
    }
    return batch;
  }

  private ReplySlot markStarted(ReplySlot slot) {
    changeRunningCounts(slot, 1);
    return slot;
  }

  private void changeRunningCounts(ReplySlot slot, int delta) {
    runningCount += delta;
    runningPlainCount += isPlain(slot.job) ? delta : 0;
    runningBytes += delta * slot.sizeBytes;
  }

  private void completeJob(ReplySlot slot, RespValue reply) {
    changeRunningCounts(slot, -1);
    pendingKeys.removeJob(slot.job);
    slot.reply = reply;
    slot.completedAtMs = loop.getMonotonicMs();
    long replyBytes = reply.getPayloadBytes();
    slot.sizeBytes += replyBytes;
    bufferedBytes += replyBytes;
    if (slot.successor != null) {
      readySteps.add(slot.successor);
    }
    if (!slot.equals(slots.peek()) && slot.isAwaitedByLockHolder()) {
      scheduleCheck();
    }
    advance();
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(LOCK_HOLDER_WAIT_MS / 2, this::checkLockHolders);
    }
  }

  /**
   * Ends the waits that delay a lock holder's reply. Earlier lock waits of open transactions are
   * aborted, since aborting the holder would only make the next waiter a delayed holder. Other jobs
   * finish without their client once they have their locks, so behind those the holder is aborted.
   */
  private void checkLockHolders() {
    checkScheduled = false;
    List<ReplySlot> lockWaiters = new ArrayList<>();
    int abortedCount = 0;
    boolean isBlocked = false;
    // No reply may be written while this method still decides whether to replace it.
    advancing = true;
    for (ReplySlot slot : closed ? List.<ReplySlot>of() : List.copyOf(slots)) {
      if (slot.reply == null) {
        isBlocked = true;
        if (slot.isLockingRead()) {
          lockWaiters.add(slot);
        }
      } else if (isBlocked && slot.isAwaitedByLockHolder()) {
        scheduleCheck();
        if (loop.getMonotonicMs() - slot.completedAtMs < LOCK_HOLDER_WAIT_MS) {
          continue;
        }
        if (lockWaiters.isEmpty()) {
          slot.reply = RespValue.encodeReply(BLOCKED_CONNECTION);
          runner.abortTransaction(slot, BLOCKED_CONNECTION);
        }
        for (; abortedCount < lockWaiters.size(); abortedCount++) {
          abortLockWaiter(lockWaiters.get(abortedCount));
        }
      }
    }
    advancing = false;
    advance();
  }

  private void abortLockWaiter(ReplySlot slot) {
    if (slot.token != null) {
      runner.abortTransaction(slot, BLOCKED_CONNECTION);
    } else {
      waitingSlots.remove(slot);
      slot.reply = RespValue.encodeReply(BLOCKED_CONNECTION);
    }
  }

  private static boolean isPlain(Job job) {
    return job instanceof Job.Plain || job instanceof Job.Block;
  }
}
