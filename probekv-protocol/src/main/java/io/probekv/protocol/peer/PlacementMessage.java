package io.probekv.protocol.peer;

import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message about membership or the shard map. Tags 160 to 199. */
public sealed interface PlacementMessage extends PeerMessage {
  @Override
  default int getRoutingKey() {
    return 0;
  }

  /** Asks any server for a map newer than {@code knownVersion}. The answer is {@link FullMap}. */
  @Tag(160)
  record FetchMap(long knownVersion) implements PlacementMessage {}

  /**
   * The sender's whole map.
   *
   * @param confirmsRemoval whether the placement leader refuses to add the receiver to it again
   */
  @Tag(161)
  record FullMap(
      ClusterMap map,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) boolean confirmsRemoval)
      implements PlacementMessage {
    public FullMap(ClusterMap map) {
      this(map, false);
    }
  }

  /**
   * Asks any server for the shards that start in a slot range. The answer is {@link KnownShards}.
   */
  @Tag(162)
  record FetchShards(int firstSlot, int endSlot) implements PlacementMessage {}

  /** A part of the sender's map. */
  @Tag(163)
  record KnownShards(List<ShardInfo> shards) implements PlacementMessage {}

  /**
   * The state of a group according to its leader.
   *
   * @param currentVoters the voters that respond and have caught up, including the leader
   * @param unresponsiveLearnerIds the learners that have stopped answering the leader
   */
  record GroupReport(
      ShardInfo group,
      long commitsPerSecond,
      List<Integer> currentVoters,
      @Since(value = ClusterVersions.SECOND, ignorable = true)
          List<Integer> unresponsiveLearnerIds) {}

  /**
   * How long {@code serverId} took to confirm appends as durable.
   *
   * @param latencyMicros the root mean square, so that rare long delays count
   * @param minMicros the fastest append
   */
  record PeerLatency(int serverId, long latencyMicros, long minMicros) {}

  /**
   * What a server recently waited for on its own machine. Each figure may be {@link #UNKNOWN}.
   *
   * @param stealMicrosPerSecond how long the hypervisor withheld the processors
   * @param cacheMissMicros the mean time to load a key from the store
   * @param writeStallMicros the age of the loop's oldest unfinished checkpoint write
   */
  record ResourceWaits(long stealMicrosPerSecond, long cacheMissMicros, long writeStallMicros) {
    public static final long UNKNOWN = -1;
    public static final ResourceWaits NONE = new ResourceWaits(UNKNOWN, UNKNOWN, UNKNOWN);

    public ResourceWaits withWriteStallMicros(long micros) {
      return new ResourceWaits(stealMicrosPerSecond, cacheMissMicros, micros);
    }
  }

  /**
   * One loop's recent share of time in turns, its followers' latencies and the groups that it
   * leads.
   *
   * @param isSaturated whether the loop is saturated now, whereas the other figures cover a second
   * @param waits only the first loop reports the server's steal time and cache misses
   */
  record LoopReport(
      int busyPercent,
      boolean isSaturated,
      ResourceWaits waits,
      List<PeerLatency> latencies,
      List<GroupReport> ledGroups) {}

  /**
   * A server's heartbeat to the placement leader.
   *
   * @param isStopping whether it accepts no leaders or replicas, as during a shutdown or with a
   *     full disk
   * @param sender set if the sender's map is from before a loss, which may have included its join
   * @param isStarting whether it is catching up or warming up after its start
   * @param isReturning whether it has done so, and is not ready until its leaderships are back
   */
  @Tag(164)
  record ServerReport(
      long knownVersion,
      int clusterVersion,
      long uptimeMs,
      boolean isStopping,
      List<LoopReport> loops,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable ServerInfo sender,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isStarting,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isReturning)
      implements PlacementMessage {
    public List<GroupReport> listGroups() {
      return loops.stream().flatMap(loop -> loop.ledGroups().stream()).toList();
    }
  }

  /**
   * The placement leader's answer to a {@link ServerReport}, with the changes that the server
   * lacks.
   *
   * @param downtimes those of the silent servers, if the receiver could become the next leader
   * @param isClusterBusy whether the mean loop is too busy for a leader that has not warmed up
   * @param awaitsLeaderships whether the receiver has yet to get its share after its start
   */
  @Tag(165)
  record ReportAccepted(
      List<MapDelta> deltas,
      List<SlowServer> slowServers,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          List<Downtime> downtimes,
      @Since(value = ClusterVersions.THIRD, ignorable = true) List<Integer> startingServerIds,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isClusterBusy,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean awaitsLeaderships)
      implements PlacementMessage {}

  /** The part of a silent server's rebuild delay that has passed. */
  record Downtime(int serverId, long durationMs) {}

  /** The sender does not lead the placement group, and knows this about it. */
  @Tag(166)
  record NotPlacementLeader(ShardInfo placementGroup) implements PlacementMessage {}

  /** A client's request, repeated to the placement leader until it is answered. */
  @Tag(167)
  record ForwardedRequest(@Fixed long requestId, ClusterRequest request)
      implements PlacementMessage {}

  /** The answer to a {@link ForwardedRequest}. */
  @Tag(168)
  record ForwardedReply(@Fixed long requestId, Reply reply) implements PlacementMessage {}

  /** The sender's cluster version. A receiver with a higher one answers with its own. */
  @Tag(173)
  record KnownClusterVersion(int clusterVersion) implements PlacementMessage {}

  /** Asks a server which binary it runs. The answer is {@link RunningRelease}. */
  @Tag(174)
  record FetchRelease(@Fixed long pollId) implements PlacementMessage {}

  /** The answer to a {@link FetchRelease}. */
  @Tag(175)
  record RunningRelease(@Fixed long pollId, ReleaseInfo release) implements PlacementMessage {}

  /**
   * The sender's cluster time or, unless that {@code isSet}, its wall clock.
   *
   * @param minTimeMicros the least time that the cluster may start with, as far as the sender knows
   * @param isWaiting whether a receiver that ignores {@code report} must not count this reading
   * @param report null if {@code isSet}, in a new cluster, or from a server of release 1.1.0
   * @param validity null from a server of release 1.2.0
   */
  @Tag(172)
  record ClockReading(
      @Fixed long timeMicros,
      boolean isSet,
      boolean requestsReply,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long minTimeMicros,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) boolean isWaiting,
      @Since(value = ClusterVersions.THIRD, ignorable = true) @Nullable StartupReport report,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) @Nullable TimeValidity validity)
      implements PlacementMessage {
    public ClockReading(long timeMicros, boolean isSet, boolean requestsReply) {
      this(timeMicros, isSet, requestsReply, 0, false, null, null);
    }
  }

  /** Reserved: only the {@code accept-loss} of release 1.1.0 sends it, and it is ignored. */
  @Tag(180)
  @Since(ClusterVersions.SECOND)
  record ChildQuery(int parentShardId, long parentTerm, int childShardId)
      implements PlacementMessage {
    @Override
    public int getRoutingKey() {
      return childShardId;
    }
  }

  /** Reserved, like {@link ChildQuery}. */
  @Tag(181)
  @Since(ClusterVersions.SECOND)
  record ChildReport(ChildQuery query, int endSlot, long term, boolean hasFoundRemoteState)
      implements PlacementMessage {
    @Override
    public int getRoutingKey() {
      return query.parentShardId();
    }
  }

  /**
   * A shard leader's answer to {@link SnapshotMessage.SyncCatalog}.
   *
   * @param catalog the shard's, if it is newer than the sender's
   * @param timestamp no replica has applied anything later before the catalog, or the maximum if
   *     that is not known yet
   * @param keptTimestamps those of the snapshots that the leader has
   * @param storedBytes one size for each of them
   */
  @Tag(190)
  @Since(ClusterVersions.THIRD)
  record SnapshotReport(
      int firstSlot,
      int endSlot,
      long catalogVersion,
      @Nullable SnapshotCatalog catalog,
      @Fixed long timestamp,
      long[] keptTimestamps,
      long[] storedBytes)
      implements PlacementMessage {}

  /** A replica of the sender lacks the published snapshots at {@code timestamp}. */
  @Tag(191)
  @Since(ClusterVersions.THIRD)
  record SnapshotLost(@Fixed long timestamp, String reason) implements PlacementMessage {}

  /**
   * An instruction of the placement leader to a group's leader. A stale or repeated one is
   * harmless.
   */
  sealed interface Directive extends PlacementMessage {
    int groupId();

    @Override
    default int getRoutingKey() {
      return groupId();
    }
  }

  /**
   * Takes one step from the configuration {@code configVersion} toward the voters {@code
   * targetReplicas}.
   */
  @Tag(169)
  record Reconfigure(int groupId, long configVersion, List<Integer> targetReplicas)
      implements Directive {}

  /** Transfers the leadership of {@code term} to {@code targetServerId}. */
  @Tag(170)
  record TransferLeader(int groupId, long term, int targetServerId) implements Directive {}

  /** Gives the slots from {@code splitSlot} on to the new shard {@code childShardId}. */
  @Tag(171)
  record SplitShard(int groupId, int splitSlot, int childShardId) implements Directive {}
}
