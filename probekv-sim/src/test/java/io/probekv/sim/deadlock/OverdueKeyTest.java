package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A reader of a key that others keep from expiring waits for them, but is in no conflict with them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class OverdueKeyTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "50, 2", "50, 20"})
  void ringOfReadersHasNoVictim(int oneWayDelayMs, int memberCount) {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, oneWayDelayMs);
    List<Key> keys = IntStream.range(0, memberCount).mapToObj(i -> Key.of("session" + i)).toList();
    ScriptedTransaction writer = fixture.beginTransaction();
    writer.commitWrites(
        keys.stream().map(key -> new Write.Put(key, new byte[1], 1000)).toArray(Write[]::new));
    fixture.awaitErrorCodes(List.of(writer));
    List<ScriptedTransaction> readers =
        Stream.generate(fixture::beginTransaction).limit(memberCount).toList();
    for (int i = 0; i < memberCount; i++) {
      readers.get(i).lockShared(keys.get(i));
    }
    fixture.simulator.runForMs(3000);

    for (int i = 0; i < memberCount; i++) {
      ScriptedTransaction reader = readers.get(i);
      ScriptedTransaction.runOnGrant(
          reader.lockShared(keys.get((i + 1) % memberCount)), reader::commitWrites);
    }

    fixture.simulator.runUntil(
        "an outcome", 2000, () -> readers.stream().anyMatch(ScriptedTransaction::hasEnded));
    assertThat(fixture.awaitErrorCodes(readers)).containsOnlyNulls();
    fixture.assertNoLeaks();
  }
}
