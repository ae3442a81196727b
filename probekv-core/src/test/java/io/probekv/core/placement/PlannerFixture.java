package io.probekv.core.placement;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs the planners on scripted reports. As their loop, it applies each directive to the map at
 * once.
 */
final class PlannerFixture implements Loop {
  private static final long COLD_RATE = 40;
  private static final int NORMAL_BUSY_PERCENT = 40;

  final Map<Integer, Long> ratesByShard = new HashMap<>();
  IntUnaryOperator busyPercentByServer = serverId -> NORMAL_BUSY_PERCENT;
  final List<PeerMessage> directives = new ArrayList<>();

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final ReportTable reports = new ReportTable(this, PlacementSettings.DEFAULT);
  private final ActionTable actions = new ActionTable(this, reports, PlacementSettings.DEFAULT);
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

  void runForSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      map.servers().forEach(server -> recordReport(server.id()));
      reports.updateLiveness(map);
      actions.retireActions(new IndexedMap(map));
      ClusterMap plannedMap = map;
      LoadModel load = new LoadModel(plannedMap, reports, actions);
      new SheddingPlanner(plannedMap, reports, actions, load).planShedding();
      new BalancePlanner(plannedMap, reports, actions, load).planBalance();
      actions.sendDirectives(new IndexedMap(plannedMap));
    }
  }

  private void recordReport(int serverId) {
    List<PlacementMessage.GroupReport> groups =
        map.shards().stream()
            .filter(shard -> shard.leaderHint() == serverId)
            .map(
                shard ->
                    new PlacementMessage.GroupReport(
                        shard, ratesByShard.getOrDefault(shard.id(), COLD_RATE), shard.replicas()))
            .toList();
    reports.recordReport(
        serverId,
        new PlacementMessage.ServerReport(
            map.version(), 1, nowMs, busyPercentByServer.applyAsInt(serverId), false, groups));
  }

  @Override
  public void send(int serverId, PeerMessage message) {
    directives.add(message);
    ShardInfo shard = getShard(message.getRoutingKey());
    List<Integer> replicas =
        message instanceof PlacementMessage.Reconfigure change
            ? change.targetReplicas()
            : shard.replicas();
    int leaderId = actions.getPlannedLeader(shard);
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
                    shard.term() + (leaderId == serverId ? 0 : 1))));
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
