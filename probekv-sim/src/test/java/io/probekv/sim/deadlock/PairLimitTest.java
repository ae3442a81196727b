package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that each wait for many others neither hide a cycle nor keep a loop saturated. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
final class PairLimitTest {
  /** The 100 youngest transactions form a ring, on keys that no older transaction requests. */
  @Test
  void cycleOfYoungWideRequestsEndsWithinTwoSeconds() {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, 20);
    List<ScriptedTransaction> olderTransactions =
        Stream.generate(fixture::beginTransaction).limit(500).toList();
    List<ScriptedTransaction> ring =
        IntStream.range(0, 100)
            .mapToObj(index -> fixture.beginHolder(findKeys(fixture, index)))
            .toList();
    olderTransactions.forEach(transaction -> sendWideRequest(fixture, transaction));
    fixture.simulator.runForMs(600);
    for (int index = 0; index < ring.size(); index++) {
      ring.get(index).lockExclusive(findKeys(fixture, (index + 1) % ring.size()));
    }

    fixture.simulator.runForMs(2000);

    assertThat(ring.get(99).getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(ring.subList(0, 99)).noneMatch(ScriptedTransaction::hasEnded);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 48})
  void onlySaturatedLoopsRefuseTheYoungestOfABacklogWithoutCycles(int shardCount) {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, 1, 3, shardCount);
    // Reads of the store could reorder two simultaneous requests at one shard, and form a cycle.
    fixture.cluster.getServers().forEach(server -> server.getDisk().makeKeyFilterExact());
    ScriptedTransaction holder = fixture.beginHolder(drawKeys(fixture));
    List<ScriptedTransaction> backlog =
        Stream.generate(fixture::beginTransaction).limit(160).toList();
    for (ScriptedTransaction transaction : backlog) {
      sendWideRequest(fixture, transaction);
      fixture.simulator.runForMs(15);
    }
    fixture.simulator.runForMs(500);
    assertThat(backlog).map(ScriptedTransaction::getErrorCode).containsOnlyNulls();

    runLongTurns(fixture, 1);
    assertThat(backlog).map(ScriptedTransaction::getErrorCode).containsOnlyNulls();

    runLongTurns(fixture, 3);
    holder.rollBack();

    List<ErrorCode> codes = fixture.awaitErrorCodes(backlog);
    assertThat(codes.subList(0, 32)).containsOnlyNulls();
    assertThat(codes.subList(140, 160)).containsOnly(ErrorCode.OVERLOADED);
    fixture.assertNoLeaks();
  }

  /** Each commit is withdrawn for its fee, and has only intents on the accounts' server. */
  @Test
  void saturatedLoopRefusesTheYoungestOfManyDenseIntents() {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);
    Key fee = fixture.cluster.findKey(2, "fee");
    List<Key> keys =
        IntStream.range(0, 30)
            .mapToObj(index -> fixture.cluster.findKey(1, "account" + index + ":"))
            .toList();
    ScriptedTransaction feeHolder = fixture.beginHolder(fee);
    List<ScriptedTransaction> backlog =
        IntStream.range(0, 100)
            .mapToObj(index -> fixture.beginHolder(Key.of("payer" + index)))
            .toList();
    for (ScriptedTransaction transaction : backlog) {
      transaction.commitWrites(
          Stream.concat(keys.stream(), Stream.of(fee))
              .map(key -> new Write.Add(key, 1, Write.NO_FLOOR))
              .toArray(Write[]::new));
    }
    fixture.simulator.runForMs(1000);
    List<ScriptedTransaction> holders = keys.stream().map(fixture::beginHolder).toList();
    fixture.simulator.runForMs(1000);

    runLongTurns(fixture, 3);
    feeHolder.rollBack();
    holders.forEach(ScriptedTransaction::rollBack);

    List<ErrorCode> codes = fixture.awaitErrorCodes(backlog);
    assertThat(codes.subList(0, 60)).containsOnlyNulls();
    assertThat(codes.subList(75, 100)).containsOnly(ErrorCode.OVERLOADED);
    fixture.assertNoLeaks();
  }

  /** Stops all servers for 350 ms, {@code turnCount} times in succession. */
  private static void runLongTurns(DeadlockFixture fixture, int turnCount) {
    for (int i = 0; i < turnCount; i++) {
      fixture.cluster.getServers().forEach(server -> server.getProcess().pause());
      fixture.simulator.runForMs(350);
      fixture.cluster.getServers().forEach(server -> server.getProcess().resume());
      fixture.simulator.runForMs(10);
    }
    fixture.simulator.runForMs(500);
  }

  private static void sendWideRequest(DeadlockFixture fixture, ScriptedTransaction transaction) {
    ScriptedTransaction.runOnGrant(
        transaction.lockExclusive(drawKeys(fixture)), transaction::commitWrites);
  }

  private static Key[] drawKeys(DeadlockFixture fixture) {
    return LockingLoad.drawKeys(fixture.simulator.getRandom(), 300, 20_000);
  }

  private static Key[] findKeys(DeadlockFixture fixture, int memberIndex) {
    return IntStream.range(0, 20)
        .mapToObj(
            index ->
                fixture.cluster.findKey(
                    1 + memberIndex % 6, "ring" + memberIndex + ":" + index + ":"))
        .toArray(Key[]::new);
  }
}
