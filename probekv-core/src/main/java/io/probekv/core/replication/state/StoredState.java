package io.probekv.core.replication.state;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogPosition;
import java.util.List;

/** A replica's part of the store: its record and the key ranges that it has claimed. */
public final class StoredState {
  private final HostContext context;
  private ReplicaRecord record;
  private List<KeyRange> ranges = List.of();
  private boolean isClosed;

  StoredState(HostContext context, ReplicaRecord record) {
    this.context = context;
    this.record = record;
  }

  /**
   * Returns the last record passed to the store, except that a snapshot's counts only once it is
   * durable.
   */
  public ReplicaRecord getRecord() {
    return record;
  }

  /**
   * Returns the ranges as of that record. A fork that no checkpoint includes yet has not shrunk
   * them.
   */
  public List<KeyRange> getRanges() {
    return ranges;
  }

  public void claimRanges(List<KeyRange> newRanges) {
    ranges = newRanges;
    context.rangeClaims.setClaim(this, newRanges);
  }

  public void writeCheckpoint(
      StoreBatch changes, LogPosition applied, Membership membership, Runnable onWritten) {
    record = record.withCompleteState(applied, membership);
    writeWithRecord(changes, record, onWritten);
  }

  /**
   * Writes {@code changes} to a state that from now on is only {@code copy}, in {@code newRanges}.
   */
  public void writeRetainedCopy(
      StoreBatch changes,
      List<KeyRange> newRanges,
      ReplicaRecord.RetainedCopy copy,
      Runnable onWritten) {
    claimRanges(newRanges);
    record = record.withPartialState(newRanges, copy);
    writeWithRecord(changes, record, onWritten);
  }

  /** Makes the last checkpoint a retained copy. */
  public void retainCheckpoint(Runnable onWritten) {
    record =
        record.withPartialState(
            ranges, new ReplicaRecord.RetainedCopy(record.applied().index(), 0, List.of()));
    claimRanges(ranges);
    writeWithRecord(writer -> {}, record, onWritten);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Also claims {@code newRanges}, unless another local replica still uses some of their keys. */
  public boolean tryExtendClaim(List<KeyRange> newRanges) {
    return context.rangeClaims.tryExtendClaim(this, newRanges);
  }

  /** Replaces the state by empty {@code newRanges}, which the claim must include. */
  public void clearForSnapshot(List<KeyRange> newRanges, Runnable onCleared) {
    List<KeyRange> oldRanges = ranges;
    ranges = newRanges;
    record = record.withPartialState(newRanges);
    writeWithRecord(
        writer -> {
          StoreKeys.listStoredRanges(oldRanges).forEach(writer::deleteRange);
          StoreKeys.listStoredRanges(newRanges).forEach(writer::deleteRange);
        },
        record,
        onCleared);
  }

  /**
   * Writes the {@code lastBatch} of a snapshot, and runs {@code onDurable} once it is durable,
   * unless the state was cleared again or closed.
   */
  @SuppressWarnings("ReferenceEquality") // Clearing the same ranges again gives an equal record.
  public void completeSnapshot(
      StoreBatch lastBatch, LogPosition position, Membership membership, Runnable onDurable) {
    ReplicaRecord partial = record;
    ReplicaRecord installed = partial.withCompleteState(position, membership);
    writeWithRecord(lastBatch, installed, () -> {});
    context.store.flush(
        () -> {
          if (record == partial && !isClosed) {
            record = installed;
            onDurable.run();
          }
        });
  }

  private void writeWithRecord(StoreBatch changes, ReplicaRecord written, Runnable onWritten) {
    context.store.write(
        writer -> {
          changes.writeTo(writer);
          written.writeTo(writer);
        },
        onWritten);
  }

  /** Abandons a snapshot that is not yet durable. The claim remains until {@link #releaseClaim}. */
  public void close() {
    isClosed = true;
  }

  public void releaseClaim() {
    context.rangeClaims.releaseClaim(this);
  }
}
