package io.probekv.core.shard.read;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delays a read until no commit can still appear at or before its timestamp.
 *
 * <p>The reader has moved the clock past the timestamp, so later prepares commit after it. It waits
 * here for the replicated maximum read timestamp to reach it, so later leaders' prepares do too,
 * and for the outcome of the writers that were prepared at or before it, unless {@link
 * QueuedPrepareTracker} finds that they commit later.
 */
public final class ReadBarrier {
  /**
   * How far the maximum read timestamp leads a timestamp that is already ahead of the physical
   * time. A new leader's clock jumps to the maximum read timestamp, and repeated full leads would
   * add up.
   */
  private static final long MIN_LEAD_MICROS = 50_000;

  private static final long READ_TIMEOUT_MS = 3000;

  /** Calls that wait for one log entry. Coordinators resend theirs while replication is stalled. */
  private static final int MAX_LOG_WAITERS = 20_000;

  /**
   * A read that waits for the outcome of prepared writers. It registers with one writer at a time,
   * the newest first, because a hot counter has thousands.
   */
  private final class BlockedRead implements ShardTransaction.ReleaseListener {
    private final ShardMessage.Call call;
    private final ArrayDeque<ShardTransaction> writers;
    private final long timestamp;
    private final Runnable continuation;
    private final long deadlineMs = context.loop.getMonotonicMs() + READ_TIMEOUT_MS;

    private BlockedRead(
        ShardMessage.Call call,
        ArrayDeque<ShardTransaction> writers,
        long timestamp,
        Runnable continuation) {
      this.call = call;
      this.timestamp = timestamp;
      this.writers = writers;
      this.continuation = continuation;
    }

    @Override
    public void onLocksReleased() {
      removeResolvedWriters(writers, timestamp);
      if (writers.isEmpty()) {
        blockedReads.remove(this);
        continuation.run();
      } else {
        awaitLastWriter();
      }
    }

    private void awaitLastWriter() {
      writers.getLast().addReleaseListener(this);
    }
  }

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final Set<BlockedRead> blockedReads = new LinkedHashSet<>();
  private List<Runnable> logWaiters = new ArrayList<>();
  private boolean isRaisingMaxReadTimestamp;

  public ReadBarrier(LeaderContext context, LockService locks) {
    this.context = context;
    this.environment = context.environment;
    this.locks = locks;
    this.registry = locks.getRegistry();
    context.expiry.setCutoffListener(this::wakeLogWaiters);
  }

  /**
   * Waits until the applied log fixes the maximum read timestamp and the expiry cutoff for {@code
   * timestamp}.
   */
  void awaitMaxReadTimestamp(ShardMessage.Call call, long timestamp, Runnable continuation) {
    awaitMaxReadTimestamp(call, timestamp, continuation, () -> {});
  }

  /** Likewise, and runs {@code onRejected} if it rejects {@code call} instead. */
  void awaitMaxReadTimestamp(
      ShardMessage.Call call, long timestamp, Runnable continuation, Runnable onRejected) {
    long maxReadTimestamp = context.state.getMaxReadTimestamp();
    long leadMicros =
        Math.max(
            MIN_LEAD_MICROS,
            context.clock.getPhysicalMicros() + HybridClock.MAX_LEAD_MICROS - timestamp);
    // Raising it at half of the lead keeps a steady stream of reads from ever waiting.
    if (!isRaisingMaxReadTimestamp && maxReadTimestamp < timestamp + leadMicros / 2) {
      isRaisingMaxReadTimestamp = true;
      context.log.appendCommand(
          new ShardCommand.RaiseMaxReadTimestamp(timestamp + leadMicros),
          () -> {
            isRaisingMaxReadTimestamp = false;
            wakeLogWaiters();
          });
    }
    if (timestamp <= maxReadTimestamp && context.expiry.isAppliedUpTo(timestamp)) {
      context.writeGate.awaitWrites(call, timestamp, continuation, onRejected);
    } else if (logWaiters.size() < MAX_LOG_WAITERS) {
      logWaiters.add(() -> awaitMaxReadTimestamp(call, timestamp, continuation, onRejected));
    } else {
      onRejected.run();
      environment.rejectCall(
          call,
          ErrorCode.OVERLOADED,
          "has the limit of " + MAX_LOG_WAITERS + " reads waiting for replication");
    }
  }

  /**
   * Waits for the writers of {@code keys} (of any key, if empty) that may commit at or before
   * {@code timestamp}.
   */
  void awaitWriters(ShardMessage.Call call, List<Key> keys, long timestamp, Runnable continuation) {
    awaitResolution(call, listWriters(keys, timestamp), timestamp, continuation);
  }

  /** Likewise for the writers that may have been acknowledged by now. */
  void awaitAcknowledgedWriters(ShardMessage.Call call, List<Key> keys, Runnable continuation) {
    long timestamp = context.clock.getLatestTimestamp() + 1;
    if (context.writeGate.delaysRead(timestamp)) {
      context.writeGate.awaitWrites(
          call,
          timestamp,
          () -> awaitResolution(call, listWriters(keys, Long.MAX_VALUE), timestamp, continuation),
          () -> {});
    } else {
      awaitResolution(call, listWriters(keys, Long.MAX_VALUE), timestamp, continuation);
    }
  }

  /**
   * Lists the writers of {@code keys} (of any key, if empty) that were prepared at or before {@code
   * timestamp}.
   */
  ArrayDeque<ShardTransaction> listWriters(List<Key> keys, long timestamp) {
    ArrayDeque<ShardTransaction> writers = new ArrayDeque<>(0);
    Consumer<ShardTransaction> addIfPrepared =
        transaction -> {
          if (transaction.getPrepare() != null
              && transaction.getPrepare().timestamp() <= timestamp) {
            writers.add(transaction);
          }
        };
    if (keys.isEmpty()) {
      registry.getTransactions().forEach(addIfPrepared);
    }
    for (Key key : keys.size() > 1 ? new LinkedHashSet<>(keys) : keys) {
      locks.getEarlyRelease().forEachWriter(key, addIfPrepared);
      locks.getTable().forEachWriter(key, addIfPrepared);
    }
    return writers;
  }

  /**
   * Waits until every commit at or before {@code timestamp} is applied, and appended to the log.
   */
  void awaitCommits(ShardMessage.Call call, long timestamp, Runnable continuation) {
    context.clock.observeTimestamp(timestamp);
    awaitMaxReadTimestamp(
        call, timestamp, () -> awaitWriters(call, List.of(), timestamp, continuation));
  }

  void awaitOutcomes(
      ShardMessage.Call call, ArrayDeque<ShardTransaction> writers, Runnable continuation) {
    awaitResolution(call, writers, Long.MAX_VALUE, continuation);
  }

  /** Waits until each of {@code writers} is decided, or known to commit after {@code timestamp}. */
  private void awaitResolution(
      ShardMessage.Call call,
      ArrayDeque<ShardTransaction> writers,
      long timestamp,
      Runnable continuation) {
    removeResolvedWriters(writers, timestamp);
    if (writers.isEmpty()) {
      continuation.run();
      return;
    }
    BlockedRead read = new BlockedRead(call, writers, timestamp, continuation);
    blockedReads.add(read);
    read.awaitLastWriter();
  }

  private void removeResolvedWriters(ArrayDeque<ShardTransaction> writers, long timestamp) {
    while (!writers.isEmpty()
        && (writers.getLast().isReleased()
            || writers.getLast().getPrepare() == null
            || isQueuedAt(writers.getLast(), timestamp))) {
      writers.removeLast();
    }
  }

  private boolean isQueuedAt(ShardTransaction writer, long timestamp) {
    return context.state.getTransactions().isQueuedAt(writer.getTxnId(), timestamp);
  }

  boolean hasBlockedReads() {
    return !blockedReads.isEmpty();
  }

  /** Continues the reads whose current writer has been found to commit later. */
  void resumeReads() {
    for (BlockedRead read : List.copyOf(blockedReads)) {
      if (isQueuedAt(read.writers.getLast(), read.timestamp)) {
        read.writers.getLast().removeReleaseListener(read);
        read.onLocksReleased();
      }
    }
  }

  public void expireReads() {
    for (Iterator<BlockedRead> iterator = blockedReads.iterator(); iterator.hasNext(); ) {
      BlockedRead read = iterator.next();
      if (read.deadlineMs > context.loop.getMonotonicMs()) {
        return;
      }
      iterator.remove();
      read.writers.getLast().removeReleaseListener(read);
      environment.rejectCall(
          read.call,
          ErrorCode.UNAVAILABLE,
          "did not learn the outcome of a transaction on a requested key within "
              + READ_TIMEOUT_MS
              + " ms");
    }
  }

  private void wakeLogWaiters() {
    List<Runnable> waiters = logWaiters;
    logWaiters = new ArrayList<>();
    waiters.forEach(Runnable::run);
  }
}
