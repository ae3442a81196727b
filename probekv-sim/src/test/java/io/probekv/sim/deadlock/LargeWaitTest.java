package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One transaction that waits for very many keys does not occupy their leader's loop. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
final class LargeWaitTest {
  private final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1, 1, 3, 1);
  private final SimServer leader = fixture.cluster.getLeader(1);
  private final Key[] keys =
      IntStream.range(0, 20_000).mapToObj(index -> Key.of("account:" + index)).toArray(Key[]::new);

  /** The first 256 reads are queued. Of the others, one for each holder is an intent. */
  @Test
  void detectorVisitsFewLocksOfPendingReadsAndFindsACycleThroughTheLast() {
    fixture.beginHolder(keys);
    ScriptedTransaction refund = fixture.beginHolder(Key.of("merchant"));
    ScriptedTransaction reader = fixture.beginHolder(Key.of("customer"));
    Arrays.stream(keys).forEach(reader::lockShared);
    reader.lockShared(Key.of("merchant"));
    fixture.simulator.runForMs(1000);

    assertThat(leader.getShard(1).getLockTable().listAwaitedLocks().size()).isEqualTo(256 + 2);

    refund.lockExclusive(Key.of("customer"));
    fixture.simulator.runUntil("the victim's abort", 1000, reader::hasEnded);
    assertThat(reader.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
  }

  @Test
  void locksOfABlockedCommitAreSampledLessOftenAndCountTheirWholeWait() {
    fixture.beginHolder(keys);
    fixture
        .beginTransaction()
        .commitWrites(
            Arrays.stream(keys)
                .map(key -> SimTransaction.createPut(key, "1"))
                .toArray(Write[]::new));
    fixture.simulator.runForMs(1000);

    long startWaitMs = getReportedWaitMs();
    Set<Long> samples = new HashSet<>();
    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += 25) {
      fixture.simulator.runForMs(25);
      samples.add(getReportedWaitMs());
    }

    assertThat(samples.size()).isBetween(9, 11);
    assertThat(getReportedWaitMs() - startWaitMs).isBetween(1800L, 2200L);
  }

  /** The pause stands for the commit's turn on a server whose code is not compiled yet. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holderKeepsItsLocksThroughTheLongTurnOfALargeCommit(boolean isLeaderSlow) {
    SimServer coordinator = fixture.cluster.getServer(leader.getId() % 3 + 1);
    ScriptedTransaction holder = fixture.beginTransaction(coordinator.getId(), 1);
    fixture.awaitGrant(holder.lockExclusive(keys));
    fixture.simulator.runForMs(2000);

    ScriptedTransaction writer = commitAllKeys(coordinator);
    SimProcess slowProcess = (isLeaderSlow ? leader : coordinator).getProcess();
    slowProcess.pause();
    fixture.simulator.runForMs(800);
    if (!isLeaderSlow) {
      // The turn's next stage renews the notice, and the turn outlasts the shard's owner checks.
      slowProcess.getLoop(0).recordKeyWork(keys.length);
      fixture.simulator.runForMs(400);
    }
    fixture.simulator.runForMs(400);
    slowProcess.resume();
    holder.commitWrites(SimTransaction.createPut(keys[0], "0"));

    assertThat(fixture.awaitErrorCodes(List.of(holder, writer))).containsOnlyNulls();
  }

  @Test
  void leaderThatStaysSilentAfterALongTurnIsReplaced() {
    fixture.beginHolder(keys);
    commitAllKeys(leader);
    leader.getProcess().pause();

    fixture.simulator.runForMs(1800);

    assertThat(fixture.cluster.getLeader(1)).isNotSameAs(leader);
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "20000, 30"})
  void plannedTransferWaitsUpToThirtySecondsForALargeTransaction(
      int keyCount, int expectedDeclineCount) {
    ScriptedTransaction holder = fixture.beginHolder(Arrays.copyOf(keys, keyCount));

    int declineCount = -1;
    while (fixture.cluster.getLeaderId(1) == leader.getId() && declineCount++ < 60) {
      holder.lockShared(keys[0]);
      sendTransferDirective();
      fixture.simulator.runForMs(1010);
    }

    assertThat(declineCount).isEqualTo(expectedDeclineCount);
  }

  /** Only one of a transaction's parallel reads is a pair, so the pair limit sees nothing dense. */
  @Test
  void parallelReadsBehindOneHolderSurviveLatePeriodsAndATransferDirective() {
    Key[] itemKeys = Arrays.copyOf(keys, 250);
    ScriptedTransaction holder = fixture.beginHolder(itemKeys);
    List<ScriptedTransaction> readers = startReaders(itemKeys, 60);

    for (int pauseCount = 0; pauseCount < 5; pauseCount++) {
      leader.getProcess().pause();
      fixture.simulator.runForMs(320);
      leader.getProcess().resume();
      fixture.simulator.runForMs(30);
    }
    sendTransferDirective();
    fixture.simulator.runForMs(500);
    holder.commitWrites(SimTransaction.createPut(keys[0], "0"));

    assertThat(fixture.awaitErrorCodes(List.of(holder))).containsOnlyNulls();
    assertThat(readers).noneMatch(ScriptedTransaction::hasEnded);
  }

  @Test
  void releaseAnswersItsManyReadersOverSeveralTurns() {
    Key[] itemKeys = Arrays.copyOf(keys, 250);
    ScriptedTransaction holder = fixture.beginHolder(itemKeys);
    List<ScriptedTransaction> readers = startReaders(itemKeys, 40);
    Map<Long, Integer> grantCountsByTime = new HashMap<>();
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              if (envelope.message() instanceof CoordinatorMessage.Granted) {
                grantCountsByTime.merge(fixture.simulator.getNowMicros(), 1, Integer::sum);
              }
              return true;
            });

    holder.rollBack();
    fixture.simulator.runForMs(50);

    assertThat(grantCountsByTime.values().stream().mapToInt(count -> count).sum())
        .isEqualTo(40 * 250);
    assertThat(grantCountsByTime).hasSizeGreaterThan(1);
    assertThat(readers).noneMatch(ScriptedTransaction::hasEnded);
  }

  @Test
  void cycleThroughAnyOfManyParallelReadsIsBroken() {
    Key[] itemKeys = Arrays.copyOf(keys, 250);
    fixture.beginHolder(Arrays.copyOf(itemKeys, 200));
    ScriptedTransaction refund = fixture.beginHolder(Arrays.copyOfRange(itemKeys, 200, 250));
    ScriptedTransaction reader = fixture.beginHolder(Key.of("customer"));
    startReaders(itemKeys, 20);
    Arrays.stream(itemKeys).forEach(reader::lockShared);
    fixture.simulator.runForMs(500);

    refund.lockExclusive(Key.of("customer"));

    fixture.simulator.runUntil("the victim's abort", 1000, reader::hasEnded);
    assertThat(reader.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
  }

  /** Each reader passes the writer in all 100 queues at once, not in one queue a period. */
  @Test
  void cycleThroughTheQueuesOfManyParallelReadsIsReordered() {
    Key[] itemKeys = Arrays.copyOf(keys, 100);
    ScriptedTransaction writer = fixture.beginTransaction();
    ScriptedTransaction sharer = fixture.beginTransaction();
    fixture.awaitGrant(sharer.lockShared(itemKeys));
    ScriptedTransaction otherWriter = fixture.beginTransaction();
    ScriptedTransaction reader = fixture.beginHolder(Key.of("customer"));
    writer.lockExclusive(itemKeys);
    otherWriter.lockExclusive(itemKeys);
    fixture.simulator.runForMs(100);
    var reads = Arrays.stream(itemKeys).map(reader::lockShared).toList();
    fixture.simulator.runForMs(500);
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    sharer.lockExclusive(Key.of("customer"));

    fixture.simulator.runUntil(
        "all grants", 1500, () -> reads.stream().allMatch(CompletableFuture::isDone));
    assertThat(reader.hasEnded()).isFalse();
  }

  private List<ScriptedTransaction> startReaders(Key[] itemKeys, int readerCount) {
    List<ScriptedTransaction> readers =
        Stream.generate(fixture::beginTransaction).limit(readerCount).toList();
    readers.forEach(reader -> Arrays.stream(itemKeys).forEach(reader::lockShared));
    fixture.simulator.runForMs(500);
    return readers;
  }

  private void sendTransferDirective() {
    long term = leader.getNode(0).getReplicaHost().findStatus(1).term();
    SimLoop loop = leader.getProcess().getLoop(0);
    var directive = new PlacementMessage.TransferLeader(1, term, leader.getId() % 3 + 1);
    loop.submitTask(() -> loop.send(leader.getId(), directive));
  }

  /** Returns once the commit is queued for its locks. */
  private ScriptedTransaction commitAllKeys(SimServer coordinator) {
    ScriptedTransaction writer = fixture.beginTransaction(coordinator.getId(), 2);
    writer.commitWrites(
        Arrays.stream(keys).map(key -> SimTransaction.createPut(key, "1")).toArray(Write[]::new));
    fixture.simulator.runUntil(
        "the wait", 1000, () -> leader.getShard(1).getLockTable().getWaitingOwnerCount() > 0);
    return writer;
  }

  private long getReportedWaitMs() {
    return leader.getNode(0).getShardHost().listContention().get(0).waitMs();
  }
}
