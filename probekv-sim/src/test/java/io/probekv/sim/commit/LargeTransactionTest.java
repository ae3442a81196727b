package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions at the limit on keys. */
class LargeTransactionTest extends TwoShardFixture {
  private static final int KEY_COUNT = Limits.MAX_TRANSACTION_KEYS;

  @Test
  void transactionFitsTheMemoryBudgetOfOneServerThatCoordinatesAndLeads() {
    Key[] keys = createKeys("{" + firstKey + "}", KEY_COUNT);
    SimTransaction transaction = beginTransaction(getLeader(1));

    assertThat(awaitValues(transaction.readForUpdate(keys))).hasSize(KEY_COUNT);
    assertThat(cluster.awaitReply(transaction.commit(createAdds(keys)))).isEqualTo(OK);
    assertEachKeyIsOne(keys);
  }

  @Test
  void preparedTransactionCommitsWholeAfterItsLeaderFails() {
    Key[] keys = createKeys("employee:", KEY_COUNT);
    Runnable resumeDecisions = holdMessages(ShardMessage.Decide.class::isInstance);
    CompletableFuture<Reply> commit = beginTransaction(coordinator).commit(createAdds(keys));
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);

    replaceLeader(1);
    resumeDecisions.run();

    assertEachKeyIsOne(keys);
  }

  @Test
  void oneShardLoadsAllKeysFromItsDisk() {
    Key[] keys = createKeys("{" + firstKey + "}", KEY_COUNT);
    assertThat(cluster.awaitReply(beginTransaction(coordinator).commit(createAdds(keys))))
        .isEqualTo(OK);
    restartServers();

    assertEachKeyIsOne(keys);
  }

  @Test
  void lockingReadRunsInRoundsAndKeepsTheOrderOfItsKeys() {
    Key[] keys = createKeys("employee:", 20_000);
    Write[] puts =
        Arrays.stream(keys)
            .map(key -> SimTransaction.createPut(key, key.toString()))
            .toArray(Write[]::new);
    assertThat(cluster.awaitReply(beginTransaction(coordinator).commit(puts))).isEqualTo(OK);
    List<Integer> callKeyCounts = new ArrayList<>();
    network.addFilter(
        envelope -> {
          if (envelope.message() instanceof ShardMessage.Acquire acquire) {
            callKeyCounts.add(acquire.keys().size());
          }
          return true;
        });

    assertThat(awaitValues(beginTransaction(coordinator).readForUpdate(keys)))
        .isEqualTo(Arrays.stream(keys).map(Key::toString).toList());
    assertThat(callKeyCounts).isNotEmpty().allMatch(keyCount -> keyCount < 3300);
  }

  @Test
  void deadlockInTheLastRoundOfAReadReleasesTheEarlierRounds() {
    Key[] keys = createKeys("employee:", KEY_COUNT);
    SimTransaction payment = beginTransaction(observer);
    awaitValues(payment.readForUpdate(keys[KEY_COUNT - 1]));
    CompletableFuture<Reply> largeRead = beginTransaction(coordinator).readForUpdate(keys);
    simulator.runForMs(1000);

    CompletableFuture<Reply> closingRead = payment.readForUpdate(keys[0]);

    assertThat(awaitErrorCode(largeRead)).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(awaitErrorCode(closingRead)).isNull();
  }

  @Test
  void leaderFailureBetweenTheRoundsOfAReadAbortsIt() {
    Key[] keys = createKeys("employee:", KEY_COUNT);
    SimTransaction holder = beginTransaction(observer);
    Key blockedKey = cluster.findKey(2, "blocked");
    keys[KEY_COUNT / 2] = blockedKey;
    awaitValues(holder.readForUpdate(blockedKey));
    CompletableFuture<Reply> largeRead = beginTransaction(coordinator).readForUpdate(keys);
    simulator.runForMs(1000);

    replaceLeader(1);
    cluster.awaitReply(holder.rollback());

    assertThat(awaitErrorCode(largeRead)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void oneMoreKeyIsRefusedAndReleasesTheLocks() {
    Key[] keys = createKeys("employee:", KEY_COUNT);
    SimTransaction transaction = beginTransaction(coordinator);
    awaitValues(transaction.readForUpdate(firstKey));

    assertThat(cluster.awaitReply(transaction.readForUpdate(keys)))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.ERR);
              assertThat(failure.message()).contains("100001 exceeds the limit of 100000");
            });
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private void assertEachKeyIsOne(Key[] keys) {
    assertThat(
            awaitValues(observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(keys)))))
        .hasSize(keys.length)
        .allMatch("1"::equals);
  }

  private static Key[] createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(i -> Key.of(prefix + i)).toArray(Key[]::new);
  }

  private static Write[] createAdds(Key[] keys) {
    return Arrays.stream(keys).map(key -> createAdd(key, 1)).toArray(Write[]::new);
  }
}
