package io.probekv.core.placement.planner;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.IndexedMap;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.core.placement.report.LoopMeter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs the planners on scripted reports. As their loop, it applies each directive to the map at
 * once.
 */
final class PlannerFixture implements Loop {
  private static final long COLD_RATE = 40;
  static final int NORMAL_BUSY_PERCENT = 40;
  static final int NORMAL_LATENCY_MS = 5;
  private static final int MIN_LATENCY_MS = 3;

  final Map<Integer, Long> ratesByShard = new HashMap<>();
  final List<PeerMessage> directives = new ArrayList<>();
  int loopCount = 1;
  Set<Integer> startingServerIds = Set.of();
  Set<Integer> returningServerIds = Set.of();

  /** Takes a server id and a loop index. */
  IntBinaryOperator busyPercentByLoop = (serverId, loopIndex) -> NORMAL_BUSY_PERCENT;

  /** Takes the ids of the leader and the follower. */
  IntBinaryOperator latencyMsByLink = (leaderId, followerId) -> NORMAL_LATENCY_MS;

  /** Added to every append of a link, including its fastest. */
  IntBinaryOperator delayMsByLink = (leaderId, followerId) -> 0;

  IntFunction<ResourceWaits> waitsByServer = serverId -> ResourceWaits.NONE;

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final PlacementSettings settings = PlacementSettings.DEFAULT;
  private final ReportTable reports = new ReportTable(this, settings);
  private final ActionTable actions = new ActionTable(this, reports, settings);
  private final LoadPlanner planner = new LoadPlanner(this, reports, actions, settings);
  private ClusterMap map;
  private long nowMs = 60_000;

  PlannerFixture(int serverCount) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(id -> new ServerInfo(id, "zone" + (id - 1) % 3, "server" + id + ":7400"))
            .toList();
    map = InitialMap.build(1, servers, InitialMap.getDefaultShardCount(serverCount));
  }

  ShardInfo getShard(int shardId) {
    return map.shards().get(shardId - 1);
  }

  List<Integer> listShardIds(int serverId) {
    return map.shards().stream()
        .filter(shard -> shard.hasMember(serverId))
        .map(ShardInfo::id)
        .toList();
  }

  List<ShardInfo> listLedShards(int serverId) {
    return map.shards().stream().filter(shard -> shard.leaderHint() == serverId).toList();
  }

  List<Integer> listSlowServerIds() {
    return planner.getSlowServers().stream().map(SlowServer::serverId).toList();
  }

  boolean awaitsLeaderships(int serverId) {
    return planner.awaitsLeaderships(map, serverId);
  }

  /** Adds {@code delayMs} to every round trip from or to one of {@code serverIds}. */
  void delayServers(Set<Integer> serverIds, int delayMs) {
    delayMsByLink =
        (leaderId, followerId) ->
            (serverIds.contains(leaderId) ? delayMs : 0)
                + (serverIds.contains(followerId) ? delayMs : 0);
  }

  /** Makes {@code leaderId} the leader, as an election would. */
  void electLeader(ShardInfo shard, int leaderId) {
    updateShard(shard, shard.replicas(), leaderId);
  }

  void runForSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      map.servers().forEach(server -> recordReport(server.id()));
      reports.updateLiveness(map);
      actions.retireActions(new IndexedMap(map));
      ClusterMap plannedMap = map;
      LoadModel load = new LoadModel(plannedMap, reports, actions, settings.balance());
      planner.planActions(plannedMap, load, 1000);
      actions.sendDirectives(new IndexedMap(plannedMap));
    }
  }

  private void recordReport(int serverId) {
    reports.recordReport(
        serverId,
        new PlacementMessage.ServerReport(
            map.version(),
            1,
            nowMs,
            false,
            IntStream.range(0, loopCount)
                .mapToObj(index -> createLoopReport(serverId, index))
                .toList(),
            null,
            startingServerIds.contains(serverId),
            returningServerIds.contains(serverId)));
  }

  PlacementMessage.LoopReport createLoopReport(int serverId, int loopIndex) {
    List<ShardInfo> shards =
        listLedShards(serverId).stream()
            .filter(shard -> shard.id() % loopCount == loopIndex)
            .toList();
    return new PlacementMessage.LoopReport(
        busyPercentByLoop.applyAsInt(serverId, loopIndex),
        busyPercentByLoop.applyAsInt(serverId, loopIndex) >= LoopMeter.SATURATED_PERCENT,
        waitsByServer.apply(serverId),
        shards.stream()
            .flatMap(shard -> shard.replicas().stream())
            .filter(id -> id != serverId)
            .distinct()
            .map(
                id ->
                    new PlacementMessage.PeerLatency(
                        id,
                        1000L
                            * (latencyMsByLink.applyAsInt(serverId, id)
                                + delayMsByLink.applyAsInt(serverId, id)),
                        1000L * (MIN_LATENCY_MS + delayMsByLink.applyAsInt(serverId, id))))
            .toList(),
        shards.stream()
            .map(
                shard ->
                    new PlacementMessage.GroupReport(
                        shard,
                        ratesByShard.getOrDefault(shard.id(), COLD_RATE),
                        shard.replicas(),
                        List.of()))
            .toList());
  }

  @Override
  public void send(int serverId, PeerMessage message) {
    directives.add(message);
    ShardInfo shard = getShard(message.getRoutingKey());
    List<Integer> replicas =
        message instanceof PlacementMessage.Reconfigure change
            ? change.targetReplicas()
            : shard.replicas();
    updateShard(shard, replicas, actions.getPlannedLeader(shard));
  }

  private void updateShard(ShardInfo shard, List<Integer> replicas, int leaderId) {
    map =
        map.mergeGroups(
            List.of(
                new ShardInfo(
                    shard.id(),
                    shard.firstSlot(),
                    shard.endSlot(),
                    replicas,
                    leaderId,
                    List.of(),
                    shard.configVersion() + 1,
                    shard.term() + (leaderId == shard.leaderHint() ? 0 : 1))));
  }

  @Override
  public long getMonotonicMicros() {
    return nowMs * 1000;
  }

  @Override
  public MeterRegistry getMeters() {
    return meters;
  }

  @Override
  public int getServerId() {
    return 1;
  }

  @Override
  public int getLoopIndex() {
    return 0;
  }

  @Override
  public int getLoopCount() {
    return 1;
  }

  @Override
  public long getWallClockMicros() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void runAtTurnEnd(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
