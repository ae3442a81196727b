package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A transaction that starts with a shared lock needs a permit only during an upgrade storm. */
class ReaderAdmissionTest {
  private static final int PERMIT_COUNT = 4;
  private static final int READER_COUNT = 10;

  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);
  private final Key key = fixture.cluster.findKey(2, "counter");

  @Test
  void readersOfAnUpgradeStormNeedPermits() {
    runUpgraders(12);
    assertThat(countConcurrentReaders()).isEqualTo(PERMIT_COUNT);
  }

  @Test
  void readersThatHoldAnotherLockNeedPermitsToo() {
    runUpgraders(12);
    List<CompletableFuture<Reply>> reads =
        IntStream.range(0, READER_COUNT)
            .mapToObj(
                index ->
                    fixture
                        .beginHolder(fixture.cluster.findKey(2 + index % 2, "record" + index))
                        .lockShared(key))
            .toList();
    fixture.simulator.runForMs(1000);
    assertThat(reads).filteredOn(CompletableFuture::isDone).hasSize(PERMIT_COUNT);
  }

  @Test
  void fewUpgradeDeadlocksLimitNoReader() {
    runUpgraders(4);
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void upgradeDeadlocksAmongManyReadsLimitNoReader() {
    for (int round = 0; round < 30; round++) {
      runUpgraders(2);
      assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
    }
  }

  @Test
  void upgradesWithoutDeadlocksProlongAStormButStartNone() {
    runSerialUpgraders(200);
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
    runUpgraders(12);
    runSerialUpgraders(200);
    assertThat(countConcurrentReaders()).isEqualTo(PERMIT_COUNT);
  }

  @Test
  void stormEndsWhenReadersStopUpgrading() {
    runUpgraders(30);
    for (int i = 0; i < 128; i++) {
      ScriptedTransaction reader = fixture.beginTransaction();
      fixture.awaitGrant(reader.lockShared(key));
      reader.rollBack();
    }
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void stormEndsAfter30SecondsWithoutAnUpgrade() {
    runUpgraders(12);
    fixture.simulator.runForMs(31_000);
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void retryingCallsOfTheJavaClientStartNoStorm() {
    fixture.usesClientDefaults = true;
    runUpgraders(12);
    fixture.usesClientDefaults = false;
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
  }

  @Test
  void retryingCallsOfTheJavaClientNeedNoPermitToRead() {
    runUpgraders(12);
    fixture.usesClientDefaults = true;
    assertThat(countConcurrentReaders()).isEqualTo(READER_COUNT);
  }

  /** Lets {@code count} transactions read the key together, and then write it. */
  private void runUpgraders(int count) {
    List<ScriptedTransaction> upgraders =
        Stream.generate(fixture::beginTransaction).limit(count).toList();
    upgraders.forEach(upgrader -> fixture.awaitGrant(upgrader.lockShared(key)));
    upgraders.forEach(upgrader -> upgrader.commitWrites(SimTransaction.createPut(key, "1")));
    assertThat(fixture.awaitErrorCodes(upgraders))
        .filteredOn(code -> code == ErrorCode.DEADLOCK)
        .hasSize(count - 1);
    fixture.simulator.runForMs(20);
  }

  private void runSerialUpgraders(int count) {
    for (int i = 0; i < count; i++) {
      runUpgraders(1);
    }
  }

  /** Returns how many of {@link #READER_COUNT} new readers get the key together, and ends them. */
  private long countConcurrentReaders() {
    List<ScriptedTransaction> readers =
        Stream.generate(fixture::beginTransaction).limit(READER_COUNT).toList();
    var reads = readers.stream().map(reader -> reader.lockShared(key)).toList();
    fixture.simulator.runForMs(50);
    long grantedCount = reads.stream().filter(CompletableFuture::isDone).count();
    assertThat(readers).noneMatch(ScriptedTransaction::hasEnded);
    readers.forEach(ScriptedTransaction::rollBack);
    fixture.simulator.runForMs(50);
    return grantedCount;
  }
}
