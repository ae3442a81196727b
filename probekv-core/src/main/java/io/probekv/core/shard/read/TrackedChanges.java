package io.probekv.core.shard.read;

import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.data.RecentChanges;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.SnapshotChanges;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the changes after a long scan's pin until the replicas retain its snapshot. That takes
 * several round trips, in which the undo log may drop them.
 */
final class TrackedChanges {
  private record Entry(ShardMessage.PinSnapshot pin, SnapshotChanges changes, long deadlineMs) {}

  private final Loop loop;
  private final RecentChanges recentChanges;
  private final SnapshotPins pins;
  private final MemoryCharge charge;
  private final List<Entry> entries = new ArrayList<>();

  TrackedChanges(Loop loop, RecentChanges recentChanges, SnapshotPins pins) {
    this.loop = loop;
    this.recentChanges = recentChanges;
    this.pins = pins;
    charge = new MemoryCharge(loop.getMemory());
  }

  /**
   * Tracks {@code changes}, which {@code pin} has just read, unless too many scans are starting.
   */
  void addChanges(ShardMessage.PinSnapshot pin, SnapshotChanges changes) {
    if (entries.size() < RetainedSnapshots.MAX_COUNT && recentChanges.trackChanges(changes)) {
      // The replicas refuse to retain an older snapshot.
      entries.add(
          new Entry(pin, changes, loop.getMonotonicMs() + ExpiryHistory.MIN_SPAN_MICROS / 1000));
    }
  }

  /** Ends the tracking for {@code call}, and returns its changes if they are complete. */
  @Nullable SnapshotChanges takeChanges(ShardMessage.RetainSnapshot call) {
    for (Entry entry : entries) {
      if (entry.pin().txnId().equals(call.txnId())
          && entry.changes().isOf(call.timestamp(), call.firstSlot(), call.endSlot())) {
        entries.remove(entry);
        return recentChanges.stopTracking(entry.changes()) ? entry.changes() : null;
      }
    }
    return null;
  }

  void tick() {
    if (!entries.isEmpty() || charge.getBytes() > 0) {
      removeEntries(
          entry ->
              entry.deadlineMs() <= loop.getMonotonicMs()
                  || !pins.hasPin(entry.pin())
                  || !loop.getMemory().hasRoomFor(0));
    }
  }

  void close() {
    removeEntries(entry -> true);
  }

  private void removeEntries(Predicate<Entry> isEnded) {
    entries.stream().filter(isEnded).forEach(entry -> recentChanges.stopTracking(entry.changes()));
    entries.removeIf(isEnded);
    charge.setBytes(entries.stream().mapToLong(entry -> entry.changes().getSizeBytes()).sum());
  }
}
