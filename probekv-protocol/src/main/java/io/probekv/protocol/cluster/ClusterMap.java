package io.probekv.protocol.cluster;

import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of the membership and of the shards.
 *
 * <p>The placement group decides the membership. Each shard's own log decides its range, replicas
 * and leader, so the map only collects observations of those, which merge in any order.
 *
 * @param version the last change of the placement group that this map includes
 * @param servers sorted by id
 * @param shards sorted by slot; they cover every slot
 * @param placementGroup has the id {@link #PLACEMENT_GROUP_ID} and no slots
 * @param epochs one for each accepted loss, oldest first. The map has no entry of a lost log.
 */
public record ClusterMap(
    @Fixed long clusterId,
    long version,
    List<ServerInfo> servers,
    List<ShardInfo> shards,
    ShardInfo placementGroup,
    @Since(value = ClusterVersions.THIRD, ignorable = true) List<ClusterEpoch> epochs) {
  public static final int PLACEMENT_GROUP_ID = 0;
  public static final int REPLICATION_FACTOR = 3;
  public static final int MAX_SERVERS = 4096;
  public static final int MAX_SHARDS = 16_384;

  /** A shard that replaces a lost child of unknown id has this id plus its first slot. */
  public static final int FIRST_SUBSTITUTE_SHARD_ID = 1_000_000_000;

  public ClusterMap(
      long clusterId,
      long version,
      List<ServerInfo> servers,
      List<ShardInfo> shards,
      List<Integer> placementReplicas) {
    this(
        clusterId,
        version,
        servers,
        shards,
        new ShardInfo(
            PLACEMENT_GROUP_ID,
            0,
            0,
            placementReplicas,
            placementReplicas.isEmpty() ? 0 : placementReplicas.get(0)));
  }

  public ClusterMap(
      long clusterId,
      long version,
      List<ServerInfo> servers,
      List<ShardInfo> shards,
      ShardInfo placementGroup) {
    this(clusterId, version, servers, shards, placementGroup, List.of());
  }

  public long getEpochId() {
    return ClusterEpoch.getLastId(epochs);
  }

  /**
   * Returns the term in which the last accepted loss resumed {@code firstSlot}, or the placement
   * group if that is {@code groupId}; or 0. A log of the group from before that term is lost.
   */
  public long findResumptionTerm(int groupId, int firstSlot) {
    for (int i = epochs.size() - 1; i >= 0; i--) {
      if (epochs.get(i).hasResumed(groupId, firstSlot)) {
        return epochs.get(i).getFirstTerm();
      }
    }
    return 0;
  }

  private boolean isLost(ShardInfo group) {
    return group.term() < findResumptionTerm(group.id(), group.firstSlot());
  }

  /** Returns {@code clusterId} as it appears in messages and file names. */
  public static String formatClusterId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }

  public List<Integer> placementReplicas() {
    return placementGroup.replicas();
  }

  /** Returns the placement group followed by the shards. */
  public List<ShardInfo> listGroups() {
    List<ShardInfo> groups = new ArrayList<>(shards.size() + 1);
    groups.add(placementGroup);
    groups.addAll(shards);
    return groups;
  }

  /** Returns the shard whose range contains {@code slot}. */
  public ShardInfo findShard(int slot) {
    int low = 0;
    int high = shards.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shards.get(middle).endSlot() <= slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return shards.get(low);
  }

  /** Returns whether the removal of {@code serverId} has started or finished. */
  public boolean isRemoved(int serverId) {
    ServerInfo server = findServer(serverId);
    return server == null || server.state() == ServerState.REMOVING;
  }

  /** Returns whether this map has a server that {@code other} lacks. */
  public boolean hasServerOutside(ClusterMap other) {
    return servers.stream().anyMatch(server -> other.findServer(server.id()) == null);
  }

  /** Returns whether {@code serverId} is a member that may receive replicas. */
  public boolean isActive(int serverId) {
    ServerInfo server = findServer(serverId);
    return server != null && server.state() == ServerState.ACTIVE;
  }

  /** Returns how many of a group's voters may share a zone, given the active servers' zones. */
  public int computeMaxReplicasPerZone() {
    long zoneCount =
        servers.stream()
            .filter(server -> server.state() == ServerState.ACTIVE)
            .map(ServerInfo::zone)
            .distinct()
            .count();
    return Math.max(1, REPLICATION_FACTOR + 1 - (int) zoneCount);
  }

  public boolean hasReplicaOn(int serverId) {
    return listGroups().stream().anyMatch(group -> group.hasMember(serverId));
  }

  public @Nullable ServerInfo findServer(int serverId) {
    // Ids are distinct, positive and sorted, so a server's index is less than its id.
    for (int i = Math.min(Math.max(serverId, 0), servers.size()) - 1;
        i >= 0 && servers.get(i).id() >= serverId;
        i--) {
      if (servers.get(i).id() == serverId) {
        return servers.get(i);
      }
    }
    return null;
  }

  public @Nullable ServerInfo findServerByAddress(String address) {
    return servers.stream()
        .filter(server -> server.address().equals(address))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether merging {@code observed} would change this map. */
  public boolean isChangedBy(ShardInfo observed) {
    ShardInfo known =
        observed.id() == PLACEMENT_GROUP_ID ? placementGroup : findShard(observed.firstSlot());
    return (known.id() != observed.id() || !known.mergeWith(observed).equals(known))
        && !isLost(observed);
  }

  /** Merges observations of groups. Returns this instance if they add nothing. */
  public ClusterMap mergeGroups(List<ShardInfo> observations) {
    List<ShardInfo> changes = observations.stream().filter(this::isChangedBy).toList();
    return changes.isEmpty() ? this : addGroups(changes);
  }

  /** Enters {@code history} if it continues this map's epochs. Otherwise returns this instance. */
  public ClusterMap mergeEpochs(List<ClusterEpoch> history) {
    if (history.size() <= epochs.size() || !ClusterEpoch.includesEpoch(history, getEpochId())) {
      return this;
    }
    return new ClusterMap(clusterId, version, servers, shards, placementGroup, history)
        .addGroups(history.stream().flatMap(epoch -> epoch.groups().stream()).toList());
  }

  private ClusterMap addGroups(List<ShardInfo> changes) {
    ShardInfo mergedPlacementGroup = placementGroup;
    List<ShardInfo> sorted = new ArrayList<>(shards);
    for (ShardInfo change : changes) {
      if (change.id() == PLACEMENT_GROUP_ID) {
        mergedPlacementGroup = mergedPlacementGroup.mergeWith(change);
      } else {
        sorted.add(change);
      }
    }
    sorted.removeIf(this::isLost);
    sorted.sort(Comparator.comparingInt(ShardInfo::firstSlot));
    List<ShardInfo> merged = new ArrayList<>(sorted.size());
    ShardInfo current = sorted.get(0);
    for (ShardInfo next : sorted) {
      if (next.firstSlot() == current.firstSlot()) {
        current = current.mergeWith(next);
      } else {
        merged.add(current.withEndSlot(next.firstSlot()));
        current = next;
      }
    }
    merged.add(current.withEndSlot(Key.SLOT_COUNT));
    return new ClusterMap(clusterId, version, servers, merged, mergedPlacementGroup, epochs);
  }

  /**
   * Merges another view of the same cluster. Returns this instance if it adds nothing, or if each
   * has an epoch that the other lacks.
   */
  public ClusterMap mergeWith(ClusterMap other) {
    ClusterMap base = mergeEpochs(other.epochs);
    if (!ClusterEpoch.includesEpoch(base.epochs, other.getEpochId())) {
      return this;
    }
    return (other.version > version ? base.withServers(other.version, other.servers) : base)
        .mergeGroups(other.listGroups());
  }

  public ClusterMap withVersion(long newVersion) {
    return withServers(newVersion, servers);
  }

  private ClusterMap withServers(long newVersion, List<ServerInfo> newServers) {
    return new ClusterMap(clusterId, newVersion, newServers, shards, placementGroup, epochs);
  }

  /** Applies those of {@code deltas} that continue from this map's version, in order. */
  public ClusterMap applyDeltas(List<MapDelta> deltas) {
    long newVersion = version;
    List<ServerInfo> newServers = servers;
    List<ShardInfo> observations = new ArrayList<>();
    ClusterMap base = this;
    for (MapDelta delta : deltas) {
      if (delta.version() == newVersion + 1) {
        newVersion++;
        newServers = delta.applyToServers(newServers);
        observations.addAll(delta.groups());
        base = base.mergeEpochs(delta.epochs());
      }
    }
    return newVersion == version
        ? this
        : base.withServers(newVersion, newServers).mergeGroups(observations);
  }
}
