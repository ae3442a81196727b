package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutineOperationsTest {
  private final List<Runnable> pendingWarmUps = new ArrayList<>();

  @Test
  void serverOfAnIdleClusterIsReadyWithoutAWarmUp() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 6);
    SimServer server = restartServer(fixture, 1);
    fixture.waitUntil("readiness", 2_000, () -> getStartupWait(server).isEmpty());
    assertThat(pendingWarmUps).isEmpty();
  }

  @Test
  void serverOfABusyClusterIsReadyOnlyWithItsLeaderships() {
    PlacementFixture fixture = startWarmUp();
    SimServer server = fixture.cluster.getServer(1);
    fixture.simulator.runForMs(3_000);
    assertThat(getStartupWait(server)).contains("warming up");
    assertThat(fixture.countLeaders(1)).isZero();

    pendingWarmUps.get(0).run();
    fixture.waitUntil("readiness", 10_000, () -> getStartupWait(server).isEmpty());
    assertThat(fixture.countLeaders(1)).isBetween(3L, 5L);
    fixture.checkFinalState();
  }

  @Test
  void handoverAvoidsAStartingServer() {
    PlacementFixture fixture = startWarmUp();
    fixture.simulator.runForMs(2_000);
    fixture.cluster.getServer(2).getNodes().forEach(node -> node.handOver(() -> {}));
    fixture.waitUntil("the handover", 2_000, () -> fixture.countLeaders(2) == 0);
    assertThat(fixture.countLeaders(1)).isZero();
  }

  @Test
  void leavingServerCoordinatesUntilItsReplicasHaveMoved() {
    PlacementFixture fixture = new PlacementFixture(1, 6, 6);
    boolean[] allowsMoves = {false};
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            sent -> allowsMoves[0] || !(sent.message() instanceof PlacementMessage.Reconfigure));
    for (int serverId = 4; serverId <= 6; serverId++) {
      fixture.sendRequest(new ClusterRequest.SetServerState(serverId, ServerState.REMOVING));
    }
    fixture.simulator.runForMs(3_000);
    assertThat(fixture.cluster.getServer(4).getMap().isRemoved(4)).isTrue();
    assertThat(commitWrite(fixture, 4)).isNotInstanceOf(Reply.Failure.class);

    allowsMoves[0] = true;
    fixture.waitUntil("the removal", 30_000, () -> fixture.cluster.getMap().servers().size() == 3);
    assertThat(commitWrite(fixture, 4))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> assertThat(failure.getReason()).isEqualTo(FailureReason.SHUTTING_DOWN));
    fixture.checkFinalState();
  }

  /** Returns a busy cluster whose server 1 is warming up. */
  private PlacementFixture startWarmUp() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 12);
    fixture.payments.setRate(1500);
    restartServer(fixture, 1);
    fixture.waitUntil("the warm-up", 5_000, () -> !pendingWarmUps.isEmpty());
    fixture.payments.setRate(50);
    return fixture;
  }

  private SimServer restartServer(PlacementFixture fixture, int serverId) {
    SimServer server = fixture.cluster.getServer(serverId);
    server.kill();
    fixture.simulator.runForMs(1_500);
    server.start();
    server.getNode(0).getPlacement().setWarmUp(pendingWarmUps::add);
    return server;
  }

  private static String getStartupWait(SimServer server) {
    return server.getNode(0).getPlacement().describeStartupWait();
  }

  private static Reply commitWrite(PlacementFixture fixture, int serverId) {
    return fixture.cluster.awaitReply(
        fixture
            .cluster
            .openConnection(serverId)
            .beginTransaction()
            .commit(SimTransaction.createPut(fixture.cluster.findKey(1, "key"), "1")));
  }
}
