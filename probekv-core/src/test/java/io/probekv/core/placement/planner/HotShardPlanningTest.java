package io.probekv.core.placement.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HotShardPlanningTest {
  private final PlannerFixture fixture = new PlannerFixture(18);

  @Test
  void threeHotShardsOnTheSameServersSeparateAndThenStay() {
    fixture.runForSeconds(5);
    fixture.ratesByShard.putAll(Map.of(1, 340L, 2, 280L, 3, 250L));
    fixture.runForSeconds(20);
    assertThat(List.of(1, 2, 3))
        .flatMap(shardId -> fixture.getShard(shardId).replicas())
        .doesNotHaveDuplicates();
    fixture.runForSeconds(60);
    fixture.directives.clear();
    fixture.runForSeconds(300);
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void hottestShardKeepsItsSaturatedLeaderAndLosesItsNeighbours() {
    int leaderId = fixture.getShard(1).leaderHint();
    fixture.ratesByShard.put(1, 12_000L);
    fixture.busyPercentByLoop = (serverId, loopIndex) -> serverId == leaderId ? 99 : 40;
    for (int second = 0; second < 300; second++) {
      fixture.runForSeconds(1);
      assertThat(fixture.getShard(1).leaderHint()).isEqualTo(leaderId);
    }
    for (int serverId : fixture.getShard(1).replicas()) {
      assertThat(fixture.listShardIds(serverId)).containsExactly(1);
    }
  }

  @Test
  void hotLeadershipLeavesASlowServer() {
    fixture.ratesByShard.put(1, 12_000L);
    fixture.runForSeconds(60);
    int leaderId = fixture.getShard(1).leaderHint();
    fixture.delayServers(Set.of(leaderId), 200);
    fixture.runForSeconds(5);
    assertThat(fixture.getShard(1).leaderHint()).isNotEqualTo(leaderId);
    fixture.directives.clear();
    fixture.runForSeconds(1200);
    assertThat(fixture.directives).isEmpty();
  }
}
