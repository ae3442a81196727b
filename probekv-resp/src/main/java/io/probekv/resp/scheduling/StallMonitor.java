package io.probekv.resp.scheduling;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.resp.command.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the lock waits that stall a connection. Commands are read and answered in order, so the
 * first one's wait delays all others, possibly those of the lock's holder. The deadlock detector
 * cannot see that.
 *
 * <p>A wait is ended once it has delayed a command that could have finished, or has filled the
 * {@link CommandQuota}. Commands that would wait for the same lock do not count. A job that is only
 * slow causes no abort, which would add work to an overload. Plain writes have their own {@link
 * PlainWriteMonitor}, and a {@link StallBudget} bounds the sum of the waits. See
 * journal/decisions/resp-stalls.md.
 */
final class StallMonitor {
  static final long MAX_DELAY_MS = 200;

  /** Applies to a command with one of the {@link RecentlyBlockedKeys}. */
  static final long MAX_SUSPECT_DELAY_MS = 50;

  /**
   * A waiting {@code TXN.BEGIN} is aborted once the delays of the lock holders behind it add up to
   * {@link #MAX_DELAY_MS}, but not before this. Their locks would otherwise make the first commands
   * of other connections wait in turn. See journal/decisions/resp-overload.md.
   */
  static final long MIN_HOLDER_DELAY_MS = 20;

  private static final long MIN_CHECK_INTERVAL_MS = 25;

  /** A check visits every command, so a long queue is checked less often. */
  private static final long CHECKED_BYTES_PER_MS = 64 << 10;

  static final Reply.Failure WAITER_CAUSE =
      Reply.Failure.of(
          ErrorCode.ABORTED, "a lock wait delayed the other commands of this connection");

  /** How long snapshot reads may delay a lock holder that another transaction waits for. */
  private static final long MAX_BLOCKER_DELAY_MS = 400;

  private static final TokenMessage.Rollback BLOCKER_ROLLBACK =
      new TokenMessage.Rollback(
          Reply.Failure.of(
              ErrorCode.ABORTED,
              "reads on this connection delayed a lock holder that another transaction waited for"),
          true);

  private final Loop loop;
  private final JobRunner runner;
  private final Queue<JobEntry> entries;
  private final CommandQuota quota;
  private final BooleanSupplier hasUnreadInput;
  private final Runnable onChecked;
  private final RecentlyBlockedKeys suspectKeys = new RecentlyBlockedKeys(1_000);
  private final PlainWriteMonitor plainWrites;
  private final StallBudget budget = new StallBudget();
  private boolean checkScheduled;

  /** {@code entries} is a live view of the connection's unwritten replies, in command order. */
  StallMonitor(
      Loop loop,
      JobRunner runner,
      Queue<JobEntry> entries,
      CommandQuota quota,
      PlainWriteMonitor plainWrites,
      BooleanSupplier hasUnreadInput,
      Runnable onChecked) {
    this.hasUnreadInput = hasUnreadInput;
    this.plainWrites = plainWrites;
    this.loop = loop;
    this.runner = runner;
    this.entries = entries;
    this.quota = quota;
    this.onChecked = onChecked;
  }

  /** Schedules a check, if one command can delay another. */
  void scheduleCheck() {
    if (checkScheduled) {
      return;
    }
    checkScheduled = entries.size() > 1 || !quota.hasRoom();
    if (checkScheduled) {
      loop.schedule(
          MIN_CHECK_INTERVAL_MS + quota.getBufferedBytes() / CHECKED_BYTES_PER_MS,
          this::checkEntries);
    } else {
      quota.setExtended(false);
    }
  }

  void recordArrival(JobEntry entry) {
    if (budget.recordArrival(entry.sizeBytes, entry.arrivedAtMs)) {
      refuseIfLocking(entry);
    }
  }

  private static void refuseIfLocking(JobEntry entry) {
    if (entry.isRefusable() || entry.isPlainWrite()) {
      entry.refusal = WAITER_CAUSE;
    }
  }

  void recordReply(JobEntry entry) {
    budget.recordReply(Objects.requireNonNull(entry.reply));
    if (!suspectKeys.isEmpty() && entry.hasCommitted()) {
      KeyQueues.visitKeys(entry.job, (key, commutes) -> suspectKeys.removeKey(key));
    }
  }

  private void checkEntries() {
    checkScheduled = false;
    suspectKeys.removeExpired(loop.getMonotonicMs());
    JobEntry first = entries.peek();
    if (first == null) {
      quota.setExtended(false);
      return;
    }
    boolean isBlocked = isBlocked(first);
    long runningMs = getRunningMs(first);
    boolean waitsForLock = isBlocked || plainWrites.isBlocked(first, runningMs);
    boolean isBudgetSpent =
        waitsForLock
            && hasUnreadInput.getAsBoolean()
            && budget.chargeStall(runningMs, loop.getMonotonicMs());
    quota.setExtended(
        waitsForLock || (runningMs >= MAX_SUSPECT_DELAY_MS && runner.hasOpenTransactions()));
    if (isBudgetSpent) {
      refuseBacklog(first);
    } else if (isBlocked) {
      abortWaiters(isSuspect(first) ? MAX_SUSPECT_DELAY_MS : MAX_DELAY_MS, !quota.hasRoom());
    } else if (first.isPlainWrite()) {
      if (waitsForLock && hasUnreadInput.getAsBoolean() && budget.isBacklogOverdue()) {
        // Other writes succeed, so the budget is renewed, but the commit behind them stays unread.
        runner.tryAbortLockHolders(PlainWriteMonitor.HOLDER_ROLLBACK);
      }
      plainWrites.checkWrite(first, runningMs, !quota.hasRoom());
    }
    if (runningMs >= MIN_HOLDER_DELAY_MS && first.isSnapshotRead()) {
      abortDelayedBlockers(first);
    }
    onChecked.run();
  }

  /**
   * A snapshot read can wait for a prepared writer that waits for a lock. The read is in no lock
   * queue, so the evidence of that cycle is the waiter behind a delayed holder.
   */
  private void abortDelayedBlockers(JobEntry read) {
    long cutoffMs = loop.getMonotonicMs() - MAX_BLOCKER_DELAY_MS;
    entries.stream()
        .filter(entry -> entry.isAwaitedByLockHolder() && entry.changedAtMs <= cutoffMs)
        .toList()
        .forEach(holder -> runner.abortHolder(holder, BLOCKER_ROLLBACK));
    if (!quota.hasRoom() && read.arrivedAtMs <= cutoffMs) {
      runner.tryAbortLockHolders(BLOCKER_ROLLBACK);
    }
  }

  private void refuseBacklog(JobEntry first) {
    entries.forEach(StallMonitor::refuseIfLocking);
    if (first.isPlainWrite()) {
      plainWrites.abortWrite(first, first.listPlainWriteKeys(), false);
    } else {
      abortWaiters(0, true);
    }
  }

  private void abortWaiters(long maxDelayMs, boolean isFull) {
    Set<Key> commonKeys = collectCommonKeys();
    removeCommittedKeys(commonKeys);
    Map<Key, Boolean> blockedUses = new HashMap<>();
    List<JobEntry> waiters = new ArrayList<>();
    List<JobEntry> followers = new ArrayList<>();
    int victimCount = 0;
    int beginVictimCount = 0;
    long holderDelayMs = 0;
    for (JobEntry entry : entries) {
      if (isBlocked(entry)) {
        waiters.add(entry);
        addKeyUses(entry, blockedUses);
      } else if (entry.isRefusable()
          && (isFull
              || (!entry.isPastDeadline(loop.getMonotonicMs())
                  && wouldWait(entry, commonKeys, blockedUses)))) {
        followers.add(entry);
        if (!isFull && getDelayMs(entry) >= maxDelayMs && !hasAllKeys(entry, commonKeys)) {
          victimCount = waiters.size();
        }
        addKeyUses(entry, blockedUses);
      } else if (getDelayMs(entry) >= maxDelayMs) {
        victimCount = waiters.size();
      } else if (entry.isAwaitedByLockHolder() && getDelayMs(entry) >= MIN_HOLDER_DELAY_MS) {
        holderDelayMs += getDelayMs(entry);
        beginVictimCount = holderDelayMs >= MAX_DELAY_MS ? waiters.size() : 0;
      }
    }
    List<JobEntry> victims = new ArrayList<>();
    for (int i = 0; i < waiters.size(); i++) {
      JobEntry waiter = waiters.get(i);
      if (isFull || i < victimCount || (i < beginVictimCount && waiter.job instanceof Job.Begin)) {
        victims.add(waiter);
      }
    }
    if (victims.isEmpty()) {
      return;
    }
    followers.forEach(entry -> entry.refusal = WAITER_CAUSE);
    victims.removeIf(entry -> entry.refusal != null);
    Set<Key> victimKeys = new HashSet<>();
    victims.forEach(entry -> victimKeys.addAll(KeyQueues.listKeyUses(entry.job).keySet()));
    removeCommittedKeys(victimKeys);
    suspectKeys.addKeys(victimKeys, loop.getMonotonicMs());
    for (JobEntry entry : victims) {
      entry.refusal = WAITER_CAUSE;
      runner.abortJob(entry, WAITER_CAUSE);
    }
  }

  private boolean isBlocked(JobEntry entry) {
    long runningMs = getRunningMs(entry);
    long minWaitMs = entry.job instanceof Job.Begin ? MIN_HOLDER_DELAY_MS : MAX_DELAY_MS;
    return entry.mayTakeLocks()
        && (runningMs >= minWaitMs || (runningMs >= MAX_SUSPECT_DELAY_MS && isSuspect(entry)))
        && entry.lockWaitCheck.getAsBoolean();
  }

  private boolean isSuspect(JobEntry entry) {
    return !suspectKeys.isEmpty()
        && suspectKeys.containsAny(KeyQueues.listKeyUses(entry.job).keySet());
  }

  private long getRunningMs(JobEntry entry) {
    return entry.isRunning ? loop.getMonotonicMs() - entry.changedAtMs : 0;
  }

  /** Returns how long the entry has waited only for other commands of the connection. */
  private long getDelayMs(JobEntry entry) {
    boolean waitsForOwnTransaction =
        entry.reply == null && entry.job instanceof Job.Step && !entry.isRollback();
    return entry.isRunning || waitsForOwnTransaction || entry.refusal != null
        ? 0
        : loop.getMonotonicMs() - entry.changedAtMs;
  }

  /** Removes the keys of the commits behind the first command, which are evidently not locked. */
  private void removeCommittedKeys(Set<Key> keys) {
    for (JobEntry entry : entries) {
      if (!keys.isEmpty() && entry.hasCommitted()) {
        KeyQueues.visitKeys(entry.job, (key, commutes) -> keys.remove(key));
      }
    }
  }

  /** Returns the keys that all running commands share. If they wait for one lock, it is there. */
  private Set<Key> collectCommonKeys() {
    @Nullable Set<Key> commonKeys = null;
    for (JobEntry entry : entries) {
      Set<Key> keys = entry.isRunning ? KeyQueues.listKeyUses(entry.job).keySet() : Set.of();
      // Only a repeat has the same idempotency key, and it has the other keys too.
      if (keys.size() > 1 && entry.job instanceof Job.Execute execute) {
        keys.remove(execute.idempotencyKey());
      } else if (keys.size() > 1 && entry.job instanceof Job.Begin begin) {
        keys.remove(begin.options().idempotencyKey());
      }
      if (!keys.isEmpty()) {
        keys.retainAll(commonKeys == null ? keys : commonKeys);
        if (keys.isEmpty()) {
          return keys;
        }
        commonKeys = keys;
      }
    }
    return commonKeys == null ? new HashSet<>() : commonKeys;
  }

  /** Returns whether {@code entry} needs the same lock as the waiters, or is ordered after one. */
  private static boolean wouldWait(
      JobEntry entry, Set<Key> commonKeys, Map<Key, Boolean> blockedUses) {
    Map<Key, Boolean> uses = KeyQueues.listKeyUses(entry.job);
    for (Map.Entry<Key, Boolean> use : uses.entrySet()) {
      Boolean commutes = blockedUses.get(use.getKey());
      if (commutes != null && !(commutes && use.getValue())) {
        return true;
      }
    }
    return hasAllKeys(entry, commonKeys);
  }

  private static boolean hasAllKeys(JobEntry entry, Set<Key> commonKeys) {
    return !commonKeys.isEmpty()
        && KeyQueues.listKeyUses(entry.job).keySet().containsAll(commonKeys);
  }

  private static void addKeyUses(JobEntry entry, Map<Key, Boolean> uses) {
    KeyQueues.listKeyUses(entry.job)
        .forEach((key, commutes) -> uses.merge(key, commutes, Boolean::logicalAnd));
  }
}
