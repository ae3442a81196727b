package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Cycles through transactions with 1,000 stalled holds and 1,000 waits. All probes are dropped. */
@ParameterizedClass
@CsvSource({"1, 3", "50, 60"})
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class TransactionVertexTest {
  private static final int KEY_COUNT = 1000;

  private final DeadlockFixture fixture;
  private final Key[] firstKeys = createKeys("first");
  private final Key[] secondKeys = createKeys("second");

  TransactionVertexTest(int oneWayDelayMs, int shardCount) {
    fixture = DeadlockFixture.createWithFixedLeaders(1, oneWayDelayMs, 6, shardCount);
    fixture
        .cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof DetectorMessage.HolderProbe));
  }

  @Test
  void cycleThroughOneHoldAndOneWaitBreaksAtLinearCost() {
    List<ScriptedTransaction> holders = beginHolders(secondKeys);
    ScriptedTransaction wide = fixture.beginHolder(firstKeys);
    queueWaiters(firstKeys);
    wide.lockExclusive(secondKeys);
    fixture.simulator.runForMs(1000);

    double initialCount = getShortcutCount();
    fixture.simulator.runForMs(1000);
    double shortcutsPerPeriod = (getShortcutCount() - initialCount) / 5;

    assertResolved(holders.get(617).lockExclusive(firstKeys[283]), wide);
    assertThat(shortcutsPerPeriod).isBetween(1.5 * KEY_COUNT, 2.5 * KEY_COUNT);
  }

  @Test
  void cycleThroughTwoWideTransactionsBreaks() {
    Key[] thirdKeys = createKeys("third");
    Key[] fourthKeys = createKeys("fourth");
    List<ScriptedTransaction> secondHolders = beginHolders(secondKeys);
    List<ScriptedTransaction> fourthHolders = beginHolders(fourthKeys);
    ScriptedTransaction older = fixture.beginHolder(firstKeys);
    ScriptedTransaction younger = fixture.beginHolder(thirdKeys);
    queueWaiters(concatenateKeys(firstKeys, thirdKeys));
    older.lockExclusive(secondKeys);
    younger.lockExclusive(fourthKeys);
    fourthHolders.get(402).lockExclusive(firstKeys[77]);

    assertResolved(secondHolders.get(617).lockExclusive(thirdKeys[283]), younger);
    assertThat(older.hasEnded()).isFalse();
  }

  @Test
  void twoTransactionsThatRequestAllKeysOfEachOtherHaveOneVictim() {
    ScriptedTransaction older = fixture.beginHolder(firstKeys);
    ScriptedTransaction younger = fixture.beginHolder(secondKeys);
    younger.lockExclusive(firstKeys);

    assertResolved(older.lockExclusive(secondKeys), younger);
  }

  @Test
  void locksWithTheSameHolderAndWaiterCostOneShortcutForEachShard() {
    ScriptedTransaction older = fixture.beginHolder(firstKeys);
    ScriptedTransaction younger = fixture.beginHolder(secondKeys);
    younger.lockExclusive(firstKeys);
    fixture.simulator.runForMs(1000);

    assertResolved(older.lockExclusive(secondKeys), younger);
    assertThat(getShortcutCount()).isBetween(1.0, (double) KEY_COUNT);
  }

  /** Each upgrade is a path from the transaction's vertex to itself, but not a cycle. */
  @Test
  void cycleThroughOneOfManyUpgradesBreaks() {
    Key sharedKey = Key.of("shared");
    List<ScriptedTransaction> readers = beginReaders(20, firstKeys[0], firstKeys[1]);
    ScriptedTransaction idleReader = beginReaders(1, firstKeys).get(0);
    ScriptedTransaction wide = beginReaders(1, concatenateKeys(firstKeys, sharedKey)).get(0);
    wide.lockExclusive(firstKeys);
    fixture.simulator.runForMs(1000);
    assertThat(wide.hasEnded()).isFalse();

    List<CompletableFuture<Reply>> requests =
        readers.stream().map(reader -> reader.lockExclusive(sharedKey)).toList();

    assertThat(fixture.awaitFirstGrant(requests)).isLessThan(2000);
    assertThat(fixture.awaitErrorCodes(List.of(wide))).containsExactly(ErrorCode.DEADLOCK);
    assertThat(readers).noneMatch(ScriptedTransaction::hasEnded);
    assertThat(idleReader.hasEnded()).isFalse();
  }

  private void assertResolved(CompletableFuture<Reply> closingRequest, ScriptedTransaction victim) {
    assertThat(fixture.simulator.tryRunUntil(2000, victim::hasEnded)).isTrue();
    assertThat(victim.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
    fixture.awaitGrant(closingRequest);
  }

  private List<ScriptedTransaction> beginHolders(Key... keys) {
    List<ScriptedTransaction> holders = new ArrayList<>();
    List<CompletableFuture<Reply>> requests = new ArrayList<>();
    for (Key key : keys) {
      ScriptedTransaction holder = fixture.beginTransaction();
      holders.add(holder);
      requests.add(holder.lockExclusive(key));
    }
    requests.forEach(fixture::awaitGrant);
    return holders;
  }

  private List<ScriptedTransaction> beginReaders(int count, Key... keys) {
    List<ScriptedTransaction> readers =
        Stream.generate(fixture::beginTransaction).limit(count).toList();
    readers.stream().map(reader -> reader.lockShared(keys)).toList().forEach(fixture::awaitGrant);
    return readers;
  }

  /** Each waiter holds another key, so the shard cannot rule out a cycle through its lock. */
  private void queueWaiters(Key... keys) {
    List<ScriptedTransaction> waiters =
        beginHolders(Arrays.stream(keys).map(key -> Key.of("waiter" + key)).toArray(Key[]::new));
    for (int i = 0; i < keys.length; i++) {
      waiters.get(i).lockAndCommit(keys[i]);
    }
  }

  private double getShortcutCount() {
    return fixture.cluster.getServers().stream()
        .map(server -> server.getProcess().getMeters())
        .mapToDouble(
            meters -> meters.counter("probekv.deadlock.shortcuts", "result", "sent").count())
        .sum();
  }

  private static Key[] createKeys(String prefix) {
    return IntStream.range(0, KEY_COUNT).mapToObj(i -> Key.of(prefix + i)).toArray(Key[]::new);
  }

  private static Key[] concatenateKeys(Key[] first, Key... second) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(second)).toArray(Key[]::new);
  }
}
