package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ring whose locks also have readers that come and go. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class ChangingHolderCountTest {
  private static final int MEMBER_COUNT = 100;

  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);
  private final List<Key> keys =
      IntStream.range(0, MEMBER_COUNT).mapToObj(index -> Key.of("ring" + index)).toList();

  @ParameterizedTest
  @ValueSource(ints = {13, 15, 16})
  void ringIsBrokenWhileHolderCountsCrossEight(int readerCount) {
    List<ScriptedTransaction> members =
        Stream.generate(fixture::beginTransaction).limit(MEMBER_COUNT).toList();
    for (int i = 0; i < MEMBER_COUNT; i++) {
      fixture.awaitGrant(members.get(i).lockShared(keys.get(i)));
    }
    for (int i = 0; i < readerCount; i++) {
      fixture.simulator.scheduleMs(2L * i, this::startReader);
    }
    for (int i = 1; i < MEMBER_COUNT; i++) {
      members.get(i).lockExclusive(keys.get(i - 1));
    }
    fixture.simulator.runForMs(1000);
    members.get(0).lockExclusive(keys.get(MEMBER_COUNT - 1));

    ScriptedTransaction youngest = members.get(MEMBER_COUNT - 1);
    fixture.simulator.runUntil("the victim's abort", 1000, youngest::hasEnded);
    assertThat(youngest.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(members).filteredOn(ScriptedTransaction::hasEnded).hasSize(1);
  }

  private void startReader() {
    ScriptedTransaction reader = fixture.beginTransaction();
    Key[] readKeys =
        keys.stream().filter(key -> fixture.simulator.drawBoolean(0.5)).toArray(Key[]::new);
    ScriptedTransaction.runOnGrant(
        reader.lockShared(readKeys), () -> fixture.simulator.scheduleMs(30, reader::rollBack));
    reader.runOnOutcome(outcome -> startReader());
  }
}
