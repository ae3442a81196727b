package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiringKeys;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.feed.FeedLog;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.ReplacedValues;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log has established: its keys, prepared transactions, outcomes and timestamps.
 *
 * <p>A leader applies an outcome as soon as it learns it, ahead of the log. The outcome is a fact
 * that durable votes decided, so checkpoints and snapshots may include it. The outcome record then
 * changes no key.
 */
public final class ShardState {
  /** A report of work may read the clock, so small commits share one. */
  private static final int MIN_REPORTED_KEY_COUNT = 32;

  private final int shardId;
  private final HybridClock clock;
  private final IntConsumer recordKeyWork;
  private final ShardClock shardClock;
  private final ShardData data;
  private final ExpiringKeys expiringKeys;
  private final SnapshotLayers layers;
  private final WriteApplier applier;
  private final LoggedTransactions transactions;
  private final FeedLog feed;
  private final FeedTimeConverter feedTimes;
  private final ExpiredValueCollector collector;
  private final ControlState control;
  private final int firstSlot;
  private int endSlot;
  private long maxReadTimestamp;
  private long maxTimestamp;
  private long closedTimestamp;
  private boolean isLeading;
  private long commitCount;
  private int unreportedKeyCount;

  public ShardState(
      int shardId,
      KeyLoader loader,
      HybridClock clock,
      LongSupplier readMonotonicMicros,
      IntConsumer recordKeyWork,
      IntSupplier getClusterVersion) {
    Store store = loader.getStore();
    ShardMetadata metadata = ShardMetadata.readFrom(store, shardId);
    this.shardId = shardId;
    this.clock = clock;
    this.recordKeyWork = recordKeyWork;
    firstSlot = metadata.firstSlot();
    endSlot = metadata.endSlot();
    maxReadTimestamp = metadata.maxReadTimestamp();
    shardClock = new ShardClock(readMonotonicMicros, metadata.shardTime());
    expiringKeys =
        new ExpiringKeys(
            store,
            shardId,
            () -> getData().createDeleter(),
            () -> StoreKeys.getDataRange(firstSlot, endSlot),
            readMonotonicMicros,
            metadata.earliestExpiry());
    layers = new SnapshotLayers(expiringKeys.getStore(), store, shardId, metadata.maxTimestamp());
    data =
        new ShardData(
            loader,
            expiringKeys.getStore(),
            metadata.maxTimestamp(),
            metadata.cutoff(),
            new ReplacedValues(
                expiringKeys.getStore(),
                new RetainedSnapshots(
                    expiringKeys.getStore(), shardId, ShardMetadata.DIRECTORY + "/scan"),
                layers,
                () -> getClusterVersion.getAsInt() >= ClusterVersions.FOURTH));
    data.getStripeIndex().addKeys(metadata.stripedKeys());
    data.getStripeIndex().confirmStripes(metadata.confirmedStripes());
    applier = new WriteApplier(data, expiringKeys);
    transactions = new LoggedTransactions(store, shardId, metadata);
    feed = new FeedLog(store, shardId, ShardMetadata.DIRECTORY + "/feed");
    feedTimes = new FeedTimeConverter(feed, data.getExpiryHistory());
    collector = new ExpiredValueCollector(this, expiringKeys, layers, getClusterVersion);
    control = new ControlState(store, shardId);
    observeTimestamp(metadata.maxTimestamp());
  }

  /** Returns the stored state of an empty shard. */
  public static StoreBatch createInitialState(int shardId, int firstSlot, int endSlot) {
    return writer ->
        ShardMetadata.createInitial(
                firstSlot,
                endSlot,
                0,
                0,
                ShardClock.INITIAL_TIME,
                ExpiryCutoff.INITIAL,
                ExpirySweeper.NEVER,
                List.of(),
                List.of())
            .writeTo(writer, shardId);
  }

  public ShardData getData() {
    return data;
  }

  public FeedLog getFeed() {
    return feed;
  }

  public ExpiredValueCollector getCollector() {
    return collector;
  }

  public ControlState getControl() {
    return control;
  }

  public LoggedTransactions getTransactions() {
    return transactions;
  }

  public FeedStatus createFeedStatus() {
    return feed.createStatus(endSlot, transactions.computeResolvedTimestamp(closedTimestamp));
  }

  public int getFirstSlot() {
    return firstSlot;
  }

  public int getEndSlot() {
    return endSlot;
  }

  public long getMaxReadTimestamp() {
    return maxReadTimestamp;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public long getCommitCount() {
    return commitCount;
  }

  public long getWrittenBytes() {
    return applier.getWrittenBytes();
  }

  public boolean hasExpiringKeys() {
    return expiringKeys.getEarliestExpiry() != ExpirySweeper.NEVER;
  }

  /** Returns false only if no key has a TTL, and no applied prepare sets one. */
  public boolean mayHaveTtls() {
    return transactions.getPreparedCount() > 0 || hasExpiringKeys();
  }

  /** Returns whether any key may have reached its expiry time. */
  public boolean mayHaveDueKeys() {
    return hasExpiringKeys() && expiringKeys.getEarliestExpiry() <= readShardTime();
  }

  /** Returns the time in which expiry is measured; see {@link ShardClock}. */
  public long readShardTime() {
    return shardClock.readTime();
  }

  /**
   * Sets whether this replica leads. A leader keeps its own shard time, and its writes retain the
   * values that they replace, for snapshots.
   */
  public void setLeading(boolean isLeading) {
    this.isLeading = isLeading;
  }

  public List<KeyRange> getKeyRanges() {
    return getKeyRanges(shardId, firstSlot, endSlot);
  }

  public static List<KeyRange> getKeyRanges(int shardId, int firstSlot, int endSlot) {
    return List.of(
        StoreKeys.getMetadataRange(shardId, ShardMetadata.DIRECTORY),
        StoreKeys.getDataRange(firstSlot, endSlot));
  }

  /**
   * Applies any command of {@code term} but a split, which this replica had by the monotonic {@code
   * receivedMicros}.
   */
  public void applyCommand(ShardCommand command, long term, long receivedMicros) {
    if (command instanceof ShardCommand.Prepare prepare) {
      observeLeaderClock(prepare.timestamp());
      adoptWriteTime(term, prepare.shardTime(), receivedMicros);
      if (prepare.isCommit()) {
        commitWrites(prepare, prepare.timestamp());
      } else {
        transactions.addPrepare(prepare);
      }
    } else if (command instanceof ShardCommand.Outcome outcome) {
      decideTransaction(transactions.removePrepared(outcome.txnId()), outcome.commitTimestamp());
    } else if (command instanceof ShardCommand.Fence fence) {
      // The minimum start timestamp follows the clock, and only the minimum start timestamp removes
      // a fence.
      observeTimestamp(fence.startTimestamp());
      transactions.addFence(fence);
    } else if (command instanceof ShardCommand.RaiseMinStartTimestamp raise) {
      transactions.raiseMinStartTimestamp(raise.timestamp());
      observeTimestamp(transactions.getMinStartTimestamp());
    } else if (command instanceof ShardCommand.RaiseMaxReadTimestamp raise) {
      maxReadTimestamp = Math.max(maxReadTimestamp, raise.timestamp());
      feedTimes.recordClockReading(raise.clockReading());
    } else if (command instanceof ShardCommand.Expire expire) {
      observeLeaderClock(expire.cutoff().timestamp());
      layers.recordCutoff(getCutoff(), expire.cutoff().timestamp());
      boolean raisesOffset = getCutoff().isOffsetFarBelow(expire.cutoff().timeOffset());
      data.getExpiryHistory()
          .addCutoff(
              expire.repeatsLockedValues()
                  ? expire.cutoff().withLockedValues(getCutoff().lockedValues())
                  : expire.cutoff());
      recordLeaderTime(term, expire.cutoff().shardTime(), receivedMicros);
      if (raisesOffset && !isLeading) {
        // As the next leader, a replica that is ahead would push the timestamps ahead by as much.
        shardClock.resetToLeaderTime();
      }
    } else if (command instanceof ShardCommand.CloseTimestamp close) {
      observeLeaderClock(close.timestamp());
      closedTimestamp = close.timestamp();
      if (close.suspendsRetention()) {
        feed.suspendRetention();
      }
    } else if (command instanceof ShardCommand.ClockReading reading) {
      feedTimes.recordClockReading(reading);
    } else if (command instanceof ShardCommand.DescribePrepare description) {
      PreparedTransaction transaction = transactions.findPrepared(description.txnId());
      if (transaction == null || !transaction.isDecided()) {
        feed.describePrepare(description.txnId(), description.writes());
      }
    } else if (command instanceof ShardCommand.SetFeedRetention setting) {
      observeLeaderClock(setting.timestamp());
      feed.setRetention(
          setting.leaseId(),
          setting.userId(),
          setting.retentionMs(),
          setting.savedTimestamp(),
          maxTimestamp,
          transactions.listUndecidedIds());
    } else if (command instanceof ShardCommand.StartSnapshot start) {
      observeLeaderClock(start.snapshot().id());
      if (start.snapshot().timestamp() >= maxTimestamp - ExpiryHistory.MIN_SPAN_MICROS) {
        data.getRetainedSnapshots().startSnapshot(start.snapshot());
      }
    } else if (command instanceof ShardCommand.CompleteSnapshot completion) {
      data.getRetainedSnapshots()
          .completeSnapshot(completion.snapshot(), completion.keys(), completion.values());
    } else if (command instanceof ShardCommand.ConfirmStripes confirmation) {
      data.getStripeIndex().confirmStripes(confirmation.stripes());
    } else if (command instanceof ShardCommand.RenewSnapshotLease renewal) {
      data.getRetainedSnapshots().resetLeaseAge(renewal.id());
    } else if (command instanceof ShardCommand.SetSnapshotCatalog setting) {
      layers.applyCatalog(setting.catalog());
    } else if (command instanceof ShardCommand.Control change) {
      applyControl(change, term, receivedMicros);
    } else if (command instanceof ShardCommand.DropSnapshot drop) {
      data.getRetainedSnapshots().dropSnapshot(drop.id());
    } else {
      transactions.forgetCommits((ShardCommand.Forget) command);
    }
  }

  private void applyControl(ShardCommand.Control command, long term, long receivedMicros) {
    if (command instanceof ShardCommand.SetWriteMode setting) {
      observeLeaderClock(setting.timestamp());
      control.setMode(setting.mode());
    } else if (command instanceof ShardCommand.SetLoadStartTime start) {
      adoptWriteTime(term, start.shardTime(), receivedMicros);
      control.setLoadStartTime(start.shardTime());
    } else if (command instanceof ShardCommand.StageChanges stage) {
      control.stageChanges(stage.changes());
      if (!isLeading) {
        loadWrittenKeys(stage.changes().writes(), () -> {});
      }
    } else if (command instanceof ShardCommand.SyncStandby sync) {
      observeLeaderClock(sync.timestamp());
      adoptWriteTime(term, sync.shardTime(), receivedMicros);
      if (control.getMode().kind() == WriteMode.Kind.STANDBY) {
        feed.skipCommitsUpTo(sync.timestamp());
      }
      long commitTimestamp = sync.control().rounds().commitTimestamp();
      control.syncStandby(
          sync,
          write -> {
            if (write.getSlot() >= firstSlot && write.getSlot() < endSlot) {
              reportKeyWork(1);
              applier.applyChange(write, sync.shardTime(), commitTimestamp, isLeading);
            }
          });
    }
  }

  /** Caches the keys that a round will read to apply {@code writes}, and runs {@code onLoaded}. */
  public void loadWrittenKeys(WriteList writes, Runnable onLoaded) {
    List<Key> keys = new ArrayList<>(0);
    for (WriteCursor write = new WriteCursor().reset(writes); write.next(); ) {
      if ((isLeading || write.isAdd())
          && write.getSlot() >= firstSlot
          && write.getSlot() < endSlot
          && !data.tryCache(write)) {
        keys.add(write.toKey());
      }
    }
    if (keys.isEmpty()) {
      onLoaded.run();
    } else {
      data.loadKeys(keys, isComplete -> onLoaded.run());
    }
  }

  /** Applies the outcome of a prepared transaction ahead of its log record. */
  public void applyOutcomeEarly(TxnId txnId, long commitTimestamp) {
    decideTransaction(transactions.findPrepared(txnId), commitTimestamp);
  }

  /** Removes the slots that {@code split} moves, and returns the new shard's stored state. */
  public StoreBatch applySplit(ShardCommand.Split split) {
    ShardMetadata child =
        ShardMetadata.createInitial(
            split.splitSlot(),
            endSlot,
            maxReadTimestamp,
            maxTimestamp,
            readShardTime(),
            getCutoff(),
            expiringKeys.getEarliestExpiry(),
            data.getStripeIndex().listKeys(split.splitSlot(), endSlot),
            data.getStripeIndex().listConfirmed(split.splitSlot(), endSlot));
    double childShare = (double) (endSlot - split.splitSlot()) / (endSlot - firstSlot);
    StoreBatch childLayers = layers.forkState(split.childShardId(), split.splitSlot(), childShare);
    endSlot = split.splitSlot();
    data.getStripeIndex().removeKeysFrom(endSlot);
    StoreBatch childPartitions = expiringKeys.forkState(split.childShardId());
    StoreBatch childFeed = feed.forkState(split.childShardId());
    StoreBatch childControl = control.forkState(split.childShardId());
    StoreBatch childSnapshots =
        data.getRetainedSnapshots().forkState(split.splitSlot(), split.childShardId());
    return writer -> {
      child.writeTo(writer, split.childShardId());
      childPartitions.writeTo(writer);
      childFeed.writeTo(writer);
      childControl.writeTo(writer);
      childSnapshots.writeTo(writer);
      childLayers.writeTo(writer);
    };
  }

  public StoreBatch takeCheckpoint() {
    ShardMetadata metadata =
        new ShardMetadata(
            ShardMetadata.FORMAT_VERSION,
            firstSlot,
            endSlot,
            transactions.getMinStartTimestamp(),
            maxReadTimestamp,
            maxTimestamp,
            transactions.getForgottenTimestamp(),
            readShardTime(),
            getCutoff(),
            expiringKeys.getEarliestExpiry(),
            data.getStripeIndex().listKeys(firstSlot, endSlot),
            transactions.listPrepares(),
            transactions.listUnloggedOutcomes(),
            transactions.listFences(),
            data.getStripeIndex().listConfirmed(firstSlot, endSlot),
            List.of(),
            transactions.listExemptStartTimestamps());
    StoreBatch outcomes = transactions.takeCheckpoint();
    StoreBatch changes = feed.takeCheckpoint();
    StoreBatch controlChanges = control.takeCheckpoint();
    StoreBatch keys = collector.takeKeyCheckpoint();
    return writer -> {
      metadata.writeTo(writer, shardId);
      outcomes.writeTo(writer);
      changes.writeTo(writer);
      controlChanges.writeTo(writer);
      keys.writeTo(writer);
    };
  }

  public void onCheckpointWritten() {
    data.onCheckpointWritten();
    feed.onCheckpointWritten();
    layers.onCheckpointWritten();
    expiringKeys.onCheckpointWritten();
  }

  private ExpiryCutoff getCutoff() {
    return data.getExpiryHistory().getLatest();
  }

  /** A follower's clock must not be ahead of the time at which a write's TTL starts. */
  private void adoptWriteTime(long term, long shardTime, long receivedMicros) {
    if (shardTime != ShardCommand.Prepare.NO_SHARD_TIME && !isLeading) {
      recordLeaderTime(term, shardTime, receivedMicros);
      shardClock.resetToLeaderTime();
    }
  }

  private void reportKeyWork(int keyCount) {
    unreportedKeyCount += keyCount;
    if (unreportedKeyCount >= MIN_REPORTED_KEY_COUNT) {
      recordKeyWork.accept(unreportedKeyCount);
      unreportedKeyCount = 0;
    }
  }

  private void recordLeaderTime(long term, long loggedTime, long receivedMicros) {
    if (!isLeading) {
      shardClock.recordLeaderTime(
          term, Math.max(loggedTime, getCutoff().shardTime()), receivedMicros);
    }
  }

  private void decideTransaction(@Nullable PreparedTransaction transaction, long commitTimestamp) {
    if (transaction == null || !transactions.recordOutcome(transaction, commitTimestamp)) {
      return;
    }
    if (commitTimestamp == ShardMessage.ABORTED) {
      feed.recordAbort(transaction.prepare.txnId());
    } else {
      commitWrites(transaction.prepare, commitTimestamp);
    }
  }

  private void commitWrites(ShardCommand.Prepare prepare, long commitTimestamp) {
    if (!prepare.dependencies().isEmpty() || commitTimestamp < prepare.timestamp()) {
      throw new IllegalStateException(
          "transaction "
              + prepare.txnId()
              + " commits at "
              + commitTimestamp
              + " with vote timestamp "
              + prepare.timestamp()
              + " and dependencies "
              + prepare.dependencies());
    }
    observeTimestamp(commitTimestamp);
    reportKeyWork(prepare.writes().size());
    applier.applyWrites(prepare, commitTimestamp, isLeading);
    transactions.addCommit(prepare, commitTimestamp);
    feedTimes.recordCommit(prepare, commitTimestamp);
    commitCount++;
  }

  /** Takes a logged reading of the leader's clock, which is the same on every replica. */
  private void observeLeaderClock(long timestamp) {
    observeTimestamp(timestamp);
    feed.recordLoggedTimestamp(
        timestamp, firstSlot, endSlot, mayHaveTtls(), feedTimes.computeMaxIdleMicros(timestamp));
  }

  private void observeTimestamp(long timestamp) {
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    layers.observeTimestamp(timestamp);
    clock.observeTimestamp(timestamp);
  }
}
