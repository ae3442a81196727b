package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.Node;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from fewer than three servers. */
class GrowthTest {
  @Test
  void placementReplicaSavesAJoinWithoutTheAnswerToItsReport() {
    PlacementFixture fixture = new PlacementFixture(1, 2, 1);
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            sent ->
                !(sent.message() instanceof PlacementMessage.ReportAccepted
                    || sent.message() instanceof PlacementMessage.FullMap));
    int joinerId = fixture.joinServer("c").getId();
    fixture.simulator.runForMs(200);

    assertThat(fixture.cluster.getServers()).allMatch(server -> server.getMap().isActive(joinerId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatHasRunAloneOnAnOldImageStopsAtTheFirstContact(boolean isRebooted) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    Simulator simulator = cluster.getSimulator();
    SimServer first = cluster.getServer(1);
    simulator.runForMs(1000);
    SimDisk.Image image = first.getDisk().copyImage();
    ClusterMap oldMap = first.getMap();
    List<SimServer> others = List.of(joinServer(cluster, "b"), joinServer(cluster, "c"));
    simulator.runUntil(
        "three voters",
        30_000,
        () ->
            cluster.getMap().listGroups().stream().allMatch(group -> group.replicas().size() == 3));
    simulator.runForMs(3000);
    long commitIndex = cluster.findLeaderStatus(1).commitIndex();
    cluster.getServers().forEach(SimServer::cutPower);
    first.getDisk().restoreImage(image);
    first.setStartMap(oldMap);
    // Each election appends an entry, so the diverged log gets the higher term and commit index.
    for (int i = 0; i < 30; i++) {
      List.of(0, 1).forEach(cluster.getRaftInvariants()::forgetCommits);
      first.kill();
      first.start();
      simulator.runForMs(1000);
    }
    if (isRebooted) {
      first.cutPower();
      first.start();
      first.getNodes().forEach(node -> node.expectUnknownServers(false));
    }
    List<ClusterMap> grownMaps = new ArrayList<>();
    first.getNode(0).setDivergenceHandler(grownMaps::add);

    others.forEach(SimServer::start);
    simulator.runForMs(3000);

    assertThat(others).allMatch(server -> server.findStatus(1).lastIndex() == commitIndex);
    assertThat(others).allMatch(server -> server.getMap().servers().size() == 3);
    assertThat(grownMaps).isNotEmpty();
    first.kill();
    first.getDisk().wipe();
    first.setStartMap(grownMaps.get(0));
    List.of(0, 1).forEach(cluster.getRaftInvariants()::forgetCommits);
    first.start();
    cluster.waitUntilHealthy();
    assertThat(cluster.findLeaderStatus(1).membership().voters()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskOfALoneServerIsNoLossIfTheClusterHasGrown(boolean hasGrown) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    SimServer first = restartOnProvablyOldDisk(cluster);
    if (hasGrown) {
      first.getNodes().forEach(Node::markClusterGrown);
    }
    cluster.getSimulator().runForMs(10_000);

    assertThat(first.findStatus(1).waitReason())
        .contains(hasGrown ? "before the cluster grew" : "accept-loss");
  }

  @Test
  void serverThatHasAcceptedTheLossOfOneShardAloneStopsAtTheFirstContact() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    SimServer first = restartOnProvablyOldDisk(cluster);
    cluster.getSimulator().runForMs(10_000);
    cluster.getRaftInvariants().forgetCommits(1);
    cluster.awaitReply(
        first.openConnection(0).sendRequest(new ClusterRequest.AcceptLoss(List.of(1))));
    cluster.getSimulator().runForMs(10_000);
    List<ClusterMap> grownMaps = new ArrayList<>();
    first.getNode(0).setDivergenceHandler(grownMaps::add);
    ClusterMap grownMap =
        InitialMap.build(first.getMap().clusterId(), SimCluster.listMembers(3), 1);

    cluster.getNetwork().deliverMessage(new Envelope(2, 1, new PlacementMessage.FullMap(grownMap)));
    cluster.getSimulator().runForMs(100);

    assertThat(grownMaps).containsExactly(grownMap);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "false, false"})
  void imageFromDuringTheGrowthWaitsForTheLaterVoters(
      boolean hasCurrentMap, boolean hasGrowthRecord) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    Simulator simulator = cluster.getSimulator();
    SimServer first = cluster.getServer(1);
    SimServer second = joinServer(cluster, "d");
    second.kill();
    simulator.runForMs(1000);
    SimDisk.Image image = first.getDisk().copyImage();
    ClusterMap oldMap = first.getMap();
    List<SimServer> voters = List.of(joinServer(cluster, "b"), joinServer(cluster, "c"));
    long joinVersion = cluster.getMap().version();
    simulator.runUntil(
        "the voters 1, 3 and 4",
        120_000,
        () ->
            cluster.getMap().listGroups().stream()
                .allMatch(group -> group.replicas().containsAll(List.of(1, 3, 4))));
    simulator.runForMs(3000);
    second.setStartMap(hasCurrentMap ? first.getMap() : oldMap);
    first.cutPower();
    voters.forEach(SimServer::kill);
    simulator.runForMs(1000);
    first.getDisk().restoreImage(image);
    first.setStartMap(oldMap);
    List.of(0, 1).forEach(cluster.getRaftInvariants()::forgetCommits);
    second.start();
    first.start();
    first.getNodes().forEach(node -> node.expectMapVersion(hasGrowthRecord ? joinVersion : 0));
    boolean hasLeader = simulator.tryRunUntil(10_000, () -> cluster.findLeaderStatus(1) != null);

    assertThat(hasLeader)
        .as(
            "expected failure: the image serves if nothing that it can reach shows the later voters")
        .isEqualTo(!hasCurrentMap && !hasGrowthRecord);
    if (!hasLeader) {
      voters.forEach(SimServer::start);
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void groupGrowsAfterItsSecondVoterCrashedDuringThePromotion() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    SimServer first = cluster.getServer(1);
    // The placement group keeps its only voter, and its move occupies server 2.
    Runnable allowPlacementMove =
        cluster
            .getNetwork()
            .addFilter(
                sent ->
                    !(sent.message() instanceof PlacementMessage.Reconfigure change
                        && change.groupId() == 0));
    List<Envelope> removals =
        cluster
            .getNetwork()
            .recordMessages(
                sent ->
                    sent.message() instanceof PlacementMessage.Reconfigure change
                        && change.groupId() == 1
                        && change.targetReplicas().equals(List.of(1)));
    Runnable allowLearnerReplies =
        cluster
            .getNetwork()
            .addFilter(
                sent ->
                    sent.from() != 3
                        || !(sent.message() instanceof RaftMessage.AppendAccepted)
                        || !first.findStatus(1).membership().isVoter(3));
    joinServer(cluster, "b");
    cluster.getSimulator().runForMs(5000);
    SimServer second = joinServer(cluster, "c");
    cluster
        .getSimulator()
        .runUntil("the promotion", 60_000, () -> first.findStatus(1).membership().isVoter(3));
    second.kill();
    cluster.getSimulator().runUntil("a move to one voter", 60_000, () -> !removals.isEmpty());
    allowLearnerReplies.run();
    allowPlacementMove.run();
    second.start();

    assertThat(
            cluster
                .getSimulator()
                .tryRunUntil(60_000, () -> cluster.getMap().shards().get(0).replicas().size() == 3))
        .isTrue();
  }

  @Test
  void childIsLostWithItsOnlyReplicaBeforeAnyMapHasIt() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(1, 1));
    Simulator simulator = cluster.getSimulator();
    SimServer first = cluster.getServer(1);
    List<Envelope> moves = new ArrayList<>();
    Runnable allowMove =
        cluster
            .getNetwork()
            .withholdMessages(
                moves,
                sent ->
                    sent.message() instanceof PlacementMessage.Reconfigure change
                        && change.groupId() == 1);
    cluster
        .getNetwork()
        .addFilter(sent -> !(sent.message() instanceof PlacementMessage.SplitShard));
    SimServer second = joinServer(cluster, "b");
    simulator.runUntil("the shard's move", 60_000, () -> !moves.isEmpty());
    Runnable allowPlacement =
        cluster
            .getNetwork()
            .addFilter(
                sent ->
                    sent.to() != 2
                        || !(sent.message() instanceof PlacementMessage
                            || (sent.message() instanceof RaftMessage raft
                                && raft.groupId() != 1)));
    first.getNode(1).handleMessage(1, new PlacementMessage.SplitShard(1, Key.SLOT_COUNT / 2, 2));
    simulator.runUntil("the split", 1000, () -> first.findShard(2) != null);
    allowMove.run();
    first.getNode(1).handleMessage(1, moves.get(0).message());
    simulator.runUntil("the snapshot", 5000, () -> second.findShard(1) != null);
    first.kill();
    first.getDisk().wipe();
    first.setStartMap(second.getMap());
    simulator.runForMs(1000);
    allowPlacement.run();
    List.of(0, 1, 2).forEach(cluster.getRaftInvariants()::forgetCommits);
    first.start();
    simulator.runForMs(10_000);
    cluster.awaitReply(
        first.openConnection(0).sendRequest(new ClusterRequest.AcceptLoss(List.of(1))));
    simulator.runForMs(30_000);

    assertThat(cluster.findLeaderStatus(1)).isNotNull();
    assertThat(cluster.getMap().shards())
        .as("expected failure: the map has no child, although the parent lacks its slots")
        .hasSize(1);
    assertThat(cluster.getLeader(1).getShard(1).getEndSlot()).isEqualTo(Key.SLOT_COUNT / 2);
  }

  /** The sync counter survives, and has a later sequence than the image. */
  private static SimServer restartOnProvablyOldDisk(SimCluster cluster) {
    SimServer server = cluster.getServer(1);
    SimDisk.Image image = server.getDisk().copyImage();
    server.kill();
    server.start();
    cluster.waitUntilHealthy();
    server.kill();
    server.getDisk().restoreImage(image);
    server.start();
    return server;
  }

  private static SimServer joinServer(SimCluster cluster, String zone) {
    ClusterRequest join = new ClusterRequest.Join(zone, zone + ":7400");
    return cluster.addServer(
        (ClusterReply.Joined) cluster.awaitReply(cluster.openConnection(1).sendRequest(join)));
  }
}
