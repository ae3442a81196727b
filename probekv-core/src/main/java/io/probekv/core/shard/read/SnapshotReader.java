package io.probekv.core.shard.read;

import io.probekv.core.shard.commit.Voter;
import io.probekv.core.shard.data.SnapshotTooOldException;
import io.probekv.core.shard.leader.CallLoader;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.ShardEnvironment;
import io.probekv.core.shard.leader.ValueAttributes;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the calls of transactions that log nothing. */
public final class SnapshotReader {

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final Voter voter;
  private final ReadBarrier barrier;
  private final CallLoader loader;

  /** A coordinator resends a slow read, which must not be loaded twice. */
  private final Set<CallId> loadingReads = new HashSet<>();

  public SnapshotReader(
      LeaderContext context, LockService locks, Voter voter, ReadBarrier barrier) {
    this.context = context;
    this.environment = context.environment;
    this.locks = locks;
    this.registry = locks.getRegistry();
    this.voter = voter;
    this.barrier = barrier;
    this.loader = new CallLoader(context);
  }

  public void readSnapshot(ShardMessage.ReadSnapshot read) {
    context.clock.observeTimestamp(read.timestamp());
    if (read.mode() == ShardMessage.SnapshotMode.READ_AT) {
      readKeysAt(read, read.timestamp());
      return;
    }
    // An acknowledged commit is applied or still prepared here. Its outcome moves the clock past
    // it.
    context.replica.confirmLeadership(
        () ->
            barrier.awaitWriters(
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
      environment.completeCall(read, timestamp);
    }
  }

  /**
   * Checks that a transaction has held its locks until now. It takes no more, so they are released
   * at once. One that is prepared here has been declined by another shard.
   */
  public void confirmLocks(ShardMessage.ConfirmLocks confirm) {
    ShardTransaction transaction = registry.findTransaction(confirm.txnId());
    if (transaction == null
        || transaction.getLockToken() != confirm.lockToken()
        || !transaction.getDependencies().isEmpty()) {
      environment.rejectCall(confirm, ErrorCode.UNAVAILABLE, LockService.LOCKS_LOST);
      return;
    }
    // The next writer of these keys, under any leader, must commit after everything that this
    // transaction read on any shard. Otherwise a snapshot could order the two the other way.
    context.clock.observeTimestamp(confirm.timestamp());
    if (transaction.getPrepare() == null) {
      registry.releaseTransaction(transaction);
    } else {
      voter.decideTransaction(confirm.txnId(), ShardMessage.ABORTED);
    }
    long timestamp = context.clock.nextTimestamp();
    context.replica.confirmLeadership(
        () ->
            barrier.awaitCeiling(
                confirm, timestamp, () -> environment.completeCall(confirm, timestamp)));
  }

  /**
   * A dependency that aborts releases the transaction, which the confirmation of its locks then
   * reports.
   */
  public void awaitDependencies(ShardMessage.AwaitDependencies call) {
    ShardTransaction transaction = registry.findTransaction(call.txnId());
    if (transaction == null || transaction.getLockToken() != call.lockToken()) {
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, LockService.LOCKS_LOST);
      return;
    }
    barrier.awaitOutcomes(
        call,
        new ArrayDeque<>(transaction.getDependencies()),
        () -> environment.completeCall(call, context.clock.nextTimestamp()));
  }

  private void readKeysAt(ShardMessage.ReadSnapshot read, long timestamp) {
    barrier.awaitCeiling(
        read,
        timestamp,
        () ->
            barrier.awaitWriters(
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
      environment.rejectOldSnapshot(read, e);
    }
  }

  /** Expires those of {@code keys} that are due; all due keys if it is empty, as for a scan. */
  private void expireDueKeys(List<Key> keys) {
    if (keys.isEmpty()) {
      context.expiry.proposeCutoff();
    } else if (context.state.mayHaveDueKeys()) {
      for (Key key : keys) {
        context.expiry.expireIfDue(key, context.state.getData().readLatestExpiry(key));
      }
    }
  }

  /** Runs {@code continuation} once the keys of {@code read} are cached, or rejects it. */
  private void loadKeys(ShardMessage.ReadSnapshot read, Runnable continuation) {
    int maxSlot = LeaderContext.getMaxSlot(read.keys());
    CallId id = new CallId(read.txnId(), read.waitId());
    if ((!loadingReads.isEmpty() && loadingReads.contains(id))
        || !context.checkSlot(read, maxSlot)) {
      return;
    }
    List<Key> keys = context.state.getData().findUncachedKeys(read.keys());
    if (keys.isEmpty()) {
      continuation.run();
    } else {
      loadingReads.add(id);
      loader.loadCallKeys(
          read,
          keys,
          maxSlot,
          () -> loadingReads.remove(id),
          continuation,
          (code, reason) -> environment.rejectCall(read, code, reason));
    }
  }
}
