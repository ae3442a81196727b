package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimServer;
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
