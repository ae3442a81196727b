package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiringKeys;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.expiry.PartitionTable;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.List;
import java.util.function.IntSupplier;

/** Frees a shard's expired values once no snapshot can read them. */
public final class ExpiredValueCollector {
  private final ShardState state;
  private final ShardData data;
  private final ExpiringKeys expiringKeys;
  private final SnapshotLayers layers;
  private final IntSupplier getClusterVersion;

  /** Values that had expired at this timestamp may be deleted. */
  private long sweptTimestamp;

  ExpiredValueCollector(
      ShardState state,
      ExpiringKeys expiringKeys,
      SnapshotLayers layers,
      IntSupplier getClusterVersion) {
    this.state = state;
    data = state.getData();
    this.expiringKeys = expiringKeys;
    this.layers = layers;
    this.getClusterVersion = getClusterVersion;
  }

  /** Frees the space of some keys that had expired at {@code timestamp}. */
  public void sweepExpiredKeys(long timestamp, Runnable requestCheckpoint) {
    if (state.hasExpiringKeys()) {
      sweptTimestamp = timestamp;
      expiringKeys.sweepKeys(findSweptCutoff(timestamp), requestCheckpoint);
      if (canDropAny(expiringKeys.listExpiredPartitions(findDroppedCutoff()))) {
        requestCheckpoint.run();
      }
    }
  }

  /** Returns whether further checkpoints would move or delete values of named snapshots. */
  public boolean hasSnapshotWork() {
    return layers.needsCheckpoint()
        || (layers.isRecording()
            && layers.computeKeptMask(expiringKeys.listExpiredPartitions(findDroppedCutoff()))
                != 0);
  }

  /** Returns the checkpoint of the keys, which drops the expired partitions. */
  StoreBatch takeKeyCheckpoint() {
    ExpiryCutoff droppedCutoff = findDroppedCutoff();
    List<PartitionTable.Partition> expired = expiringKeys.listExpiredPartitions(droppedCutoff);
    int keptMask = layers.computeKeptMask(expired);
    if (canDropAny(expired)) {
      data.getExpiryHistory().recordDroppedValues(droppedCutoff);
    }
    return expiringKeys.takeCheckpoint(
        layers.takeCheckpoint(
            data.takeCheckpoint(),
            StoreKeys.getDataRange(state.getFirstSlot(), state.getEndSlot()),
            expired,
            expiringKeys.computePartitionMask()),
        droppedCutoff,
        keptMask,
        data.getExpiryHistory().getLatest(),
        state.readShardTime(),
        getClusterVersion.getAsInt() >= ClusterVersions.THIRD);
  }

  private boolean canDropAny(List<PartitionTable.Partition> expired) {
    return expired.size() > Integer.bitCount(layers.computeKeptMask(expired));
  }

  /** Returns the cutoff at {@code timestamp}, or one that no new retained snapshot precedes. */
  private ExpiryCutoff findSweptCutoff(long timestamp) {
    // A commit or a round that a named snapshot has may yet replace a value that expired after the
    // snapshot.
    if (layers.isRecording()
        && layers.isLate(
            state
                    .getControl()
                    .computeResolvedTimestamp(
                        state.getTransactions().computeResolvedTimestamp(state.getMaxTimestamp()))
                + 1)) {
      return ExpiryCutoff.INITIAL;
    }
    long maxSweptTimestamp = state.getMaxTimestamp() - ExpiryHistory.MIN_SPAN_MICROS;
    ExpiryCutoff cutoff =
        data.getExpiryHistory().findNearest(Math.min(timestamp, maxSweptTimestamp));
    return cutoff.timestamp() <= maxSweptTimestamp ? cutoff : ExpiryCutoff.INITIAL;
  }

  /** Unlike the sweeper's deletions, a dropped partition leaves no earlier values for snapshots. */
  private ExpiryCutoff findDroppedCutoff() {
    long timestamp = Math.min(sweptTimestamp, data.getExpiryHistory().getMinOldReadTimestamp());
    ExpiryCutoff cutoff = findSweptCutoff(timestamp);
    return data.getRetainedSnapshots()
        .limitCutoff(cutoff.timestamp() <= timestamp ? cutoff : ExpiryCutoff.INITIAL);
  }
}
