package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailoverTimeTest extends TwoShardFixture {
  @Test
  void killedLeaderIsReplacedBeforeTheElectionTimeout() {
    commitWrite(coordinator, createAdd(firstKey, 1));
    getLeader(1).kill();
    long startMs = simulator.getNowMs();
    commitWrite(coordinator, createAdd(firstKey, 1));
    assertThat(simulator.getNowMs() - startMs).isLessThan(300);
  }

  @Test
  void killedCoordinatorLosesItsLocksAfterOneUnansweredCheck() {
    awaitValues(beginTransaction(coordinator).readForUpdate(firstKey));
    coordinator.kill();
    long startMs = simulator.getNowMs();
    readBothKeys();
    assertThat(simulator.getNowMs() - startMs).isLessThan(700);
  }
}
