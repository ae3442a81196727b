package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.SimTransaction;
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
