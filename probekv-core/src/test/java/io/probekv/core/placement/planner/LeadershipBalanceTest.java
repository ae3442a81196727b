package io.probekv.core.placement.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ShardInfo;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LeadershipBalanceTest {
  private static final int SERVER_COUNT = 99;
  private static final int SHARD_COUNT = 4 * SERVER_COUNT;

  private final PlannerFixture fixture = new PlannerFixture(SERVER_COUNT);

  @Test
  void noisyReportsAndShortPausesForTenMinutesMoveNothing() {
    SplittableRandom random = new SplittableRandom(1);
    fixture.busyPercentByLoop = (serverId, loopIndex) -> random.nextInt(40, 70);
    for (int second = 0; second < 600; second++) {
      int pausedServerId = second % SERVER_COUNT + 1;
      fixture.latencyMsByLink =
          (leaderId, followerId) ->
              leaderId == pausedServerId || followerId == pausedServerId
                  ? 200
                  : random.nextInt(4, 12);
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        fixture.ratesByShard.put(shardId, random.nextLong(200, 400));
      }
      fixture.runForSeconds(1);
    }
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void leadershipsReturnToAZoneWithinTheBudgetAndEndEven() {
    fixture.runForSeconds(15);
    for (int serverId = 1; serverId <= SERVER_COUNT; serverId += 3) {
      for (ShardInfo shard : fixture.listLedShards(serverId)) {
        fixture.electLeader(shard, serverId + 1);
      }
    }
    for (int second = 1; second <= 60; second++) {
      fixture.runForSeconds(1);
      assertThat(fixture.directives).hasSizeLessThanOrEqualTo((second + 4) * SHARD_COUNT / 100);
    }
    for (int serverId = 1; serverId <= SERVER_COUNT; serverId++) {
      assertThat(fixture.listLedShards(serverId)).as("server %d", serverId).hasSize(4);
    }
  }
}
