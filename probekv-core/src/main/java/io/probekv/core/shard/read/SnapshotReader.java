package io.probekv.core.shard.read;

import io.probekv.core.shard.commit.Voter;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.CallLoader;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.ValueAttributes;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the calls of transactions that log nothing. */
public final class SnapshotReader implements LeaderComponent {
  /** Visiting this many versions of a key costs about as much as the rest of its read. */
  private static final int FREE_VERSIONS_PER_KEY = 32;

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final Voter voter;
  private final ReadBarrier barrier;
  private final CallLoader loader;

  /** A coordinator resends a slow read, which must not be loaded twice. */
  private final Set<CallId> loadingReads = new HashSet<>();

  /** The confirmations that have released their locks and are not answered yet. */
  private final Set<CallId> pendingConfirmations = new HashSet<>();

  private final HistoryReadQueue historyReads;

  public SnapshotReader(
      LeaderContext context,
      LockService locks,
      Voter voter,
      ReadBarrier barrier,
      HistoryReadQueue historyReads) {
    this.context = context;
    this.environment = context.environment;
    this.locks = locks;
    this.registry = locks.getRegistry();
    this.voter = voter;
    this.barrier = barrier;
    this.loader = new CallLoader(context);
    this.historyReads = historyReads;
  }

  @Override
  public Class<ShardMessage.ReadMessage> getMessageFamily() {
    return ShardMessage.ReadMessage.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.ReadSnapshot read) {
      readSnapshot(read);
    } else if (message instanceof ShardMessage.ConfirmLocks confirm) {
      confirmLocks(confirm);
    } else {
      awaitDependencies((ShardMessage.AwaitDependencies) message);
    }
  }

  @Override
  public void tick() {
    barrier.expireReads();
  }

  private void readSnapshot(ShardMessage.ReadSnapshot read) {
    // Any answer releases the read's charge, so no other copy may wait for one.
    if (environment.pendingReads.containsRead(read)) {
      return;
    }
    if (!environment.pendingReads.tryAddRead(read)) {
      environment.rejectCall(read, ErrorCode.OVERLOADED, "has no memory for more waiting reads");
      return;
    }
    context.clock.observeTimestamp(read.timestamp());
    if (read.mode() == ShardMessage.SnapshotMode.READ_AT) {
      readKeysAt(read, read.timestamp());
      return;
    }
    // An acknowledged commit is applied or still prepared here. Its outcome moves the clock past
    // it.
    context.replica.confirmLeadership(
        () ->
            barrier.awaitAcknowledgedWriters(
                read, read.keys(), () -> loadKeys(read, () -> chooseTimestamp(read))));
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
  private void confirmLocks(ShardMessage.ConfirmLocks confirm) {
    CallId callId = new CallId(confirm.txnId(), confirm.waitId());
    if (pendingConfirmations.contains(callId)) {
      return;
    }
    ShardTransaction transaction = registry.findTransaction(confirm.txnId());
    if (transaction == null
        || transaction.getLockToken() != confirm.lockToken()
        || !transaction.getDependencies().isEmpty()) {
      reportLostLocks(confirm);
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
    pendingConfirmations.add(callId);
    Runnable onAnswered = () -> pendingConfirmations.remove(callId);
    context.replica.confirmLeadership(
        () ->
            barrier.awaitMaxReadTimestamp(
                confirm,
                timestamp,
                () -> {
                  onAnswered.run();
                  environment.completeCall(confirm, timestamp);
                },
                onAnswered));
  }

  /**
   * A dependency that aborts releases the transaction, which the confirmation of its locks then
   * reports.
   */
  private void awaitDependencies(ShardMessage.AwaitDependencies call) {
    ShardTransaction transaction = registry.findTransaction(call.txnId());
    if (transaction == null || transaction.getLockToken() != call.lockToken()) {
      reportLostLocks(call);
      return;
    }
    barrier.awaitOutcomes(
        call,
        new ArrayDeque<>(transaction.getDependencies()),
        () -> environment.completeCall(call, context.clock.nextTimestamp()));
  }

  private void reportLostLocks(ShardMessage.Call call) {
    if (registry.isAbortedDependent(call.txnId())) {
      environment.rejectCall(call, ErrorCode.ABORTED, Voter.DEPENDENCY_FAILED.message());
    } else {
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, LockService.LOCKS_LOST);
    }
  }

  private void readKeysAt(ShardMessage.ReadSnapshot read, long timestamp) {
    barrier.awaitMaxReadTimestamp(
        read,
        timestamp,
        () ->
            barrier.awaitWriters(
                read, read.keys(), timestamp, () -> loadAndSendValues(read, timestamp)));
  }

  private void loadAndSendValues(ShardMessage.ReadSnapshot read, long timestamp) {
    loadKeys(read, () -> sendOrDeferValues(read, timestamp));
  }

  private void sendOrDeferValues(ShardMessage.ReadSnapshot read, long timestamp) {
    long freeCount = (long) FREE_VERSIONS_PER_KEY * read.keys().size();
    historyReads.runOrDefer(
        read,
        () -> context.state.getData().exceedsVersionCount(read.keys(), timestamp, freeCount),
        () -> sendValues(read, timestamp),
        () -> loadAndSendValues(read, timestamp));
  }

  /** Uses and extends {@code valuesByKey}, so that a call visits a long history only once. */
  private byte @Nullable [] readKey(
      Key key, long timestamp, int prefixBytes, Map<Key, byte @Nullable []> valuesByKey)
      throws SnapshotTooOldException {
    if (valuesByKey.containsKey(key)) {
      return valuesByKey.get(key);
    }
    ShardData data = context.state.getData();
    long startCount = data.getVisitedVersionCount();
    byte[] stored = data.readAt(key, timestamp, prefixBytes);
    if (data.getVisitedVersionCount() - startCount > FREE_VERSIONS_PER_KEY) {
      valuesByKey.put(key, stored);
    }
    return stored;
  }

  private void sendValues(ShardMessage.ReadSnapshot read, long timestamp) {
    try {
      ValueAttributes attributes = new ValueAttributes(context.state, read.keys().size());
      Map<Key, byte @Nullable []> valuesByKey = new HashMap<>();
      List<byte @Nullable []> values =
          environment.readValues(
              read,
              read.keys(),
              (key, prefixBytes) ->
                  attributes.recordValue(readKey(key, timestamp, prefixBytes, valuesByKey)));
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
