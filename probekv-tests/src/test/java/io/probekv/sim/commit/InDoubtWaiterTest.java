package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InDoubtWaiterTest extends TwoShardFixture {
  @Test
  void onlyAWaiterThatBlocksAnotherIsAbortedBehindALastingInDoubtLock() {
    Key heldKey = cluster.findKey(2, "held");
    Runnable stopHolding =
        holdMessages(
            message ->
                message instanceof CoordinatorMessage.Voted
                    || message instanceof ShardMessage.QueryVote);
    var unused = startCommit();
    waitUntilPrepared(1, 2);
    coordinator.cutPower();

    SimTransaction blocker = beginTransaction(observer);
    cluster.awaitReply(blocker.readForUpdate(heldKey));
    CompletableFuture<Reply> blockingRead = blocker.readForUpdate(secondKey);
    CompletableFuture<Reply> plainRead = beginTransaction(observer).readForUpdate(secondKey);
    CompletableFuture<Reply> unrelatedRead = beginTransaction(observer).readForUpdate(heldKey);
    simulator.runForMs(1500);
    assertThat(blockingRead).isNotDone();

    simulator.runUntil("the lock that is not in doubt", 2000, unrelatedRead::isDone);
    assertThat(awaitValues(unrelatedRead)).containsOnlyNulls();
    assertThat(awaitErrorCode(blockingRead)).isEqualTo(ErrorCode.ABORTED);
    assertThat(plainRead).isNotDone();
    stopHolding.run();
    assertThat(awaitValues(plainRead)).containsExactly("1");
  }
}
