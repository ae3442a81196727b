package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Admission of transactions that lock many keys at once, and deadlock across them. */
class WideAdmissionTest {
  private static final int KEY_COUNT = 24;
  private static final int READER_COUNT = 10;

  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);

  /** Alternates between shards 2 and 3. */
  private final List<Key> keys =
      IntStream.range(0, KEY_COUNT)
          .mapToObj(index -> fixture.cluster.findKey(2 + index % 2, "item" + index + ":"))
          .toList();

  @Test
  void onlyLargeReadersAreLimitedAfterDeadlocksAcrossKeys() {
    runCrossKeyDeadlocks();
    assertThat(countConcurrentReaders(KEY_COUNT)).isEqualTo(1);
    assertThat(countConcurrentReaders(12)).isEqualTo(1);
    assertThat(countConcurrentReaders(5)).isEqualTo(READER_COUNT);
  }

  @Test
  void wideUpgradersCommitWithoutDeadlocks() {
    runCrossKeyDeadlocks();
    List<ScriptedTransaction> upgraders = beginTransactions(READER_COUNT);
    for (ScriptedTransaction upgrader : upgraders) {
      ScriptedTransaction.runOnGrant(
          upgrader.lockShared(getFirstKeys(KEY_COUNT)),
          () -> fixture.simulator.scheduleMs(100, () -> commitPuts(upgrader, keys)));
      fixture.simulator.runForMs(10);
    }
    assertThat(fixture.awaitErrorCodes(upgraders)).containsOnlyNulls();
  }

  @Test
  void stalledWideReaderDelaysOnlyOtherWideOnes() {
    runCrossKeyDeadlocks();
    beginReaders(1);
    fixture.simulator.runForMs(10);
    assertThat(countConcurrentReaders(1)).isEqualTo(READER_COUNT);
    assertThat(countConcurrentReaders(KEY_COUNT)).isZero();
  }

  @Test
  void stalledWideReaderLosesItsPermitAfterASecond() {
    runCrossKeyDeadlocks();
    beginReaders(1);

    fixture.simulator.runForMs(1100);

    assertThat(countConcurrentReaders(1)).isEqualTo(READER_COUNT);
    assertThat(countConcurrentReaders(KEY_COUNT)).isEqualTo(1);
  }

  @Test
  void wideWriterThatOnlyWaitsForReadersLimitsNone() {
    for (int round = 0; round < 20; round++) {
      List<ScriptedTransaction> readers = beginReaders(2);
      commitPuts(readers.get(0), keys);
      fixture.simulator.runForMs(10);
      assertThat(readers.get(0).hasEnded()).isFalse();
      readers.get(1).rollBack();
      assertThat(fixture.awaitErrorCodes(readers)).containsOnlyNulls();
    }
    fixture.simulator.runForMs(20);
    assertThat(countConcurrentReaders(KEY_COUNT)).isEqualTo(READER_COUNT);
  }

  /** Two readers of all keys write one half each, so no key has two upgrades at once. */
  private void runCrossKeyDeadlocks() {
    for (int round = 0; round < 2; round++) {
      List<ScriptedTransaction> readers = beginReaders(2);
      commitPuts(readers.get(0), keys.subList(0, KEY_COUNT / 2));
      fixture.simulator.runForMs(5);
      commitPuts(readers.get(1), keys.subList(KEY_COUNT / 2, KEY_COUNT));
      assertThat(fixture.awaitErrorCodes(readers)).containsExactly(null, ErrorCode.DEADLOCK);
      fixture.simulator.runForMs(20);
    }
  }

  /** Begins {@code count} transactions, and runs until each has read all keys. */
  private List<ScriptedTransaction> beginReaders(int count) {
    List<ScriptedTransaction> readers = beginTransactions(count);
    readers.forEach(reader -> fixture.awaitGrant(reader.lockShared(getFirstKeys(KEY_COUNT))));
    return readers;
  }

  /** Returns how many new readers get the first {@code keyCount} keys together, and ends them. */
  private int countConcurrentReaders(int keyCount) {
    List<ScriptedTransaction> readers = beginTransactions(READER_COUNT);
    int grantedCount = 0;
    for (ScriptedTransaction reader : readers) {
      CompletableFuture<?> read = reader.lockShared(getFirstKeys(keyCount));
      fixture.simulator.runForMs(20);
      grantedCount += read.isDone() ? 1 : 0;
    }
    assertThat(readers).noneMatch(ScriptedTransaction::hasEnded);
    readers.forEach(ScriptedTransaction::rollBack);
    fixture.simulator.runForMs(50);
    return grantedCount;
  }

  private List<ScriptedTransaction> beginTransactions(int count) {
    return Stream.generate(fixture::beginTransaction).limit(count).toList();
  }

  private Key[] getFirstKeys(int count) {
    return keys.subList(0, count).toArray(Key[]::new);
  }

  private static void commitPuts(ScriptedTransaction transaction, List<Key> writtenKeys) {
    transaction.commitWrites(
        writtenKeys.stream().map(key -> SimTransaction.createPut(key, "1")).toArray(Write[]::new));
  }
}
