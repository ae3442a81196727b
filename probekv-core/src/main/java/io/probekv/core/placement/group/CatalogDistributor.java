package io.probekv.core.placement.group;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sends the placement group's catalog of snapshots to every shard, and collects the reports. */
final class CatalogDistributor {
  private static final long RESEND_INTERVAL_MS = 200;

  /** Updates the sizes, and reaches the shards that an accepted loss has set back. */
  private static final long REFRESH_INTERVAL_MS = 10_000;

  private final Loop loop;
  private final PlacementGroup group;
  private final NavigableMap<Integer, PlacementMessage.SnapshotReport> reportsByFirstSlot =
      new TreeMap<>();

  /** The slots that have logged the catalog of {@link #version}. */
  private final BitSet syncedSlots = new BitSet();

  /** The slots whose shards have reported that in this round, and need no further message. */
  private final BitSet confirmedSlots = new BitSet();

  private long version = -1;
  private long versionStartMs;
  private long roundStartMs;
  private long nextSendMs;

  CatalogDistributor(Loop loop, PlacementGroup group) {
    this.loop = loop;
    this.group = group;
  }

  /** Returns whether every shard has logged the current catalog. */
  boolean isSynced() {
    return version == group.getSnapshots().version() && syncedSlots.cardinality() == Key.SLOT_COUNT;
  }

  /** Returns whether every replica of every shard is certain to get the starting snapshot. */
  boolean isConfirmed() {
    return isSynced() && confirmedSlots.cardinality() == Key.SLOT_COUNT;
  }

  long getVersionAgeMs() {
    return version == group.getSnapshots().version() ? loop.getMonotonicMs() - versionStartMs : 0;
  }

  long sumStoredBytes(long timestamp) {
    long byteCount = 0;
    for (PlacementMessage.SnapshotReport report : reportsByFirstSlot.values()) {
      int index = LongArrayList.wrap(report.keptTimestamps()).indexOf(timestamp);
      byteCount += index < 0 ? 0 : report.storedBytes()[index];
    }
    return byteCount;
  }

  void recordReport(PlacementMessage.SnapshotReport report) {
    SnapshotCatalog catalog = group.getSnapshots();
    if (version != catalog.version() || report.catalogVersion() != version) {
      return;
    }
    reportsByFirstSlot.put(report.firstSlot(), report);
    syncedSlots.set(report.firstSlot(), report.endSlot());
    if (catalog
        .streamEntries(SnapshotCatalog.Phase.STARTING)
        .allMatch(
            entry ->
                report.timestamp() <= entry.timestamp()
                    && LongArrayList.wrap(report.keptTimestamps()).contains(entry.timestamp()))) {
      confirmedSlots.set(report.firstSlot(), report.endSlot());
    }
  }

  void sendDueMessages() {
    SnapshotCatalog catalog = group.getSnapshots();
    ClusterMap map = group.getMap();
    // After an accepted loss, only the shards may have the catalog.
    if (catalog.version() == 0 && map.epochs().isEmpty()) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    boolean isNewVersion = version != catalog.version();
    if (isNewVersion) {
      version = catalog.version();
      versionStartMs = nowMs;
      syncedSlots.clear();
    }
    if (isNewVersion
        || (!catalog.entries().isEmpty() && nowMs - roundStartMs >= REFRESH_INTERVAL_MS)) {
      roundStartMs = nowMs;
      confirmedSlots.clear();
    } else if (nowMs < nextSendMs) {
      return;
    }
    nextSendMs = nowMs + RESEND_INTERVAL_MS + (nowMs - roundStartMs) / 4;
    for (ShardInfo shard : map.shards()) {
      if (confirmedSlots.nextClearBit(shard.firstSlot()) < shard.endSlot()) {
        // The map may name a dead leader.
        boolean asksLeaderOnly = nowMs == roundStartMs && shard.leaderHint() != 0;
        for (int serverId : asksLeaderOnly ? List.of(shard.leaderHint()) : shard.replicas()) {
          loop.send(serverId, new SnapshotMessage.SyncCatalog(shard.id(), catalog));
        }
      }
    }
  }
}
