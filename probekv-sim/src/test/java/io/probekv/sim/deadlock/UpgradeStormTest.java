package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that read keys in shared mode and then write them. */
class UpgradeStormTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 4000})
  void upgradersOfOneLockCostFewMessagesEachAndOnlyTheOldestCommits(int upgraderCount) {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, 10);
    Key key = Key.of("shared");
    List<ScriptedTransaction> upgraders =
        Stream.generate(fixture::beginTransaction).limit(upgraderCount).toList();
    upgraders.stream().map(next -> next.lockShared(key)).toList().forEach(fixture::awaitGrant);
    long startMs = fixture.simulator.getNowMs();

    upgraders.forEach(next -> next.commitWrites(SimTransaction.createPut(key, "1")));

    List<ErrorCode> codes = fixture.awaitErrorCodes(upgraders);
    assertThat(codes.get(0)).isNull();
    assertThat(codes.subList(1, upgraderCount)).containsOnly(ErrorCode.DEADLOCK);
    assertThat(fixture.simulator.getNowMs() - startMs).isLessThan(1000);
    assertThat(fixture.getDetectorMessageCount()).isLessThan(20L * upgraderCount);
    fixture.assertNoLeaks();
  }

  @Test
  void stormOf500ClientsCommitsAtLeastHalfAsMuchAsFourClients() {
    assertThat(measureCommitRate(500)).isGreaterThan(measureCommitRate(4) / 2);
  }

  @Test
  void stormOnShardsOfSeveralPermitPoolsHasFewVictimsPerCommit() {
    LockingLoad load =
        LockingLoad.createParallelLocking(DeadlockFixture.createWithFixedLeaders(1, 1, 3, 256), 8);
    load.sharedAttemptCount = Integer.MAX_VALUE;
    load.measureCommitRate(150);
    assertThat(load.abortCounts.get(ErrorCode.DEADLOCK)).isLessThan(15 * load.commitTimesMs.size());
  }

  private static long measureCommitRate(int clientCount) {
    return LockingLoad.createUpgradeStorm(DeadlockFixture.createWithFixedLeaders(1))
        .measureCommitRate(clientCount);
  }
}
