package io.probekv.core.placement.agent;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.group.MapRecovery;
import io.probekv.core.placement.group.PlacementGroup;
import io.probekv.core.placement.group.PlacementLeader;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.placement.map.ServerMap;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.Store;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of placement that exists once per server. It runs on loop 0, as the placement group
 * does.
 */
final class ServerPlacement {
  private final Loop loop;
  private final ActiveVersion activeVersion;

  private final ServerMap serverMap;
  private final PlacementClient client;
  private final RequestForwarder forwarder;
  private @Nullable PlacementGroup group;

  ServerPlacement(
      Loop loop, MapRouter router, ActiveVersion activeVersion, Consumer<ClusterMap> onMapChanged) {
    this.loop = loop;
    this.activeVersion = activeVersion;

    serverMap = new ServerMap(loop, router.getClusterMap(), onMapChanged);
    client = new PlacementClient(loop, router, serverMap, activeVersion);
    forwarder = new RequestForwarder(loop, router, activeVersion);
  }

  StateMachine openGroup(
      Store store, ReplicatedLog log, PlacementSettings settings, HybridClock clock) {
    group = new PlacementGroup(loop, store, log, settings, serverMap, activeVersion, clock);
    return group;
  }

  PlacementClient getClient() {
    return client;
  }

  RequestForwarder getForwarder() {
    return forwarder;
  }

  void recordLocalGroups(int loopIndex, List<ShardInfo> observations, LoopReport report) {
    serverMap.mergeGroups(observations);
    client.setLoopReport(loopIndex, report);
  }

  void tick(boolean isDiskFull) {
    client.tick(isDiskFull);
    forwarder.tick();
    PlacementLeader leader = findLeader();
    if (group != null) {
      group.advanceRecovery();
    }
    if (leader != null) {
      leader.tick();
    }
  }

  void handleMessage(int from, PlacementMessage message) {
    if (message instanceof PlacementMessage.ReportAccepted accepted) {
      client.handleAccepted(from, accepted);
      if (group != null) {
        group.setDowntimes(accepted.downtimes());
      }
    } else if (message instanceof PlacementMessage.FetchMap request) {
      serverMap.handleFetchMap(from, request);
    } else if (message instanceof PlacementMessage.FullMap reply) {
      serverMap.handleFullMap(reply);
    } else if (message instanceof PlacementMessage.FetchShards request) {
      serverMap.handleFetchShards(from, request);
    } else if (message instanceof PlacementMessage.KnownShards reply) {
      serverMap.mergeGroups(reply.shards());
    } else if (message instanceof PlacementMessage.NotPlacementLeader redirect) {
      serverMap.mergeGroups(List.of(redirect.placementGroup()));
    } else if (message instanceof PlacementMessage.ForwardedReply reply) {
      forwarder.completeRequest(reply.requestId(), reply.reply());
    } else if (message instanceof PlacementMessage.KnownClusterVersion known) {
      exchangeClusterVersions(from, known.clusterVersion());
    } else if (message instanceof PlacementMessage.FetchRelease request) {
      loop.send(
          from, new PlacementMessage.RunningRelease(request.pollId(), activeVersion.getRelease()));
    } else {
      if (message instanceof PlacementMessage.ServerReport report) {
        exchangeClusterVersions(from, report.clusterVersion());
      }
      handleLeaderMessage(from, message);
    }
  }

  private void exchangeClusterVersions(int peerId, int peerVersion) {
    activeVersion.raiseTo(peerVersion);
    if (peerVersion < activeVersion.getClusterVersion()) {
      loop.send(
          peerId, new PlacementMessage.KnownClusterVersion(activeVersion.getClusterVersion()));
    }
  }

  private void handleLeaderMessage(int from, PlacementMessage message) {
    PlacementLeader leader = findLeader();
    MapRecovery recovery = group == null ? null : group.getRecovery();
    if (recovery != null) {
      if (message instanceof PlacementMessage.ServerReport report) {
        recovery.recordReport(from, report);
      }
    } else if (leader == null) {
      loop.send(from, new PlacementMessage.NotPlacementLeader(serverMap.getMap().placementGroup()));
    } else if (message instanceof PlacementMessage.ServerReport report) {
      leader.handleReport(from, report);
    } else if (message instanceof PlacementMessage.ForwardedRequest request) {
      leader.handleRequest(from, request);
    } else if (message instanceof PlacementMessage.SnapshotReport report) {
      leader.getSnapshots().handleReport(report);
    } else if (message instanceof PlacementMessage.SnapshotLost lost) {
      leader.getSnapshots().handleLoss(lost);
    } else if (message instanceof PlacementMessage.RunningRelease answer) {
      leader.handleRelease(from, answer);
    }
  }

  @Nullable PlacementLeader findLeader() {
    return group == null ? null : group.getLeader();
  }
}
