package io.probekv.core.shard;

import io.micrometer.core.instrument.Gauge;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.snapshot.Layer;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Drops the oldest named snapshot on one loop's replicas before it can fill the disk, and has the
 * placement leader drop every snapshot that a replica lacks.
 */
final class SnapshotSpaceMonitor {
  private static final long CHECK_INTERVAL_MS = 1000;
  private static final String STORED_BYTES_METRIC = "probekv.snapshots.stored.bytes";

  /** Deleted values need this much space until a compaction has rewritten their neighbours. */
  private static final int FREE_BYTES_PER_STORED_BYTE = 2;

  /** Dropping less would not end the refusal of writes on a full disk. */
  private static final long MIN_DROPPED_BYTES = 1 << 20;

  private final ShardEnvironment environment;
  private final Loop loop;
  private final Interval checkInterval = new Interval(CHECK_INTERVAL_MS);
  private final Map<Long, String> reasonsByTimestamp = new HashMap<>();
  private final AtomicLong storedBytes = new AtomicLong();

  SnapshotSpaceMonitor(ShardEnvironment environment) {
    this.environment = environment;
    loop = environment.loop;
    loop.getMeters().counter(SnapshotCatalog.DROPPED_METRIC);
    Gauge.builder(STORED_BYTES_METRIC, storedBytes, AtomicLong::get)
        .tag("loop", Integer.toString(loop.getLoopIndex()))
        .register(loop.getMeters());
  }

  void checkReplicas(Collection<Shard> shards) {
    if (!checkInterval.tryStart(loop.getMonotonicMs())) {
      return;
    }
    List<SnapshotLayers> replicas =
        shards.stream()
            .map(Shard::getSnapshotLayers)
            .filter(layers -> !layers.getCatalog().entries().isEmpty())
            .toList();
    long loopBytes = publishStoredBytes(replicas);
    long serverBytes = loopBytes == 0 ? 0 : sumServerBytes();
    long freeBytes = environment.keyLoader.getStore().getFreeDiskBytes();
    boolean lacksSpace =
        serverBytes * FREE_BYTES_PER_STORED_BYTE > freeBytes
            || (serverBytes >= MIN_DROPPED_BYTES && environment.isDiskFull.getAsBoolean());
    // A loop with few values would drop one snapshot after another, and free nothing.
    if (lacksSpace && loopBytes * loop.getLoopCount() >= serverBytes) {
      dropOldestSnapshot(
          replicas,
          "the snapshots took about "
              + serverBytes
              + " bytes on server "
              + loop.getServerId()
              + ", whose disk had "
              + freeBytes
              + " bytes free");
      publishStoredBytes(replicas);
    }
    reportLostSnapshots(replicas);
  }

  private long publishStoredBytes(List<SnapshotLayers> replicas) {
    storedBytes.set(replicas.stream().mapToLong(SnapshotLayers::sumStoredBytes).sum());
    return storedBytes.get();
  }

  private long sumServerBytes() {
    return (long)
        loop.getMeters().find(STORED_BYTES_METRIC).gauges().stream()
            .mapToDouble(Gauge::value)
            .sum();
  }

  private void dropOldestSnapshot(List<SnapshotLayers> replicas, String reason) {
    replicas.stream()
        .flatMap(layers -> layers.listNamedLayers().stream())
        .mapToLong(Layer::timestamp)
        .min()
        .ifPresent(
            timestamp -> {
              reasonsByTimestamp.put(timestamp, reason);
              replicas.forEach(layers -> layers.dropNamedLayer(timestamp));
            });
  }

  private void reportLostSnapshots(List<SnapshotLayers> replicas) {
    Set<Long> lostTimestamps = new TreeSet<>();
    for (SnapshotLayers layers : replicas) {
      layers
          .getCatalog()
          .streamEntries(SnapshotCatalog.Phase.PUBLISHED)
          .map(SnapshotCatalog.Entry::timestamp)
          .filter(timestamp -> layers.findNamedLayer(timestamp) == null)
          .forEach(lostTimestamps::add);
    }
    reasonsByTimestamp.keySet().retainAll(lostTimestamps);
    for (long timestamp : lostTimestamps) {
      String reason =
          reasonsByTimestamp.getOrDefault(
              timestamp,
              "a replica on server "
                  + loop.getServerId()
                  + " lost it to a full disk or an accepted loss");
      loop.send(
          environment.router.getLeader(ClusterMap.PLACEMENT_GROUP_ID),
          new PlacementMessage.SnapshotLost(timestamp, reason));
    }
  }
}
