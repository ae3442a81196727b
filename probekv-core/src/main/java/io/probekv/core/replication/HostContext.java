package io.probekv.core.replication;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share. */
final class HostContext {
  final Loop loop;
  final int serverId;
  final LogStore logStore;
  final Store store;
  final LocalReplicas localReplicas;
  final StateMachineFactory factory;
  final ReplicationMetrics metrics;
  final ReplicaListener listener;
  final RoundTripBaselines roundTripBaselines = new RoundTripBaselines();
  final FollowerRanking followerRanking = new FollowerRanking();

  /**
   * Counts ticks instead of reading the clock, so that a local pause does not look like a peer's
   * silence.
   */
  long nowMs;

  /**
   * Until then, replicas leave elections to other servers, because another one of this loop has
   * just campaigned.
   */
  long campaignBackoffUntilMs;

  BooleanSupplier allowsDeferredFollowers = () -> true;
  LongSupplier getLossDelayMs = () -> 0;

  /** The next transfer prefers another server, so that a hand-over spreads its leaderships. */
  int lastTransferTargetId;

  boolean isHandingOver;
  int outgoingSnapshotCount;

  HostContext(
      Loop loop,
      LogStore logStore,
      Store store,
      LocalReplicas localReplicas,
      StateMachineFactory factory,
      ReplicaListener listener) {
    this.loop = loop;
    this.serverId = loop.getServerId();
    this.logStore = logStore;
    this.store = store;
    this.localReplicas = localReplicas;
    this.factory = factory;
    this.listener = listener;
    this.metrics = new ReplicationMetrics(loop);
  }

  boolean isHeartbeatTick() {
    return nowMs % Timeouts.HEARTBEAT_MS == 0;
  }

  /** Returns a positive random identifier. */
  long drawNonce() {
    return loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  /**
   * Returns null if this server may have a copy of {@code groupId}: in {@code state}, or in a
   * parent that has not forked it.
   */
  @Nullable EmptyGroup findMissingGroup(int groupId, @Nullable StoredState state) {
    EmptyGroup shard =
        state != null && state.isComplete() ? null : listener.createEmptyGroup(groupId);
    return shard != null && localReplicas.canClaim(state, shard.ranges()) ? shard : null;
  }

  void notifyListener(Consumer<ReplicaListener> event) {
    loop.runAtTurnEnd(() -> event.accept(listener));
  }
}
