package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Like the reader of a striped counter, a transaction holds locks on 30 shards and waits on 30. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class WideTransactionTest {
  private final DeadlockFixture fixture = DeadlockFixture.createWithClientDefaults(1, 1, 30, 60);
  private final Key[] keys =
      IntStream.rangeClosed(1, 60)
          .mapToObj(id -> fixture.cluster.findKey(id, "k"))
          .toArray(Key[]::new);

  @Test
  void messagesGrowWithItsShardsAndNotWithTheirPairsAndItsCycleBreaks() {
    List<ScriptedTransaction> holders =
        Arrays.stream(keys, 0, 30).map(fixture::beginHolder).toList();
    ScriptedTransaction wide = fixture.beginTransaction();
    wide.lockExclusive(keys);
    fixture.simulator.runForMs(20);
    Arrays.stream(keys, 30, 60).forEach(key -> fixture.beginTransaction().lockAndCommit(key));
    fixture.simulator.runForMs(1000);

    long initialCount = fixture.getDetectorMessageCount();
    fixture.simulator.runForMs(1000);
    assertThat(fixture.getDetectorMessageCount() - initialCount).isLessThan(1000);

    assertThat(fixture.awaitFirstGrant(List.of(holders.get(7).lockExclusive(keys[41]))))
        .isLessThan(2000);
    assertThat(wide.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
  }
}
