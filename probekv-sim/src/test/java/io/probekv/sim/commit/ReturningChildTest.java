package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server returns with a child that no map had when the loss of its parent was accepted. */
final class ReturningChildTest {
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, true"})
  void parentKeepsTheSlotsThatItHasServed(int clusterVersion, boolean isRestarted) {
    new Scenario(clusterVersion).checkNewCommitSurvives(isRestarted);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void childIsResolvedAfterARestartAtTheParentsFirstElection(
      int clusterVersion, boolean isChildBackAtRestart) {
    new Scenario(clusterVersion).checkQuickRestart(isChildBackAtRestart);
  }

  private static final class Scenario extends LostDiskFixture {
    Scenario(int clusterVersion) {
      super(clusterVersion);
    }

    private void loseParentAndIsolateChild() {
      SimServer leader = getLeader(2);
      commitWrite(coordinator, createAdd(secondKey, 1));
      simulator.runForMs(500);
      observer.kill();
      cluster.getServers().stream()
          .filter(
              server ->
                  server.findShard(1) != null && !server.getZone().equals(coordinator.getZone()))
          .forEach(SimServer::kill);
      splitAt(secondKey.getSlot());
      commitWrite(coordinator, createAdd(secondKey, 100));
      SimServer returning = moveReplica(3, coordinator);
      network.isolateServer(returning.getId());
      for (SimServer victim : List.of(coordinator, leader)) {
        victim.cutPower();
        victim.setStartMap(observer.getMap());
      }
      destroyDisks(List.of(coordinator, leader));
    }

    void checkQuickRestart(boolean isChildBackAtRestart) {
      loseParentAndIsolateChild();
      requestAcceptance(2);
      simulator.runUntil("a leader of the parent", 10_000, () -> cluster.getLeaderId(2) != 0);
      // Only the placement agent's next round logs the served slots.
      commitWrite(getLeader(2), createAdd(secondKey, 10));
      cluster.getServers().forEach(SimServer::kill);
      if (isChildBackAtRestart) {
        network.healPartitions();
      }
      cluster.getServers().forEach(SimServer::start);
      simulator.runForMs(10_000);
      checkChildReturns();
    }

    void checkNewCommitSurvives(boolean isRestarted) {
      loseParentAndIsolateChild();
      acceptLoss(2);
      commitWrite(observer, createAdd(secondKey, 10));
      if (isRestarted) {
        simulator.runForMs(6000);
        cluster.getServers().forEach(SimServer::kill);
        cluster.getServers().forEach(SimServer::start);
        simulator.runForMs(3000);
      }
      checkChildReturns();
    }

    private void checkChildReturns() {
      network.healPartitions();
      simulator.runForMs(10_000);

      cluster.waitUntilHealthy();
      assertThat(readBothKeys()).containsExactly(null, "11");
    }
  }
}
