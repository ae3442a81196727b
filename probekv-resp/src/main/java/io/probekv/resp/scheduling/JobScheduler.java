package io.probekv.resp.scheduling;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.Job;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Decides when each job of one connection starts, and writes the replies in command order.
 *
 * <p>Stock clients run many transactions on one connection, so an earlier command may be waiting
 * for a lock that a later one releases. The deadlock detector cannot see that wait. Hence:
 *
 * <ul>
 *   <li>A command with a token waits only for earlier commands with that token.
 *   <li>{@code TXN.BEGIN} and {@code TXN.EXEC}, which hold no locks yet, wait for earlier plain
 *       commands and {@code TXN.SCAN} commands, whose keys are unknown, and for earlier {@code
 *       TXN.} commands with a conflicting key.
 *   <li>A plain command starts after all earlier commands have finished.
 *   <li>A {@link StallMonitor} bounds the time for which a lock wait delays other commands.
 * </ul>
 */
public final class JobScheduler {
  /** The connection. */
  public interface Output {
    /** No job starts, and no reply is written, while this is false. */
    boolean isWritable();

    /** Returns the bytes of written replies that the socket has not accepted. */
    long getUnsentBytes();

    /** Returns whether input waits for room in the queue. */
    boolean hasUnreadInput();

    /** Returns how long the input that is being parsed may have waited for room. */
    default long getInputAgeMs() {
      return 0;
    }

    /** Returns the part of {@link #getInputAgeMs} since the read, which is exact. */
    default long getUnparsedMs() {
      return 0;
    }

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
      Reply.Failure.ofStartRefusal(
          "this connection's replies are " + MAX_BACKLOG_MS + " ms late",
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

  private final RespService service;
  private final Loop loop;
  private final Output output;
  private final JobRunner runner;
  private final ReadWindow readWindow;
  private final CommandQuota quota;
  private final ExecutePacer.Lane executeLane;
  private final CommandMetrics metrics;
  private final StallMonitor stallMonitor;
  private final PlainWriteMonitor plainWrites;

  /** Every entry whose reply is not yet written, in command order. */
  private final ArrayDeque<JobEntry> entries = new ArrayDeque<>();

  /** The jobs without a token that have neither started nor become active, in command order. */
  private final ArrayDeque<JobEntry> waitingEntries = new ArrayDeque<>();

  /** The {@code TXN.} commands that wait for no other, and have not started. */
  private final ArrayDeque<JobEntry> readyJobs = new ArrayDeque<>();

  /** Ready reads, apart from {@link #readyJobs} so that a refused one delays no commit. */
  private final ArrayDeque<JobEntry> readyReads = new ArrayDeque<>();

  private final Map<TxnToken, JobEntry> lastStepByToken = new HashMap<>();
  private final KeyQueues keyQueues = new KeyQueues(this::handleUnblocked);
  private final List<Runnable> cancelTasks = new ArrayList<>();

  /** The sequence numbers of the {@code TXN.SCAN} commands without a reply, in ascending order. */
  private final LongLinkedOpenHashSet unfinishedScans = new LongLinkedOpenHashSet(0);

  /** Likewise for the commits that may write a record which is in none of {@link #keyQueues}. */
  private final LongLinkedOpenHashSet unfinishedRemoteCommits = new LongLinkedOpenHashSet(0);

  private boolean hasDatedCommands;
  private long entryCount;
  private int runningPlainCount;
  private long heldReplyBytes;
  private boolean advancing;
  private boolean closed;

  public JobScheduler(RespService service, long connectionId, Output output) {
    this.service = service;
    this.loop = service.loop;
    this.output = output;
    this.metrics = service.metrics;
    this.runner = new JobRunner(service, connectionId, this::completeJob, this::splitBatch);
    this.readWindow = new ReadWindow(service.replyBudget, this::advance);
    this.quota = new CommandQuota(service.commandPool);
    this.executeLane = service.executePacer.new Lane(this::advance);
    this.plainWrites = new PlainWriteMonitor(loop, runner, entries);
    this.stallMonitor =
        new StallMonitor(
            loop, runner, entries, quota, plainWrites, output::hasUnreadInput, this::advance);
  }

  /** Returns whether any command has had a record TTL, so that its time of arrival mattered. */
  public boolean hasDatedCommands() {
    return hasDatedCommands;
  }

  /** Adds a job, which starts in a later {@link #advance}. */
  public void enqueueJob(Job job, long sizeBytes, boolean resp3) {
    if (job instanceof Job.Begin begin) {
      // In the queues, a command that will be refused would delay the replies of open transactions,
      // and its outcome would displace a commit's. See journal/decisions/resp-overload.md.
      boolean isLate = !entries.isEmpty() && isBacklog(entries.element(), entries.size());
      Reply.Failure refusal =
          isLate && begin.options().takesLocks() ? BACKLOGGED : runner.tryRefuseStart(begin);
      if (refusal != null) {
        enqueueJob(JobRunner.createRefusal(begin, refusal), REFUSAL_BYTES, resp3);
        return;
      }
    }
    JobEntry entry =
        new JobEntry(runner.addRecordKey(job), sizeBytes, resp3, loop.getMonotonicMicros());
    entry.sequence = entryCount++;
    entry.unparsedMs = output.getUnparsedMs();
    if (runner.needsDating(job)) {
      entry.unreadMs = OptionalLong.of(output.getInputAgeMs() - entry.unparsedMs);
      hasDatedCommands = true;
    }
    if (entry.isTokenScan()) {
      unfinishedScans.add(entry.sequence);
    } else if (runner.hasUnknownRecordKey(job)) {
      unfinishedRemoteCommits.add(entry.sequence);
    }
    entries.add(entry);
    quota.addBufferedBytes(sizeBytes);
    keyQueues.addEntry(entry);
    stallMonitor.recordArrival(entry);
    if (job instanceof Job.Immediate immediate) {
      entry.reply = immediate.reply();
    } else if (job instanceof Job.Step step) {
      entry.token = step.token();
      JobEntry predecessor = lastStepByToken.put(step.token(), entry);
      if (predecessor != null) {
        predecessor.successor = entry;
      }
      if (predecessor == null || predecessor.reply != null) {
        markReady(entry);
      } else if (predecessor.isCommit() && entry.isRollback()) {
        scheduleCancellation(predecessor, step);
      }
    } else {
      waitingEntries.add(entry);
    }
  }

  /** Writes the replies that are due, and starts the jobs that may start. */
  public void advance() {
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

  public boolean isIdle() {
    return entries.isEmpty();
  }

  /** Returns whether the connection should parse another command. */
  public boolean acceptsCommands() {
    return !closed && quota.hasRoom();
  }

  public long getBufferedBytes() {
    return quota.getBufferedBytes() + heldReplyBytes;
  }

  /** Returns the bytes of the commands that wait to start, or whose replies wait. */
  public long getQueuedBytes() {
    return quota.getQueuedBytes();
  }

  /**
   * Stops the scheduler, and makes its commands and replies unreachable although timers and running
   * jobs still refer to it. It calls no other component, so any task may call it.
   */
  public void dropCommands() {
    closed = true;
    for (JobEntry entry : entries) {
      entry.successor = null;
      if (entry.reply == null && (entry.isRunning || entry.failedBatch != null)) {
        cancelTasks.add(entry.cancelTask);
      }
    }
    List.of(entries, waitingEntries, readyJobs, readyReads).forEach(ArrayDeque::clear);
    lastStepByToken.clear();
    keyQueues.clear();
    quota.releaseAll();
    heldReplyBytes = 0;
  }

  /** Drops the waiting writes, and rolls back the transactions whose latest command was here. */
  public void close() {
    dropCommands();
    cancelTasks.forEach(Runnable::run);
    cancelTasks.clear();
    runner.closeConnection();
  }

  private boolean isBacklog(JobEntry first, int commandCount) {
    return commandCount >= MAX_BACKLOG_COUNT
        && loop.getMonotonicMs() - first.arrivedAtMs >= MAX_BACKLOG_MS;
  }

  private void scheduleCancellation(JobEntry commit, Job.Step rollback) {
    loop.schedule(
        Math.max(0, commit.arrivedAtMs + ROLLBACK_DELAY_MS - loop.getMonotonicMs()),
        () -> {
          if (!closed && commit.reply == null) {
            runner.abortJob(commit, ((TokenMessage.Rollback) rollback.step()).cause());
          }
        });
  }

  private boolean tryWriteReply() {
    JobEntry entry = entries.peek();
    if (entry == null || entry.reply == null) {
      return false;
    }
    entries.remove();
    quota.addBufferedBytes(-entry.sizeBytes);
    heldReplyBytes -= entry.replyBytes;
    if (entry.job instanceof Job.Step) {
      lastStepByToken.remove(entry.token, entry);
    }
    plainWrites.recordReply(entry);
    metrics.recordReply(entry);
    output.writeReply(entry.reply, entry.resp3);
    return true;
  }

  private void markReady(JobEntry entry) {
    (entry.getReadKeyCount() > 0 ? readyReads : readyJobs).add(entry);
  }

  private boolean tryStartReadyJob() {
    JobEntry entry = readyJobs.poll();
    if (entry == null) {
      entry = heldReplyBytes > MAX_HELD_REPLY_BYTES ? entries.peek() : readyReads.peek();
      if (entry == null || !readyReads.contains(entry) || !tryAdmit(List.of(entry), false)) {
        return false;
      }
      readyReads.remove(entry);
    }
    runner.startJob(markStarted(entry));
    return true;
  }

  private boolean tryStartWaitingJob() {
    JobEntry entry = waitingEntries.peek();
    if (entry == null) {
      return false;
    }
    if (!isPlain(entry.job)) {
      return tryActivate(entry);
    }
    if (!entry.equals(entries.peek())) {
      return false;
    }
    entry.refusal = plainWrites.findRefusal(entry);
    if (entry.job instanceof Job.Plain plain
        && entry.failedBatch == null
        && entry.refusal == null) {
      return tryStartBatch(plain);
    }
    if (!tryAdmit(List.of(entry), false)) {
      return false;
    }
    runner.startJob(markStarted(waitingEntries.remove()));
    return true;
  }

  private boolean tryAdmit(List<JobEntry> starting, boolean isPipelined) {
    return readWindow.tryAdmit(starting, isPipelined, output.getUnsentBytes());
  }

  /** Lets a {@code TXN.BEGIN} or {@code TXN.EXEC} start once its keys are free. */
  private boolean tryActivate(JobEntry entry) {
    // A command that locks the record's key waits for the commit at its shard.
    boolean readsSnapshot =
        entry.job instanceof Job.Begin begin
            && begin.options().attemptOptions().readOnly()
            && !begin.options().firstRead().keys().isEmpty();
    if (runningPlainCount > 0
        || followsAny(entry, unfinishedScans)
        || (readsSnapshot && followsAny(entry, unfinishedRemoteCommits))
        || !quota.mayActivateJob()
        || (entry.job instanceof Job.Execute && !executeLane.tryStartCommand())) {
      return false;
    }
    waitingEntries.remove();
    quota.addActiveJobs(1);
    if (entry.isLockingRead() && isBacklog(entry, waitingEntries.size())) {
      entry.refusal = BACKLOGGED;
    }
    entry.awaitsKeys = entry.refusal == null && entry.blockedKeyCount > 0;
    if (!entry.awaitsKeys) {
      markReady(entry);
    }
    return true;
  }

  private static boolean followsAny(JobEntry entry, LongLinkedOpenHashSet sequences) {
    return !sequences.isEmpty() && sequences.firstLong() < entry.sequence;
  }

  private void handleUnblocked(JobEntry entry) {
    if (entry.awaitsKeys) {
      markReady(entry);
    }
  }

  /**
   * Starts the first job, with as many of the next as can share its transaction. A refused write
   * between them has no effect, so it does not end the batch.
   */
  private boolean tryStartBatch(Job.Plain first) {
    List<JobEntry> batch = new ArrayList<>();
    long sizeBytes = 0;
    long keyCount = 0;
    boolean isFull = false;
    boolean isFirstSuspect = plainWrites.isSuspect(entries.element());
    for (JobEntry entry : entries) {
      if (!batch.isEmpty() && entry.isPlainWrite() && plainWrites.findRefusal(entry) != null) {
        continue;
      }
      if (!(entry.job instanceof Job.Plain plain)
          || entry.refusal != null
          || plain.command().access() != first.command().access()
          || (!batch.isEmpty() && (isFirstSuspect || plainWrites.isSuspect(entry)))) {
        break;
      }
      sizeBytes += entry.sizeBytes;
      keyCount += entry.getReadKeyCount();
      isFull =
          !batch.isEmpty()
              && (sizeBytes > MAX_BATCH_BYTES || keyCount > readWindow.getMaxBatchKeys());
      if (isFull) {
        break;
      }
      batch.add(entry);
    }
    if (!tryAdmit(batch, isFull)) {
      return false;
    }
    for (JobEntry member : batch) {
      for (JobEntry skipped = waitingEntries.remove();
          !skipped.equals(member);
          skipped = waitingEntries.remove()) {
        skipped.refusal = StallMonitor.WAITER_CAUSE;
        runner.startJob(markStarted(skipped));
      }
      markStarted(member);
    }
    runner.startBatch(batch);
    return true;
  }

  /** Makes the commands of a failed batch wait again, to run one at a time. */
  private void splitBatch(List<JobEntry> batch) {
    for (int i = batch.size() - 1; i >= 0; i--) {
      changeRunningCounts(batch.get(i), -1);
      readWindow.recordEnd(batch.get(i), null);
      if (!closed) {
        waitingEntries.addFirst(batch.get(i));
      }
    }
    advance();
  }

  private JobEntry markStarted(JobEntry entry) {
    changeRunningCounts(entry, 1);
    return entry;
  }

  private void changeRunningCounts(JobEntry entry, int delta) {
    runningPlainCount += isPlain(entry.job) ? delta : 0;
    quota.addRunningBytes(delta * entry.sizeBytes);
    entry.isRunning = delta > 0;
    entry.changedAtMs = loop.getMonotonicMs();
  }

  private void completeJob(JobEntry entry, RespValue reply) {
    changeRunningCounts(entry, -1);
    readWindow.recordEnd(entry, reply);
    if (closed) {
      return;
    }
    quota.addActiveJobs(
        entry.job instanceof Job.Begin || entry.job instanceof Job.Execute ? -1 : 0);
    keyQueues.removeEntry(entry);
    unfinishedScans.remove(entry.sequence);
    unfinishedRemoteCommits.remove(entry.sequence);
    entry.reply = reply;
    entry.replyBytes = RespValue.estimateHeapBytes(reply);
    heldReplyBytes += entry.replyBytes;
    if (entry.successor != null) {
      markReady(entry.successor);
    }
    stallMonitor.recordReply(entry);
    advance();
  }

  private static boolean isPlain(Job job) {
    return job instanceof Job.Plain
        || job instanceof Job.Block
        || job instanceof Job.Scan
        || job instanceof Job.ReadFeed;
  }

  public RespService getService() {
    return service;
  }
}
