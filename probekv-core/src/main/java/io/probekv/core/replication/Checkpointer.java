package io.probekv.core.replication;

import io.probekv.core.storage.StoreBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a state machine's checkpoints one at a time, releases the log behind them and starts
 * forked groups.
 */
final class Checkpointer {
  /** Bounds the callbacks that wait for the store's next flush. */
  private static final int MAX_PENDING_RELEASES = 64;

  /**
   * A leader hands over after this long, before its unwritten changes stop it from applying
   * entries.
   */
  private static final int STALLED_WRITE_MS = 3000;

  private record Fork(ReplicaRecord record, StoreBatch state) {}

  private final Replica replica;
  private final HostContext context;
  private final Applier applier;
  private final List<Runnable> waiters = new ArrayList<>();
  private final List<Fork> forks = new ArrayList<>();
  private long dueAtMs;
  private long writeStartMs;
  private long flushedIndex;
  private int pendingReleaseCount;
  private boolean isRequested;
  private boolean isFlushRequested;
  private boolean isWriting;
  private boolean isFlushing;

  Checkpointer(Replica replica, Applier applier) {
    this.replica = replica;
    this.context = replica.context;
    this.applier = applier;
    // A random phase spreads the groups' writes over the interval.
    dueAtMs = context.nowMs + context.loop.getRandom().nextInt(Timeouts.CHECKPOINT_MS);
  }

  void tick() {
    long storedIndex = replica.state.getRecord().applied().index();
    if (context.nowMs >= dueAtMs) {
      dueAtMs = context.nowMs + Timeouts.CHECKPOINT_MS;
      if (applier.getAppliedIndex() > storedIndex) {
        requestCheckpoint();
      }
    }
    if (context.isHeartbeatTick()
        && !isFlushing
        && storedIndex > flushedIndex
        && context.logStore.isReleaseNeeded(replica.groupId)) {
      flushStore(storedIndex);
    }
  }

  boolean isStalled() {
    return getWriteAgeMs() > STALLED_WRITE_MS;
  }

  long getWriteAgeMs() {
    return isWriting ? context.nowMs - writeStartMs : 0;
  }

  void requestCheckpoint() {
    if (!isRequested) {
      isRequested = true;
      context.loop.runAtTurnEnd(this::startRequestedCheckpoint);
    }
  }

  void requestCheckpoint(Runnable onWritten) {
    waiters.add(onWritten);
    requestCheckpoint();
  }

  void requestDurableCheckpoint() {
    isFlushRequested = true;
    requestCheckpoint();
  }

  void addFork(ReplicaRecord childRecord, StoreBatch childState) {
    forks.add(new Fork(childRecord, childState));
    requestCheckpoint();
  }

  private void startRequestedCheckpoint() {
    if (!isRequested || isWriting || applier.isClosed()) {
      return;
    }
    isRequested = false;
    isWriting = true;
    writeStartMs = context.nowMs;
    List<Runnable> callbacks = List.copyOf(waiters);
    List<Fork> children = List.copyOf(forks);
    waiters.clear();
    forks.clear();
    long index = applier.getAppliedIndex();
    StoreBatch changes = applier.getStateMachine().takeCheckpoint();
    Object forkClaim = new Object();
    if (!children.isEmpty()) {
      context.localReplicas.setClaim(forkClaim, replica.state.getRanges());
    }
    StoreBatch batch =
        writer -> {
          changes.writeTo(writer);
          for (Fork child : children) {
            child.state().writeTo(writer);
            child.record().writeTo(writer);
          }
        };
    replica.state.writeCheckpoint(
        batch,
        replica.log.getPosition(index),
        applier.getAppliedMembership(),
        () -> finishCheckpoint(callbacks));
    if (!children.isEmpty()) {
      replica.state.claimRanges(applier.getStateMachine().getKeyRanges());
      context.store.flush(() -> startChildren(children, forkClaim));
    }
    scheduleRelease(index);
  }

  private void finishCheckpoint(List<Runnable> callbacks) {
    if (applier.isClosed()) {
      return;
    }
    applier.getStateMachine().onCheckpointWritten();
    callbacks.forEach(Runnable::run);
    isWriting = false;
    applier.applyCommittedEntries();
    startRequestedCheckpoint();
  }

  private void scheduleRelease(long index) {
    if (isFlushRequested) {
      isFlushRequested = false;
      flushStore(index);
    } else if (pendingReleaseCount < MAX_PENDING_RELEASES) {
      pendingReleaseCount++;
      context.store.awaitDurable(
          () -> {
            pendingReleaseCount--;
            releaseLog(index);
          });
    }
  }

  private void flushStore(long index) {
    isFlushing = true;
    context.store.flush(
        () -> {
          isFlushing = false;
          releaseLog(index);
        });
  }

  private void releaseLog(long index) {
    if (!applier.isClosed() && index > flushedIndex) {
      flushedIndex = index;
      replica.log.releaseEntries(index);
    }
  }

  /**
   * Starts each child on its own loop in turn. {@code forkClaim} protects their ranges until they
   * claim them.
   */
  private void startChildren(List<Fork> children, Object forkClaim) {
    if (children.isEmpty()) {
      context.localReplicas.releaseClaim(forkClaim);
      return;
    }
    ReplicaRecord child = children.get(0).record();
    int childLoopIndex = child.groupId() % context.loop.getLoopCount();
    ReplicaHost childHost = context.localReplicas.findHost(childLoopIndex);
    if (childHost == null) {
      context.loop.schedule(Timeouts.TICK_MS, () -> startChildren(children, forkClaim));
      return;
    }
    boolean isFirstLeader = replica.getLeadership() != null;
    Runnable startOthers = () -> startChildren(children.subList(1, children.size()), forkClaim);
    context.loop.runOnLoop(
        childLoopIndex,
        () -> childHost.startForkedReplica(replica.groupId, child, isFirstLeader, startOthers));
  }
}
