package io.probekv.resp.scheduling;

import static io.probekv.resp.scheduling.StallMonitor.MAX_DELAY_MS;
import static io.probekv.resp.scheduling.StallMonitor.MAX_SUSPECT_DELAY_MS;
import static io.probekv.resp.scheduling.StallMonitor.WAITER_CAUSE;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.resp.codec.RespValue;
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
 * journal/decisions/resp-stalls.md.
 */
final class PlainWriteMonitor {
  /** A pipeline's commands arrive within this time after the first has started. */
  private static final long MAX_PIPELINE_MS = 25;

  private static final Reply.Failure HOLDER_CAUSE =
      Reply.Failure.of(
          ErrorCode.ABORTED,
          "a plain write on this connection delayed a lock holder for " + MAX_DELAY_MS + " ms");

  static final TokenMessage.Rollback HOLDER_ROLLBACK = new TokenMessage.Rollback(HOLDER_CAUSE);

  private final Loop loop;
  private final JobRunner runner;
  private final Queue<JobEntry> entries;

  /** The only key of a write that was just given up. */
  private final RecentlyBlockedKeys lockedKeys = new RecentlyBlockedKeys(200);

  private final RecentlyBlockedKeys recentlyBlockedKeys = new RecentlyBlockedKeys(1_000);

  /** The keys of writes for which a lock holder was aborted. Its retry must not be. */
  private final RecentlyBlockedKeys holderAbortKeys = new RecentlyBlockedKeys(60_000);

  /** Saves a search of the queue for each refusal. */
  private @Nullable JobEntry delayedEntry;

  PlainWriteMonitor(Loop loop, JobRunner runner, Queue<JobEntry> entries) {
    this.loop = loop;
    this.runner = runner;
    this.entries = entries;
  }

  /** Checks {@code write}, which is the first of the entries and has run for {@code runningMs}. */
  void checkWrite(JobEntry write, long runningMs, boolean isQueueFull) {
    if (!isBlocked(write, runningMs) || write.refusal != null) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    Set<Key> keys = write.listPlainWriteKeys();
    holderAbortKeys.removeExpired(nowMs);
    boolean isSuspect = isSuspect(write);
    boolean yieldsToHolders = isSuspect || holderAbortKeys.containsAny(keys);
    long maxDelayMs = yieldsToHolders ? MAX_SUSPECT_DELAY_MS : MAX_DELAY_MS;
    List<JobEntry> holders =
        entries.stream()
            .filter(
                entry -> entry.isAwaitedByLockHolder() && nowMs - entry.changedAtMs >= maxDelayMs)
            .toList();
    if (!holders.isEmpty() && yieldsToHolders) {
      abortWrite(write, keys, isQueueFull);
    } else if (!holders.isEmpty() && runningMs >= MAX_DELAY_MS) {
      holderAbortKeys.addKeys(keys, nowMs);
      holders.forEach(holder -> runner.abortHolder(holder, HOLDER_ROLLBACK));
    } else if (findDelayedEntry(
            write, isSuspect ? Long.MIN_VALUE : write.changedAtMs + MAX_PIPELINE_MS)
        != null) {
      abortWrite(write, keys, isQueueFull);
    } else if (isQueueFull
        && runningMs >= maxDelayMs
        && (yieldsToHolders || !runner.tryAbortLockHolders(HOLDER_ROLLBACK))) {
      abortWrite(write, keys, true);
    }
  }

  /** Returns whether {@code entry} is a plain write that presumably waits for a lock. */
  boolean isBlocked(JobEntry entry, long runningMs) {
    return runningMs >= MAX_SUSPECT_DELAY_MS
        && entry.isPlainWrite()
        && (runningMs >= MAX_DELAY_MS || isSuspect(entry))
        && entry.lockWaitCheck.getAsBoolean();
  }

  /** Returns whether {@code entry} is a plain write that must not share a transaction. */
  boolean isSuspect(JobEntry entry) {
    if (recentlyBlockedKeys.isEmpty()) {
      return false;
    }
    recentlyBlockedKeys.removeExpired(loop.getMonotonicMs());
    return recentlyBlockedKeys.containsAny(entry.listPlainWriteKeys());
  }

  /**
   * Returns the reply that {@code write}, the first of the entries, gets instead of starting, or
   * null.
   */
  Reply.@Nullable Failure findRefusal(JobEntry write) {
    if (write.refusal != null) {
      return write.refusal;
    }
    lockedKeys.removeExpired(loop.getMonotonicMs());
    if (lockedKeys.isEmpty() || !lockedKeys.containsAny(write.listPlainWriteKeys())) {
      return null;
    }
    if (delayedEntry == null || delayedEntry.equals(write)) {
      delayedEntry = findDelayedEntry(write, Long.MIN_VALUE);
    }
    return delayedEntry == null ? null : WAITER_CAUSE;
  }

  /** Takes each entry whose reply is written. */
  void recordReply(JobEntry entry) {
    if (entry.equals(delayedEntry)) {
      delayedEntry = null;
    }
    if (!recentlyBlockedKeys.isEmpty() && !(entry.reply instanceof RespValue.SimpleError)) {
      Set<Key> keys = entry.listPlainWriteKeys();
      keys.forEach(recentlyBlockedKeys::removeKey);
      keys.forEach(lockedKeys::removeKey);
    }
  }

  void abortWrite(JobEntry write, Set<Key> keys, boolean isQueueFull) {
    if (write.executor != null && write.executor.tryAbort(WAITER_CAUSE)) {
      write.refusal = WAITER_CAUSE;
      recentlyBlockedKeys.addKeys(keys, loop.getMonotonicMs());
      if (keys.size() == 1) {
        lockedKeys.addKeys(keys, loop.getMonotonicMs());
      }
      if (isQueueFull) {
        refuseQueuedWrites(keys);
      }
    }
  }

  private void refuseQueuedWrites(Set<Key> keys) {
    for (JobEntry entry : entries) {
      if (!Collections.disjoint(keys, entry.listPlainWriteKeys())) {
        entry.refusal = WAITER_CAUSE;
      }
    }
  }

  /**
   * Returns a command that arrived from {@code firstArrivalMs} on and does not need the locks of
   * {@code write}.
   */
  private @Nullable JobEntry findDelayedEntry(JobEntry write, long firstArrivalMs) {
    Set<Key> keys = write.listPlainWriteKeys();
    for (JobEntry entry : entries) {
      if (entry.arrivedAtMs >= firstArrivalMs
          && !entry.listPlainWriteKeys().containsAll(keys)
          && (entry.reply != null
              || !KeyQueues.listKeyUses(entry.job).keySet().containsAll(keys))) {
        return entry;
      }
    }
    return null;
  }
}
