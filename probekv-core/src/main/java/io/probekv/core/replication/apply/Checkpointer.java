package io.probekv.core.replication.apply;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Writes a state machine's checkpoints one at a time, with the states of forked groups, and
 * releases the log behind them.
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

  private final HostContext context;
  private final RaftLog log;
  private final StoredState storedState;
  private final ApplyListener listener;
  private final Applier applier;

  /** A set, because callers repeat their requests while the store is stalled. */
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  private final List<Fork> forks = new ArrayList<>();
  private final List<KeyRange> discardedRanges = new ArrayList<>();
  private long dueAtMs;
  private long writeStartMs;
  private long flushedIndex;
  private int pendingReleaseCount;
  private boolean isRequested;
  private boolean isFlushRequested;
  private boolean isWriting;
  private boolean isFlushing;

  Checkpointer(ReplicaState state, ApplyListener listener, Applier applier) {
    context = state.context();
    log = state.log();
    storedState = state.storedState();
    this.listener = listener;
    this.applier = applier;
    // A random phase spreads the groups' writes over the interval.
    dueAtMs = context.getNowMs() + context.loop.getRandom().nextInt(Timeouts.CHECKPOINT_MS);
  }

  void tick() {
    log.setReleasePending(!applier.isClosed() && log.getCommitIndex() > flushedIndex);
    long storedIndex = storedState.getRecord().applied().index();
    if (context.getNowMs() >= dueAtMs) {
      dueAtMs = context.getNowMs() + Timeouts.CHECKPOINT_MS;
      if (applier.getAppliedIndex() > storedIndex) {
        requestCheckpoint();
      }
    }
    if (context.isHeartbeatTick() && !isFlushing && log.isReleaseNeeded()) {
      if (storedIndex > flushedIndex) {
        flushStore(storedIndex);
      } else if (applier.getAppliedIndex() > storedIndex && context.logStore.isFull()) {
        requestDurableCheckpoint();
      }
    }
  }

  boolean isStalled() {
    return getWriteAgeMs() > STALLED_WRITE_MS;
  }

  long getWriteAgeMs() {
    return isWriting ? context.getNowMs() - writeStartMs : 0;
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

  void addDeletion(List<KeyRange> ranges) {
    discardedRanges.addAll(ranges);
    requestCheckpoint();
  }

  private void startRequestedCheckpoint() {
    if (!isRequested || isWriting || applier.isClosed()) {
      return;
    }
    isRequested = false;
    isWriting = true;
    writeStartMs = context.getNowMs();
    List<Runnable> callbacks = List.copyOf(waiters);
    List<Fork> children = List.copyOf(forks);
    List<KeyRange> deletedRanges = List.copyOf(discardedRanges);
    boolean hasShrunk = !children.isEmpty() || !deletedRanges.isEmpty();
    discardedRanges.clear();
    waiters.clear();
    forks.clear();
    long index = applier.getAppliedIndex();
    StoreBatch changes = applier.getStateMachine().takeCheckpoint();
    // Protects the children's ranges until they claim them, and deletions until they are durable.
    Object forkClaim = new Object();
    if (hasShrunk) {
      context.rangeClaims.setClaim(forkClaim, storedState.getRanges());
    }
    StoreBatch batch =
        writer -> {
          changes.writeTo(writer);
          for (Fork child : children) {
            child.state().writeTo(writer);
            child.record().writeTo(writer);
          }
          StoreKeys.listStoredRanges(deletedRanges).forEach(writer::deleteRange);
        };
    storedState.writeCheckpoint(
        batch,
        log.getPosition(index),
        applier.getAppliedMembership(),
        () -> finishCheckpoint(callbacks));
    if (hasShrunk) {
      storedState.claimRanges(applier.getStateMachine().getKeyRanges());
      List<ReplicaRecord> records = children.stream().map(Fork::record).toList();
      context.store.flush(
          () ->
              listener.onForksDurable(records, () -> context.rangeClaims.releaseClaim(forkClaim)));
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
      log.releaseEntries(index);
    }
  }
}
