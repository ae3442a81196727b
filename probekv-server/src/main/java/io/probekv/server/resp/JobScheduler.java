package io.probekv.server.resp;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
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
 *   <li>{@code TXN.BEGIN} and {@code TXN.EXEC}, which hold no locks yet, wait for earlier plain
 *       commands, and for earlier {@code TXN.} commands with a conflicting key.
 *   <li>A plain command starts after all earlier commands have finished.
 *   <li>A {@link StallMonitor} bounds the time for which a lock wait delays other commands.
 * </ul>
 */
final class JobScheduler {
  /** The connection. */
  interface Output {
    /** No job starts, and no reply is written, while this is false. */
    boolean isWritable();

    /** Returns the bytes of written replies that the socket has not accepted. */
    long getUnsentBytes();

    /** Returns whether input waits for room in the queue. */
    boolean hasUnreadInput();

    void writeReply(RespValue reply, boolean resp3);

    /** Runs when nothing more can be started or written for now. */
    void onAdvanced();
  }

  private static final int MAX_BATCH_BYTES = 128 << 10;

  /**
   * A backlog beyond both limits would fill the queue and stop the socket's reads, with the commits
   * of lock holders behind it. So new lock holders are refused.
   */
  private static final long MAX_BACKLOG_MS = 250;

  private static final int MAX_BACKLOG_COUNT = 256;

  private static final int BACKLOG_RETRY_DELAY_MS = 20;

  private static final Reply.Failure BACKLOGGED =
      Reply.Failure.ofOverload(
          Reply.Failure.TOO_BUSY + ": this connection's replies are " + MAX_BACKLOG_MS + " ms late",
          0,
          BACKLOG_RETRY_DELAY_MS);

  /** The heap of a refusal, which does not retain its command. */
  private static final int REFUSAL_BYTES = 384;

  /**
   * A rollback cancels the commit ahead of it once that is this old. A pipeline of both therefore
   * commits, unless it has to wait.
   */
  private static final long ROLLBACK_DELAY_MS = 50;

  /** Beyond this many bytes of replies that wait for earlier ones, only the first job may read. */
  private static final long MAX_HELD_REPLY_BYTES = 8 << 20;

  private final Loop loop;
  private final Output output;
  private final JobRunner runner;
  private final ReadWindow readWindow;
  private final CommandQuota quota;
  private final CommandMetrics metrics;
  private final StallMonitor stallMonitor;
  private final PlainWriteMonitor plainWrites;

  /** Every slot whose reply is not yet written, in command order. */
  private final ArrayDeque<ReplySlot> slots = new ArrayDeque<>();

  /** The jobs without a token that have neither started nor become active, in command order. */
  private final ArrayDeque<ReplySlot> waitingSlots = new ArrayDeque<>();

  /** The {@code TXN.} commands that wait for no other, and have not started. */
  private final ArrayDeque<ReplySlot> readyJobs = new ArrayDeque<>();

  /** Ready reads, apart from {@link #readyJobs} so that a refused one delays no commit. */
  private final ArrayDeque<ReplySlot> readyReads = new ArrayDeque<>();

  private final Map<TxnToken, ReplySlot> lastStepByToken = new HashMap<>();
  private final KeyQueues keyQueues = new KeyQueues(this::handleUnblocked);
  private final List<Runnable> cancelTasks = new ArrayList<>();
  private int runningPlainCount;
  private long heldReplyBytes;
  private boolean advancing;
  private boolean closed;

  JobScheduler(RespService service, long connectionId, Output output) {
    this.loop = service.loop;
    this.output = output;
    this.metrics = service.metrics;
    this.runner = new JobRunner(service, connectionId, this::completeJob, this::splitBatch);
    this.readWindow = new ReadWindow(service.replyBudget, this::advance);
    this.quota = new CommandQuota(service.commandPool);
    this.plainWrites = new PlainWriteMonitor(loop, runner, slots);
    this.stallMonitor =
        new StallMonitor(
            loop, runner, slots, quota, plainWrites, output::hasUnreadInput, this::advance);
  }

  /** Adds a job, which starts in a later {@link #advance}. */
  void enqueueJob(Job job, long sizeBytes, boolean resp3) {
    if (job instanceof Job.Begin begin) {
      // In the queues, a command that will be refused would delay the replies of open transactions,
      // and its outcome would displace a commit's. See journal/resp-overload.md.
      boolean isLate = !slots.isEmpty() && isBacklog(slots.element(), slots.size());
      Reply.Failure refusal =
          isLate && begin.options().takesLocks() ? BACKLOGGED : runner.tryRefuseStart(begin);
      if (refusal != null) {
        enqueueJob(JobRunner.createRefusal(begin, refusal), REFUSAL_BYTES, resp3);
        return;
      }
    }
    ReplySlot slot = new ReplySlot(job, sizeBytes, resp3, loop.getMonotonicMicros());
    slots.add(slot);
    quota.addBufferedBytes(sizeBytes);
    keyQueues.addSlot(slot);
    stallMonitor.recordArrival(slot);
    if (job instanceof Job.Immediate immediate) {
      slot.reply = immediate.reply();
    } else if (job instanceof Job.Step step) {
      slot.token = step.token();
      ReplySlot predecessor = lastStepByToken.put(step.token(), slot);
      if (predecessor != null) {
        predecessor.successor = slot;
      }
      if (predecessor == null || predecessor.reply != null) {
        markReady(slot);
      } else if (predecessor.isCommit() && slot.isRollback()) {
        scheduleCancellation(predecessor, step);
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
      hasProgressed = tryWriteReply() || tryStartReadyJob() || tryStartWaitingJob();
    }
    advancing = false;
    stallMonitor.scheduleCheck();
    output.onAdvanced();
  }

  boolean isIdle() {
    return slots.isEmpty();
  }

  /** Returns whether the connection should parse another command. */
  boolean acceptsCommands() {
    return !closed && quota.hasRoom();
  }

  long getBufferedBytes() {
    return quota.getBufferedBytes() + heldReplyBytes;
  }

  /** Returns the bytes of the commands that wait to start, or whose replies wait. */
  long getQueuedBytes() {
    return quota.getQueuedBytes();
  }

  /**
   * Stops the scheduler, and makes its commands and replies unreachable although timers and running
   * jobs still refer to it. It calls no other component, so any task may call it.
   */
  void dropCommands() {
    closed = true;
    for (ReplySlot slot : slots) {
      slot.successor = null;
      if (slot.reply == null && (slot.isRunning || slot.failedBatch != null)) {
        cancelTasks.add(slot.cancelTask);
      }
    }
    List.of(slots, waitingSlots, readyJobs, readyReads).forEach(ArrayDeque::clear);
    lastStepByToken.clear();
    keyQueues.clear();
    quota.releaseAll();
    heldReplyBytes = 0;
  }

  /** Drops the waiting writes, and rolls back the transactions whose latest command was here. */
  void close() {
    dropCommands();
    cancelTasks.forEach(Runnable::run);
    cancelTasks.clear();
    runner.closeConnection();
  }

  private boolean isBacklog(ReplySlot first, int commandCount) {
    return commandCount >= MAX_BACKLOG_COUNT
        && loop.getMonotonicMs() - first.arrivedAtMs >= MAX_BACKLOG_MS;
  }

  private void scheduleCancellation(ReplySlot commit, Job.Step rollback) {
    loop.schedule(
        Math.max(0, commit.arrivedAtMs + ROLLBACK_DELAY_MS - loop.getMonotonicMs()),
        () -> {
          if (!closed && commit.reply == null) {
            runner.abortJob(commit, ((TokenMessage.Rollback) rollback.step()).cause());
          }
        });
  }

  private boolean tryWriteReply() {
    ReplySlot slot = slots.peek();
    if (slot == null || slot.reply == null) {
      return false;
    }
    slots.remove();
    quota.addBufferedBytes(-slot.sizeBytes);
    heldReplyBytes -= slot.replyBytes;
    if (slot.job instanceof Job.Step) {
      lastStepByToken.remove(slot.token, slot);
    }
    plainWrites.recordReply(slot);
    metrics.recordReply(slot);
    output.writeReply(slot.reply, slot.resp3);
    return true;
  }

  private void markReady(ReplySlot slot) {
    (slot.getReadKeyCount() > 0 ? readyReads : readyJobs).add(slot);
  }

  private boolean tryStartReadyJob() {
    ReplySlot slot = readyJobs.poll();
    if (slot == null) {
      slot = heldReplyBytes > MAX_HELD_REPLY_BYTES ? slots.peek() : readyReads.peek();
      if (slot == null || !readyReads.contains(slot) || !tryAdmit(List.of(slot), false)) {
        return false;
      }
      readyReads.remove(slot);
    }
    runner.startJob(markStarted(slot));
    return true;
  }

  private boolean tryStartWaitingJob() {
    ReplySlot slot = waitingSlots.peek();
    if (slot == null) {
      return false;
    }
    if (!isPlain(slot.job)) {
      return tryActivate(slot);
    }
    if (!slot.equals(slots.peek())) {
      return false;
    }
    slot.refusal = plainWrites.findRefusal(slot);
    if (slot.job instanceof Job.Plain plain && slot.failedBatch == null && slot.refusal == null) {
      return tryStartBatch(plain);
    }
    if (!tryAdmit(List.of(slot), false)) {
      return false;
    }
    runner.startJob(markStarted(waitingSlots.remove()));
    return true;
  }

  private boolean tryAdmit(List<ReplySlot> starting, boolean isPipelined) {
    return readWindow.tryAdmit(starting, isPipelined, output.getUnsentBytes());
  }

  /** Lets a {@code TXN.BEGIN} or {@code TXN.EXEC} start once its keys are free. */
  private boolean tryActivate(ReplySlot slot) {
    if (runningPlainCount > 0 || !quota.mayActivateJob()) {
      return false;
    }
    waitingSlots.remove();
    quota.addActiveJobs(1);
    if (slot.isLockingRead() && isBacklog(slot, waitingSlots.size())) {
      slot.refusal = BACKLOGGED;
    }
    slot.awaitsKeys = slot.refusal == null && slot.blockedKeyCount > 0;
    if (!slot.awaitsKeys) {
      markReady(slot);
    }
    return true;
  }

  private void handleUnblocked(ReplySlot slot) {
    if (slot.awaitsKeys) {
      markReady(slot);
    }
  }

  /** Starts the first job, with as many of the next as can share its transaction. */
  private boolean tryStartBatch(Job.Plain first) {
    List<ReplySlot> batch = new ArrayList<>();
    long sizeBytes = 0;
    long keyCount = 0;
    boolean isFull = false;
    boolean isFirstSuspect = plainWrites.isSuspect(slots.element());
    for (ReplySlot slot : slots) {
      if (!(slot.job instanceof Job.Plain plain)
          || slot.refusal != null
          || plain.command().access() != first.command().access()
          || (!batch.isEmpty() && (isFirstSuspect || plainWrites.isSuspect(slot)))) {
        break;
      }
      sizeBytes += slot.sizeBytes;
      keyCount += slot.getReadKeyCount();
      isFull =
          !batch.isEmpty()
              && (sizeBytes > MAX_BATCH_BYTES || keyCount > readWindow.getMaxBatchKeys());
      if (isFull) {
        break;
      }
      batch.add(slot);
    }
    if (!tryAdmit(batch, isFull)) {
      return false;
    }
    batch.forEach(slot -> markStarted(waitingSlots.remove()));
    runner.startBatch(batch);
    return true;
  }

  /** Makes the commands of a failed batch wait again, to run one at a time. */
  private void splitBatch(List<ReplySlot> batch) {
    for (int i = batch.size() - 1; i >= 0; i--) {
      changeRunningCounts(batch.get(i), -1);
      readWindow.recordEnd(batch.get(i), null);
      if (!closed) {
        waitingSlots.addFirst(batch.get(i));
      }
    }
    advance();
  }

  private ReplySlot markStarted(ReplySlot slot) {
    changeRunningCounts(slot, 1);
    return slot;
  }

  private void changeRunningCounts(ReplySlot slot, int delta) {
    runningPlainCount += isPlain(slot.job) ? delta : 0;
    quota.addRunningBytes(delta * slot.sizeBytes);
    slot.isRunning = delta > 0;
    slot.changedAtMs = loop.getMonotonicMs();
  }

  private void completeJob(ReplySlot slot, RespValue reply) {
    changeRunningCounts(slot, -1);
    readWindow.recordEnd(slot, reply);
    if (closed) {
      return;
    }
    quota.addActiveJobs(slot.job instanceof Job.Begin || slot.job instanceof Job.Execute ? -1 : 0);
    keyQueues.removeSlot(slot);
    slot.reply = reply;
    slot.replyBytes = RespValue.countPayloadBytes(reply);
    heldReplyBytes += slot.replyBytes;
    if (slot.successor != null) {
      markReady(slot.successor);
    }
    stallMonitor.recordReply(slot);
    advance();
  }

  private static boolean isPlain(Job job) {
    return job instanceof Job.Plain || job instanceof Job.Block || job instanceof Job.Scan;
  }
}
