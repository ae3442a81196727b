package io.probekv.core.replication.context;

import io.probekv.core.replication.ClusterView;
import io.probekv.core.replication.CopyEditor;
import io.probekv.core.replication.ReplicaListener;
import io.probekv.core.replication.StateMachineFactory;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.TickSchedule;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share. */
public final class HostContext {
  public final Loop loop;
  public final int serverId;
  public final LogStore logStore;
  public final Store store;
  public final RangeClaims rangeClaims;
  public final DiskHistory diskHistory;
  public final StateMachineFactory factory;
  public final ReplicationMetrics metrics;
  public final ClusterView cluster;
  public final ReplicaListener listener;
  public final RoundTripBaselines roundTripBaselines = new RoundTripBaselines();
  public final FollowerRanking followerRanking = new FollowerRanking();
  public final TickSchedule tickSchedule = new TickSchedule();
  public final PeerLoops peerLoops = new PeerLoops(this);
  public boolean logsElections = true;

  private BooleanSupplier allowsDeferredFollowers = () -> true;
  private @Nullable IntFunction<CopyEditor> copyEditorFactory;
  private long nowMs;
  private long campaignBackoffUntilMs;
  private int lastTransferTargetId;
  private int outgoingSnapshotCount;
  private long unsyncedBytes;
  private boolean isHandingOver;

  public HostContext(
      Loop loop,
      LogStore logStore,
      Store store,
      RangeClaims rangeClaims,
      DiskHistory diskHistory,
      StateMachineFactory factory,
      ClusterView cluster,
      ReplicaListener listener) {
    this.cluster = cluster;
    this.loop = loop;
    this.serverId = loop.getServerId();
    this.logStore = logStore;
    this.store = store;
    this.rangeClaims = rangeClaims;
    this.diskHistory = diskHistory;
    this.factory = factory;
    this.listener = listener;
    this.metrics = new ReplicationMetrics(loop);
  }

  /** Counts ticks instead of reading the clock, so that a local pause causes no peer's timeout. */
  public long getNowMs() {
    return nowMs;
  }

  public void advanceTick() {
    nowMs += Timeouts.TICK_MS;
  }

  public boolean isHeartbeatTick() {
    return nowMs % Timeouts.HEARTBEAT_MS == 0;
  }

  /**
   * Returns whether a large message explains why a group has had no message from {@code peerId} for
   * {@code contactAgeMs}.
   */
  public boolean isDelayedBySlowMessage(int peerId, long contactAgeMs) {
    return contactAgeMs > Timeouts.HEARTBEAT_MS
        && contactAgeMs < Timeouts.SLOW_MESSAGE_MS
        && loop.isReceivingSlowMessage(peerId);
  }

  /** Returns whether this loop's replicas may be quiescent. */
  public boolean allowsQuiescence() {
    return !isHandingOver
        && cluster.getClusterVersion() >= ClusterVersions.THIRD
        && !logStore.isDiskFull();
  }

  /** Returns whether this loop's leaders should become quiescent. */
  public boolean offersQuiescence() {
    return tickSchedule.getGroupCount() >= cluster.getMinQuiescentReplicaCount()
        && allowsQuiescence();
  }

  /** Returns a positive random identifier. */
  public long generateNonce() {
    return loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  public void notifyListener(Consumer<ReplicaListener> event) {
    loop.runAtTurnEnd(() -> event.accept(listener));
  }

  public void restrictDeferredFollowers(BooleanSupplier isAllowed) {
    allowsDeferredFollowers = isAllowed;
  }

  public boolean canDeferFollowers() {
    return allowsDeferredFollowers.getAsBoolean();
  }

  public void setCopyEditorFactory(IntFunction<CopyEditor> editorFactory) {
    copyEditorFactory = editorFactory;
  }

  public @Nullable IntFunction<CopyEditor> getCopyEditorFactory() {
    return copyEditorFactory;
  }

  /** Makes the loop's other replicas leave elections to other servers for one jitter interval. */
  public void startCampaignBackoff() {
    campaignBackoffUntilMs = nowMs + Timeouts.ELECTION_JITTER_MS;
  }

  public boolean isInCampaignBackoff() {
    return nowMs <= campaignBackoffUntilMs;
  }

  /** The next transfer prefers another server, so that a hand-over spreads its leaderships. */
  public void setLastTransferTargetId(int serverId) {
    lastTransferTargetId = serverId;
  }

  public int getLastTransferTargetId() {
    return lastTransferTargetId;
  }

  public void startHandover() {
    isHandingOver = true;
  }

  public boolean isHandingOver() {
    return isHandingOver;
  }

  public void addUnsyncedBytes(long byteCount) {
    unsyncedBytes += byteCount;
  }

  /**
   * Entries stay on the heap until they are synced. While memory is short, those of all loops get a
   * quarter of the budget.
   */
  public boolean hasRoomForUnsyncedEntries() {
    return unsyncedBytes <= loop.getMemory().getLimitBytes() / 4 / loop.getLoopCount()
        || loop.getMemory().hasRoomFor(unsyncedBytes);
  }

  public long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  public void addOutgoingSnapshots(int count) {
    outgoingSnapshotCount += count;
  }

  public int getOutgoingSnapshotCount() {
    return outgoingSnapshotCount;
  }
}
