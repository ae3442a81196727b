package io.probekv.core.shard;

import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.lock.LockTable;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.drain.DeferredMessages;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.read.SnapshotPins;
import io.probekv.core.shard.report.ContentionSampler;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard: applies the log to its {@link ShardState}, and has a {@link ShardLeader}
 * while it leads.
 */
public final class Shard implements StateMachine {
  private static final long MIN_BACKLOG_BYTES = 1 << 20;

  /** Paces the checkpoints that only move the values of named snapshots. */
  private static final long SNAPSHOT_WORK_INTERVAL_MS = 200;

  /** An expired key is deleted this much later, so that open snapshots can still read it. */
  private static final int SWEEP_AGE_SECONDS = 10;

  /**
   * A follower charges only older prepares. A large transaction's own would otherwise make the
   * server refuse its remaining shards.
   */
  private static final long PREPARE_CHARGE_DELAY_MICROS = 5_000_000;

  final ShardActivity activity;
  private final int id;
  private final ShardEnvironment environment;
  private final SnapshotPins pins;
  private final ShardState state;
  private final ShardPrefetcher prefetcher;
  private final ReplicatedLog log;
  private final Runnable onClosed;
  private final DeferredMessages deferredMessages;
  private final LeaderSearches searches;
  private final Interval snapshotWorkInterval = new Interval(SNAPSHOT_WORK_INTERVAL_MS);
  private final MemoryCharge fenceCharge;
  private final MemoryCharge prepareCharge;
  private @Nullable ShardLeader leader;
  private boolean isCheckpointRequested;
  private boolean hasRejoinedGroup;

  /** The last decoded entry, which is loaded and then applied. */
  private byte @Nullable [] decodedEntry;

  private List<ShardCommand> decodedCommands = List.of();

  Shard(
      int id,
      ShardEnvironment environment,
      SnapshotPins pins,
      ShardPrefetcher prefetcher,
      ShardState state,
      ReplicatedLog log,
      ShardActivity activity,
      Runnable onClosed) {
    this.activity = activity;
    this.id = id;
    this.environment = environment;
    this.pins = pins;
    this.state = state;
    this.log = log;
    this.onClosed = onClosed;
    this.prefetcher = prefetcher;
    deferredMessages =
        new DeferredMessages(
            environment.loop,
            () -> log.isTransferring() || (leader != null && leader.isDraining()),
            entry -> deliverMessage(entry.senderId(), entry.message()));
    searches = new LeaderSearches(id, environment);
    fenceCharge = new MemoryCharge(environment.loop.getMemory());
    prepareCharge = new MemoryCharge(environment.loop.getMemory());
  }

  public int getId() {
    return id;
  }

  public int getFirstSlot() {
    return state.getFirstSlot();
  }

  public int getEndSlot() {
    return state.getEndSlot();
  }

  /** Returns the highest timestamp at which the applied entries let a client see this shard. */
  public long getMaxLoggedTimestamp() {
    return Math.max(state.getMaxTimestamp(), state.getMaxReadTimestamp());
  }

  /** Returns the applied state of the standby that this cluster is or was, or null. */
  public @Nullable StandbyControl findStandby() {
    return state.getControl().findStandby();
  }

  public boolean isLeader() {
    return leader != null;
  }

  /** Returns the value that this replica has applied for {@code key}, without any isolation. */
  public byte @Nullable [] readAppliedValue(Key key) {
    ShardData data = state.getData();
    return StoredValues.decodeValue(
        data.getExpiryHistory().getLatest().filterExpired(key, data.readLatest(key)));
  }

  /**
   * Tries to move the slots from {@code splitSlot} on to a new shard. Only a leader does, and
   * repeating is safe.
   */
  public void requestSplit(int splitSlot, int childShardId) {
    activity.recordRequest();
    if (leader != null) {
      leader.getSplitter().requestSplit(new ShardCommand.Split(splitSlot, childShardId));
    }
  }

  public SnapshotLayers getSnapshotLayers() {
    return state.getData().getLayers();
  }

  public int countRetainedSnapshots() {
    return state.getData().getRetainedSnapshots().listSnapshots().size();
  }

  public @Nullable LockTable<?> getLockTable() {
    return leader == null ? null : leader.getLocks().getTable();
  }

  /**
   * Returns whether an unprepared transaction holds a lock here, and arrived by {@code timeMs} or
   * began on this server before its drain.
   */
  public boolean hasEarlierLockHolder(long timeMs) {
    return leader != null
        && leader.getLocks().getRegistry().getTransactions().stream()
            .anyMatch(
                transaction ->
                    transaction.getPrepare() == null
                        && transaction.hasHolds()
                        && (transaction.getCreatedMs() <= timeMs
                            || (transaction.getTxnId().serverId() == environment.loop.getServerId()
                                && transaction.getTxnId().sequence() < TxnId.MIN_DRAIN_SEQUENCE)));
  }

  public boolean hasLargeLockLoad() {
    return leader != null && leader.getLocks().hasLargeLoad();
  }

  public long getCommitCount() {
    return state.getCommitCount();
  }

  public ShardStats getStats() {
    List<ShardStats.Blocker> blockers =
        leader == null
            ? List.of()
            : ContentionSampler.listOldestBlockers(
                leader.getLocks(),
                environment.loop.getMonotonicMs(),
                environment.clock.getPhysicalMicros());
    return new ShardStats(
        state.getCommitCount(),
        state.getWrittenBytes(),
        state.getTransactions().getPreparedCount(),
        leader == null ? 0 : leader.getInDoubtCount(),
        leader == null ? 0 : leader.getLocks().getRegistry().getTransactions().size(),
        state.getTransactions().countRetainedOutcomes(),
        leader == null ? List.of() : leader.getLocks().getHotKeys(),
        blockers.isEmpty() ? null : blockers.get(0),
        blockers.stream().skip(1).toList(),
        state.getControl().getMode().kind());
  }

  @Override
  public void applyCommand(long index, byte[] command) {
    activity.recordChange();
    CommandLog.Proposal proposal = leader == null ? null : leader.getLog().takeProposal(index);
    List<ShardCommand> commands =
        proposal == null ? decodeCommands(command) : proposal.getCommands();
    if (leader != null) {
      prefetcher.prefetchProposal(leader, state, commands);
    }
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Split split) {
        log.forkGroup(split.childShardId(), state.applySplit(split), split.incarnations());
      } else if (proposal == null
          && commands.get(i) instanceof ShardCommand.Outcome outcome
          && contradictsEarlyOutcome(outcome)) {
        log.discardState("it applied another outcome of transaction " + outcome.txnId());
        return;
      } else {
        state.applyCommand(commands.get(i), log.getAppliedTerm(), log.getLastCommandAppendMicros());
      }
      if (proposal != null) {
        proposal.runCallback(i);
      }
    }
  }

  /**
   * A deposed leader may have applied an outcome that it never logged. Its successor decides
   * differently only if another participant's vote was in an accepted loss.
   */
  private boolean contradictsEarlyOutcome(ShardCommand.Outcome logged) {
    return state.getTransactions().contradictsEarlyOutcome(logged);
  }

  /** A leader has loaded the keys of its own commands. */
  @Override
  public boolean startLoading(byte[] command, Runnable onLoaded) {
    if (leader != null) {
      return false;
    }
    decodedCommands = ShardCommand.Batch.decodeEntry(command).commands();
    decodedEntry = command;
    List<Key> keys = prefetcher.findUncachedCounters(state, decodedCommands);
    if (!keys.isEmpty()) {
      state.getData().loadKeys(keys, isComplete -> onLoaded.run());
    }
    return !keys.isEmpty();
  }

  private List<ShardCommand> decodeCommands(byte[] entry) {
    List<ShardCommand> commands =
        entry == decodedEntry ? decodedCommands : ShardCommand.Batch.decodeEntry(entry).commands();
    decodedEntry = null;
    decodedCommands = List.of();
    return commands;
  }

  @Override
  public void onLeadershipGained() {
    activity.recordChange();
    environment.clock.observeTimestamp(state.getMaxReadTimestamp());
    recordRejoin();
    state.setLeading(true);
    LeaderContext context = new LeaderContext(id, environment, state, log);
    leader = new ShardLeader(context, pins);
    searches.announceLeadership();
  }

  @Override
  public void drainLeadership(boolean isShutdown, Runnable onDrained) {
    if (leader == null) {
      onDrained.run();
    } else {
      leader.drainTransactions(isShutdown, onDrained);
    }
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.close();
      environment.pendingReads.removeShardReads(id);
      leader = null;
    }
    state.setLeading(false);
  }

  @Override
  public StoreBatch takeCheckpoint() {
    isCheckpointRequested = false;
    return state.takeCheckpoint();
  }

  @Override
  public void onCheckpointWritten() {
    state.onCheckpointWritten();
  }

  @Override
  public boolean isBacklogged() {
    long dirtyBytes = state.getData().getDirtyBytes();
    // The next entry may start a snapshot, and checkpoints free the dropped ones' partitions.
    return dirtyBytes > ShardData.MAX_DIRTY_BYTES
        || state.getData().getLayers().countFreePartitions() == 0
        || state.getFeed().estimateDirtyBytes()
            > Math.max(MIN_BACKLOG_BYTES, environment.getReplicaShareBytes() / 8)
        || (dirtyBytes > MIN_BACKLOG_BYTES && state.getData().isBlockingEviction());
  }

  @Override
  public List<KeyRange> getKeyRanges() {
    return state.getKeyRanges();
  }

  @Override
  public void close() {
    onLeadershipLost();
    fenceCharge.setBytes(0);
    prepareCharge.setBytes(0);
    state.getData().close();
    onClosed.run();
  }

  ShardState getState() {
    return state;
  }

  int getLeaderId() {
    return log.getLeaderId();
  }

  /** Bounds the feed to {@code maxBytes}, and the retained snapshots to half of that. */
  void trimHistory(long maxBytes) {
    if (state.getData().getReplacedValues().trimScans(maxBytes / 2)) {
      requestCheckpoint();
    }
    if (state
        .getFeed()
        .trimEntries(environment.loop.getMonotonicMs(), log.getLeaderId() != 0, maxBytes)) {
      requestCheckpoint();
    }
  }

  @Nullable ShardLeader getLeader() {
    return leader;
  }

  void handleMessage(int senderId, ShardMessage message) {
    activity.recordRequest();
    deferredMessages.deliverIfTransferEnded();
    boolean shouldDefer = leader == null ? log.isTransferring() : leader.shouldDefer(message);
    if (!shouldDefer || !deferredMessages.tryDefer(senderId, message)) {
      deliverMessage(senderId, message);
    }
  }

  private void deliverMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.SetSnapshotLease lease) {
      state.getData().getRetainedSnapshots().recordLease(lease);
    }
    if (leader != null) {
      leader.handleMessage(senderId, message);
      return;
    }
    int leaderId = log.getLeaderId();
    if (message instanceof ShardMessage.FindLeader find) {
      searches.recordSearch(senderId, find.loopIndex());
    }
    environment.forwardRelease(senderId, message, leaderId);
    environment.redirectSender(senderId, message, CoordinatorMessage.Location.FOLLOWER, leaderId);
  }

  /** An idle shard logs nothing more, so nothing else would write the last deletions. */
  private void requestCheckpoint() {
    if (!isCheckpointRequested) {
      isCheckpointRequested = true;
      log.requestCheckpoint(() -> {});
    }
  }

  /**
   * Servers that started while this shard was down may have had an earlier time than its commits.
   * Their snapshots would omit those. See journal/bugs/time-goes-back-after-restart.md.
   */
  private void recordRejoin() {
    if (!hasRejoinedGroup) {
      hasRejoinedGroup = true;
      state.getData().discardHistory();
    }
  }

  /** {@code tickTimeMs} counts the loop's ticks, of which an idle shard gets only some. */
  void tick(long tickTimeMs) {
    if (state.getTransactions().getPreparedCount() > 0
        || (leader != null && !leader.getLocks().getRegistry().getTransactions().isEmpty())) {
      activity.recordChange();
    }
    long periodMs = activity.recordTick(tickTimeMs);
    state.getTransactions().detachWaitingPrepares();
    environment.loop.recordVisits(state.getTransactions().takeVisitCount());
    fenceCharge.setBytes(state.getTransactions().estimateFenceBytes());
    long chargedBefore = environment.clock.getPhysicalMicros() - PREPARE_CHARGE_DELAY_MICROS;
    prepareCharge.setBytes(
        leader == null ? state.getTransactions().estimatePrepareBytesBefore(chargedBefore) : 0);
    if (getLeaderId() != 0 && log.getAppliedTerm() == log.getTerm()) {
      recordRejoin();
    }
    // Only a leader logs renewals.
    if (getLeaderId() != 0) {
      state.getData().getRetainedSnapshots().advanceLeaseAges(periodMs);
    }
    if (leader != null) {
      leader.tick();
    }
    if (state.getData().needsCheckpoint()
        || (state.getCollector().hasSnapshotWork() && snapshotWorkInterval.tryStart(tickTimeMs))) {
      requestCheckpoint();
    }
    if (!isBacklogged()) {
      state
          .getCollector()
          .sweepExpiredKeys(
              environment.clockHistory.getTimestamp(SWEEP_AGE_SECONDS), this::requestCheckpoint);
    }
  }
}
