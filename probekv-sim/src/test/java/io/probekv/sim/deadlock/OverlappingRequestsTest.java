package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The detector's work depends on the pairs of transactions that conflict, and not on their keys.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class OverlappingRequestsTest {
  private static final int TRANSACTION_COUNT = 30;
  private static final int REQUEST_KEY_COUNT = 1500;
  private static final int KEY_COUNT = 5000;

  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);
  private final List<ScriptedTransaction> transactions =
      Stream.generate(fixture::beginTransaction).limit(TRANSACTION_COUNT).toList();

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.7})
  void burstOfWideRequests(double sharedProbability) {
    for (ScriptedTransaction transaction : transactions) {
      ScriptedTransaction.runOnGrant(
          fixture.simulator.drawBoolean(sharedProbability)
              ? transaction.lockShared(drawKeys())
              : transaction.lockExclusive(drawKeys()),
          transaction::commitWrites);
    }

    long startMs = fixture.simulator.getNowMs();
    List<ErrorCode> codes = fixture.awaitErrorCodes(transactions);

    assertThat(codes.get(0)).isNull();
    assertThat(fixture.simulator.getNowMs() - startMs).isLessThan(4000);
    long maxCount = 2L * DeadlockFixture.SERVER_COUNT * TRANSACTION_COUNT * TRANSACTION_COUNT;
    assertThat(fixture.cluster.sumCounters("probekv.deadlock.shortcuts")).isLessThan(maxCount);
    assertThat(fixture.getDetectorMessageCount()).isLessThan(maxCount);
    fixture.assertNoLeaks();
  }

  @Test
  void burstOfManyRequestsCostsFewShortcutsPerLock() {
    int requestKeyCount = 300;
    List<ScriptedTransaction> burst =
        Stream.generate(fixture::beginTransaction).limit(400).toList();
    for (ScriptedTransaction transaction : burst) {
      Key[] keys = LockingLoad.drawKeys(fixture.simulator.getRandom(), requestKeyCount, 20_000);
      ScriptedTransaction.runOnGrant(transaction.lockExclusive(keys), transaction::commitWrites);
    }
    assertThat(fixture.awaitErrorCodes(burst).get(0)).isNull();
    assertThat(fixture.cluster.sumCounters("probekv.deadlock.shortcuts"))
        .isLessThan(2L * requestKeyCount * burst.size());
  }

  private Key[] drawKeys() {
    return LockingLoad.drawKeys(fixture.simulator.getRandom(), REQUEST_KEY_COUNT, KEY_COUNT);
  }
}
