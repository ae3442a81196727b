package io.probekv.core.shard.state;

import io.probekv.core.feed.FeedLog;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.ExpiryCutoff;
import io.probekv.core.shard.data.ExpiryHistory;
import io.probekv.core.shard.data.ExpirySweeper;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.KeyPrefetcher;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log has established: its keys, prepared transactions, outcomes and timestamps.
 *
 * <p>A leader applies an outcome as soon as it learns it, ahead of the log. The outcome is a fact
 * that durable votes decided, so checkpoints and snapshots may include it. The transaction stays
 * listed as prepared until the outcome record is applied too, which then changes no key.
 *
 * <p>A commit removes itself from the dependencies of later prepares and raises their timestamps. A
 * dependency that is still listed is therefore undecided or aborted.
 *
 * <p>The attempts of one commit share its id, and differ in their start timestamps. Each follows
 * the durable refusal of the one before, and in the log also its outcome.
 */
public final class ShardState {
  private static final Vote.Refused ABORTED_VOTE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "aborted the transaction during recovery");
  private static final Vote.Refused TOO_OLD_VOTE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "received the prepare too late");

  private final int shardId;
  private final HybridClock clock;
  private final ShardClock shardClock;
  private final ShardData data;
  private final KeyPrefetcher prefetcher;
  private final ExpirySweeper sweeper;
  private final OutcomeLedger ledger;
  private final FeedLog feed;
  private final Map<TxnId, PreparedTransaction> prepared = new LinkedHashMap<>();
  private final Map<TxnId, ShardCommand.Fence> fences = new LinkedHashMap<>();
  private final int firstSlot;
  private int endSlot;
  private long minStartTimestamp;
  private long ceiling;
  private long maxTimestamp;
  private long closedTimestamp;
  private long earliestDirtyExpiry = ExpirySweeper.NEVER;
  private long earliestCheckpointExpiry = ExpirySweeper.NEVER;
  private boolean isLeading;
  private long commitCount;
  private long writtenBytes;

  public ShardState(
      int shardId, KeyLoader loader, HybridClock clock, LongSupplier readMonotonicMicros) {
    Store store = loader.getStore();
    ShardMetadata metadata = ShardMetadata.readFrom(store, shardId);
    this.shardId = shardId;
    this.clock = clock;
    prefetcher = loader.getPrefetcher();
    firstSlot = metadata.firstSlot();
    endSlot = metadata.endSlot();
    minStartTimestamp = metadata.minStartTimestamp();
    ceiling = metadata.ceiling();
    shardClock = new ShardClock(readMonotonicMicros, metadata.shardTime());
    data =
        new ShardData(
            loader,
            metadata.maxTimestamp(),
            metadata.cutoff(),
            new RetainedSnapshots(store, shardId, ShardMetadata.DIRECTORY + "/scan"));
    data.getStripeIndex().addKeys(metadata.stripedKeys());
    sweeper =
        new ExpirySweeper(
            store,
            data,
            () -> StoreKeys.getDataRange(firstSlot, endSlot),
            readMonotonicMicros,
            metadata.earliestExpiry());
    ledger = new OutcomeLedger(store, shardId, metadata.forgottenTimestamp());
    feed = new FeedLog(store, shardId, ShardMetadata.DIRECTORY + "/feed");
    observeTimestamp(metadata.maxTimestamp());
    metadata.prepares().forEach(this::addPrepare);
    metadata
        .unloggedOutcomes()
        .forEach(
            outcome ->
                Objects.requireNonNull(prepared.get(outcome.txnId())).commitTimestamp =
                    outcome.commitTimestamp());
    metadata.fences().forEach(fence -> fences.put(fence.txnId(), fence));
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
                List.of())
            .writeTo(writer, shardId);
  }

  public ShardData getData() {
    return data;
  }

  public FeedLog getFeed() {
    return feed;
  }

  public FeedStatus createFeedStatus() {
    long resolvedTimestamp = closedTimestamp;
    for (PreparedTransaction transaction : prepared.values()) {
      if (!transaction.isDecided()) {
        resolvedTimestamp = Math.min(resolvedTimestamp, transaction.prepare.timestamp() - 1);
      }
    }
    return feed.createStatus(endSlot, resolvedTimestamp);
  }

  public int getFirstSlot() {
    return firstSlot;
  }

  public int getEndSlot() {
    return endSlot;
  }

  public long getMinStartTimestamp() {
    return minStartTimestamp;
  }

  public long getForgottenTimestamp() {
    return ledger.getForgottenTimestamp();
  }

  public long getCeiling() {
    return ceiling;
  }

  public long getCommitCount() {
    return commitCount;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public int getPreparedCount() {
    return prepared.size();
  }

  public long countRetainedOutcomes() {
    return ledger.countCommits() + fences.size();
  }

  public boolean hasExpiringKeys() {
    return getEarliestExpiry() != ExpirySweeper.NEVER;
  }

  /** Returns whether any key may have reached its expiry time. */
  public boolean mayHaveDueKeys() {
    return hasExpiringKeys() && getEarliestExpiry() <= readShardTime();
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

  public boolean isUndecided(TxnId txnId) {
    PreparedTransaction transaction = prepared.get(txnId);
    return transaction != null && !transaction.isDecided();
  }

  public List<KeyRange> getKeyRanges() {
    return getKeyRanges(shardId, firstSlot, endSlot);
  }

  public static List<KeyRange> getKeyRanges(int shardId, int firstSlot, int endSlot) {
    return List.of(
        StoreKeys.getMetadataRange(shardId, ShardMetadata.DIRECTORY),
        StoreKeys.getDataRange(firstSlot, endSlot));
  }

  /** Returns the prepares whose outcome record has not been applied. */
  public List<ShardCommand.Prepare> listPrepares() {
    return prepared.values().stream().map(transaction -> transaction.prepare).toList();
  }

  /** Returns the prepare of {@code txnId}, whose outcome record must not have been applied. */
  public ShardCommand.Prepare getPrepare(TxnId txnId) {
    return Objects.requireNonNull(prepared.get(txnId)).prepare;
  }

  /** Returns the outcomes that were applied ahead of the log. */
  public List<ShardCommand.Outcome> listUnloggedOutcomes() {
    return prepared.values().stream()
        .filter(PreparedTransaction::isDecided)
        .map(
            transaction ->
                new ShardCommand.Outcome(transaction.prepare.txnId(), transaction.commitTimestamp))
        .toList();
  }

  /**
   * Returns the shards that must report before the commits before {@code timestamp} can be
   * forgotten.
   */
  public IntOpenHashSet collectParticipants(long timestamp) {
    return ledger.collectParticipants(timestamp);
  }

  /**
   * Returns this shard's vote, or null if it has none yet. The caller must first rule out a prepare
   * that it accepted and has not yet applied, or that waits for dependencies.
   */
  public @Nullable Vote findVote(TxnId txnId, long startTimestamp) {
    long commitTimestamp = ledger.findCommit(txnId.incarnation(), startTimestamp);
    if (commitTimestamp != OutcomeLedger.NOT_FOUND) {
      return new Vote.Committed(commitTimestamp);
    }
    ShardCommand.Fence fence = fences.get(txnId);
    if (fence != null && fence.startTimestamp() >= startTimestamp) {
      return fence.startTimestamp() == startTimestamp ? fence.vote() : ABORTED_VOTE;
    }
    PreparedTransaction transaction = prepared.get(txnId);
    if (transaction != null && transaction.prepare.startTimestamp() >= startTimestamp) {
      // A dependent is refused before its outcome is logged, and the minimum start timestamp may
      // have removed its
      // fence. One that the caller no longer tracks, but that has dependencies, was aborted too.
      return transaction.commitTimestamp == ShardMessage.ABORTED
              || transaction.prepare.startTimestamp() > startTimestamp
              || !transaction.prepare.dependencies().isEmpty()
          ? ABORTED_VOTE
          : new Vote.Prepared(transaction.prepare.timestamp());
    }
    if (startTimestamp < ledger.getForgottenTimestamp()) {
      return new Vote.Forgotten();
    }
    return startTimestamp < minStartTimestamp ? TOO_OLD_VOTE : null;
  }

  /**
   * Returns the uncached keys that {@code commands} add to. It also loads what they write into the
   * CPU's cache, in short loops whose misses overlap.
   */
  public List<Key> findUncachedCounters(List<ShardCommand> commands) {
    ArrayList<ShardCommand.Prepare> prepares = new ArrayList<>(commands.size());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Outcome outcome) {
        PreparedTransaction transaction = prepared.get(outcome.txnId());
        if (transaction != null) {
          prepares.add(transaction.prepare);
        }
      } else if (commands.get(i) instanceof ShardCommand.Prepare prepare) {
        prepares.add(prepare);
      }
    }
    ArrayList<Key> counters = new ArrayList<>();
    for (int i = 0; i < prepares.size(); i++) {
      List<Write> writes = prepares.get(i).writes();
      prefetcher.addWrites(writes);
      for (int j = 0; j < writes.size(); j++) {
        if (writes.get(j).asAdd() != null) {
          counters.add(writes.get(j).key());
        }
      }
    }
    prefetcher.prefetchKeys();
    return data.findUncachedKeys(counters);
  }

  /** Loads into the CPU's cache the keys that a leader's own {@code commands} will write. */
  public void prefetchCommits(List<ShardCommand> commands) {
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Prepare prepare && prepare.isCommit()) {
        prefetcher.addWrites(prepare.writes());
      }
    }
    prefetcher.prefetchKeys();
  }

  /** Returns the writes of {@code txnId}, or an empty list if it is not prepared. */
  public List<Write> getPreparedWrites(TxnId txnId) {
    PreparedTransaction transaction = prepared.get(txnId);
    return transaction == null ? List.of() : transaction.prepare.writes();
  }

  /**
   * Applies any command but a split, which this replica had by the monotonic {@code
   * receivedMicros}.
   */
  public void applyCommand(ShardCommand command, long receivedMicros) {
    if (command instanceof ShardCommand.Prepare prepare) {
      observeLeaderClock(prepare.timestamp());
      if (prepare.shardTime() != ShardCommand.Prepare.NO_SHARD_TIME) {
        followShardTime(prepare.shardTime(), receivedMicros);
      }
      if (prepare.isCommit()) {
        commitWrites(prepare, prepare.timestamp());
      } else {
        addPrepare(prepare);
      }
    } else if (command instanceof ShardCommand.Outcome outcome) {
      decideTransaction(prepared.remove(outcome.txnId()), outcome.commitTimestamp());
    } else if (command instanceof ShardCommand.Fence fence) {
      // The minimum start timestamp follows the clock, and only the minimum start timestamp removes
      // a fence.
      observeTimestamp(fence.startTimestamp());
      addFence(fence);
    } else if (command instanceof ShardCommand.RaiseMinStartTimestamp raise) {
      minStartTimestamp = Math.max(minStartTimestamp, raise.timestamp());
      observeTimestamp(minStartTimestamp);
      fences.values().removeIf(fence -> fence.startTimestamp() < minStartTimestamp);
    } else if (command instanceof ShardCommand.RaiseCeiling raise) {
      ceiling = Math.max(ceiling, raise.timestamp());
    } else if (command instanceof ShardCommand.Expire expire) {
      observeLeaderClock(expire.cutoff().timestamp());
      data.getExpiryHistory().addCutoff(expire.cutoff());
      followShardTime(expire.cutoff().shardTime(), receivedMicros);
    } else if (command instanceof ShardCommand.CloseTimestamp close) {
      observeLeaderClock(close.timestamp());
      closedTimestamp = close.timestamp();
    } else if (command instanceof ShardCommand.DescribePrepare description) {
      feed.describePrepare(description.txnId(), description.writes());
    } else if (command instanceof ShardCommand.SetFeedRetention setting) {
      observeLeaderClock(setting.timestamp());
      feed.setRetention(
          setting.leaseId(),
          setting.retentionMs(),
          maxTimestamp,
          prepared.keySet().stream().filter(this::isUndecided).toList());
    } else if (command instanceof ShardCommand.StartSnapshot start) {
      observeLeaderClock(start.snapshot().id());
      if (start.snapshot().timestamp() >= maxTimestamp - ExpiryHistory.MIN_SPAN_MICROS) {
        data.getRetainedSnapshots().startSnapshot(start.snapshot());
      }
    } else if (command instanceof ShardCommand.CompleteSnapshot completion) {
      data.getRetainedSnapshots()
          .completeSnapshot(completion.snapshot(), completion.keys(), completion.values());
    } else if (command instanceof ShardCommand.DropSnapshot drop) {
      data.getRetainedSnapshots().dropSnapshot(drop.id());
    } else {
      ledger.forgetCommits((ShardCommand.Forget) command);
    }
  }

  /** Applies the outcome of a prepared transaction ahead of its log record. */
  public void applyOutcomeEarly(TxnId txnId, long commitTimestamp) {
    decideTransaction(prepared.get(txnId), commitTimestamp);
  }

  /** Removes the slots that {@code split} moves, and returns the new shard's stored state. */
  public StoreBatch applySplit(ShardCommand.Split split) {
    ShardMetadata child =
        ShardMetadata.createInitial(
            split.splitSlot(),
            endSlot,
            ceiling,
            maxTimestamp,
            readShardTime(),
            getCutoff(),
            getEarliestExpiry(),
            data.getStripeIndex().listKeys(split.splitSlot(), endSlot));
    endSlot = split.splitSlot();
    data.getStripeIndex().removeKeysFrom(endSlot);
    StoreBatch childFeed = feed.forkState(split.childShardId());
    StoreBatch childSnapshots =
        data.getRetainedSnapshots().forkState(split.splitSlot(), split.childShardId());
    return writer -> {
      child.writeTo(writer, split.childShardId());
      childFeed.writeTo(writer);
      childSnapshots.writeTo(writer);
    };
  }

  /**
   * Deletes some keys that had expired at {@code timestamp}; see {@link ExpirySweeper#sweepKeys}.
   */
  public void sweepExpiredKeys(long timestamp, Runnable onSwept) {
    if (hasExpiringKeys()) {
      long maxSweptTimestamp = maxTimestamp - ExpiryHistory.MIN_SPAN_MICROS;
      ExpiryCutoff cutoff =
          data.getExpiryHistory().findNearest(Math.min(timestamp, maxSweptTimestamp));
      if (cutoff.timestamp() <= maxSweptTimestamp) {
        sweeper.sweepKeys(cutoff, onSwept);
      }
    }
  }

  public StoreBatch takeCheckpoint() {
    ShardMetadata metadata =
        new ShardMetadata(
            ShardMetadata.FORMAT_VERSION,
            firstSlot,
            endSlot,
            minStartTimestamp,
            ceiling,
            maxTimestamp,
            ledger.getForgottenTimestamp(),
            readShardTime(),
            getCutoff(),
            getEarliestExpiry(),
            data.getStripeIndex().listKeys(firstSlot, endSlot),
            listPrepares(),
            listUnloggedOutcomes(),
            List.copyOf(fences.values()));
    earliestCheckpointExpiry = earliestDirtyExpiry;
    earliestDirtyExpiry = ExpirySweeper.NEVER;
    StoreBatch outcomes = ledger.takeCheckpoint();
    StoreBatch changes = feed.takeCheckpoint();
    StoreBatch keys = data.takeCheckpoint();
    return writer -> {
      metadata.writeTo(writer, shardId);
      outcomes.writeTo(writer);
      changes.writeTo(writer);
      keys.writeTo(writer);
    };
  }

  public void onCheckpointWritten() {
    data.onCheckpointWritten();
    feed.onCheckpointWritten();
    sweeper.recordExpiry(earliestCheckpointExpiry);
    earliestCheckpointExpiry = ExpirySweeper.NEVER;
  }

  private void addPrepare(ShardCommand.Prepare prepare) {
    PreparedTransaction transaction = new PreparedTransaction(prepare);
    if (prepared.put(prepare.txnId(), transaction) != null) {
      throw new IllegalStateException(
          "transaction " + prepare.txnId() + " is prepared twice on shard " + shardId);
    }
    for (int i = 0; i < prepare.dependencies().size(); i++) {
      PreparedTransaction writer = prepared.get(prepare.dependencies().get(i));
      if (writer != null) {
        writer.addDependent(transaction);
      }
    }
  }

  /** Keeps the fence of a transaction's latest attempt, which refuses the earlier ones too. */
  private void addFence(ShardCommand.Fence fence) {
    fences.merge(
        fence.txnId(),
        fence,
        (kept, added) -> added.startTimestamp() > kept.startTimestamp() ? added : kept);
  }

  private ExpiryCutoff getCutoff() {
    return data.getExpiryHistory().getLatest();
  }

  private void followShardTime(long loggedTime, long receivedMicros) {
    if (!isLeading) {
      shardClock.setTime(Math.max(loggedTime, getCutoff().shardTime()), receivedMicros);
    }
  }

  private long getEarliestExpiry() {
    return Math.min(
        sweeper.getEarliestExpiry(), Math.min(earliestDirtyExpiry, earliestCheckpointExpiry));
  }

  private void decideTransaction(@Nullable PreparedTransaction transaction, long commitTimestamp) {
    if (transaction == null || transaction.commitTimestamp == commitTimestamp) {
      return;
    }
    ShardCommand.Prepare prepare = transaction.prepare;
    if (transaction.isDecided()) {
      throw new IllegalStateException(
          "transaction "
              + prepare.txnId()
              + " has outcomes "
              + transaction.commitTimestamp
              + " and "
              + commitTimestamp
              + " on shard "
              + shardId);
    }
    transaction.commitTimestamp = commitTimestamp;
    if (commitTimestamp == ShardMessage.ABORTED) {
      addFence(new ShardCommand.Fence(prepare.txnId(), prepare.startTimestamp(), ABORTED_VOTE));
      feed.recordAbort(prepare.txnId());
    } else {
      commitWrites(prepare, commitTimestamp);
      transaction.resolveDependents();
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
    for (Write write : prepare.writes()) {
      writtenBytes += write.getSizeBytes();
      if (write instanceof Write.Add add) {
        data.addDelta(add.key(), add.delta(), commitTimestamp);
      } else if (write instanceof Write.AddStripes addition) {
        data.addStripes(addition.key(), addition.stripeCount(), commitTimestamp);
      } else if (write instanceof Write.Put put) {
        putValue(
            put.key(),
            put.value(),
            put.ttlMs() == 0 ? StoredValues.NO_EXPIRY : prepare.shardTime() + put.ttlMs() * 1000,
            put.kind(),
            commitTimestamp);
      } else {
        data.putValue(write.key(), null, commitTimestamp, isLeading);
      }
    }
    for (ShardCommand.Replacement replacement : prepare.replacements()) {
      putValue(
          replacement.key(),
          replacement.value(),
          replacement.expiry(),
          ValueKind.PLAIN,
          commitTimestamp);
    }
    ledger.addCommit(prepare, commitTimestamp);
    feed.recordCommit(prepare.txnId(), commitTimestamp, prepare.writes());
    commitCount++;
  }

  private void putValue(Key key, byte[] value, long expiry, ValueKind kind, long commitTimestamp) {
    if (expiry != StoredValues.NO_EXPIRY) {
      earliestDirtyExpiry = Math.min(earliestDirtyExpiry, expiry);
      sweeper.recordExpiringWrite(key.getBytes().length + value.length);
    }
    data.putValue(key, StoredValues.encodeValue(value, expiry, kind), commitTimestamp, isLeading);
  }

  /** Takes a logged reading of the leader's clock, which is the same on every replica. */
  private void observeLeaderClock(long timestamp) {
    observeTimestamp(timestamp);
    feed.recordLoggedTimestamp(
        timestamp, firstSlot, endSlot, !prepared.isEmpty() || hasExpiringKeys());
  }

  private void observeTimestamp(long timestamp) {
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    clock.observeTimestamp(timestamp);
  }
}
