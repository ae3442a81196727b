package io.probekv.core.node;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * The recent readings of the other servers whose clocks are not set. Every commit is on a quorum of
 * a shard, so their saved times bound all timestamps once they intersect each such quorum. See
 * journal/bugs/time-goes-back-after-restart.md.
 *
 * <p>A server whose own saved time may be lost or old does not count itself. It then waits, and its
 * readings say so, if it forms a quorum with silent voters.
 */
final class StartupReadings {
  /** The sender of an older reading may have started to commit behind a partition. */
  private static final long MAX_AGE_MS = 1000;

  private record Entry(ClockReading reading, long receivedMs) {}

  private final int ownId;
  private final BooleanSupplier isOwnTimeProven;
  private final LongSupplier getMonotonicMs;
  private final Map<Integer, Entry> entriesByServerId = new HashMap<>();

  StartupReadings(int ownId, BooleanSupplier isOwnTimeProven, LongSupplier getMonotonicMs) {
    this.isOwnTimeProven = isOwnTimeProven;
    this.ownId = ownId;
    this.getMonotonicMs = getMonotonicMs;
  }

  void addReading(int serverId, ClockReading reading) {
    entriesByServerId.put(serverId, new Entry(reading, getMonotonicMs.getAsLong()));
  }

  boolean isEmpty() {
    return entriesByServerId.isEmpty();
  }

  /** Returns the highest lower bound that any server has reported, or 0. */
  long getMinTimeMicros() {
    return entriesByServerId.values().stream()
        .mapToLong(entry -> entry.reading().minTimeMicros())
        .max()
        .orElse(0);
  }

  /** Returns whether {@code serverId} has a reading that is complete and not about to expire. */
  boolean isCurrent(int serverId) {
    return hasCompleteReading(serverId, MAX_AGE_MS / 2);
  }

  /** Lists the servers without a reading, in the shards where they may form a quorum. */
  List<Integer> listSilentServers(ClusterMap map) {
    return listQuorumsWithout(map, serverId -> hasReading(serverId, MAX_AGE_MS));
  }

  /**
   * Like {@link #listSilentServers}, but a server that waits itself counts as silent. Its map may
   * have replicas that {@code map} lacks.
   */
  List<Integer> listAwaitedServers(ClusterMap map) {
    return listQuorumsWithout(map, serverId -> hasCompleteReading(serverId, MAX_AGE_MS));
  }

  private List<Integer> listQuorumsWithout(ClusterMap map, IntPredicate isCounted) {
    return map.shards().stream()
        .flatMap(shard -> findQuorumWithout(map, shard, isCounted).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * A learner counts as a voter, because the map may not show its promotion yet. It is in no quorum
   * alone, nor only with the voter that it replaces.
   */
  private List<Integer> findQuorumWithout(ClusterMap map, ShardInfo shard, IntPredicate isCounted) {
    List<Integer> others =
        shard.listMembers().stream().filter(id -> id != ownId && !isCounted.test(id)).toList();
    int quorumSize = shard.replicas().size() / 2 + 1;
    List<Integer> otherVoters = others.stream().filter(shard.replicas()::contains).toList();
    if (otherVoters.size() >= quorumSize) {
      return others;
    }
    if (!otherVoters.isEmpty()
        && otherVoters.size() + 1 >= quorumSize
        && shard.replicas().contains(ownId)
        && !isOwnTimeProven.getAsBoolean()) {
      return otherVoters;
    }
    // With a voter in each of three zones, a learner can replace only that of its own zone.
    boolean isOneZone =
        !others.isEmpty()
            && countZones(map, others) == 1
            && countZones(map, shard.replicas()) == ClusterMap.REPLICATION_FACTOR;
    return others.size() >= Math.max(2, quorumSize) && !isOneZone ? others : List.of();
  }

  private static long countZones(ClusterMap map, List<Integer> serverIds) {
    return serverIds.stream()
        .map(map::findServer)
        .map(server -> server == null ? "" : server.zone())
        .distinct()
        .count();
  }

  private boolean hasReading(int serverId, long maxAgeMs) {
    Entry entry = entriesByServerId.get(serverId);
    return entry != null && getMonotonicMs.getAsLong() - entry.receivedMs() <= maxAgeMs;
  }

  private boolean hasCompleteReading(int serverId, long maxAgeMs) {
    Entry entry = entriesByServerId.get(serverId);
    return entry != null && !entry.reading().isWaiting() && hasReading(serverId, maxAgeMs);
  }
}
