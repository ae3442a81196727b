package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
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
}
