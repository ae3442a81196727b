package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A commit that waits for longer than shards retain outcomes still learns why it was refused. */
final class LongLockWaitTest extends TwoShardFixture {
  @ParameterizedTest
  @EnumSource(names = {"LOCK_TIMEOUT", "CONDITION_FAILED", "DEADLOCK", "ERR"})
  void refusalHasItsOwnCode(ErrorCode expected) {
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(firstKey));
    SimTransaction waiter =
        coordinator.openConnection(0).beginTransaction(new TxnOptions(false, 0, 60_000, ""));
    awaitValues(waiter.readForUpdate(secondKey));
    CompletableFuture<Reply> commit = waiter.commit(new Write.Add(firstKey, -1, 0));

    for (int second = 0; second < (expected == ErrorCode.LOCK_TIMEOUT ? 61 : 50); second++) {
      commitWrite(observer, createAdd(cluster.findKey(1, "other"), 1));
      awaitValues(holder.readForUpdate(firstKey));
      simulator.runForMs(1_000);
    }
    cluster.awaitReply(
        switch (expected) {
          case DEADLOCK -> holder.readForUpdate(secondKey);
          case ERR -> waiter.rollback();
          default -> holder.rollback();
        });

    assertThat(awaitErrorCode(commit)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"30, false", "50, false", "50, true"})
  void oldPrepareThatIsResentToANewLeaderIsRetryable(int waitSeconds, boolean restartsFollowers) {
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(firstKey));
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction(new TxnOptions(false, 0, 60_000, ""))
            .commit(createAdd(firstKey, 1));
    for (int second = 0; second < waitSeconds; second++) {
      commitWrite(observer, createAdd(cluster.findKey(1, "other"), 1));
      awaitValues(holder.readForUpdate(firstKey));
      simulator.runForMs(1000);
      if (restartsFollowers && (second == 44 || second == 47)) {
        SimServer follower = listFollowers(1).get(second % 2);
        follower.kill();
        follower.start();
      }
    }
    assertThat(commit).isNotDone();

    replaceLeader(1);
    cluster.awaitReply(holder.rollback());

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void commitEndsAtTheLimitOfALockingTransaction() {
    SimTransaction waiter =
        coordinator.openConnection(0).beginTransaction(new TxnOptions(false, 0, 60_000, ""));
    for (int second = 0; second < 290; second += 10) {
      awaitValues(waiter.readForUpdate(secondKey));
      simulator.runForMs(10_000);
    }
    awaitValues(beginTransaction(observer).readForUpdate(firstKey));

    CompletableFuture<Reply> commit = waiter.commit(createAdd(firstKey, 1));
    simulator.runForMs(11_000);

    assertThat(commit).isDone();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.TXN_TIMEOUT);
  }
}
