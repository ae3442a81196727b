package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part of the store: its record, its key ranges, and the state machine that runs on
 * them when they are complete.
 */
final class StoredState {
  private final Replica replica;
  private final HostContext context;
  private ReplicaRecord record;
  private List<KeyRange> ranges = List.of();
  private @Nullable Applier applier;

  StoredState(Replica replica, ReplicaRecord record) {
    this.replica = replica;
    this.context = replica.context;
    this.record = record;
  }

  /**
   * Returns the last record passed to the store, except that a snapshot's counts only once it is
   * durable.
   */
  ReplicaRecord getRecord() {
    return record;
  }

  /**
   * Returns the ranges as of that record. A fork that no checkpoint includes yet has not shrunk
   * them.
   */
  List<KeyRange> getRanges() {
    return ranges;
  }

  /** Returns null while the replica has no complete state. */
  @Nullable Applier getApplier() {
    return applier;
  }

  boolean isComplete() {
    return applier != null;
  }

  long getAppliedIndex() {
    return applier == null ? 0 : applier.getAppliedIndex();
  }

  void openStateMachine() {
    List<KeyRange> partialRanges = record.partialRanges();
    if (partialRanges != null) {
      claimRanges(partialRanges);
      return;
    }
    applier = new Applier(replica, record);
    claimRanges(applier.getStateMachine().getKeyRanges());
  }

  void closeStateMachine() {
    if (applier != null) {
      applier.close();
      applier = null;
    }
  }

  void claimRanges(List<KeyRange> newRanges) {
    ranges = newRanges;
    context.localReplicas.setClaim(this, newRanges);
  }

  void writeCheckpoint(
      StoreBatch changes, LogPosition applied, Membership membership, Runnable onWritten) {
    record = record.withCompleteState(applied, membership);
    writeWithRecord(changes, onWritten);
  }

  /**
   * Replaces the state by empty {@code newRanges}, unless another local replica still uses some of
   * their keys.
   */
  boolean tryClearForSnapshot(List<KeyRange> newRanges, Runnable onCleared) {
    if (!context.localReplicas.tryExtendClaim(this, newRanges)) {
      return false;
    }
    replica.responder.closeStreams();
    closeStateMachine();
    List<KeyRange> oldRanges = ranges;
    ranges = newRanges;
    record = record.withPartialState(newRanges);
    writeWithRecord(
        writer -> {
          oldRanges.forEach(writer::deleteRange);
          newRanges.forEach(writer::deleteRange);
        },
        onCleared);
    return true;
  }

  /**
   * Writes the {@code lastBatch} of a snapshot, and starts running on it once it is durable, unless
   * the state was cleared again or the replica was closed.
   */
  @SuppressWarnings("ReferenceEquality") // Clearing the same ranges again gives an equal record.
  void completeSnapshot(
      StoreBatch lastBatch, LogPosition position, Membership membership, Runnable onAdopted) {
    ReplicaRecord partial = record;
    ReplicaRecord installed = partial.withCompleteState(position, membership);
    context.store.write(
        writer -> {
          lastBatch.writeTo(writer);
          installed.writeTo(writer);
        },
        () -> {});
    context.store.flush(
        () -> {
          if (record == partial && !replica.isClosed()) {
            replica.log.adoptSnapshot(position, membership);
            record = installed;
            openStateMachine();
            onAdopted.run();
          }
        });
  }

  private void writeWithRecord(StoreBatch changes, Runnable onWritten) {
    ReplicaRecord written = record;
    context.store.write(
        writer -> {
          changes.writeTo(writer);
          written.writeTo(writer);
        },
        onWritten);
  }
}
