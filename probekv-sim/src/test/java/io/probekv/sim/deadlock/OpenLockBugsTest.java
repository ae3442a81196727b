package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of each test is the control, without the trigger.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
final class OpenLockBugsTest {
  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);

  /** With an age of 0, the server assigns the age. No server has issued the age 1. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void forgedAgeAbortsTheOlderTransaction(long youngerAge, int expectedVictimIndex) {
    ScriptedTransaction older = fixture.beginTransaction(1, 0);
    fixture.awaitGrant(older.lockExclusive(Key.of("first")));
    fixture.simulator.runForMs(1000);
    ScriptedTransaction younger = fixture.beginTransaction(2, youngerAge);
    fixture.awaitGrant(younger.lockExclusive(Key.of("second")));

    older.lockAndCommit(Key.of("second"));
    younger.lockAndCommit(Key.of("first"));

    List<ErrorCode> codes = fixture.awaitErrorCodes(List.of(older, younger));
    assertThat(codes.get(expectedVictimIndex)).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(codes.get(1 - expectedVictimIndex)).isNull();
  }

  /** The chain's last member is queued behind the waiter of its first, and must pass that one. */
  @ParameterizedTest
  @CsvSource({"2, false", "30, true"})
  void longCycleThroughAQueueLastsOverTwoSeconds(int chainLength, boolean hasVictim) {
    Key commonKey = Key.of("chain" + chainLength);
    ScriptedTransaction idleHolder = fixture.beginHolder(commonKey);
    ScriptedTransaction waiter = fixture.beginTransaction();
    List<ScriptedTransaction> chain =
        IntStream.range(0, chainLength)
            .mapToObj(index -> fixture.beginHolder(Key.of("chain" + index)))
            .toList();
    waiter.lockAndCommit(commonKey, Key.of("chain0"));
    for (int index = 0; index < chainLength; index++) {
      ScriptedTransaction member = chain.get(index);
      ScriptedTransaction.runOnGrant(
          member.lockShared(Key.of("chain" + (index + 1))), member::commitWrites);
    }

    fixture.simulator.runForMs(2000);
    idleHolder.rollBack();

    assertThat(fixture.awaitErrorCodes(chain).contains(ErrorCode.DEADLOCK)).isEqualTo(hasVictim);
  }

  /** Each server runs for 1 ms after every {@code turnMs}. */
  @ParameterizedTest
  @CsvSource({"1, false", "400, true"})
  void cycleOnSaturatedServersLastsOverTwoSeconds(int turnMs, boolean isLate) {
    Key firstKey = fixture.cluster.findKey(1, "first");
    Key secondKey = fixture.cluster.findKey(2, "second");
    ScriptedTransaction older = fixture.beginHolder(firstKey);
    ScriptedTransaction younger = fixture.beginHolder(secondKey);
    older.lockAndCommit(secondKey);
    younger.lockAndCommit(firstKey);
    fixture.simulator.runForMs(2);

    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += turnMs + 1) {
      fixture.simulator.runForMs(1);
      fixture.cluster.getServers().forEach(server -> server.getProcess().pause());
      fixture.simulator.runForMs(turnMs);
      fixture.cluster.getServers().forEach(server -> server.getProcess().resume());
    }

    assertThat(younger.getErrorCode()).isEqualTo(isLate ? null : ErrorCode.DEADLOCK);
  }
}
