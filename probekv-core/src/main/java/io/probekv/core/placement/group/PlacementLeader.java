package io.probekv.core.placement.group;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.IndexedMap;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.core.placement.planner.ActionTable;
import io.probekv.core.placement.planner.LoadModel;
import io.probekv.core.placement.planner.LoadPlanner;
import io.probekv.core.placement.planner.RepairPlanner;
import io.probekv.core.placement.planner.ReportTable;
import io.probekv.core.placement.planner.RequestedTransfers;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.Downtime;
import io.probekv.protocol.peer.PlacementMessage.ForwardedReply;
import io.probekv.protocol.peer.PlacementMessage.ForwardedRequest;
import io.probekv.protocol.peer.PlacementMessage.FullMap;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.ReportAccepted;
import io.probekv.protocol.peer.PlacementMessage.RunningRelease;
import io.probekv.protocol.peer.PlacementMessage.ServerReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of the placement group: collects reports, answers requests and runs the planners.
 *
 * <p>Nothing here is replicated. A successor finds unfinished moves as groups with surplus members.
 */
public final class PlacementLeader {
  private final Loop loop;
  private final PlacementGroup group;
  private final PlacementSettings settings;
  private final ReportTable reports;
  private final ActionTable actions;
  private final LoadPlanner loadPlanner;
  private final SplitPlanner splitPlanner;
  private final UpgradeFinalizer finalizer;
  private final SnapshotPlanner snapshots;
  private final BackupJobTable backupJobs;
  private final PlanSchedule planSchedule;
  private final MapUpdateSender mapUpdates;
  private final Int2LongOpenHashMap answerMicrosByServer = new Int2LongOpenHashMap();
  private final Map<Integer, ShardInfo> unrecordedGroups = new TreeMap<>();
  private final Map<Integer, Long> deletionMsByServer = new TreeMap<>();
  private List<Integer> startingServerIds = List.of();
  private boolean isClusterBusy;

  PlacementLeader(
      Loop loop, PlacementGroup group, PlacementSettings settings, List<Downtime> downtimes) {
    this.loop = loop;
    this.group = group;
    this.settings = settings;
    reports = new ReportTable(loop, settings);
    reports.inheritDowntimes(group.getMap(), downtimes);
    actions = new ActionTable(loop, reports, settings);
    loadPlanner = new LoadPlanner(loop, reports, actions, settings);
    planSchedule = new PlanSchedule(loop);
    splitPlanner = new SplitPlanner(loop, group, reports, actions);
    finalizer = new UpgradeFinalizer(loop, group);
    snapshots = new SnapshotPlanner(loop, group);
    backupJobs = new BackupJobTable(loop, group);
    mapUpdates = new MapUpdateSender(loop, group);
  }

  public SnapshotPlanner getSnapshots() {
    return snapshots;
  }

  public BackupJobTable getBackupJobs() {
    return backupJobs;
  }

  public void handleRelease(int from, RunningRelease answer) {
    finalizer.recordRelease(from, answer);
  }

  /** Answers a server once a turn, so a backlog of repeated reports costs one answer. */
  public void handleReport(int from, ServerReport report) {
    ClusterMap map = group.getMap();
    if (map.findServer(from) == null) {
      if (report.sender() != null) {
        repeatLostJoin(report.sender(), report.knownVersion());
      }
      return;
    }
    reports.recordReport(from, report);
    for (GroupReport groupReport : report.listGroups()) {
      ShardInfo observed = groupReport.group();
      if (map.isChangedBy(observed)) {
        unrecordedGroups.merge(observed.id(), observed, ShardInfo::mergeWith);
      }
    }
    long turnStartMicros = loop.getTurnStartMicros();
    if (answerMicrosByServer.put(from, turnStartMicros) == turnStartMicros) {
      return;
    }
    List<MapDelta> deltas = mapUpdates.prepareUpdate(from, report.knownVersion());
    loop.send(
        from,
        new ReportAccepted(
            deltas,
            loadPlanner.getSlowServers(),
            map.placementGroup().hasMember(from) ? reports.listDowntimes() : List.of(),
            startingServerIds,
            isClusterBusy,
            loadPlanner.awaitsLeaderships(map, from)));
  }

  /**
   * A server whose id this log has never given out has joined in a log that was lost, unless the
   * surviving map is later than its own.
   */
  private void repeatLostJoin(ServerInfo server, long knownVersion) {
    ClusterMap map = group.getMap();
    if (!group.isUnusedServerId(server.id())
        || knownVersion <= group.findSurvivingVersion(knownVersion)
        || map.findServerByAddress(server.address()) != null
        || map.servers().size() >= ClusterMap.MAX_SERVERS) {
      loop.send(server.id(), new FullMap(map, true));
    } else if (group.canPropose()) {
      group.proposeServer(server, () -> {});
    }
  }

  public void handleRequest(int from, ForwardedRequest forwarded) {
    Runnable retry = () -> handleRequest(from, forwarded);
    Reply reply = null;
    if (forwarded.request() instanceof ClusterRequest.Join join) {
      reply = joinServer(join, retry);
    } else if (forwarded.request() instanceof ClusterRequest.SetServerState change) {
      reply = setServerState(change, retry);
    } else if (forwarded.request() instanceof ClusterRequest.Split split) {
      reply = splitPlanner.requestSplit(split.slot());
    } else if (forwarded.request() instanceof ClusterRequest.TransferLeader transfer) {
      reply =
          new RequestedTransfers(loop.getServerId(), reports, actions)
              .requestTransfer(group.getMap(), transfer);
    } else if (forwarded.request() instanceof ClusterRequest.SnapshotRequest request) {
      reply = snapshots.handleRequest(request, retry);
    } else if (forwarded.request() instanceof ClusterRequest.BackupJobRequest request) {
      reply = backupJobs.handleRequest(request, retry);
    } else if (forwarded.request() instanceof ClusterRequest.FinalizeUpgrade upgrade) {
      reply = finalizer.finalizeVersion(forwarded.requestId(), upgrade.clusterVersion(), retry);
    }
    if (reply != null) {
      loop.send(from, new ForwardedReply(forwarded.requestId(), reply));
    }
  }

  private @Nullable Reply joinServer(ClusterRequest.Join join, Runnable onApplied) {
    ClusterMap map = group.getMap();
    Reply reply = MembershipRules.answerJoin(map, group.getClusterVersion(), join);
    if (reply != null) {
      return reply;
    }
    String growthError = MembershipRules.checkGrowth(map);
    if (growthError != null) {
      return Reply.Failure.of(ErrorCode.ERR, growthError);
    }
    if (map.servers().size() >= ClusterMap.MAX_SERVERS) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          Limits.describeExcess("server count", map.servers().size() + 1L, ClusterMap.MAX_SERVERS));
    }
    if (group.canPropose()) {
      group.proposeServer(
          new ServerInfo(group.getState().getFreeServerId(), join.zone(), join.address()),
          onApplied);
    }
    return null;
  }

  private @Nullable Reply setServerState(ClusterRequest.SetServerState change, Runnable onApplied) {
    ServerInfo server = group.getMap().findServer(change.serverId());
    if (change.state() == ServerState.REMOVING
        && group.getState().skippedServerIds().contains(change.serverId())) {
      // A server that has this id from a lost log must not be added again.
      if (group.canPropose()) {
        group.proposeChanges(List.of(change.serverId()), List.of(), onApplied);
      }
      return null;
    }
    if (server == null) {
      boolean wasMember =
          change.serverId() > 0 && change.serverId() < group.getState().getFreeServerId();
      return wasMember && change.state() == ServerState.REMOVING
          ? new Reply.Ok()
          : Reply.Failure.of(ErrorCode.ERR, "server " + change.serverId() + " is not a member");
    }
    if (server.state() == change.state()) {
      return new Reply.Ok();
    }
    if (server.state() == ServerState.REMOVING) {
      return Reply.Failure.of(
          ErrorCode.ERR, "server " + server.id() + " is being removed, which cannot be cancelled");
    }
    String refusal =
        server.state() == ServerState.ACTIVE
            ? MembershipRules.checkEvacuation(group.getMap(), server)
            : null;
    if (refusal != null) {
      return Reply.Failure.of(ErrorCode.ERR, refusal);
    }
    if (group.canPropose()) {
      group.proposeServer(server.withState(change.state()), onApplied);
    }
    return null;
  }

  public void tick() {
    snapshots.tick();
    if (!group.canPropose()) {
      return;
    }
    ClusterMap map = group.getMap();
    List<ShardInfo> changes = unrecordedGroups.values().stream().filter(map::isChangedBy).toList();
    unrecordedGroups.clear();
    List<Integer> deletedServerIds = findDeletableServers(map.mergeGroups(changes));
    if (changes.isEmpty() && deletedServerIds.isEmpty()) {
      runPlanners();
    } else {
      group.proposeChanges(deletedServerIds, changes, this::runPlanners);
    }
  }

  /**
   * Returns the servers being removed that have held no replica for long enough to end their
   * transactions.
   */
  private List<Integer> findDeletableServers(ClusterMap map) {
    List<Integer> emptyServerIds =
        map.servers().stream()
            .filter(server -> server.state() == ServerState.REMOVING)
            .map(ServerInfo::id)
            .filter(id -> !actions.isReceiving(id) && !map.hasReplicaOn(id))
            .toList();
    deletionMsByServer.keySet().retainAll(emptyServerIds);
    long nowMs = loop.getMonotonicMs();
    emptyServerIds.forEach(
        id -> deletionMsByServer.putIfAbsent(id, nowMs + ReportTable.getLivenessTimeoutMs(map)));
    return deletionMsByServer.entrySet().stream()
        .filter(entry -> nowMs >= entry.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void runPlanners() {
    IndexedMap indexedMap = new IndexedMap(group.getMap());
    ClusterMap map = indexedMap.getMap();
    reports.updateLiveness(map);
    actions.retireActions(indexedMap);
    planSchedule.runIfDue(map, elapsedMs -> planActions(map, elapsedMs));
    actions.sendDirectives(indexedMap);
    splitPlanner.sendDirectives();
  }

  private void planActions(ClusterMap map, long elapsedMs) {
    startingServerIds = reports.listStartingServerIds();
    isClusterBusy = reports.isClusterBusy();
    LoadModel load = new LoadModel(map, reports, actions, settings.balance());
    new RepairPlanner(map, reports, actions, load).planRepairs();
    if (settings.isBalancingEnabled()) {
      splitPlanner.planGrowthSplits();
    }
    loadPlanner.planActions(map, load, elapsedMs);
  }
}
