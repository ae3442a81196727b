package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Splits shard 1 at the first key's slot while transactions keep that key locked. */
final class SplitUnderLoadTest extends TwoShardFixture {
  private int commitCount;
  private int runningClientCount;
  private boolean isLoadStopped;

  @Test
  void permanentLockQueueAndClockSkewDoNotPreventASplit() {
    getLeader(1).setClockSkewMs(-600_000);
    coordinator.setClockSkewMs(300_000);
    commitWrite(observer, createPut(firstKey, "0"));
    for (; runningClientCount < 60; runningClientCount++) {
      incrementRepeatedly();
    }
    simulator.runForMs(500);
    assertThat(cluster.awaitReply(requestSplit())).isEqualTo(OK);
    int countAtSplit = commitCount;
    simulator.runUntil("commits on the new shard", 5000, () -> commitCount > countAtSplit + 10);
    isLoadStopped = true;
    simulator.runUntil("the last replies", 30_000, () -> runningClientCount == 0);
    assertThat(awaitValues(beginTransaction(coordinator).readKeys(firstKey)))
        .containsExactly(Integer.toString(commitCount));
  }

  @Test
  void idleHolderLosesItsLockAndCannotOverwriteTheNewShard() {
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(firstKey));
    assertThat(cluster.awaitReply(requestSplit())).isEqualTo(OK);
    simulator.runForMs(1500);
    commitWrite(observer, createPut(firstKey, "new"));
    assertThat(awaitErrorCode(holder.commit(createPut(firstKey, "stale"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readBothKeys().get(0)).isEqualTo("new");
  }

  @Test
  void prepareThatIsQueuedOnAnotherShardIsAborted() {
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(secondKey));
    // A commit with adds would be withdrawn from shard 1 by itself.
    CompletableFuture<Reply> commit =
        beginTransaction(coordinator).commit(createPut(firstKey, "1"), createPut(secondKey, "1"));
    waitUntilPrepared(1);
    assertThat(cluster.awaitReply(requestSplit())).isEqualTo(OK);
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
    assertThat(cluster.awaitReply(holder.commit())).isEqualTo(OK);
    simulator.runForMs(1500);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void transactionInDoubtCostsOneAttemptAndTheSplitFollowsItsOutcome() {
    Runnable resumeMessages =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    CompletableFuture<Reply> split = requestSplit();
    simulator.runForMs(3000);
    Key sameSlotKey = Key.of("{" + firstKey + "}other");
    for (int i = 0; i < 20; i++) {
      commitWrite(observer, createAdd(sameSlotKey, 1));
      simulator.runForMs(200);
    }
    assertThat(split).isNotDone();
    resumeMessages.run();
    assertThat(cluster.awaitReply(split)).isEqualTo(OK);
    simulator.runForMs(1500);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  private CompletableFuture<Reply> requestSplit() {
    return observer.openConnection(0).sendRequest(new ClusterRequest.Split(firstKey.getSlot()));
  }

  /** Holds the first key for 20 ms in each attempt. */
  private void incrementRepeatedly() {
    if (isLoadStopped) {
      runningClientCount--;
      return;
    }
    SimTransaction transaction = beginTransaction(coordinator);
    var unused =
        transaction
            .readForUpdate(firstKey)
            .thenAccept(
                reply -> simulator.scheduleMs(20, () -> commitIncrement(transaction, reply)));
  }

  private void commitIncrement(SimTransaction transaction, Reply read) {
    if (read instanceof Reply.Failure) {
      incrementRepeatedly();
      return;
    }
    int value = Integer.parseInt(SimTransaction.decodeValues(read).get(0));
    var unused =
        transaction
            .commit(createPut(firstKey, Integer.toString(value + 1)))
            .thenAccept(
                reply -> {
                  commitCount += reply.equals(OK) ? 1 : 0;
                  incrementRepeatedly();
                });
  }
}
