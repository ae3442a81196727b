package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 1 starts on servers 1 to 3. Servers 1, 4 and 7 are in zone a. */
final class StalledMoveTest {
  @Test
  void rebuildAvoidsAReceiverWithAFullDisk() {
    PlacementFixture fixture = new PlacementFixture(1, 9, 18);
    fixture.payments.setRate(0);
    fixture.cluster.getServer(4).getDisk().setFull(true);
    fixture.cluster.getServer(1).kill();
    fixture.waitUntil("the rebuild", 28_000, () -> fixture.countReplicas(1) == 0);
  }

  @Test
  void rebuildAbandonsAReceiverThatNoLeaderReaches() {
    PlacementFixture fixture = new PlacementFixture(1, 9, 18);
    fixture
        .cluster
        .getNetwork()
        .addFilter(envelope -> envelope.to() != 4 || !(envelope.message() instanceof RaftMessage));
    fixture.cluster.getServer(1).kill();
    fixture.waitUntil("the rebuild", 70_000, () -> fixture.countReplicas(1) == 0);
  }

  @Test
  void jointGroupIsRebuiltAfterTheLossOfBothEndsOfItsMove() {
    PlacementFixture fixture = startJointMembership();
    fixture.cluster.getServer(1).kill();
    fixture.cluster.getServer(4).kill();
    fixture.simulator.runForMs(5_000);
    fixture.joinServer("a");
    for (int serverId : List.of(1, 4)) {
      fixture.sendRequest(new ClusterRequest.SetServerState(serverId, ServerState.REMOVING));
    }
    fixture.waitUntil(
        "both removals", 60_000, () -> fixture.countReplicas(1) + fixture.countReplicas(4) == 0);
    fixture.checkFinalState();
  }

  @Test
  void jointMoveEndsBeforeAVoterOfAnotherZoneIsReplaced() {
    PlacementFixture fixture = startJointMembership();
    fixture
        .cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof PlacementMessage.Directive));
    List<Integer> target = List.of(3, 4, 5);
    fixture.simulator.runUntil(
        "the second move",
        20_000,
        () -> {
          ReplicaStatus leader = fixture.cluster.findLeaderStatus(1);
          if (leader == null) {
            return false;
          }
          Membership members = leader.membership();
          assertThat(members.voters()).as("%s", members).hasSize(members.isJoint() ? 4 : 3);
          SimServer server = fixture.cluster.getServer(leader.serverId());
          server
              .getNode(1)
              .handleMessage(
                  6,
                  new PlacementMessage.Reconfigure(
                      1, leader.committedMembership().index(), target));
          return target.containsAll(members.voters());
        });
  }

  @Test
  void moveIsReplannedIfAnEarlierDirectiveRemovesOneOfItsTargets() {
    PlacementFixture fixture = new PlacementFixture(1, 7, 1);
    SimNetwork network = fixture.cluster.getNetwork();
    fixture.payments.setRate(0);
    fixture.cluster.getServer(7).kill();
    // A placement leader that is drained would have a successor, which plans anew.
    long term = fixture.cluster.findLeaderStatus(0).term();
    fixture.waitUntil(
        "server 2 as the placement leader",
        5_000,
        () -> {
          fixture
              .cluster
              .getServer(1)
              .getNode(0)
              .handleMessage(6, new PlacementMessage.TransferLeader(0, term, 2));
          return fixture.cluster.getMap().placementGroup().leaderHint() == 2;
        });
    Runnable allowTransfer =
        network.addFilter(
            sent -> !(sent.message() instanceof RaftMessage.TimeoutNow now) || now.groupId() != 1);
    fixture.sendRequest(new ClusterRequest.SetServerState(1, ServerState.DRAINING));
    fixture.waitUntil("four voters", 30_000, () -> getShard(fixture).replicas().size() == 4);
    List<Envelope> directives = new ArrayList<>();
    Runnable allowDirectives =
        network.withholdMessages(
            directives,
            sent ->
                sent.message() instanceof PlacementMessage.Reconfigure change
                    && change.groupId() == 1);
    fixture.sendRequest(new ClusterRequest.SetServerState(4, ServerState.DRAINING));
    fixture.simulator.runForMs(5_000);
    // Without a receiver, the new plan keeps one of the two drained servers.
    List<Integer> planned =
        ((PlacementMessage.Reconfigure) directives.get(directives.size() - 1).message())
            .targetReplicas();
    List<Integer> earlier = List.of(planned.contains(1) ? 4 : 1, 2, 3);
    allowTransfer.run();
    fixture.waitUntil(
        "the end of the earlier directive",
        20_000,
        () -> {
          ShardInfo shard = getShard(fixture);
          fixture
              .cluster
              .getServer(shard.leaderHint())
              .getNode(1)
              .handleMessage(
                  6, new PlacementMessage.Reconfigure(1, shard.configVersion(), earlier));
          return earlier.containsAll(shard.replicas());
        });

    allowDirectives.run();
    fixture.cluster.getServer(7).start();
    fixture.waitUntil(
        "both drains", 30_000, () -> fixture.countReplicas(1) + fixture.countReplicas(4) == 0);
  }

  private static ShardInfo getShard(PlacementFixture fixture) {
    return fixture.cluster.getMap().shards().get(0);
  }

  /** Returns once servers 2 and 3 have logged the membership in which server 4 replaces 1. */
  private static PlacementFixture startJointMembership() {
    PlacementFixture fixture = new PlacementFixture(1, 6, 1);
    fixture.sendRequest(new ClusterRequest.SetServerState(1, ServerState.DRAINING));
    fixture.simulator.runUntil(
        "a joint membership",
        30_000,
        () ->
            fixture.cluster.getServer(2).findStatus(1).membership().isJoint()
                && fixture.cluster.getServer(3).findStatus(1).membership().isJoint());
    return fixture;
  }
}
