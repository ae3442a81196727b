package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that every replica keeps on disk, so that a scan can continue on any later leader.
 *
 * @param id unique within the shard
 * @param cutoff the one in force at {@code timestamp}; null until the snapshot is complete
 * @param leaseId that of the scan, or 0 if its client sent none
 */
public record RetainedSnapshot(
    @Fixed long id,
    @Fixed long timestamp,
    int firstSlot,
    int endSlot,
    @Nullable ExpiryCutoff cutoff,
    List<StripedKey> stripedKeys,
    @Since(value = ClusterVersions.SECOND, ignorable = true) long leaseId) {
  boolean hasSlot(int slot) {
    return firstSlot <= slot && slot < endSlot;
  }

  public boolean matchesLease(ShardMessage.SetSnapshotLease lease) {
    return timestamp == lease.timestamp() && (leaseId == lease.leaseId() || leaseId == 0);
  }

  /** Returns whether it is complete, and has those slots at {@code readTimestamp}. */
  boolean canServe(long readTimestamp, int minSlot, int maxEndSlot) {
    return timestamp == readTimestamp
        && cutoff != null
        && hasSlot(minSlot)
        && hasSlot(maxEndSlot - 1);
  }

  /** Returns the part from {@code minSlot} up to {@code maxEndSlot}, which may be empty. */
  RetainedSnapshot limitSlots(int minSlot, int maxEndSlot) {
    return new RetainedSnapshot(
        id,
        timestamp,
        Math.max(firstSlot, minSlot),
        Math.min(endSlot, maxEndSlot),
        cutoff,
        stripedKeys.stream()
            .filter(
                striped ->
                    striped.key().getSlot() >= minSlot && striped.key().getSlot() < maxEndSlot)
            .toList(),
        leaseId);
  }
}
