package io.probekv.core.placement.group;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.peer.PlacementMessage.FullMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the map's changes at a bounded rate. Every server needs every change, so their total grows
 * with the square of the cluster's size. A server that gets none asks again with its next report.
 * See journal/decisions/placement-leader-work.md.
 */
final class MapUpdateSender {
  /** 500,000 groups or servers a second, which are about 10 MB. */
  private static final long MICROS_PER_ENTRY = 2;

  private static final long BURST_MICROS = 250_000;

  private final Loop loop;
  private final PlacementGroup group;

  /** The time at which the rate has paid for every entry so far. */
  private long paidAtMicros = Long.MIN_VALUE;

  MapUpdateSender(Loop loop, PlacementGroup group) {
    this.loop = loop;
    this.group = group;
  }

  /**
   * Returns the deltas for the answer to {@code serverId}, whose map has {@code knownVersion}.
   * Returns none if the rate is exceeded, or after sending the whole map if that is far shorter.
   */
  List<MapDelta> prepareUpdate(int serverId, long knownVersion) {
    long nowMicros = loop.getMonotonicMicros();
    if (paidAtMicros > nowMicros + BURST_MICROS) {
      return List.of();
    }
    ClusterMap map = group.getMap();
    long mapEntryCount = (long) map.servers().size() + map.shards().size();
    List<MapDelta> deltas = group.findDeltasAfter(knownVersion);
    long deltaEntryCount = countEntries(deltas);
    boolean sendsWholeMap = deltaEntryCount > 2 * mapEntryCount;
    long entryCount = sendsWholeMap ? mapEntryCount : deltaEntryCount;
    paidAtMicros = Math.max(paidAtMicros, nowMicros) + entryCount * MICROS_PER_ENTRY;
    if (deltas == null || sendsWholeMap) {
      loop.send(serverId, new FullMap(map));
      return List.of();
    }
    return deltas;
  }

  private static long countEntries(@Nullable List<MapDelta> deltas) {
    return deltas == null
        ? Long.MAX_VALUE
        : deltas.stream().mapToLong(delta -> delta.servers().size() + delta.groups().size()).sum();
  }
}
