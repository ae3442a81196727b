package io.probekv.core.placement.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server 1 of three has restarted, and leads nothing. */
class ReturningServerTest {
  private final PlannerFixture fixture = new PlannerFixture(3);

  @BeforeEach
  void restartServer() {
    fixture.runForSeconds(15);
    for (ShardInfo shard : fixture.listLedShards(1)) {
      fixture.electLeader(shard, 2 + shard.id() % 2);
    }
    fixture.startingServerIds = Set.of(1);
  }

  @Test
  void catchingUpIsNotSlownessAndGetsNoLeadership() {
    fixture.delayServers(Set.of(1), 200);
    fixture.runForSeconds(20);
    assertThat(fixture.listSlowServerIds()).isEmpty();
    fixture.delayServers(Set.of(), 0);
    fixture.runForSeconds(20);
    assertThat(fixture.directives).isEmpty();
    assertThat(fixture.awaitsLeaderships(1)).isTrue();

    fixture.startingServerIds = Set.of();
    fixture.delayServers(Set.of(1), 200);
    fixture.runForSeconds(10);
    assertThat(fixture.listSlowServerIds()).containsExactly(1);
  }

  @Test
  void leadershipsDoubleUntilTheServerHasItsShare() {
    fixture.runForSeconds(1);
    fixture.startingServerIds = Set.of();
    fixture.returningServerIds = Set.of(1);
    List<Integer> leadershipCounts = new ArrayList<>();
    while (fixture.awaitsLeaderships(1) && leadershipCounts.size() < 20) {
      fixture.runForSeconds(1);
      leadershipCounts.add(fixture.listLedShards(1).size());
    }
    assertThat(leadershipCounts).containsExactly(1, 1, 2, 2, 4, 4, 4);
  }

  @Test
  void busyServerDoesNotLeadForAllThree() {
    fixture.busyPercentByLoop = (serverId, loopIndex) -> 70;
    fixture.waitsByServer = serverId -> new ResourceWaits(serverId == 2 ? 900_000 : 0, 0, 0);
    fixture.runForSeconds(10);
    assertThat(fixture.listSlowServerIds()).containsExactly(2);
    assertThat(fixture.directives).isEmpty();

    fixture.startingServerIds = Set.of();
    fixture.runForSeconds(10);
    assertThat(fixture.listLedShards(2)).isEmpty();
  }
}
