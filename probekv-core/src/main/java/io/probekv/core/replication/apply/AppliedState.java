package io.probekv.core.replication.apply;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.Inventory.Content;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens a replica's state machine while its {@link StoredState} is complete, and closes it for the
 * installation of a snapshot. Each instance of the state machine gets its own {@link Applier}.
 */
public final class AppliedState {
  private final ReplicaState state;
  private final StoredState storedState;
  private final ApplyListener listener;
  private final CopyRetainer retainer;
  private @Nullable Applier applier;
  private boolean isRangeOccupied;
  private boolean isRestoring;
  private long nextMapFetchMs;

  public AppliedState(ReplicaState state, ApplyListener listener) {
    this.state = state;
    this.listener = listener;
    storedState = state.storedState();
    retainer = new CopyRetainer(state, listener);
  }

  /** Returns null while the replica has no complete state. */
  public @Nullable Applier getApplier() {
    return applier;
  }

  public boolean isComplete() {
    return applier != null;
  }

  /** Returns whether another local replica had keys of the last snapshot that was offered. */
  public boolean isRangeOccupied() {
    return isRangeOccupied;
  }

  public long getAppliedIndex() {
    return applier == null ? 0 : applier.getAppliedIndex();
  }

  public void openStateMachine() {
    List<KeyRange> partialRanges = storedState.getRecord().partialRanges();
    if (partialRanges != null) {
      storedState.claimRanges(partialRanges);
      return;
    }
    applier = new Applier(state, listener);
    storedState.claimRanges(applier.getStateMachine().getKeyRanges());
  }

  private void closeStateMachine() {
    if (applier != null) {
      applier.close();
      applier = null;
    }
  }

  public void tick() {
    if (applier != null) {
      applier.tick();
    } else if (!isRestoring) {
      retainer.resumeIfNeeded();
    }
  }

  /** Makes the replica need a snapshot, and keeps its keys until then. */
  public void retainState() {
    listener.onStateClearing();
    closeStateMachine();
    retainer.retainState();
  }

  /**
   * Returns whether the state may be deleted, given that {@code senderId} has a newer copy of
   * {@code redundantRanges}. If it has other keys, this starts to pass them to the groups that own
   * them.
   */
  public boolean tryPrepareDeletion(int senderId, List<KeyRange> redundantRanges) {
    HostContext context = state.context();
    if (retainer.isRunning() || isRestoring) {
      return false;
    }
    if ((!isComplete() && storedState.getRecord().retainedCopy() == null)
        || context.getCopyEditorFactory() == null
        || KeyRanges.containsAll(redundantRanges, storedState.getRanges())) {
      return true;
    }
    EmptyGroup group = context.cluster.createEmptyGroup(state.groupId());
    if (group == null || !KeyRanges.containsAll(redundantRanges, group.ranges())) {
      fetchMap(senderId);
    } else if (isComplete()) {
      retainState();
    }
    return false;
  }

  /** The map lacks a split, and the placement group may have no leader to send it. */
  private void fetchMap(int senderId) {
    HostContext context = state.context();
    if (context.getNowMs() >= nextMapFetchMs) {
      nextMapFetchMs = context.getNowMs() + Timeouts.HEARTBEAT_MS;
      context.notifyListener(hostListener -> hostListener.mergeMapOf(senderId));
    }
  }

  /** Makes a retained copy the state, once it has passed on the slots from {@code endSlot} on. */
  public boolean tryRestoreCopy(int endSlot, LogPosition position, Membership membership) {
    if (getContent() != Content.RETAINED_COPY
        || KeyRanges.getEndSlot(storedState.getRanges()) > endSlot) {
      return false;
    }
    isRestoring = true;
    completeSnapshot(writer -> {}, position, membership, () -> isRestoring = false);
    return true;
  }

  public Content getContent() {
    ReplicaRecord.RetainedCopy copy = storedState.getRecord().retainedCopy();
    if (isComplete() || copy == null) {
      return isComplete() ? Content.LOG : Content.NONE;
    }
    return copy.timestamp() == 0 || retainer.isRunning() || isRestoring
        ? Content.RETAINING
        : Content.RETAINED_COPY;
  }

  /**
   * Replaces the state by empty {@code newRanges}, unless another local replica still uses some of
   * their keys.
   */
  public boolean tryClearForSnapshot(List<KeyRange> newRanges, Runnable onCleared) {
    isRangeOccupied = !storedState.tryExtendClaim(newRanges);
    if (isRangeOccupied) {
      return false;
    }
    listener.onStateClearing();
    closeStateMachine();
    storedState.clearForSnapshot(newRanges, onCleared);
    return true;
  }

  /**
   * Like {@link StoredState#completeSnapshot}, and then continues the log and the state machine
   * from the snapshot.
   */
  public void completeSnapshot(
      StoreBatch lastBatch, LogPosition position, Membership membership, Runnable onAdopted) {
    storedState.completeSnapshot(
        lastBatch,
        position,
        membership,
        () -> {
          state.log().adoptSnapshot(position, membership);
          openStateMachine();
          onAdopted.run();
        });
  }

  public void close() {
    storedState.close();
    closeStateMachine();
  }
}
