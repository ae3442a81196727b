package io.probekv.core.placement.group;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.core.placement.planner.ActionTable;
import io.probekv.core.placement.planner.ReportTable;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Splits shards on request, and when servers have joined and there are too few shards to spread.
 */
final class SplitPlanner {
  private static final int MAX_CONCURRENT_SPLITS = 16;

  /**
   * Transactions on moving slots are delayed, so concurrent growth splits move at most this many.
   */
  private static final int MAX_MOVING_SLOTS = Key.SLOT_COUNT / 16;

  /** A server with this many replicas must shed some before its shards split for growth. */
  private static final int MAX_REPLICAS_PER_SERVER = 32;

  private static final long SPLIT_TIMEOUT_MS = 30_000;

  /**
   * A reserved shard id is used for one slot only, so a delayed directive cannot create it twice.
   */
  private record Split(int childShardId, long deadlineMs) {}

  private final Loop loop;
  private final PlacementGroup group;
  private final ReportTable reports;
  private final ActionTable actions;
  private final NavigableMap<Integer, Split> splitsBySlot = new TreeMap<>();

  /**
   * The group accepts proposals again before the turn's end, at which a reservation is reported.
   */
  private boolean isReserving;

  SplitPlanner(Loop loop, PlacementGroup group, ReportTable reports, ActionTable actions) {
    this.loop = loop;
    this.group = group;
    this.reports = reports;
    this.actions = actions;
  }

  /** Starts a split at {@code slot} if possible. Returns null until a shard starts there. */
  @Nullable Reply requestSplit(int slot) {
    if (isFirstSlot(slot)) {
      return new Reply.Ok();
    }
    if (splitsBySlot.containsKey(slot)) {
      return null;
    }
    ShardInfo parent = group.getMap().findShard(slot);
    if (parent.replicas().size() == 1 && group.getMap().servers().size() > 1) {
      // A learner could get the parent without the child, which no map might ever show.
      return Reply.Failure.of(
          ErrorCode.ERR,
          "shard %d has only the voter %s, so it cannot split; %s"
              .formatted(parent.id(), parent.replicas(), MembershipRules.MIGRATION_ADVICE));
    }
    if (getPlannedShardCount() >= ClusterMap.MAX_SHARDS) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          Limits.describeExcess("shard count", getPlannedShardCount() + 1L, ClusterMap.MAX_SHARDS));
    }
    if (splitsBySlot.size() < MAX_CONCURRENT_SPLITS) {
      startSplits(List.of(slot));
    }
    return null;
  }

  /**
   * Halves the widest shards until each server has four, or as many as at initialization if that is
   * fewer.
   */
  void planGrowthSplits() {
    PlacementGroup.State state = group.getState();
    ClusterMap map = state.map();
    int serverCount =
        (int) map.servers().stream().filter(server -> server.state() == ServerState.ACTIVE).count();
    int targetCount =
        Math.min(
            serverCount * InitialMap.SHARDS_PER_SERVER,
            serverCount * state.initialShardCount() / state.initialServerCount());
    int widestSlotCount =
        map.shards().stream().mapToInt(ShardInfo::getSlotCount).max().orElseThrow();
    int maxSplitCount =
        Math.max(1, Math.min(MAX_CONCURRENT_SPLITS, 2 * MAX_MOVING_SLOTS / widestSlotCount));
    int splitCount =
        Math.min(targetCount - getPlannedShardCount(), maxSplitCount - splitsBySlot.size());
    if (splitCount <= 0) {
      return;
    }
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    map.shards()
        .forEach(shard -> shard.replicas().forEach(id -> replicaCounts.merge(id, 1, Integer::sum)));

    startSplits(
        map.shards().stream()
            .filter(
                shard -> shard.getSlotCount() > (widestSlotCount + 1) / 2 && isSplittable(shard))
            .filter(
                shard ->
                    shard.replicas().stream()
                        .allMatch(
                            id -> replicaCounts.getOrDefault(id, 0) < MAX_REPLICAS_PER_SERVER))
            .limit(splitCount)
            .map(ShardInfo::getMiddleSlot)
            .toList());
  }

  private boolean isSplittable(ShardInfo shard) {
    return shard.isFullyReplicated()
        && reports.isHealthy(shard)
        && !actions.hasAction(shard.id())
        && splitsBySlot.subMap(shard.firstSlot(), shard.endSlot()).isEmpty();
  }

  private void startSplits(List<Integer> slots) {
    if (slots.isEmpty() || isReserving || !group.canPropose()) {
      return;
    }
    isReserving = true;
    group.reserveShardIds(
        slots.size(),
        firstShardId -> {
          isReserving = false;
          for (int i = 0; i < slots.size(); i++) {
            splitsBySlot.put(
                slots.get(i),
                new Split(firstShardId + i, loop.getMonotonicMs() + SPLIT_TIMEOUT_MS));
          }
          loop.getMeters().counter("probekv.placement.splits").increment(slots.size());
          sendDirectives();
        });
  }

  void sendDirectives() {
    splitsBySlot
        .entrySet()
        .removeIf(
            entry ->
                isFirstSlot(entry.getKey())
                    || loop.getMonotonicMs() >= entry.getValue().deadlineMs());
    splitsBySlot.forEach(
        (slot, split) -> {
          ShardInfo parent = group.getMap().findShard(slot);
          loop.send(
              parent.leaderHint(),
              new PlacementMessage.SplitShard(parent.id(), slot, split.childShardId()));
        });
  }

  private int getPlannedShardCount() {
    return group.getMap().shards().size()
        + (int) splitsBySlot.keySet().stream().filter(slot -> !isFirstSlot(slot)).count();
  }

  private boolean isFirstSlot(int slot) {
    return group.getMap().findShard(slot).firstSlot() == slot;
  }
}
