package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @ParameterizedTest
  @CsvSource({"1, 0, 100", "24, 4000, 8000"})
  void stalledWideReaderDelaysAReaderWithoutAConflict(
      int stalledKeyCount, double minWaitMs, double maxWaitMs) {
    Key[] keys = createCongestedKeys();
    fixture.awaitGrant(fixture.beginTransaction().lockShared(Arrays.copyOf(keys, stalledKeyCount)));
    fixture.simulator.runForMs(10);

    assertThat(fixture.awaitFirstGrant(List.of(fixture.beginTransaction().lockShared(keys[0]))))
        .isBetween(minWaitMs, maxWaitMs);
  }

  /** The 100 youngest transactions form a ring, on keys that no older transaction requests. */
  @ParameterizedTest
  @CsvSource({"0, 0, 2000", "500, 2001, 30000"})
  void cycleOfYoungWideRequestsLastsOverTwoSeconds(
      int olderCount, long minDurationMs, long maxDurationMs) {
    fixture.cluster.getNetwork().setConditions(NetworkConditions.createReliable(20_000));
    List<ScriptedTransaction> olderTransactions =
        Stream.generate(fixture::beginTransaction).limit(olderCount).toList();
    List<ScriptedTransaction> ring =
        IntStream.range(0, 100).mapToObj(index -> fixture.beginHolder(findKeys(index))).toList();
    olderTransactions.forEach(this::sendWideRequest);
    fixture.simulator.runForMs(600);
    for (int index = 0; index < ring.size(); index++) {
      ring.get(index).lockExclusive(findKeys((index + 1) % ring.size()));
    }
    long startMs = fixture.simulator.getNowMs();

    assertThat(fixture.awaitErrorCodes(List.of(ring.get(99)))).containsExactly(ErrorCode.DEADLOCK);
    assertThat(fixture.simulator.getNowMs() - startMs).isBetween(minDurationMs, maxDurationMs);
  }

  /** Requests 300 random keys, and commits once they are granted. */
  private void sendWideRequest(ScriptedTransaction transaction) {
    Key[] keys = LockingLoad.drawKeys(fixture.simulator.getRandom(), 300, 20_000);
    ScriptedTransaction.runOnGrant(transaction.lockExclusive(keys), transaction::commitWrites);
  }

  private Key[] findKeys(int memberIndex) {
    return IntStream.range(0, 20)
        .mapToObj(
            index ->
                fixture.cluster.findKey(
                    1 + memberIndex % 6, "ring" + memberIndex + ":" + index + ":"))
        .toArray(Key[]::new);
  }

  /** Returns 24 keys whose readers need permits, because upgrades across them have deadlocked. */
  private Key[] createCongestedKeys() {
    Key[] keys =
        IntStream.range(0, 24)
            .mapToObj(index -> fixture.cluster.findKey(2 + index % 2, "item" + index + ":"))
            .toArray(Key[]::new);
    for (int round = 0; round < 2; round++) {
      var readers = List.of(fixture.beginTransaction(), fixture.beginTransaction());
      readers.forEach(reader -> fixture.awaitGrant(reader.lockShared(keys)));
      for (int index = 0; index < 2; index++) {
        Stream<Key> writtenKeys = Arrays.stream(keys, 12 * index, 12 * (index + 1));
        Write[] puts =
            writtenKeys.map(key -> SimTransaction.createPut(key, "1")).toArray(Write[]::new);
        readers.get(index).commitWrites(puts);
        fixture.simulator.runForMs(5);
      }
      assertThat(fixture.awaitErrorCodes(readers)).containsExactly(null, ErrorCode.DEADLOCK);
      fixture.simulator.runForMs(20);
    }
    return keys;
  }
}
