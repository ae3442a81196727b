package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Transactions that read 120 keys of 12 shards with shared locks, and then write them. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class LargeAdmissionTest {
  private static final int SHARD_COUNT = 12;

  private final DeadlockFixture fixture =
      DeadlockFixture.createWithFixedLeaders(1, 1, 6, SHARD_COUNT);

  /** Key {@code i} is on shard {@code 1 + i % SHARD_COUNT}. */
  private final Key[] keys =
      IntStream.range(0, 120)
          .mapToObj(i -> fixture.cluster.findKey(1 + i % SHARD_COUNT, "item" + i + ":"))
          .toArray(Key[]::new);

  @Test
  void probeFindsTheCycleOfAReadThatWaitsOnTenShards() {
    ScriptedTransaction small = fixture.beginHolder(keys[0]);
    fixture.beginHolder(Arrays.copyOfRange(keys, 1, 10));
    ScriptedTransaction large = fixture.beginTransaction();
    large.lockShared(keys);
    fixture.simulator.runForMs(10);

    assertThat(fixture.awaitFirstGrant(List.of(small.lockExclusive(keys[11])))).isLessThan(25);
    assertThat(fixture.awaitErrorCodes(List.of(large))).containsExactly(ErrorCode.DEADLOCK);
  }

  @Test
  void largeReadersRunTogetherUntilTheyDeadlock() {
    List<ScriptedTransaction> readers = beginTransactions(5);
    List<CompletableFuture<Reply>> reads =
        readers.stream().map(reader -> reader.lockShared(keys)).toList();
    fixture.simulator.runForMs(20);

    assertThat(reads).allMatch(CompletableFuture::isDone);
  }

  @Test
  void largeUpgradersCommitInTurnAfterADeadlock() {
    runDeadlock();
    List<ScriptedTransaction> upgraders = beginTransactions(8);
    for (ScriptedTransaction upgrader : upgraders) {
      ScriptedTransaction.runOnGrant(upgrader.lockShared(keys), () -> commitAllKeys(upgrader));
    }

    assertThat(fixture.awaitErrorCodes(upgraders)).containsOnlyNulls();
  }

  @Test
  void smallTransactionsNeedNoPermitBesideLargeOnes() {
    runDeadlock();
    fixture.awaitGrant(fixture.beginTransaction().lockShared(keys));
    CompletableFuture<Reply> largeRead = fixture.beginTransaction().lockShared(keys);
    List<CompletableFuture<Reply>> smallReads =
        beginTransactions(100).stream().map(reader -> reader.lockShared(keys[0])).toList();
    fixture.simulator.runForMs(20);

    assertThat(smallReads).allMatch(CompletableFuture::isDone);
    assertThat(largeRead).isNotDone();
  }

  @Test
  void limitRisesQuicklyWhileLargeTransactionsDoNotConflict() {
    runDeadlock();
    long startMs = fixture.simulator.getNowMs();
    List<ScriptedTransaction> readers = beginTransactions(120);
    for (ScriptedTransaction reader : readers) {
      ScriptedTransaction.runOnGrant(
          reader.lockShared(keys), () -> fixture.simulator.scheduleMs(50, reader::rollBack));
    }

    assertThat(fixture.awaitErrorCodes(readers)).containsOnlyNulls();
    assertThat(fixture.simulator.getNowMs() - startMs).isLessThan(1200);
  }

  @Test
  void largeReadersThatPileUpAreLimitedBeforeAnyWrites() {
    fixture.beginHolder(Arrays.copyOf(keys, SHARD_COUNT));
    for (ScriptedTransaction reader : beginTransactions(10)) {
      reader.lockShared(keys);
      fixture.simulator.runForMs(20);
    }

    // Two show the conflict, and the third gets the only permit.
    assertThat(
            fixture
                .cluster
                .getLeader(1)
                .getShard(1)
                .getLockTable()
                .findLock(keys[SHARD_COUNT])
                .getHoldCount())
        .isEqualTo(3);
  }

  private void runDeadlock() {
    List<ScriptedTransaction> readers = beginTransactions(2);
    readers.forEach(reader -> fixture.awaitGrant(reader.lockShared(keys)));
    readers.forEach(this::commitAllKeys);
    assertThat(fixture.awaitErrorCodes(readers)).containsExactly(null, ErrorCode.DEADLOCK);
    fixture.simulator.runForMs(20);
  }

  private List<ScriptedTransaction> beginTransactions(int count) {
    return Stream.generate(fixture::beginTransaction).limit(count).toList();
  }

  private void commitAllKeys(ScriptedTransaction transaction) {
    transaction.commitWrites(
        Arrays.stream(keys).map(key -> SimTransaction.createPut(key, "1")).toArray(Write[]::new));
  }
}
