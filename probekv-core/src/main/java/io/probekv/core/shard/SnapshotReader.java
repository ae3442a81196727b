package io.probekv.core.shard;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.SnapshotTooOldException;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the calls of transactions that log nothing.
 *
 * <p>A read at a timestamp moves the clock past it, so later prepares commit after it; waits for
 * the replicated ceiling to reach it, so later leaders' prepares do too; and waits for the outcome
 * of the writers that were prepared at or before it.
 */
final class SnapshotReader {
  /**
   * How far the ceiling leads a timestamp that is already ahead of the physical time. A new
   * leader's clock jumps to the ceiling, and repeated full leads would add up.
   */
  private static final long MIN_CEILING_LEAD_MICROS = 50_000;

  private static final long READ_TIMEOUT_MS = 3000;

  /** Calls that wait for one log entry. Coordinators resend theirs while replication is stalled. */
  private static final int MAX_CEILING_WAITERS = 20_000;

  /**
   * A read that waits for the outcome of prepared writers. It registers with one writer at a time,
   * the newest first, because a hot counter has thousands.
   */
  final class BlockedRead {
    private final ShardMessage.Call call;
    private final ArrayDeque<ShardTransaction> writers;
    private final Runnable continuation;
    private final long deadlineMs = context.loop.getMonotonicMs() + READ_TIMEOUT_MS;

    private BlockedRead(
        ShardMessage.Call call, ArrayDeque<ShardTransaction> writers, Runnable continuation) {
      this.call = call;
      this.writers = writers;
      this.continuation = continuation;
    }

    void onWriterReleased() {
      while (!writers.isEmpty()
          && (writers.getLast().released || writers.getLast().prepare == null)) {
        writers.removeLast();
      }
      if (writers.isEmpty()) {
        blockedReads.remove(this);
        continuation.run();
      } else {
        awaitLastWriter();
      }
    }

    private void awaitLastWriter() {
      ShardTransaction writer = writers.getLast();
      if (writer.blockedReads == null) {
        writer.blockedReads = new LinkedHashSet<>();
      }
      writer.blockedReads.add(this);
    }
  }

  record CallId(TxnId txnId, int waitId) {}

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final LockService locks;
  private final Voter voter;
  private final Set<BlockedRead> blockedReads = new LinkedHashSet<>();

  /** A coordinator resends a slow read, which must not be loaded twice. */
  private final Set<CallId> loadingReads = new HashSet<>();

  private List<Runnable> ceilingWaiters = new ArrayList<>();
  private boolean raisingCeiling;

  SnapshotReader(LeaderContext context, LockService locks, Voter voter) {
    this.context = context;
    this.environment = context.environment;
    this.locks = locks;
    this.voter = voter;
    context.expiry.setCutoffListener(this::wakeCeilingWaiters);
  }

  void readSnapshot(ShardMessage.ReadSnapshot read) {
    context.clock.observeTimestamp(read.timestamp());
    if (read.mode() == ShardMessage.SnapshotMode.READ_AT) {
      readKeysAt(read, read.timestamp());
      return;
    }
    // An acknowledged commit is applied or still prepared here. Its outcome moves the clock past
    // it.
    context.replica.confirmLeadership(
        () ->
            awaitWriters(
                read,
                read.keys(),
                Long.MAX_VALUE,
                () -> loadKeys(read, () -> chooseTimestamp(read))));
  }

  private void chooseTimestamp(ShardMessage.ReadSnapshot read) {
    expireDueKeys(read.keys());
    long timestamp = context.clock.nextTimestamp();
    if (read.mode() == ShardMessage.SnapshotMode.READ_LATEST) {
      readKeysAt(read, timestamp);
    } else {
      completeCall(read, timestamp);
    }
  }

  /**
   * Checks that a transaction has held its locks until now. It takes no more, so they are released
   * at once. One that is prepared here has been declined by another shard.
   */
  void confirmLocks(ShardMessage.ConfirmLocks confirm) {
    ShardTransaction transaction = locks.findTransaction(confirm.txnId());
    if (transaction == null
        || transaction.lockToken != confirm.lockToken()
        || !transaction.dependencies.isEmpty()) {
      environment.rejectCall(confirm, ErrorCode.UNAVAILABLE, Participant.LOCKS_LOST);
      return;
    }
    // The next writer of these keys, under any leader, must commit after everything that this
    // transaction read on any shard. Otherwise a snapshot could order the two the other way.
    context.clock.observeTimestamp(confirm.timestamp());
    if (transaction.prepare == null) {
      locks.releaseTransaction(transaction);
    } else {
      voter.decideTransaction(confirm.txnId(), ShardMessage.ABORTED);
    }
    long timestamp = context.clock.nextTimestamp();
    context.replica.confirmLeadership(
        () -> awaitCeiling(confirm, timestamp, () -> completeCall(confirm, timestamp)));
  }

  /**
   * A dependency that aborts releases the transaction, which the confirmation of its locks then
   * reports.
   */
  void awaitDependencies(ShardMessage.AwaitDependencies call) {
    ShardTransaction transaction = locks.findTransaction(call.txnId());
    if (transaction == null || transaction.lockToken != call.lockToken()) {
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, Participant.LOCKS_LOST);
      return;
    }
    awaitOutcomes(
        call,
        new ArrayDeque<>(transaction.dependencies),
        () -> completeCall(call, context.clock.nextTimestamp()));
  }

  void expireReads() {
    for (Iterator<BlockedRead> iterator = blockedReads.iterator(); iterator.hasNext(); ) {
      BlockedRead read = iterator.next();
      if (read.deadlineMs > context.loop.getMonotonicMs()) {
        return;
      }
      iterator.remove();
      Objects.requireNonNull(read.writers.getLast().blockedReads).remove(read);
      environment.rejectCall(
          read.call,
          ErrorCode.UNAVAILABLE,
          "did not learn the outcome of a transaction on a requested key within "
              + READ_TIMEOUT_MS
              + " ms");
    }
  }

  private void readKeysAt(ShardMessage.ReadSnapshot read, long timestamp) {
    awaitCeiling(
        read,
        timestamp,
        () ->
            awaitWriters(
                read,
                read.keys(),
                timestamp,
                () -> loadKeys(read, () -> sendValues(read, timestamp))));
  }

  private void sendValues(ShardMessage.ReadSnapshot read, long timestamp) {
    try {
      ValueAttributes attributes = new ValueAttributes(context.state, read.keys().size());
      List<byte @Nullable []> values =
          environment.readValues(
              read,
              read.keys(),
              key -> attributes.recordValue(context.state.getData().readAt(key, timestamp)));
      if (values != null) {
        read.keys().forEach(locks.getStripes().getPlanner()::recordSnapshotRead);
        environment.sendResponse(
            new CoordinatorMessage.Completed(
                read.txnId(),
                read.waitId(),
                timestamp,
                values,
                attributes.getKinds(),
                attributes.getTtlsMs()));
      }
    } catch (SnapshotTooOldException e) {
      rejectOldSnapshot(read, e);
    }
  }

  /** Runs {@code continuation} once the keys of {@code read} are cached, or rejects it. */
  private void loadKeys(ShardMessage.ReadSnapshot read, Runnable continuation) {
    int maxSlot = LeaderContext.getMaxSlot(read.keys());
    CallId id = new CallId(read.txnId(), read.waitId());
    if ((!loadingReads.isEmpty() && loadingReads.contains(id)) || !checkSlot(read, maxSlot)) {
      return;
    }
    List<Key> keys = context.state.getData().findUncachedKeys(read.keys());
    if (keys.isEmpty()) {
      continuation.run();
      return;
    }
    loadingReads.add(id);
    context.loader.loadKeys(
        read,
        keys,
        () -> {
          loadingReads.remove(id);
          if (checkSlot(read, maxSlot)) {
            continuation.run();
          }
        },
        (code, reason) -> {
          loadingReads.remove(id);
          environment.rejectCall(read, code, reason);
        });
  }

  void rejectOldSnapshot(ShardMessage.Call call, SnapshotTooOldException cause) {
    // The location carries this shard's clock, so that a retry chooses a late enough timestamp.
    environment.sendLocation(call, CoordinatorMessage.Location.LEADER);
    environment.rejectCall(call, ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()));
  }

  /** Returns whether the shard still has {@code slot}, and otherwise rejects {@code call}. */
  boolean checkSlot(ShardMessage.Call call, int slot) {
    if (slot >= context.endSlot) {
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, environment.reportMovedSlots(call));
    }
    return slot < context.endSlot;
  }

  void completeCall(ShardMessage.Call call, long timestamp) {
    environment.sendResponse(
        new CoordinatorMessage.Completed(
            call.txnId(),
            call.waitId(),
            timestamp,
            List.of(),
            ValueKind.ALL_PLAIN,
            TxnReply.Values.NO_TTLS));
  }

  /**
   * Waits for the writers of {@code keys} (of any key, if empty) that were prepared at or before
   * {@code timestamp}.
   */
  void awaitWriters(ShardMessage.Call call, List<Key> keys, long timestamp, Runnable continuation) {
    ArrayDeque<ShardTransaction> writers = new ArrayDeque<>(0);
    Consumer<ShardTransaction> addIfPrepared =
        transaction -> {
          if (transaction.prepare != null && transaction.prepare.timestamp() <= timestamp) {
            writers.add(transaction);
          }
        };
    if (keys.isEmpty()) {
      locks.getTransactions().forEach(addIfPrepared);
    }
    for (Key key : keys) {
      locks.getEarlyRelease().forEachWriter(key, addIfPrepared);
      locks
          .getTable()
          .forEachHolder(
              key,
              holder -> {
                if (locks.getTable().getHeldMode(holder, key) != LockMode.SHARED) {
                  addIfPrepared.accept(holder);
                }
              });
    }
    awaitOutcomes(call, writers, continuation);
  }

  private void awaitOutcomes(
      ShardMessage.Call call, ArrayDeque<ShardTransaction> writers, Runnable continuation) {
    if (writers.isEmpty()) {
      continuation.run();
      return;
    }
    BlockedRead read = new BlockedRead(call, writers, continuation);
    blockedReads.add(read);
    read.awaitLastWriter();
  }

  /** Expires those of {@code keys} that are due; all due keys if it is empty, as for a scan. */
  private void expireDueKeys(List<Key> keys) {
    if (keys.isEmpty()) {
      context.expiry.proposeCutoff();
    } else if (context.state.mayHaveDueKeys()) {
      for (Key key : keys) {
        context.expiry.expireIfDue(
            key, StoredValues.getExpiry(context.state.getData().readLatest(key)));
      }
    }
  }

  private void wakeCeilingWaiters() {
    List<Runnable> waiters = ceilingWaiters;
    ceilingWaiters = new ArrayList<>();
    waiters.forEach(Runnable::run);
  }

  /** Waits until the applied log fixes the ceiling and the expiry cutoff for {@code timestamp}. */
  void awaitCeiling(ShardMessage.Call call, long timestamp, Runnable continuation) {
    long ceiling = context.state.getCeiling();
    long leadMicros =
        Math.max(
            MIN_CEILING_LEAD_MICROS,
            context.clock.getPhysicalMicros() + HybridClock.MAX_LEAD_MICROS - timestamp);
    // Raising it at half of the lead keeps a steady stream of reads from ever waiting.
    if (!raisingCeiling && ceiling < timestamp + leadMicros / 2) {
      raisingCeiling = true;
      context.log.appendCommand(
          new ShardCommand.RaiseCeiling(timestamp + leadMicros),
          () -> {
            raisingCeiling = false;
            wakeCeilingWaiters();
          });
    }
    if (timestamp <= ceiling && context.expiry.isAppliedUpTo(timestamp)) {
      continuation.run();
    } else if (ceilingWaiters.size() < MAX_CEILING_WAITERS) {
      ceilingWaiters.add(() -> awaitCeiling(call, timestamp, continuation));
    } else {
      environment.rejectCall(
          call,
          ErrorCode.OVERLOADED,
          "has the limit of " + MAX_CEILING_WAITERS + " reads waiting for replication");
    }
  }
}
