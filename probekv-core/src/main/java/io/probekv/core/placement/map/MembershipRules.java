package io.probekv.core.placement.map;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which membership changes are valid. */
public final class MembershipRules {
  private static final Pattern ZONE = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern ADDRESS =
      Pattern.compile("[A-Za-z0-9._:%\\[\\]-]{1,255}:[0-9]{1,5}");

  /** The remedy for a cluster, or a group, that has fewer than three replicas. */
  public static final String MIGRATION_ADVICE =
      "move the data with 'probekv backup' and 'probekv restore' into a new cluster of at least "
          + ClusterMap.REPLICATION_FACTOR
          + " servers";

  private MembershipRules() {}

  /** Returns why a server cannot have this {@code zone} and {@code address}, or null. */
  public static @Nullable String checkServer(String zone, String address) {
    if (!ZONE.matcher(zone).matches()) {
      return "zone must be 1 to 64 letters, digits, dots, underscores or hyphens";
    }
    return ADDRESS.matcher(address).matches()
        ? null
        : "address must be host:port, with a host of at most 255 characters";
  }

  /** Returns why an empty server cannot be one of a new cluster's {@code serverCount}, or null. */
  public static @Nullable String checkFounder(int serverCount, boolean isStandalone) {
    if (isStandalone) {
      return serverCount == 1
          ? null
          : "a --standalone server cannot be in a cluster of "
              + serverCount
              + " servers; restart it without --standalone";
    }
    return serverCount >= ClusterMap.REPLICATION_FACTOR
        ? null
        : "'init' needs at least "
            + ClusterMap.REPLICATION_FACTOR
            + " servers, not "
            + serverCount
            + ". For a cluster of one server that never grows, restart it with --standalone. To"
            + " join an existing cluster, restart it with --seeds that name a member";
  }

  /** Returns why the cluster of {@code map} can have no further server, or null. */
  public static @Nullable String checkGrowth(ClusterMap map) {
    int serverCount = map.servers().size();
    return serverCount < ClusterMap.REPLICATION_FACTOR
        ? "a cluster of "
            + (serverCount == 1 ? "one server" : "two servers")
            + " cannot grow; "
            + MIGRATION_ADVICE
        : null;
  }

  /** Answers {@code join} unless it needs a new member, in which case it returns null. */
  public static @Nullable Reply answerJoin(
      ClusterMap map, int clusterVersion, ClusterRequest.Join join) {
    String versionError = join.release().checkVersion(clusterVersion);
    if (versionError != null) {
      return Reply.Failure.of(ErrorCode.ERR, versionError);
    }
    ServerInfo member = map.findServerByAddress(join.address());
    if (member == null) {
      return null;
    }
    // A group that has lost its quorum needs the answer of each member.
    if (member.state() == ServerState.REMOVING && !map.hasReplicaOn(member.id())) {
      return Reply.Failure.of(
          ErrorCode.UNAVAILABLE,
          "address "
              + member.address()
              + " belongs to server "
              + member.id()
              + ", which is still being removed");
    }
    return member.zone().equals(join.zone())
        ? new ClusterReply.Joined(member.id(), map)
        : Reply.Failure.of(
            ErrorCode.ERR,
            "address "
                + member.address()
                + " belongs to server "
                + member.id()
                + " in zone "
                + member.zone()
                + ", not zone "
                + join.zone()
                + "; remove that server first");
  }

  /** Returns why the replicas of the active {@code server} would have nowhere to move, or null. */
  public static @Nullable String checkEvacuation(ClusterMap map, ServerInfo server) {
    String growthError = checkGrowth(map);
    if (growthError != null) {
      return "server " + server.id() + " has no replacement, and " + growthError;
    }
    for (ShardInfo group : map.listGroups()) {
      if (group.hasMember(server.id()) && !group.isFullyReplicated()) {
        return "group %d has only the voters %s, so its replicas cannot move; %s"
            .formatted(group.id(), group.replicas(), MIGRATION_ADVICE);
      }
    }
    List<ServerInfo> others =
        map.servers().stream()
            .filter(other -> other.state() == ServerState.ACTIVE && other.id() != server.id())
            .toList();
    if (others.size() < ClusterMap.REPLICATION_FACTOR) {
      return "only "
          + others.size()
          + " active servers would remain without server "
          + server.id()
          + ", and "
          + ClusterMap.REPLICATION_FACTOR
          + " are required; add a server first";
    }
    List<String> zones = others.stream().map(ServerInfo::zone).distinct().toList();
    return zones.contains(server.zone()) || zones.size() >= ClusterMap.REPLICATION_FACTOR
        ? null
        : "server "
            + server.id()
            + " is the last active server in zone "
            + server.zone()
            + "; add a server to that zone first";
  }
}
